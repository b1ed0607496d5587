package dev.quorate.seata.adapter;

import static java.util.Objects.requireNonNull;

import io.seata.core.context.RootContext;
import io.seata.rm.RMClient;
import io.seata.rm.datasource.DataSourceProxy;
import io.seata.tm.TMClient;
import io.seata.tm.api.GlobalTransaction;
import io.seata.tm.api.GlobalTransactionContext;
import jakarta.servlet.http.HttpServletRequest;
import jakarta.servlet.http.HttpServletResponse;
import javax.sql.DataSource;
import org.aopalliance.intercept.MethodInterceptor;
import org.aopalliance.intercept.MethodInvocation;
import org.jspecify.annotations.Nullable;
import org.springframework.aop.Advisor;
import org.springframework.aop.support.NameMatchMethodPointcutAdvisor;
import org.springframework.beans.factory.config.BeanDefinition;
import org.springframework.beans.factory.config.BeanPostProcessor;
import org.springframework.context.annotation.Bean;
import org.springframework.context.annotation.Configuration;
import org.springframework.context.annotation.Role;
import org.springframework.web.client.RestClient;
import org.springframework.web.servlet.HandlerInterceptor;
import org.springframework.web.servlet.config.annotation.InterceptorRegistry;
import org.springframework.web.servlet.config.annotation.WebMvcConfigurer;

/** Does the work of Seata 2.0.0's starter, which predates Spring Boot 4. */
@Configuration(proxyBeanMethods = false)
public class SeataConfiguration implements BeanPostProcessor, WebMvcConfigurer {
  private static final String APPLICATION_ID = "checkout";
  private static final String SERVICE_GROUP = "default_tx_group";
  private static final int TIMEOUT_MS = 30_000;

  SeataConfiguration() {
    TMClient.init(APPLICATION_ID, SERVICE_GROUP);
    RMClient.init(APPLICATION_ID, SERVICE_GROUP);
  }

  @Override
  public Object postProcessAfterInitialization(Object bean, String beanName) {
    return switch (bean) {
      case DataSource pool -> new DataSourceProxy(pool);
      case RestClient client ->
          client
              .mutate()
              .requestInitializer(
                  request -> request.getHeaders().set(RootContext.KEY_XID, RootContext.getXID()))
              .build();
      default -> bean;
    };
  }

  @Override
  public void addInterceptors(InterceptorRegistry registry) {
    registry.addInterceptor(
        new HandlerInterceptor() {
          @Override
          public boolean preHandle(
              HttpServletRequest request, HttpServletResponse response, Object handler) {
            if (request.getHeader(RootContext.KEY_XID) instanceof String xid) {
              RootContext.bind(xid);
            }
            return true;
          }

          @Override
          public void afterCompletion(
              HttpServletRequest request,
              HttpServletResponse response,
              Object handler,
              @Nullable Exception failure) {
            RootContext.unbind();
          }
        });
  }

  @Bean
  @Role(BeanDefinition.ROLE_INFRASTRUCTURE)
  static Advisor createTransactionAdvisor() {
    var advisor =
        new NameMatchMethodPointcutAdvisor((MethodInterceptor) SeataConfiguration::runTransaction);
    advisor.setMappedName("placeOrder");
    return advisor;
  }

  private static Object runTransaction(MethodInvocation invocation) throws Throwable {
    GlobalTransaction transaction = GlobalTransactionContext.createNew();
    transaction.begin(TIMEOUT_MS);
    Object result;
    try {
      result = requireNonNull(invocation.proceed());
    } catch (Throwable failure) {
      transaction.rollback();
      throw failure;
    }
    transaction.commit();
    return result;
  }
}
