package dev.quorate.jdbc.internal.proxy;

import static java.util.Objects.requireNonNull;

import dev.quorate.jdbc.internal.undo.MigrationGuard.GuardedStatement;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Stands in for pgJDBC's connection, so that the {@code COPY} of a {@code CopyManager} passes the
 * guard of a {@link MigrationConnection}. Flyway runs {@code COPY ... FROM stdin} in that way. The
 * driver is no dependency, so its types are used by name.
 */
final class GuardedCopy {
  /** Runs {@code statement}, whose text is {@code sql}, in the open transaction. */
  @FunctionalInterface
  interface Guard {
    void runGuarded(String sql, GuardedStatement statement) throws SQLException;
  }

  @FunctionalInterface
  private interface Interceptor {
    @Nullable Object handleCall(Object proxy, Method method, JdbcProxy.Arguments arguments)
        throws SQLException, ReflectiveOperationException;
  }

  private static final String CONNECTION_TYPE = "org.postgresql.core.BaseConnection";
  private static final Set<String> EXPOSED_TYPES =
      Set.of(CONNECTION_TYPE, "org.postgresql.PGConnection");

  private final Connection connection;
  private final ClassLoader loader;
  private final Guard guard;

  private GuardedCopy(Connection connection, ClassLoader loader, Guard guard) {
    this.connection = connection;
    this.loader = loader;
    this.guard = guard;
  }

  /**
   * Returns a stand-in for {@code driverObject} if {@code type} is one of pgJDBC's interfaces for a
   * connection, and otherwise {@code driverObject} itself.
   *
   * @param connection the pool's connection from which it was unwrapped
   */
  static Object guardObject(
      Object driverObject, Class<?> type, Connection connection, Guard guard) {
    return EXPOSED_TYPES.contains(type.getName())
        ? new GuardedCopy(connection, requireNonNull(type.getClassLoader()), guard)
            .guardConnection(driverObject)
        : driverObject;
  }

  private Object guardConnection(Object driverConnection) {
    return createProxy(
        CONNECTION_TYPE,
        (proxy, method, arguments) -> {
          if (method.getName().equals("getCopyAPI")) {
            return method
                .getReturnType()
                .getConstructor(loader.loadClass(CONNECTION_TYPE))
                .newInstance(proxy);
          }
          Object result = JdbcProxy.callDelegate(driverConnection, method, arguments);
          return method.getName().equals("getQueryExecutor")
              ? guardExecutor(requireNonNull(result))
              : result;
        });
  }

  private Object guardExecutor(Object executor) {
    return createProxy(
        "org.postgresql.core.QueryExecutor",
        (proxy, method, arguments) ->
            method.getName().equals("startCopy")
                ? startCopy(executor, method, arguments)
                : JdbcProxy.callDelegate(executor, method, arguments));
  }

  /** The locks must outlast this call, so in autocommit mode it begins a transaction. */
  private @Nullable Object startCopy(Object executor, Method method, JdbcProxy.Arguments arguments)
      throws SQLException {
    String sql = arguments.getRequired(0, String.class);
    if (!sql.matches("(?is).*\\bFROM\\s+STDIN\\b.*")) {
      return JdbcProxy.callDelegate(executor, method, arguments);
    }
    boolean needsTransaction = connection.getAutoCommit() && !isInTransaction(executor);
    if (needsTransaction) {
      connection.setAutoCommit(false);
    }
    // The second argument suppresses the driver's BEGIN.
    JdbcProxy.Arguments sentArguments =
        needsTransaction ? arguments.replaceValue(1, false) : arguments;
    @Nullable Object[] operation = new Object[1];
    try {
      guard.runGuarded(
          sql, () -> operation[0] = JdbcProxy.callDelegate(executor, method, sentArguments));
    } catch (SQLException | RuntimeException failure) {
      if (needsTransaction) {
        rollBackAfterFailure(failure);
      }
      throw failure;
    }
    return needsTransaction ? commitAtEnd(requireNonNull(operation[0])) : operation[0];
  }

  /** A transaction can also begin with SQL. */
  private static boolean isInTransaction(Object executor) throws SQLException {
    try {
      Object state = executor.getClass().getMethod("getTransactionState").invoke(executor);
      return !"IDLE".equals(String.valueOf(state));
    } catch (ReflectiveOperationException failure) {
      throw new SQLException("Cannot read the transaction state of pgJDBC", failure);
    }
  }

  private Object commitAtEnd(Object operation) {
    return createProxy(
        "org.postgresql.copy.CopyIn",
        (proxy, method, arguments) -> {
          if (!method.getName().matches("endCopy|cancelCopy") || connection.getAutoCommit()) {
            return JdbcProxy.callDelegate(operation, method, arguments);
          }
          try {
            Object result = JdbcProxy.callDelegate(operation, method, arguments);
            if (method.getName().equals("cancelCopy")) {
              connection.rollback();
            }
            connection.setAutoCommit(true);
            return result;
          } catch (SQLException | RuntimeException failure) {
            rollBackAfterFailure(failure);
            throw failure;
          }
        });
  }

  private void rollBackAfterFailure(Exception failure) {
    try {
      connection.rollback();
      connection.setAutoCommit(true);
    } catch (SQLException rollbackFailure) {
      failure.addSuppressed(rollbackFailure);
    }
  }

  private Object createProxy(String typeName, Interceptor interceptor) {
    InvocationHandler handler =
        (proxy, method, values) ->
            interceptor.handleCall(
                proxy, method, new JdbcProxy.Arguments(values == null ? new Object[0] : values));
    try {
      return Proxy.newProxyInstance(loader, new Class<?>[] {loader.loadClass(typeName)}, handler);
    } catch (ClassNotFoundException failure) {
      throw new LinkageError("pgJDBC has no type " + typeName, failure);
    }
  }
}
