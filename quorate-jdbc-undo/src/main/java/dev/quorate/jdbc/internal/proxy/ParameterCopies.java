package dev.quorate.jdbc.internal.proxy;

import dev.quorate.jdbc.internal.session.Binding;
import dev.quorate.jdbc.internal.session.Parameters;
import dev.quorate.jdbc.internal.sql.SqlErrors;
import java.lang.reflect.Array;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.sql.SQLException;
import java.sql.SQLXML;
import java.time.temporal.TemporalAccessor;
import java.util.Calendar;
import java.util.Date;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Copies parameter values, which the application may reuse before a batch or a replay binds them.
 */
final class ParameterCopies {
  private ParameterCopies() {}

  /** Returns {@code value} itself if it is immutable or cannot be copied. */
  @SuppressWarnings({"JavaUtilDate", "UnnecessaryStringBuilder"}) // A copy keeps its class.
  static @Nullable Object copyValue(@Nullable Object value) throws SQLException {
    if (value == null || isImmutable(value)) {
      return value;
    } else if (value.getClass().isArray()) {
      return copyArray(value);
    } else if (value instanceof Date date) {
      return date.clone();
    } else if (value instanceof Calendar calendar) {
      return calendar.clone();
    } else if (value instanceof StringBuilder text) {
      return new StringBuilder(text);
    } else if (value instanceof Map<?, ?> entries) {
      return new LinkedHashMap<>(entries);
    } else if (!value.getClass().getName().startsWith("org.postgresql.")) {
      return cloneIfPossible(value);
    } else if (value instanceof java.sql.Array array) {
      return createCopy(
          java.sql.Array.class,
          Map.of(
              "getBaseTypeName",
              array.getBaseTypeName(),
              "getBaseType",
              array.getBaseType(),
              "getArray",
              decodeElements(array),
              "toString",
              array.toString()));
    } else if (value instanceof SQLXML xml) {
      return createCopy(
          SQLXML.class, Map.of("getString", xml.getString(), "toString", xml.getString()));
    }
    return cloneIfPossible(value);
  }

  /**
   * Returns {@code binding} of an uncopied {@code value}, and makes it fail once the value's text
   * changes.
   */
  static Binding guardBinding(Binding binding, Object value) {
    if (isImmutable(value)) {
      return binding;
    }
    String expectedText = value.toString();
    return (statement, index) -> {
      if (!Objects.equals(expectedText, value.toString())) {
        throw SqlErrors.createRefusal(
            "a parameter of "
                + value.getClass().getName()
                + " that has changed since it was set; use a new object for each value");
      }
      binding.bindTo(statement, index);
    };
  }

  private static boolean isImmutable(Object value) {
    return value instanceof java.lang.constant.Constable
        || value instanceof BigDecimal
        || value instanceof BigInteger
        || value instanceof UUID
        || value instanceof TemporalAccessor;
  }

  /** Only read keys use the elements. pgJDBC sends the text, and cannot decode every valid one. */
  private static Object decodeElements(java.sql.Array array) {
    try {
      return copyArray(array.getArray());
    } catch (SQLException | RuntimeException undecodable) {
      return Parameters.UNKNOWN_VALUE;
    }
  }

  private static Object copyArray(Object array) throws SQLException {
    int length = Array.getLength(array);
    Class<?> elementType = array.getClass().getComponentType();
    Object copy = Array.newInstance(elementType, length);
    System.arraycopy(array, 0, copy, 0, length);
    for (int index = 0; !elementType.isPrimitive() && index < length; index++) {
      Object element = copyValue(Array.get(array, index));
      if (elementType.isInstance(element)) {
        Array.set(copy, index, element);
      }
    }
    return copy;
  }

  /** A private subclass of {@code PGobject} has an accessible method only in that class. */
  private static @Nullable Object cloneIfPossible(Object value) throws SQLException {
    for (Class<?> type = value.getClass();
        type != null && Cloneable.class.isAssignableFrom(type);
        type = type.getSuperclass()) {
      for (Method method : type.getMethods()) {
        if (method.getName().equals("clone")
            && method.getParameterCount() == 0
            && method.canAccess(value)) {
          return JdbcProxy.callDelegate(value, method, new JdbcProxy.Arguments(new Object[0]));
        }
      }
    }
    return value;
  }

  /**
   * pgJDBC encodes any implementation of {@code type}, and lets the application free its own after
   * the setter.
   */
  @SuppressWarnings("ReferenceEquality") // It implements equals.
  private static Object createCopy(Class<?> type, Map<String, Object> resultsByMethod) {
    return Proxy.newProxyInstance(
        ParameterCopies.class.getClassLoader(),
        new Class<?>[] {type},
        (proxy, method, arguments) ->
            switch (method.getName()) {
              case "equals" -> proxy == arguments[0];
              case "hashCode" -> System.identityHashCode(proxy);
              default ->
                  Optional.ofNullable(resultsByMethod.get(method.getName()))
                      .orElseThrow(
                          () -> SqlErrors.createRefusal(method + " on a copied parameter"));
            });
  }
}
