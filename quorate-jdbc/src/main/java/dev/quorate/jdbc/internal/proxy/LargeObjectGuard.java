package dev.quorate.jdbc.internal.proxy;

import static java.util.Objects.requireNonNull;

import dev.quorate.client.TransactionContext;
import dev.quorate.jdbc.internal.session.Session;
import dev.quorate.jdbc.internal.sql.SqlErrors;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.sql.Blob;
import java.sql.Clob;
import java.sql.Connection;
import java.sql.SQLException;
import org.jspecify.annotations.Nullable;

/**
 * Refuses writes through a Blob or Clob of pgJDBC in a global transaction, which no undo reverts.
 * Outside one, such a write prevents a replay, which would omit it.
 *
 * @param physicalConnection the one on which {@code delegate} sends its calls
 */
record LargeObjectGuard(
    Object delegate,
    @Nullable LogicalConnection connection,
    @Nullable Connection physicalConnection)
    implements InvocationHandler {
  /** Returns {@code value}, behind a guard if it can write to the database. */
  static @Nullable Object guardValue(@Nullable Object value, JdbcProxy source) throws SQLException {
    if (!(value instanceof Blob || value instanceof Clob)
        || !value.getClass().getName().startsWith("org.postgresql.")) {
      return value;
    }
    LogicalConnection connection = source.findConnection();
    return Proxy.newProxyInstance(
        LargeObjectGuard.class.getClassLoader(),
        new Class<?>[] {value instanceof Blob ? Blob.class : Clob.class},
        new LargeObjectGuard(value, connection, findPhysicalConnection(connection)));
  }

  private static @Nullable Connection findPhysicalConnection(@Nullable LogicalConnection connection)
      throws SQLException {
    Session session = connection == null ? null : connection.getHolder().findSession();
    return session == null ? null : session.getConnectionForSettings().unwrap(Connection.class);
  }

  @Override
  @SuppressWarnings("ReferenceEquality") // It implements equals.
  public @Nullable Object invoke(Object proxy, Method method, Object @Nullable [] arguments)
      throws Throwable {
    String name = method.getName();
    boolean isWrite = name.startsWith("set") || name.equals("truncate");
    if (isWrite && TransactionContext.getCurrent() != null) {
      throw SqlErrors.createRefusal(
          name + " of a large object in a global transaction; store a new one with an UPDATE");
    } else if (name.equals("equals") && arguments != null) {
      return proxy == arguments[0];
    }
    if (connection != null && method.getDeclaringClass() != Object.class) {
      if (physicalConnection == null || findPhysicalConnection(connection) != physicalConnection) {
        if (name.equals("free")) {
          return null; // The end of the transaction has closed its descriptors.
        }
        throw SqlErrors.createRefusal(
            name
                + " of a large object whose physical connection was returned to the pool, as for a lock wait; query it again");
      } else if (isWrite) {
        var unused = connection.beginPhysicalUse("it wrote through a Blob or Clob");
      }
    }
    try {
      return method.invoke(delegate, arguments);
    } catch (InvocationTargetException failure) {
      throw requireNonNull(failure.getCause());
    }
  }
}
