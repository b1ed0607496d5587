package dev.quorate.spring.http;

import dev.quorate.client.QuorateClient;
import dev.quorate.jdbc.internal.transaction.RequestReads;
import dev.quorate.spring.QuorateProperties;
import dev.quorate.spring.async.AsyncHandlerValidator;
import dev.quorate.spring.async.ReturnValueCheck;
import jakarta.servlet.DispatcherType;
import jakarta.servlet.Filter;
import jakarta.servlet.http.HttpServletRequest;
import jakarta.servlet.http.HttpServletResponse;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.springframework.beans.factory.ObjectProvider;
import org.springframework.beans.factory.annotation.Value;
import org.springframework.beans.factory.config.BeanPostProcessor;
import org.springframework.beans.factory.config.ConfigurableListableBeanFactory;
import org.springframework.boot.autoconfigure.AutoConfiguration;
import org.springframework.boot.autoconfigure.condition.ConditionalOnBooleanProperty;
import org.springframework.boot.autoconfigure.condition.ConditionalOnClass;
import org.springframework.boot.autoconfigure.condition.ConditionalOnWebApplication;
import org.springframework.boot.web.servlet.FilterRegistrationBean;
import org.springframework.context.annotation.Bean;
import org.springframework.context.annotation.Configuration;
import org.springframework.context.annotation.Lazy;
import org.springframework.core.Ordered;
import org.springframework.util.function.SingletonSupplier;
import org.springframework.web.context.request.async.AsyncRequestTimeoutException;
import org.springframework.web.servlet.HandlerExceptionResolver;
import org.springframework.web.servlet.ModelAndView;
import org.springframework.web.servlet.config.annotation.WebMvcConfigurer;
import org.springframework.web.util.WebUtils;

/** Joins incoming requests to their callers' transactions. */
@AutoConfiguration
@ConditionalOnBooleanProperty(name = "quorate.enabled", matchIfMissing = true)
public final class HttpServerAutoConfiguration {
  /** Before Spring Security and the application's filters, so that it sees their failures. */
  private static final int FILTER_ORDER = Ordered.HIGHEST_PRECEDENCE + 10;

  private HttpServerAutoConfiguration() {}

  @Configuration(proxyBeanMethods = false)
  @ConditionalOnWebApplication(type = ConditionalOnWebApplication.Type.SERVLET)
  static class Servlets {
    @Bean
    FilterRegistrationBean<Filter> quorateTransactionFilter(
        QuorateClient client, QuorateProperties properties) {
      return registerFilter(
          new TransactionFilter(
              client,
              properties.createListedHosts(),
              new RequestTargets(
                  properties.gateway().removedPrefixes(), properties.gateway().addedPrefixes()),
              properties.joinIncomingRequests()),
          FILTER_ORDER);
    }

    @Bean
    FilterRegistrationBean<Filter> quorateJoinFilter(
        @Value("${spring.security.filter.order:-100}") int securityFilterOrder) {
      return registerFilter(
          TransactionFilter::joinTransaction, Math.max(securityFilterOrder, FILTER_ORDER) + 1);
    }

    /** Runs last, so that the writes of other filters do not depend on the handler's reads. */
    @Bean
    FilterRegistrationBean<Filter> quorateRequestReadsFilter() {
      return registerFilter(
          (request, response, chain) -> {
            try (RequestReads ignored = RequestReads.beginRequest()) {
              chain.doFilter(request, response);
            }
          },
          Ordered.LOWEST_PRECEDENCE);
    }

    private static FilterRegistrationBean<Filter> registerFilter(Filter filter, int order) {
      FilterRegistrationBean<Filter> registration = new FilterRegistrationBean<>(filter);
      registration.setDispatcherTypes(DispatcherType.REQUEST, DispatcherType.ASYNC);
      registration.setOrder(order);
      return registration;
    }
  }

  /** Sees every exception of a controller before an exception handler maps it to a status. */
  @Configuration(value = "quorateExceptionObserver", proxyBeanMethods = false)
  @ConditionalOnWebApplication(type = ConditionalOnWebApplication.Type.SERVLET)
  @ConditionalOnClass(HandlerExceptionResolver.class)
  static class ExceptionObserver implements HandlerExceptionResolver, Ordered, WebMvcConfigurer {
    private final ObjectProvider<AsyncHandlerValidator> validator;

    ExceptionObserver(ObjectProvider<AsyncHandlerValidator> validator) {
      this.validator = validator;
    }

    @Bean
    static BeanPostProcessor quorateRouteObserver(ObjectProvider<AsyncHandlerValidator> validator) {
      return new RouteObserver(SingletonSupplier.of(validator::getObject));
    }

    /** A filter can pass its exception to the {@code handlerExceptionResolver} bean. */
    @Override
    public void extendHandlerExceptionResolvers(List<HandlerExceptionResolver> resolvers) {
      resolvers.add(0, this);
    }

    @Override
    public int getOrder() {
      return HIGHEST_PRECEDENCE;
    }

    @Override
    public @Nullable ModelAndView resolveException(
        HttpServletRequest request,
        HttpServletResponse response,
        @Nullable Object handler,
        Exception exception) {
      TransactionFilter.recordException(request, exception);
      // Any thread can still commit the request's work, and no task of it names the request.
      if (exception instanceof AsyncRequestTimeoutException
          && validator.getObject().beginsTransactions()) {
        InitiatorResponse initiatorResponse =
            WebUtils.getNativeResponse(response, InitiatorResponse.class);
        if (initiatorResponse != null) {
          initiatorResponse.recordUnknownOutcome();
        }
      }
      return null;
    }
  }

  @Configuration(proxyBeanMethods = false)
  @ConditionalOnWebApplication(type = ConditionalOnWebApplication.Type.SERVLET)
  @ConditionalOnClass(WebMvcConfigurer.class)
  static class AsyncHandlers {
    @Bean
    @Lazy(false)
    AsyncHandlerValidator quorateAsyncHandlerValidator(
        ConfigurableListableBeanFactory beanFactory, QuorateProperties properties) {
      return new AsyncHandlerValidator(beanFactory, properties.independentResultBeans());
    }

    @Bean
    WebMvcConfigurer quorateReturnValueCheck(AsyncHandlerValidator validator) {
      return ReturnValueCheck.createConfigurer(validator);
    }
  }

  /** A WebFlux handler would silently write outside its caller's transaction. */
  @Configuration(proxyBeanMethods = false)
  @ConditionalOnWebApplication(type = ConditionalOnWebApplication.Type.REACTIVE)
  @ConditionalOnBooleanProperty(name = "quorate.join-incoming-requests", matchIfMissing = true)
  static class ReactiveServerRefusal {
    ReactiveServerRefusal() {
      throw new IllegalStateException(
          "A WebFlux server cannot join incoming requests to global transactions. Use a servlet"
              + " server, or set quorate.join-incoming-requests to false");
    }
  }
}
