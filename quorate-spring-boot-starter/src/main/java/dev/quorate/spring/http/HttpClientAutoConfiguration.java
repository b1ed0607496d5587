package dev.quorate.spring.http;

import java.net.http.HttpClient;
import java.util.function.UnaryOperator;
import org.springframework.beans.factory.config.BeanPostProcessor;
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
  static BeanPostProcessor quorateHttpClientPostProcessor() {
    return createPostProcessor(
        bean -> bean instanceof HttpClient client ? TransactionalHttpClient.wrap(client) : bean);
  }

  private static BeanPostProcessor createPostProcessor(UnaryOperator<Object> decorator) {
    return new BeanPostProcessor() {
      @Override
      public Object postProcessAfterInitialization(Object bean, String beanName) {
        return decorator.apply(bean);
      }
    };
  }

  @Configuration(proxyBeanMethods = false)
  @ConditionalOnClass(RestClient.class)
  static class RestClients {
    @Bean
    static BeanPostProcessor quorateRestClientPostProcessor() {
      return createPostProcessor(RestClients::addInterceptor);
    }

    private static Object addInterceptor(Object bean) {
      if (bean instanceof RestClient client) {
        return TransactionRequestInterceptor.addTo(client.mutate()).build();
      }
      if (bean instanceof RestClient.Builder builder) {
        TransactionRequestInterceptor.addTo(builder);
      } else if (bean instanceof RestTemplate template) {
        TransactionRequestInterceptor.addTo(template);
      }
      return bean;
    }
  }

  @Configuration(proxyBeanMethods = false)
  @ConditionalOnClass(WebClient.class)
  static class WebClients {
    @Bean
    static BeanPostProcessor quorateWebClientPostProcessor() {
      return createPostProcessor(WebClients::addFilter);
    }

    private static Object addFilter(Object bean) {
      if (bean instanceof WebClient client) {
        return TransactionExchangeFilter.addTo(client.mutate()).build();
      }
      return bean instanceof WebClient.Builder builder
          ? TransactionExchangeFilter.addTo(builder)
          : bean;
    }
  }

  /** A RestTemplateBuilder is immutable, and takes only customizers. */
  @Configuration(proxyBeanMethods = false)
  @ConditionalOnClass({
    RestTemplate.class,
    org.springframework.boot.web.client.RestTemplateCustomizer.class
  })
  static class Boot3RestCustomizers {
    @Bean
    org.springframework.boot.web.client.RestTemplateCustomizer quorateRestTemplateCustomizer() {
      return TransactionRequestInterceptor::addTo;
    }
  }

  /** Spring Boot 4 also builds HTTP service clients from customizers, without a builder bean. */
  @Configuration(proxyBeanMethods = false)
  @ConditionalOnClass(RestClientCustomizer.class)
  static class Boot4RestClientCustomizers {
    @Bean
    RestClientCustomizer quorateRestClientCustomizer() {
      return TransactionRequestInterceptor::addTo;
    }

    @Bean
    RestTemplateCustomizer quorateRestTemplateCustomizer() {
      return TransactionRequestInterceptor::addTo;
    }
  }

  @Configuration(proxyBeanMethods = false)
  @ConditionalOnClass(WebClientCustomizer.class)
  static class Boot4WebClientCustomizers {
    @Bean
    WebClientCustomizer quorateWebClientCustomizer() {
      return TransactionExchangeFilter::addTo;
    }
  }
}
