package dev.quorate.spring.grpc;

import dev.quorate.client.QuorateClient;
import dev.quorate.spring.QuorateProperties;
import dev.quorate.spring.internal.remote.ClientPostProcessor;
import dev.quorate.spring.internal.remote.ParticipantHosts;
import io.grpc.Channel;
import io.grpc.ClientInterceptor;
import io.grpc.ClientInterceptors;
import io.grpc.ManagedChannel;
import io.grpc.ManagedChannelBuilder;
import io.grpc.stub.AbstractStub;
import org.aopalliance.intercept.MethodInterceptor;
import org.springframework.aop.framework.ProxyFactory;
import org.springframework.aop.support.AopUtils;
import org.springframework.beans.factory.ObjectProvider;
import org.springframework.boot.autoconfigure.AutoConfiguration;
import org.springframework.boot.autoconfigure.condition.ConditionalOnBooleanProperty;
import org.springframework.boot.autoconfigure.condition.ConditionalOnClass;
import org.springframework.context.annotation.Bean;
import org.springframework.context.annotation.Configuration;
import org.springframework.core.Ordered;
import org.springframework.core.annotation.Order;
import org.springframework.grpc.client.GrpcChannelBuilderCustomizer;
import org.springframework.grpc.server.GlobalServerInterceptor;

/** Adds propagation to Spring gRPC's server and channels, and to channel and stub beans. */
@AutoConfiguration
@ConditionalOnBooleanProperty(name = "quorate.enabled", matchIfMissing = true)
public final class GrpcAutoConfiguration {
  private GrpcAutoConfiguration() {}

  @Configuration(proxyBeanMethods = false)
  @ConditionalOnClass(AbstractStub.class)
  static class ClientBeans {
    @Bean
    static ClientPostProcessor quorateGrpcClientPostProcessor(
        ObjectProvider<ParticipantHosts> hosts) {
      return bean -> {
        if (bean instanceof AbstractStub<?> stub) {
          return stub.withInterceptors(new TransactionClientInterceptor(hosts.getObject()));
        }
        return bean instanceof Channel channel
            ? wrapChannel(channel, new TransactionClientInterceptor(hosts.getObject()))
            : bean;
      };
    }

    private static Object wrapChannel(Channel channel, ClientInterceptor interceptor) {
      Channel intercepted = ClientInterceptors.intercept(channel, interceptor);
      if (!(channel instanceof ManagedChannel)) {
        return intercepted;
      }
      ProxyFactory factory = new ProxyFactory();
      factory.setTargetClass(ManagedChannel.class);
      factory.addAdvice(
          (MethodInterceptor)
              call ->
                  AopUtils.invokeJoinpointUsingReflection(
                      call.getMethod().getDeclaringClass() == Channel.class ? intercepted : channel,
                      call.getMethod(),
                      call.getArguments()));
      return factory.getProxy();
    }
  }

  @Configuration(proxyBeanMethods = false)
  @ConditionalOnClass(GlobalServerInterceptor.class)
  static class SpringGrpc {
    @Bean
    <T extends ManagedChannelBuilder<T>> GrpcChannelBuilderCustomizer<T> quorateChannelCustomizer(
        ObjectProvider<ParticipantHosts> hosts) {
      return (target, builder) ->
          builder.intercept(new TransactionClientInterceptor(hosts.getObject()));
    }

    @Bean
    @GlobalServerInterceptor
    @Order(Ordered.LOWEST_PRECEDENCE)
    @ConditionalOnBooleanProperty(name = "quorate.join-incoming-requests", matchIfMissing = true)
    TransactionServerInterceptor quorateServerInterceptor(
        QuorateClient client, QuorateProperties properties) {
      return new TransactionServerInterceptor(client, properties.createListedHosts());
    }
  }
}
