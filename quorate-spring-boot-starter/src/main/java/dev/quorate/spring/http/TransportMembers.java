package dev.quorate.spring.http;

import static java.util.Objects.requireNonNull;

import java.lang.reflect.Field;
import org.jspecify.annotations.Nullable;
import org.springframework.util.MethodInvoker;
import org.springframework.util.ReflectionUtils;

/**
 * Accesses HTTP transports by name. They are optional dependencies, and Spring has no public
 * setting for the redirects of one request. A missing member fails the call before it is sent.
 */
final class TransportMembers {
  private TransportMembers() {}

  static Object getField(Object target, String fieldName) {
    return requireNonNull(getNullableField(target, fieldName), fieldName);
  }

  static @Nullable Object getNullableField(Object target, String fieldName) {
    return ReflectionUtils.getField(openField(target, fieldName), target);
  }

  static void setField(Object target, String fieldName, @Nullable Object value) {
    ReflectionUtils.setField(openField(target, fieldName), target, value);
  }

  /** Calls a static method if {@code target} is a class. A null result becomes {@code target}. */
  static Object invokeMethod(Object target, String methodName, Object... arguments) {
    MethodInvoker invoker = new MethodInvoker();
    if (target instanceof Class<?> type) {
      invoker.setTargetClass(type);
    } else {
      invoker.setTargetObject(target);
    }
    invoker.setTargetMethod(methodName);
    invoker.setArguments(arguments);
    try {
      invoker.prepare();
      Object result = invoker.invoke();
      return result == null ? target : result;
    } catch (ReflectiveOperationException failure) {
      throw new IllegalStateException(formatFailure(target, methodName), failure);
    }
  }

  private static Field openField(Object target, String fieldName) {
    Field field = ReflectionUtils.findField(target.getClass(), fieldName);
    if (field == null) {
      throw new IllegalStateException(formatFailure(target, fieldName));
    }
    ReflectionUtils.makeAccessible(field);
    return field;
  }

  private static String formatFailure(Object target, String memberName) {
    return "Turning off redirects for a call to a participant failed at %s.%s. Use another HTTP transport"
        .formatted(target.getClass().getName(), memberName);
  }
}
