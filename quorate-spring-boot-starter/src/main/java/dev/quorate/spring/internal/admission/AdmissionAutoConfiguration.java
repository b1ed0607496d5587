package dev.quorate.spring.internal.admission;

import dev.quorate.spring.QuorateProperties;
import jakarta.servlet.Filter;
import org.springframework.boot.autoconfigure.AutoConfiguration;
import org.springframework.boot.autoconfigure.condition.ConditionalOnBooleanProperty;
import org.springframework.boot.autoconfigure.condition.ConditionalOnWebApplication;
import org.springframework.boot.context.properties.bind.Binder;
import org.springframework.boot.web.servlet.FilterRegistrationBean;
import org.springframework.context.ApplicationContext;
import org.springframework.context.annotation.Bean;
import org.springframework.core.Ordered;
import org.springframework.core.env.Environment;

/** Protects a servlet server from more global transactions than it can finish. */
@AutoConfiguration
@ConditionalOnBooleanProperty(name = "quorate.enabled", matchIfMissing = true)
@ConditionalOnWebApplication(type = ConditionalOnWebApplication.Type.SERVLET)
public final class AdmissionAutoConfiguration {
  /** Just before the transaction filter, which answers an unknown outcome. */
  private static final int FILTER_ORDER = Ordered.HIGHEST_PRECEDENCE + 9;

  /** The default of both Tomcat and Jetty. */
  private static final int DEFAULT_THREAD_COUNT = 200;

  private AdmissionAutoConfiguration() {}

  @Bean
  static FilterRegistrationBean<Filter> quorateAdmissionFilter(
      QuorateProperties properties, ApplicationContext context) {
    ServiceAdmission service =
        new ServiceAdmission(
            properties.overloadTolerance(),
            readThreadCount(context.getEnvironment()),
            new WebServerQueue(context),
            System::nanoTime);
    FilterRegistrationBean<Filter> registration =
        new FilterRegistrationBean<>(
            new AdmissionFilter(service, properties.joinIncomingRequests()));
    registration.setOrder(FILTER_ORDER);
    return registration;
  }

  private static int readThreadCount(Environment environment) {
    Binder binder = Binder.get(environment);
    if (binder.bind("spring.threads.virtual.enabled", Boolean.class).orElse(false)) {
      return Integer.MAX_VALUE;
    }
    return binder
        .bind("server.tomcat.threads.max", Integer.class)
        .orElseGet(
            () ->
                binder
                    .bind("server.jetty.threads.max", Integer.class)
                    .orElse(DEFAULT_THREAD_COUNT));
  }
}
