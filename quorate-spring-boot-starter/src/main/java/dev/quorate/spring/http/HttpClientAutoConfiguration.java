package dev.quorate.spring.http;

import dev.quorate.spring.internal.remote.ClientPostProcessor;
import dev.quorate.spring.internal.remote.ParticipantHosts;
import feign.Capability;
import io.micrometer.observation.ObservationRegistry;
import java.net.http.HttpClient;
import org.springframework.beans.factory.ObjectProvider;
import org.springframework.beans.factory.config.BeanFactoryPostProcessor;
import org.springframework.boot.autoconfigure.AutoConfiguration;
import org.springframework.boot.autoconfigure.condition.ConditionalOnBooleanProperty;
import org.springframework.boot.autoconfigure.condition.ConditionalOnClass;
import org.springframework.boot.restclient.RestClientCustomizer;
import org.springframework.boot.restclient.RestTemplateCustomizer;
import org.springframework.boot.webclient.WebClientCustomizer;
import org.springframework.context.annotation.Bean;
import org.springframework.context.annotation.Configuration;
import org.springframework.web.client.RestClient;
import org.springframework.web.client.RestTemplate;
import org.springframework.web.reactive.function.client.WebClient;

/** Adds propagation to every HTTP client that is a bean or comes from a builder bean. */
@AutoConfiguration
@ConditionalOnBooleanProperty(name = "quorate.enabled", matchIfMissing = true)
public final class HttpClientAutoConfiguration {
  private HttpClientAutoConfiguration() {}

  @Bean
  static ClientPostProcessor quorateHttpClientPostProcessor(
      ObjectProvider<ParticipantHosts> hosts) {
    return bean ->
        bean instanceof HttpClient client
            ? TransactionalHttpClient.wrap(client, hosts.getObject())
            : bean;
  }

  @Configuration(proxyBeanMethods = false)
  @ConditionalOnClass(RestClient.class)
  static class RestClients {
    @Bean
    static ClientPostProcessor quorateRestClientPostProcessor(
        ObjectProvider<ParticipantHosts> hosts) {
      return bean -> {
        if (bean instanceof RestClient client) {
          return new TransactionRequestInterceptor(hosts.getObject())
              .enlistBuilder(client.mutate())
              .build();
        } else if (bean instanceof RestClient.Builder builder) {
          return new TransactionRequestInterceptor(hosts.getObject()).enlistBuilder(builder);
        } else if (bean instanceof RestTemplate template) {
          new TransactionRequestInterceptor(hosts.getObject()).enlistTemplate(template);
        } else if (bean instanceof ObservationRegistry registry) {
          // A customizer can give it to a client after the starter's has run.
          var unused = RestFailures.observeRegistry(registry);
        } else if (TemplateBuilderProxies.isBuilder(bean)) {
          return TemplateBuilderProxies.wrapBuilder(
              bean, new TransactionRequestInterceptor(hosts.getObject()));
        }
        return bean;
      };
    }
  }

  @Configuration(proxyBeanMethods = false)
  @ConditionalOnClass(WebClient.class)
  static class WebClients {
    @Bean
    static ClientPostProcessor quorateWebClientPostProcessor(
        ObjectProvider<ParticipantHosts> hosts) {
      return bean -> {
        if (bean instanceof WebClient client) {
          return new TransactionExchangeFilter(hosts.getObject())
              .enlistBuilder(client.mutate())
              .build();
        } else if (bean instanceof WebClient.Builder builder) {
          return new TransactionExchangeFilter(hosts.getObject()).enlistBuilder(builder);
        }
        return bean;
      };
    }
  }

  /** A chain of tasks needs the hooks even if the application has no WebClient. */
  @Configuration(proxyBeanMethods = false)
  @ConditionalOnClass(name = "reactor.core.publisher.Hooks")
  static class ReactorChains {
    @Bean
    static BeanFactoryPostProcessor quorateReactorHookInstaller() {
      return beanFactory -> SubscriberBinding.installHooks();
    }
  }

  /** Spring Cloud OpenFeign adds every capability bean to every {@code @FeignClient}. */
  @Configuration(proxyBeanMethods = false)
  @ConditionalOnClass(Capability.class)
  static class FeignClients {
    @Bean
    Capability quorateFeignCapability(ObjectProvider<ParticipantHosts> hosts) {
      return new TransactionCapability(hosts::getObject);
    }
  }

  /** A RestTemplateBuilder that is not a bean can get the customizers from a configurer. */
  @Configuration(proxyBeanMethods = false)
  @ConditionalOnClass({
    RestTemplate.class,
    org.springframework.boot.web.client.RestTemplateCustomizer.class
  })
  static class Boot3RestCustomizers {
    @Bean
    org.springframework.boot.web.client.RestTemplateCustomizer quorateRestTemplateCustomizer(
        ObjectProvider<ParticipantHosts> hosts) {
      return template ->
          new TransactionRequestInterceptor(hosts.getObject()).enlistTemplate(template);
    }
  }

  /** Spring Boot 4 also builds HTTP service clients from customizers, without a builder bean. */
  @Configuration(proxyBeanMethods = false)
  @ConditionalOnClass(RestClientCustomizer.class)
  static class Boot4RestClientCustomizers {
    @Bean
    RestClientCustomizer quorateRestClientCustomizer(ObjectProvider<ParticipantHosts> hosts) {
      return builder -> new TransactionRequestInterceptor(hosts.getObject()).enlistBuilder(builder);
    }

    @Bean
    RestTemplateCustomizer quorateRestTemplateCustomizer(ObjectProvider<ParticipantHosts> hosts) {
      return template ->
          new TransactionRequestInterceptor(hosts.getObject()).enlistTemplate(template);
    }
  }

  @Configuration(proxyBeanMethods = false)
  @ConditionalOnClass(WebClientCustomizer.class)
  static class Boot4WebClientCustomizers {
    @Bean
    WebClientCustomizer quorateWebClientCustomizer(ObjectProvider<ParticipantHosts> hosts) {
      return builder -> new TransactionExchangeFilter(hosts.getObject()).enlistBuilder(builder);
    }
  }
}
