package dev.quorate.jdbc.internal.proxy;

import java.lang.reflect.Constructor;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.sql.SQLException;
import java.sql.Wrapper;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The base of the JDBC objects that treat calls as data: they record them for a replay, or pass
 * nearly all of them on. Connections and statements have typed methods instead.
 */
abstract class JdbcProxy extends JdbcWrapper implements InvocationHandler {
  /** The arguments of one call. */
  static final class Arguments {
    private static final Arguments NONE = new Arguments(new Object[0]);

    private final @Nullable Object[] values;

    Arguments(@Nullable Object[] values) {
      this.values = values;
    }

    int size() {
      return values.length;
    }

    @Nullable Object getValue(int index) {
      return values[index];
    }

    <T> T getRequired(int index, Class<T> type) throws SQLException {
      if (!type.isInstance(values[index])) {
        throw new SQLException(
            "Argument " + (index + 1) + " is null or not this driver's " + type.getSimpleName(),
            "HY009");
      }
      return type.cast(values[index]);
    }

    int getInt(int index) throws SQLException {
      return getRequired(index, Integer.class);
    }

    Arguments replaceValue(int index, @Nullable Object value) {
      @Nullable Object[] copy = values.clone();
      copy[index] = value;
      return new Arguments(copy);
    }
  }

  /** Skips the lookup of the proxy class that {@link Proxy#newProxyInstance} repeats. */
  private static final ClassValue<Constructor<?>> CONSTRUCTORS =
      new ClassValue<>() {
        @Override
        protected Constructor<?> computeValue(Class<?> type) {
          Object prototype =
              Proxy.newProxyInstance(
                  JdbcProxy.class.getClassLoader(),
                  new Class<?>[] {type},
                  (proxy, method, values) -> null);
          return prototype.getClass().getConstructors()[0];
        }
      };

  /** Handles every method except those of {@link Object} and {@link Wrapper}. */
  abstract @Nullable Object handleCall(Object proxy, Method method, Arguments arguments)
      throws SQLException;

  /** Returns what the application gets for {@code unwrapped}, which has {@code type}. */
  Object guardUnwrappedObject(Object unwrapped, Class<?> type) {
    return unwrapped;
  }

  /** {@code object} is one of the wrapper's JDBC objects, typed or not. */
  static @Nullable LogicalConnection findConnection(Object object) {
    Object wrapper = object instanceof JdbcWrapper ? object : Proxy.getInvocationHandler(object);
    return ((JdbcWrapper) wrapper).findConnection();
  }

  final <T> T createProxy(Class<T> type) {
    try {
      return type.cast(CONSTRUCTORS.get(type).newInstance(this));
    } catch (ReflectiveOperationException failure) {
      throw new LinkageError("Cannot create a proxy of " + type, failure);
    }
  }

  @Override
  @SuppressWarnings("ReferenceEquality")
  public final @Nullable Object invoke(
      Object proxy, Method method, @Nullable Object @Nullable [] values) throws SQLException {
    Arguments arguments = values == null ? Arguments.NONE : new Arguments(values);
    if (method.getDeclaringClass() == Object.class) {
      return switch (method.getName()) {
        case "equals" -> proxy == arguments.getValue(0);
        case "hashCode" -> System.identityHashCode(proxy);
        default -> "Quorate" + getClass().getSimpleName() + "@" + System.identityHashCode(proxy);
      };
    } else if (method.getDeclaringClass() != Wrapper.class) {
      return LargeObjectGuard.guardValue(handleCall(proxy, method, arguments), this);
    }
    Class<?> type = arguments.getRequired(0, Class.class);
    return method.getName().equals("unwrap")
        ? guardUnwrappedObject(unwrapObject(proxy, type), type)
        : (Object) canUnwrapObject(proxy, type);
  }

  static @Nullable Object callDelegate(Object delegate, Method method, Arguments arguments)
      throws SQLException {
    try {
      return method.invoke(delegate, arguments.values);
    } catch (InvocationTargetException wrapper) {
      Throwable cause = Objects.requireNonNull(wrapper.getCause());
      if (cause instanceof SQLException failure) {
        throw failure;
      } else if (cause instanceof RuntimeException failure) {
        throw failure;
      } else if (cause instanceof Error failure) {
        throw failure;
      }
      throw new SQLException(cause);
    } catch (IllegalAccessException failure) {
      throw new LinkageError("Cannot call " + method, failure);
    }
  }
}
