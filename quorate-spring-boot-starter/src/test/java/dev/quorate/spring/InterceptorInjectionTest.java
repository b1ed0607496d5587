package dev.quorate.spring;

import static org.assertj.core.api.Assertions.assertThatCode;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.springframework.boot.autoconfigure.EnableAutoConfiguration;
import org.springframework.context.annotation.Bean;
import org.springframework.context.annotation.Import;
import org.springframework.web.servlet.HandlerInterceptor;

/** The starter's beans must not make an application's injection by type ambiguous. */
class InterceptorInjectionTest {
  @EnableAutoConfiguration
  @Import(WebSecurity.class)
  static class Service {
    @Bean
    HandlerInterceptor createAuditInterceptor() {
      return new HandlerInterceptor() {};
    }
  }

  @Test
  void interceptorOfApplicationIsResolvedByType(@TempDir Path directory) {
    try (var application =
        Applications.startWithEntryTable(
            Service.class, directory, "interceptor", "spring.main.web-application-type=servlet")) {
      assertThatCode(() -> application.getBean(HandlerInterceptor.class))
          .doesNotThrowAnyException();
    }
  }
}
