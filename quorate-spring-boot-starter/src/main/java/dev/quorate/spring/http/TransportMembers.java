package dev.quorate.spring.http;

import static java.util.Objects.requireNonNull;

import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.springframework.util.MethodInvoker;
import org.springframework.util.ReflectionUtils;

/**
 * Accesses HTTP transports by name. They are optional dependencies, and Spring has no public
 * setting for the redirects of one request. A missing member fails the call before it is sent.
 */
final class TransportMembers {
  /** Each method name has one signature in the calls of this package. */
  private record MethodName(String name, int parameterCount) {}

  /** A search throws internally for a primitive parameter, and so walks the stack. */
  private static final ClassValue<Map<MethodName, Method>> METHODS =
      new ClassValue<>() {
        @Override
        protected Map<MethodName, Method> computeValue(Class<?> type) {
          return new ConcurrentHashMap<>();
        }
      };

  /** A search compares the names of all fields of the class and its superclasses. */
  private static final ClassValue<Map<String, Optional<Field>>> FIELDS =
      new ClassValue<>() {
        @Override
        protected Map<String, Optional<Field>> computeValue(Class<?> type) {
          return new ConcurrentHashMap<>();
        }
      };

  private TransportMembers() {}

  /** Like {@link #getNullableField}, and also returns null if there is no such field. */
  static @Nullable Object findOptionalField(Object target, String fieldName) {
    return findField(target, fieldName).isEmpty() ? null : getNullableField(target, fieldName);
  }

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
    Class<?> type = target instanceof Class<?> targetClass ? targetClass : target.getClass();
    MethodName name = new MethodName(methodName, arguments.length);
    try {
      Method method = METHODS.get(type).get(name);
      if (method == null) {
        method = findMethod(type, methodName, arguments);
        METHODS.get(type).put(name, method);
      }
      Object result = method.invoke(target instanceof Class ? null : target, arguments);
      return result == null ? target : result;
    } catch (ReflectiveOperationException failure) {
      throw new IllegalStateException(formatFailure(target, methodName), failure);
    }
  }

  private static Method findMethod(Class<?> type, String methodName, Object[] arguments)
      throws ReflectiveOperationException {
    MethodInvoker invoker = new MethodInvoker();
    invoker.setTargetClass(type);
    invoker.setTargetMethod(methodName);
    invoker.setArguments(arguments);
    invoker.prepare();
    Method method = invoker.getPreparedMethod();
    ReflectionUtils.makeAccessible(method);
    return method;
  }

  private static Field openField(Object target, String fieldName) {
    return findField(target, fieldName)
        .orElseThrow(() -> new IllegalStateException(formatFailure(target, fieldName)));
  }

  private static Optional<Field> findField(Object target, String fieldName) {
    Class<?> type = target.getClass();
    return FIELDS
        .get(type)
        .computeIfAbsent(
            fieldName,
            name -> {
              Optional<Field> field = Optional.ofNullable(ReflectionUtils.findField(type, name));
              field.ifPresent(ReflectionUtils::makeAccessible);
              return field;
            });
  }

  private static String formatFailure(Object target, String memberName) {
    return "Turning off redirects for a call to a participant failed at %s.%s. Use another HTTP transport"
        .formatted(target.getClass().getName(), memberName);
  }
}
