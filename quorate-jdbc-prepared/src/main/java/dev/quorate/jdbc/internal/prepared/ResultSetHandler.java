package dev.quorate.jdbc.internal.prepared;

import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import org.jspecify.annotations.Nullable;

/**
 * A result set of the driver. Its writes belong to a local transaction, and its statement does not
 * lead to the pooled connection, which only its target may commit or close.
 */
final class ResultSetHandler implements InvocationHandler {
  private static final Object[] NO_ARGUMENTS = {};

  private final LogicalConnection connection;
  private final Target target;
  private final @Nullable Statement statementProxy;
  private final ResultSet rows;
  private final LostUpdateCheck.@Nullable Recorder recorder;

  private ResultSetHandler(
      LogicalConnection connection,
      Target target,
      @Nullable Statement statementProxy,
      ResultSet rows,
      LostUpdateCheck.@Nullable Recorder recorder) {
    this.recorder = recorder;
    this.connection = connection;
    this.target = target;
    this.statementProxy = statementProxy;
    this.rows = rows;
  }

  private ResultSet createProxy() {
    return (ResultSet)
        Proxy.newProxyInstance(
            PreparedConnection.class.getClassLoader(), new Class<?>[] {ResultSet.class}, this);
  }

  @Override
  @SuppressWarnings("ReferenceEquality") // It implements equals of the proxy.
  public @Nullable Object invoke(
      Object self, Method method, @Nullable Object @Nullable [] arguments) throws SQLException {
    DriverCall call = new DriverCall(method, arguments == null ? NO_ARGUMENTS : arguments);
    if (recorder != null) {
      recorder.recordCall(rows, call);
    }
    return switch (method.getName()) {
      case "equals" -> self == call.arguments()[0];
      case "hashCode" -> System.identityHashCode(self);
      case "getStatement" -> statementProxy;
      case "unwrap" -> {
        if (((Class<?>) call.getArgument(0)).isInstance(self)) {
          yield self;
        }
        target.recordExposure(connection);
        yield call.invokeOn(rows);
      }
      case "insertRow", "updateRow", "deleteRow" ->
          connection.executeStatement(
              target, StatementEffects.WRITE, null, () -> call.invokeOn(rows));
      case "next" -> {
        Object hasRow = target.callDriver(call, rows);
        if (recorder != null && Boolean.FALSE.equals(hasRow)) {
          recorder.recordEndOfResult();
        }
        yield hasRow;
      }
      default ->
          wrapResult(connection, target, statementProxy, target.callDriver(call, rows), null);
    };
  }

  /**
   * Wraps {@code result} if it is a large object, or a result set, as a cursor is. That of metadata
   * has no {@code statementProxy}.
   */
  static @Nullable Object wrapResult(
      LogicalConnection connection,
      Target target,
      @Nullable Statement statementProxy,
      @Nullable Object result,
      LostUpdateCheck.@Nullable Recorder recorder) {
    return result instanceof ResultSet rows
        ? new ResultSetHandler(connection, target, statementProxy, rows, recorder).createProxy()
        : LargeObjectHandler.wrapValue(connection, target, result);
  }
}
