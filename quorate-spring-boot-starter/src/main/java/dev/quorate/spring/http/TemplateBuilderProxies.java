package dev.quorate.spring.http;

import java.util.Set;
import org.aopalliance.intercept.MethodInterceptor;
import org.springframework.aop.framework.ProxyFactory;
import org.springframework.web.client.RestTemplate;

/**
 * Adds propagation to each template of a {@code RestTemplateBuilder} and of the builders that
 * derive from it. A customizer is insufficient, because {@code customizers} replaces it.
 */
final class TemplateBuilderProxies {
  /** In Spring Boot 3 and 4. */
  private static final Set<String> BUILDER_CLASS_NAMES =
      Set.of(
          "org.springframework.boot.web.client.RestTemplateBuilder",
          "org.springframework.boot.restclient.RestTemplateBuilder");

  private TemplateBuilderProxies() {}

  static boolean isBuilder(Object value) {
    for (Class<?> type = value.getClass(); type != null; type = type.getSuperclass()) {
      if (BUILDER_CLASS_NAMES.contains(type.getName())) {
        return true;
      }
    }
    return false;
  }

  static Object wrapBuilder(Object builder, TransactionRequestInterceptor interceptor) {
    ProxyFactory factory = new ProxyFactory(builder);
    factory.setProxyTargetClass(true);
    factory.addAdvice(
        (MethodInterceptor)
            call -> {
              Object result = call.proceed();
              if (result instanceof RestTemplate template) {
                interceptor.enlistTemplate(template);
              }
              return result != null && isBuilder(result)
                  ? wrapBuilder(result, interceptor)
                  : result;
            });
    return factory.getProxy(builder.getClass().getClassLoader());
  }
}
