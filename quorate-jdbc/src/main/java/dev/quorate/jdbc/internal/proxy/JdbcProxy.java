package dev.quorate.jdbc.internal.proxy;

import dev.quorate.client.TransactionContext;
import dev.quorate.jdbc.internal.sql.SqlErrors;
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
 * The base of the wrapper's JDBC objects. Dynamic proxies let each handle only the methods that
 * matter, and record the others as data for a replay.
 */
abstract class JdbcProxy implements InvocationHandler {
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

  /** Returns the driver's object that {@code unwrap} may expose, if there is one. */
  @Nullable Wrapper findDelegate() throws SQLException {
    return null;
  }

  /** Returns the connection whose large objects this object can return. */
  @Nullable LogicalConnection findConnection() {
    return null;
  }

  static @Nullable LogicalConnection findConnection(Object proxy) {
    return ((JdbcProxy) Proxy.getInvocationHandler(proxy)).findConnection();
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
    boolean isUnwrap = method.getName().equals("unwrap");
    if (type.isInstance(proxy)) {
      return isUnwrap ? proxy : true;
    }
    // The driver's objects write without locks and undo records.
    Wrapper delegate = TransactionContext.getCurrent() == null ? findDelegate() : null;
    if (!isUnwrap) {
      return delegate != null && delegate.isWrapperFor(type);
    } else if (delegate == null) {
      throw SqlErrors.createRefusal(
          "unwrapping to " + type.getName() + " here; use the pool itself");
    }
    return delegate.unwrap(type);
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

  static SQLException createClosedError(String objectName) {
    return new SQLException("The " + objectName + " is closed", "HY010");
  }
}
