package dev.quorate.spring.http;

import dev.quorate.spring.async.AsyncHandlerValidator;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.Collection;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.springframework.beans.factory.config.BeanPostProcessor;
import org.springframework.util.ReflectionUtils;
import org.springframework.web.servlet.function.HandlerFunction;
import org.springframework.web.servlet.function.RouterFunction;
import org.springframework.web.servlet.function.ServerRequest;
import org.springframework.web.servlet.function.ServerResponse;

/**
 * Sees the exception of a functional endpoint before {@code onError} or another filter of its route
 * maps it, and has its asynchronous response validated. Spring can add a filter only outside those,
 * so this replaces the handlers in the routes' fields.
 */
final class RouteObserver implements BeanPostProcessor {
  private final Supplier<AsyncHandlerValidator> validator;

  RouteObserver(Supplier<AsyncHandlerValidator> validator) {
    this.validator = validator;
  }

  private record ObservedHandler(
      HandlerFunction<?> delegate, String beanName, Supplier<AsyncHandlerValidator> validator)
      implements HandlerFunction<ServerResponse> {
    @Override
    public ServerResponse handle(ServerRequest request) throws Exception {
      try {
        validator.get().verifyHandler(delegate);
        ServerResponse response = delegate.handle(request);
        validator.get().verifyRouteResponse(beanName, delegate, response);
        return response;
      } catch (Throwable failure) {
        TransactionFilter.recordException(request.servletRequest(), failure);
        throw failure;
      }
    }

    @Override
    public String toString() {
      return delegate.toString();
    }
  }

  @Override
  public Object postProcessBeforeInitialization(Object bean, String beanName) {
    observeRoutes(bean, beanName);
    return bean;
  }

  private void observeRoutes(@Nullable Object routes, String beanName) {
    if (routes instanceof RouterFunction<?>
        && routes.getClass().getPackageName().equals(RouterFunction.class.getPackageName())) {
      ReflectionUtils.doWithFields(
          routes.getClass(),
          field -> observeField(routes, field, beanName),
          field -> !Modifier.isStatic(field.getModifiers()));
    }
  }

  private void observeField(Object routes, Field field, String beanName)
      throws IllegalAccessException {
    field.setAccessible(true);
    Object value = field.get(routes);
    if (field.getType() == HandlerFunction.class) {
      if (!(value instanceof ObservedHandler)) {
        field.set(routes, new ObservedHandler((HandlerFunction<?>) value, beanName, validator));
      }
    } else if (value instanceof Collection<?> elements) {
      elements.forEach(element -> observeRoutes(element, beanName));
    } else {
      observeRoutes(value, beanName);
    }
  }
}
