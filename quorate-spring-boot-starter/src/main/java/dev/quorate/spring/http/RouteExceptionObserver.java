package dev.quorate.spring.http;

import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.Collection;
import org.jspecify.annotations.Nullable;
import org.springframework.beans.factory.config.BeanPostProcessor;
import org.springframework.util.ReflectionUtils;
import org.springframework.web.servlet.function.HandlerFunction;
import org.springframework.web.servlet.function.RouterFunction;
import org.springframework.web.servlet.function.ServerRequest;
import org.springframework.web.servlet.function.ServerResponse;

/**
 * Sees the exception of a functional endpoint before {@code onError} or another filter of its route
 * maps it. Spring can add a filter only outside those, so this replaces the handlers in the routes'
 * fields.
 */
final class RouteExceptionObserver implements BeanPostProcessor {
  private record ObservedHandler(HandlerFunction<?> delegate)
      implements HandlerFunction<ServerResponse> {
    @Override
    public ServerResponse handle(ServerRequest request) throws Exception {
      try {
        return delegate.handle(request);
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
    observeRoutes(bean);
    return bean;
  }

  private static void observeRoutes(@Nullable Object routes) {
    if (routes instanceof RouterFunction<?>
        && routes.getClass().getPackageName().equals(RouterFunction.class.getPackageName())) {
      ReflectionUtils.doWithFields(
          routes.getClass(),
          field -> observeField(routes, field),
          field -> !Modifier.isStatic(field.getModifiers()));
    }
  }

  private static void observeField(Object routes, Field field) throws IllegalAccessException {
    field.setAccessible(true);
    Object value = field.get(routes);
    if (field.getType() == HandlerFunction.class) {
      if (!(value instanceof ObservedHandler)) {
        field.set(routes, new ObservedHandler((HandlerFunction<?>) value));
      }
    } else if (value instanceof Collection<?> elements) {
      elements.forEach(RouteExceptionObserver::observeRoutes);
    } else {
      observeRoutes(value);
    }
  }
}
