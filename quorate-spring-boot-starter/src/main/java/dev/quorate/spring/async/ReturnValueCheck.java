package dev.quorate.spring.async;

import jakarta.servlet.DispatcherType;
import jakarta.servlet.http.HttpServletRequest;
import jakarta.servlet.http.HttpServletResponse;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.springframework.core.MethodParameter;
import org.springframework.web.context.request.NativeWebRequest;
import org.springframework.web.context.request.RequestAttributes;
import org.springframework.web.context.request.RequestContextHolder;
import org.springframework.web.method.HandlerMethod;
import org.springframework.web.method.support.AsyncHandlerMethodReturnValueHandler;
import org.springframework.web.method.support.HandlerMethodReturnValueHandler;
import org.springframework.web.method.support.ModelAndViewContainer;
import org.springframework.web.servlet.HandlerInterceptor;
import org.springframework.web.servlet.HandlerMapping;
import org.springframework.web.servlet.config.annotation.InterceptorRegistry;
import org.springframework.web.servlet.config.annotation.WebMvcConfigurer;

/**
 * For the starter: calls {@link AsyncHandlerValidator} before and after each handler method. It
 * sees a return value while Spring MVC selects the handler for it, and is never selected.
 */
public final class ReturnValueCheck
    implements HandlerInterceptor, AsyncHandlerMethodReturnValueHandler {
  private final AsyncHandlerValidator validator;

  private ReturnValueCheck(AsyncHandlerValidator validator) {
    this.validator = validator;
  }

  /**
   * The check itself is no bean, because applications inject all {@code HandlerInterceptor} beans.
   */
  public static WebMvcConfigurer createConfigurer(AsyncHandlerValidator validator) {
    ReturnValueCheck check = new ReturnValueCheck(validator);
    return new WebMvcConfigurer() {
      @Override
      public void addInterceptors(InterceptorRegistry registry) {
        registry.addInterceptor(check);
      }

      @Override
      public void addReturnValueHandlers(List<HandlerMethodReturnValueHandler> handlers) {
        handlers.add(0, check);
      }
    };
  }

  @Override
  public boolean preHandle(
      HttpServletRequest request, HttpServletResponse response, Object handler) {
    if (request.getDispatcherType() != DispatcherType.ASYNC
        && handler instanceof HandlerMethod method) {
      validator.verifyHandler(method.getMethod());
    }
    return true;
  }

  @Override
  public boolean isAsyncReturnValue(@Nullable Object value, MethodParameter returnType) {
    RequestAttributes request = RequestContextHolder.getRequestAttributes();
    if (request != null
        && request.getAttribute(
                HandlerMapping.BEST_MATCHING_HANDLER_ATTRIBUTE, RequestAttributes.SCOPE_REQUEST)
            instanceof HandlerMethod handler) {
      validator.verifyReturnValue(handler, value);
    }
    return false;
  }

  @Override
  public boolean supportsReturnType(MethodParameter returnType) {
    return false;
  }

  @Override
  public void handleReturnValue(
      @Nullable Object value,
      MethodParameter returnType,
      ModelAndViewContainer container,
      NativeWebRequest request) {
    throw new UnsupportedOperationException("supportsReturnType is false for " + returnType);
  }
}
