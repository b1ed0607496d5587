package dev.quorate.spring.internal.admission;

import java.lang.reflect.Method;
import java.util.List;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;
import org.springframework.util.ClassUtils;
import org.springframework.util.ReflectionUtils;

/**
 * Reads how many requests wait for a thread of the embedded Tomcat or Jetty. The length is 0 for
 * another server and for virtual threads. It uses reflection, because the servers are optional, and
 * Spring Boot 3 and 4 have their adapters in different packages.
 */
public final class WebServerQueue implements IntSupplier {
  private static final List<List<String>> GETTER_CHAINS =
      List.of(
          List.of(
              "getWebServer",
              "getTomcat",
              "getService",
              "findConnectors",
              "getProtocolHandler",
              "getExecutor",
              "getQueue",
              "size"),
          List.of("getWebServer", "getServer", "getThreadPool", "getQueueSize"));

  private final Object applicationContext;

  public WebServerQueue(Object applicationContext) {
    this.applicationContext = applicationContext;
  }

  @Override
  public int getAsInt() {
    return GETTER_CHAINS.stream().mapToInt(names -> readLength(applicationContext, names)).sum();
  }

  /** Calls the getters in turn, each on the result of the previous one or on its elements. */
  private static int readLength(@Nullable Object target, List<String> getterNames) {
    if (target instanceof Integer length) {
      return length;
    }
    if (target instanceof Object[] elements) {
      int totalLength = 0;
      for (Object element : elements) {
        totalLength += readLength(element, getterNames);
      }
      return totalLength;
    }
    if (target == null || getterNames.isEmpty()) {
      return 0;
    }
    Method getter = ClassUtils.getMethodIfAvailable(target.getClass(), getterNames.get(0));
    if (getter == null || !getter.trySetAccessible()) {
      return 0;
    }
    return readLength(
        ReflectionUtils.invokeMethod(getter, target), getterNames.subList(1, getterNames.size()));
  }
}
