package dev.quorate.spring.http;

import dev.quorate.spring.internal.context.RequestEntities;
import jakarta.servlet.ServletResponse;
import jakarta.servlet.http.HttpServletRequest;
import jakarta.servlet.http.HttpServletResponse;
import java.io.Flushable;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.springframework.core.MethodParameter;
import org.springframework.http.MediaType;
import org.springframework.http.converter.HttpMessageConverter;
import org.springframework.http.server.ServerHttpRequest;
import org.springframework.http.server.ServerHttpResponse;
import org.springframework.web.bind.annotation.ControllerAdvice;
import org.springframework.web.bind.annotation.ExceptionHandler;
import org.springframework.web.method.HandlerMethod;
import org.springframework.web.servlet.AsyncHandlerInterceptor;
import org.springframework.web.servlet.ModelAndView;
import org.springframework.web.servlet.mvc.method.annotation.ResponseBodyAdvice;

/** Verifies the {@link RequestEntities} between a handler method's return and its response. */
@ControllerAdvice
final class RequestEntityVerifier implements AsyncHandlerInterceptor, ResponseBodyAdvice<Object> {
  @Override
  public boolean preHandle(
      HttpServletRequest request, HttpServletResponse response, Object handler) {
    RequestEntities.setResponseVerified(
        handler instanceof HandlerMethod method
            && Arrays.stream(method.getMethod().getParameterTypes())
                .noneMatch(RequestEntityVerifier::canSendResponse));
    return true;
  }

  @Override
  public boolean supports(
      MethodParameter returnType, Class<? extends HttpMessageConverter<?>> converterType) {
    return !returnType.hasMethodAnnotation(ExceptionHandler.class);
  }

  @Override
  public @Nullable Object beforeBodyWrite(
      @Nullable Object body,
      MethodParameter returnType,
      MediaType contentType,
      Class<? extends HttpMessageConverter<?>> converterType,
      ServerHttpRequest request,
      ServerHttpResponse response) {
    verifyEntities();
    return body;
  }

  @Override
  public void postHandle(
      HttpServletRequest request,
      HttpServletResponse response,
      Object handler,
      @Nullable ModelAndView view) {
    verifyEntities();
  }

  @Override
  public void afterConcurrentHandlingStarted(
      HttpServletRequest request, HttpServletResponse response, Object handler) {
    RequestEntities.setResponseVerified(false);
  }

  @Override
  public void afterCompletion(
      HttpServletRequest request,
      HttpServletResponse response,
      Object handler,
      @Nullable Exception failure) {
    RequestEntities.setResponseVerified(false);
  }

  private static void verifyEntities() {
    RequestEntities.setResponseVerified(false);
    RequestEntities.verifyBound();
  }

  private static boolean canSendResponse(Class<?> parameterType) {
    return ServletResponse.class.isAssignableFrom(parameterType)
        || Flushable.class.isAssignableFrom(parameterType);
  }
}
