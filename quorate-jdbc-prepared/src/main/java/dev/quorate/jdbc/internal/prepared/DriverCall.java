package dev.quorate.jdbc.internal.prepared;

import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A call of the application, as it is passed to the driver. */
@SuppressWarnings("ArrayRecordComponent")
record DriverCall(Method method, @Nullable Object[] arguments) {
  /** A call without an effect, which makes a target borrow its connection. */
  static final DriverCall BORROW = createBorrowCall();

  private static DriverCall createBorrowCall() {
    try {
      return new DriverCall(Connection.class.getMethod("getAutoCommit"), new Object[0]);
    } catch (NoSuchMethodException impossible) {
      throw new IllegalStateException("Connection lacks getAutoCommit", impossible);
    }
  }

  @Nullable Object invokeOn(Object target) throws SQLException {
    try {
      return method.invoke(target, arguments);
    } catch (InvocationTargetException failure) {
      if (failure.getCause() instanceof SQLException cause) {
        throw cause;
      } else if (failure.getCause() instanceof RuntimeException cause) {
        throw cause;
      } else if (failure.getCause() instanceof Error cause) {
        throw cause;
      }
      throw new SQLException(method.getName() + " failed", failure.getCause());
    } catch (IllegalAccessException impossible) {
      throw new IllegalStateException(method + " is not public", impossible);
    }
  }

  Object getArgument(int index) {
    return Objects.requireNonNull(arguments[index]);
  }
}
