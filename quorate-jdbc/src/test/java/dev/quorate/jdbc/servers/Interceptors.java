package dev.quorate.jdbc.servers;

import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.util.concurrent.Callable;

/** Dynamic proxies that observe calls. */
public final class Interceptors {
  private Interceptors() {}

  /** Wraps one call; {@code invocation} runs it. */
  public interface Interceptor {
    Object interceptCall(Method method, Object[] arguments, Callable<Object> invocation)
        throws Exception;
  }

  public static <T> T createProxy(Class<T> type, Object target, Interceptor interceptor) {
    return type.cast(
        Proxy.newProxyInstance(
            Interceptors.class.getClassLoader(),
            new Class<?>[] {type},
            (proxy, method, arguments) ->
                interceptor.interceptCall(
                    method, arguments, () -> invokeMethod(target, method, arguments))));
  }

  private static Object invokeMethod(Object target, Method method, Object[] arguments)
      throws Exception {
    try {
      return method.invoke(target, arguments);
    } catch (InvocationTargetException failure) {
      throw failure.getCause() instanceof Exception cause ? cause : failure;
    }
  }
}
