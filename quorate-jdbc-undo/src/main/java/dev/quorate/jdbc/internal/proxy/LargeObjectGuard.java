package dev.quorate.jdbc.internal.proxy;

import static java.util.Objects.requireNonNull;

import dev.quorate.client.TransactionContext;
import dev.quorate.jdbc.internal.core.WriteScopes;
import dev.quorate.jdbc.internal.session.Session;
import dev.quorate.jdbc.internal.sql.SqlErrors;
import dev.quorate.jdbc.internal.transaction.LocalTransaction;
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
 * Outside one, such a write prevents a replay, which would omit it, and has the reads validated.
 */
final class LargeObjectGuard implements InvocationHandler {
  private final Object delegate;
  private final Class<?> driverInterface;
  private final @Nullable LogicalConnection connection;
  private final @Nullable LocalTransaction transaction;

  /** The one on which {@code delegate} sends its calls. */
  private final @Nullable Object physicalConnection;

  /** Identifies the database transaction of the first call, which opens a descriptor. */
  private @Nullable Object transactionToken;

  private LargeObjectGuard(Object delegate, @Nullable LogicalConnection connection)
      throws SQLException {
    this.delegate = delegate;
    this.connection = connection;
    transaction = connection == null ? null : connection.findManualTransaction();
    driverInterface = loadDriverInterface(delegate);
    physicalConnection = findPhysicalConnection();
  }

  /** Returns {@code value}, behind a guard if it can write to the database. */
  static @Nullable Object guardValue(@Nullable Object value, JdbcWrapper source)
      throws SQLException {
    if (!(value instanceof Blob || value instanceof Clob)
        || !value.getClass().getName().startsWith("org.postgresql.")) {
      return value;
    }
    return Proxy.newProxyInstance(
        LargeObjectGuard.class.getClassLoader(),
        new Class<?>[] {value instanceof Blob ? Blob.class : Clob.class},
        new LargeObjectGuard(value, source.findConnection()));
  }

  private @Nullable Session findSession() {
    return connection == null ? null : connection.getHolder().findSession();
  }

  private @Nullable Object findPhysicalConnection() throws SQLException {
    Session session = findSession();
    if (session == null) {
      return null;
    }
    // Some pools unwrap Connection to a handle that differs for each borrow.
    Connection handle = session.getConnectionForSettings();
    Class<?> type = handle.isWrapperFor(driverInterface) ? driverInterface : Connection.class;
    return handle.unwrap(type);
  }

  private static Class<?> loadDriverInterface(Object largeObject) {
    try {
      return Class.forName(
          "org.postgresql.core.BaseConnection", false, largeObject.getClass().getClassLoader());
    } catch (ClassNotFoundException missing) {
      return Connection.class;
    }
  }

  private @Nullable Object findTransactionToken() {
    Session session = findSession();
    return session == null ? null : session.getTransactionToken();
  }

  /** The driver keeps a descriptor that the server has closed, and may reuse for another object. */
  boolean hasStaleDescriptor() {
    return transactionToken != null && !transactionToken.equals(findTransactionToken());
  }

  @SuppressWarnings("ReferenceEquality")
  private boolean isStale() throws SQLException {
    return hasStaleDescriptor()
        || physicalConnection == null
        || findPhysicalConnection() != physicalConnection;
  }

  /**
   * Returns the failure of {@code operation}, and aborts the transaction if its replay is the
   * cause.
   */
  SQLException recordStaleUse(String operation) {
    if (connection == null
        || transaction == null
        || !transaction.equals(connection.findManualTransaction())) {
      return SqlErrors.createRefusal(
          operation
              + " of a large object whose transaction has ended or whose physical connection was returned to the pool; query it again");
    }
    SQLException failure =
        SqlErrors.createSerializationFailure(
            "it was replayed after a conflict, and then used "
                + operation
                + " of an earlier large object",
            null);
    transaction.abort(failure);
    return failure;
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
      if (isWrite && !connection.isAutoCommit()) {
        WriteScopes.checkLocalWrite(
            connection.getParticipant().isStrict(), () -> name + " of a large object");
      }
      if (isWrite && !connection.isAutoCommit() && !isStale()) {
        connection.getTransaction().prepareDriverWrite(); // It may replay the transaction.
        var unused = connection.beginPhysicalUse("it wrote through a Blob or Clob");
      }
      if (isStale()) {
        if (name.equals("free")) {
          return null; // The end of the transaction has closed its descriptors.
        }
        throw recordStaleUse(name);
      }
      if (!connection.isAutoCommit() && !name.equals("free")) {
        connection.getHolder().getSession().beginRead();
      }
      transactionToken = findTransactionToken();
    }
    try {
      return new LargeObjectStreams(this).guardStream(method.invoke(delegate, arguments));
    } catch (InvocationTargetException failure) {
      throw requireNonNull(failure.getCause());
    }
  }
}
