package dev.quorate.spring.internal.context;

import java.lang.reflect.Constructor;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import org.jspecify.annotations.Nullable;
import org.springframework.aop.support.AopUtils;
import org.springframework.util.ReflectionUtils;

/** Decorates short-lived objects, for which a Spring AOP proxy is too expensive to create. */
public final class InterfaceProxies {
  /** Surrounds one call of the target. */
  @FunctionalInterface
  public interface Interceptor {
    @Nullable Object interceptCall(Method method, Invocation target) throws Throwable;
  }

  /** Skips the lookup of the proxy class that {@link Proxy#newProxyInstance} repeats. */
  private static final ClassValue<Constructor<?>> CONSTRUCTORS =
      new ClassValue<>() {
        @Override
        protected Constructor<?> computeValue(Class<?> type) {
          Object prototype =
              Proxy.newProxyInstance(
                  type.getClassLoader(), new Class<?>[] {type}, (proxy, method, arguments) -> null);
          Constructor<?> constructor = prototype.getClass().getDeclaredConstructors()[0];
          ReflectionUtils.makeAccessible(constructor);
          return constructor;
        }
      };

  private InterfaceProxies() {}

  /** Returns a proxy that equals only itself. */
  @SuppressWarnings("ReferenceEquality")
  public static <T> T createProxy(Class<T> type, T target, Interceptor interceptor) {
    InvocationHandler handler =
        (proxy, method, arguments) ->
            ReflectionUtils.isEqualsMethod(method)
                ? Boolean.valueOf(proxy == arguments[0])
                : interceptor.interceptCall(
                    method,
                    () -> AopUtils.invokeJoinpointUsingReflection(target, method, arguments));
    try {
      return type.cast(CONSTRUCTORS.get(type).newInstance(handler));
    } catch (ReflectiveOperationException failure) {
      throw new LinkageError("Cannot create a proxy of " + type, failure);
    }
  }
}
