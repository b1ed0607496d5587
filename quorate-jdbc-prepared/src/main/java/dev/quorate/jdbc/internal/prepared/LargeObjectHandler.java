package dev.quorate.jdbc.internal.prepared;

import java.io.OutputStream;
import java.io.Writer;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.sql.Blob;
import java.sql.Clob;
import java.sql.SQLException;
import org.jspecify.annotations.Nullable;

/**
 * A Blob or Clob of pgJDBC, which sends its calls on the connection that has read it. Its writes
 * belong to a local transaction, and it ends with its branch.
 */
record LargeObjectHandler(LogicalConnection connection, Target target, Object largeObject)
    implements InvocationHandler {
  private static final Object[] NO_ARGUMENTS = {};

  /** Wraps {@code value} if it is such an object. */
  static @Nullable Object wrapValue(
      LogicalConnection connection, Target target, @Nullable Object value) {
    if (!(value instanceof Blob || value instanceof Clob)
        || !value.getClass().getName().startsWith("org.postgresql.")) {
      return value;
    }
    return Proxy.newProxyInstance(
        PreparedConnection.class.getClassLoader(),
        new Class<?>[] {value instanceof Blob ? Blob.class : Clob.class},
        new LargeObjectHandler(connection, target, value));
  }

  @Override
  @SuppressWarnings("ReferenceEquality") // It implements equals of the proxy.
  public @Nullable Object invoke(
      Object self, Method method, @Nullable Object @Nullable [] arguments) throws SQLException {
    DriverCall call = new DriverCall(method, arguments == null ? NO_ARGUMENTS : arguments);
    String name = method.getName();
    if (method.getDeclaringClass() == Object.class) {
      return name.equals("equals") ? self == call.arguments()[0] : call.invokeOn(largeObject);
    } else if (!target.isOpen()) {
      if (name.equals("free")) {
        return null;
      }
      throw new SQLException("The transaction that has read the large object has ended", "25000");
    } else if (!name.startsWith("set") && !name.equals("truncate")) {
      return call.invokeOn(largeObject);
    }
    Object result =
        connection.executeStatement(
            target, StatementEffects.WRITE, null, () -> call.invokeOn(largeObject));
    if (result instanceof OutputStream || result instanceof Writer) {
      target.recordExposure(connection);
    }
    return result;
  }
}
