package dev.quorate.jdbc.internal.proxy;

import dev.quorate.client.TransactionContext;
import dev.quorate.jdbc.internal.sql.SqlErrors;
import java.sql.SQLException;
import java.sql.Wrapper;
import org.jspecify.annotations.Nullable;

/** The base of the wrapper's JDBC objects, which hides the driver's inside a global transaction. */
public abstract class JdbcWrapper implements Wrapper {
  JdbcWrapper() {}

  /** Returns the driver's object that {@link #unwrap} may expose, if there is one. */
  @Nullable Wrapper findDelegate() throws SQLException {
    return null;
  }

  /** Precedes each request of the application for the object of {@link #findDelegate}. */
  void recordUnwrapping() {}

  /** Precedes the return of {@code driverObject} to the application. */
  void prepareExposure(Object driverObject) throws SQLException {}

  /** Returns the connection whose large objects this object can return. */
  @Nullable LogicalConnection findConnection() {
    return null;
  }

  @Override
  public final <T> T unwrap(Class<T> type) throws SQLException {
    return unwrapObject(this, type);
  }

  @Override
  public final boolean isWrapperFor(Class<?> type) throws SQLException {
    return canUnwrapObject(this, type);
  }

  @Override
  public String toString() {
    return "Quorate" + getClass().getSimpleName() + "@" + System.identityHashCode(this);
  }

  /** {@code visible} is the object that the application holds: this one, or its proxy. */
  final <T> T unwrapObject(Object visible, Class<T> type) throws SQLException {
    if (requireArgument(type, "type").isInstance(visible)) {
      return type.cast(visible);
    }
    Wrapper delegate = findExposedDelegate();
    if (delegate == null) {
      throw SqlErrors.createRefusal(
          "unwrapping to " + type.getName() + " here; use the pool itself");
    }
    T driverObject = delegate.unwrap(type);
    prepareExposure(driverObject);
    return driverObject;
  }

  final boolean canUnwrapObject(Object visible, Class<?> type) throws SQLException {
    if (requireArgument(type, "type").isInstance(visible)) {
      return true;
    }
    Wrapper delegate = findExposedDelegate();
    return delegate != null && delegate.isWrapperFor(type);
  }

  /** The driver's objects write without locks and undo records. */
  private @Nullable Wrapper findExposedDelegate() throws SQLException {
    recordUnwrapping();
    return TransactionContext.getCurrent() == null ? findDelegate() : null;
  }

  static <T> T requireArgument(@Nullable T value, String name) throws SQLException {
    if (value == null) {
      throw new SQLException("The argument " + name + " is null", "HY009");
    }
    return value;
  }

  static SQLException createClosedError(String objectName) {
    return new SQLException("The " + objectName + " is closed", "HY010");
  }
}
