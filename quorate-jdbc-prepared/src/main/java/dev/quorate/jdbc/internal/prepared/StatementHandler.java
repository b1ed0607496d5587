package dev.quorate.jdbc.internal.prepared;

import java.io.InputStream;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.sql.Blob;
import java.sql.Clob;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import org.jspecify.annotations.Nullable;

/** A statement of the driver, whose executions pass through its logical connection. */
final class StatementHandler implements InvocationHandler {
  private static final Object[] NO_ARGUMENTS = {};

  private final LogicalConnection connection;
  private final Target target;
  private final String preparedSql;
  private final StatementEffects preparedEffects;
  private final Statement statement;
  private final @Nullable StatementCheck check;
  private StatementEffects batchEffects = StatementEffects.NONE;

  StatementHandler(
      LogicalConnection connection, Target target, String preparedSql, Statement statement) {
    this.connection = connection;
    this.target = target;
    this.preparedSql = preparedSql;
    preparedEffects = connection.scanSql(preparedSql);
    this.statement = statement;
    check =
        target instanceof BranchTarget branch
            ? new StatementCheck(branch, connection, preparedSql)
            : null;
  }

  Statement createProxy(Class<?> type) {
    return (Statement)
        Proxy.newProxyInstance(
            PreparedConnection.class.getClassLoader(), new Class<?>[] {type}, this);
  }

  @Override
  public @Nullable Object invoke(
      Object self, Method method, @Nullable Object @Nullable [] arguments) throws SQLException {
    DriverCall call = new DriverCall(method, arguments == null ? NO_ARGUMENTS : arguments);
    Object result = invokeStatement(self, call);
    if (check != null) {
      check.recordCall(call);
    }
    return ResultSetHandler.wrapResult(
        connection,
        target,
        (Statement) self,
        result,
        check != null && result instanceof ResultSet ? check.createRecorder(call) : null);
  }

  @SuppressWarnings("ReferenceEquality") // It implements equals of the proxy.
  private @Nullable Object invokeStatement(Object self, DriverCall call) throws SQLException {
    String name = call.method().getName();
    boolean isExecution = name.startsWith("execute");
    if (isExecution || name.equals("addBatch")) {
      String sql = preparedSql;
      StatementEffects effects = preparedEffects;
      if (call.arguments().length > 0 && call.arguments()[0] instanceof String text) {
        TransactionStatements.checkStatement(target, text);
        sql = text;
        effects = connection.scanSql(text);
      }
      if (!isExecution) {
        connection.checkExecution(target, sql);
        batchEffects = batchEffects.combineWith(effects);
        return target.callDriver(call, statement);
      } else if (name.endsWith("Batch")) {
        effects = batchEffects;
        batchEffects = StatementEffects.NONE;
      }
      return executeSql(call, sql, effects);
    }
    if (createsLargeObject(call)) {
      connection.beginUnlessAutoCommit(target);
    }
    return switch (name) {
      case "equals" -> self == call.arguments()[0];
      case "hashCode" -> System.identityHashCode(self);
      case "getConnection" -> connection.getProxy();
      case "unwrap" ->
          ((Class<?>) call.getArgument(0)).isInstance(self)
              ? self
              : connection.exposeDriver(target, () -> call.invokeOn(statement));
      case "clearBatch" -> {
        batchEffects = StatementEffects.NONE;
        yield target.callDriver(call, statement);
      }
      case "close" -> {
        closeStatement();
        yield null;
      }
      default -> target.callDriver(call, statement);
    };
  }

  private @Nullable Object executeSql(DriverCall call, String sql, StatementEffects effects)
      throws SQLException {
    return connection.executeSql(
        target,
        sql,
        effects,
        statement,
        () ->
            check == null
                ? call.invokeOn(statement)
                : check.runExecution(statement, call, sql, effects));
  }

  /** pgJDBC writes a large object when it is bound. */
  private static boolean createsLargeObject(DriverCall call) {
    String name = call.method().getName();
    if (!name.equals("setObject")) {
      return name.startsWith("set") && name.endsWith("lob");
    }
    Object value = call.arguments()[1];
    return value instanceof Blob || value instanceof Clob || value instanceof InputStream;
  }

  void closeStatement() throws SQLException {
    connection.removeStatement(this);
    statement.close();
  }
}
