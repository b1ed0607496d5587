package dev.quorate.jdbc.internal.proxy;

import dev.quorate.jdbc.internal.capture.KeyRequest;
import dev.quorate.jdbc.internal.dialect.SqlSyntax;
import dev.quorate.jdbc.internal.proxy.StatementRouter.Execution;
import dev.quorate.jdbc.internal.session.BufferedRows;
import dev.quorate.jdbc.internal.session.Parameters;
import dev.quorate.jdbc.internal.session.Session;
import dev.quorate.jdbc.internal.session.SessionSupplier;
import dev.quorate.jdbc.internal.sql.Scripts;
import dev.quorate.jdbc.internal.sql.SqlErrors;
import dev.quorate.jdbc.internal.sql.StatementParser;
import dev.quorate.jdbc.internal.transaction.ReceivedColumns;
import dev.quorate.jdbc.internal.transaction.WriteStep.Command;
import java.lang.reflect.Method;
import java.sql.CallableStatement;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.SQLFeatureNotSupportedException;
import java.sql.SQLTransactionRollbackException;
import java.sql.SQLTransientConnectionException;
import java.sql.SQLWarning;
import java.sql.Statement;
import java.sql.Types;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A statement of any kind. It collects calls and touches the database only to execute. */
final class LogicalStatement extends JdbcProxy {
  private final LogicalConnection connection;
  private final Connection connectionProxy;
  private final @Nullable String preparedSql;
  private final KeyRequest preparedKeyRequest;
  private final ParameterRecorder parameters = new ParameterRecorder();
  private StatementOptions options;
  private List<Command> batch = new ArrayList<>();

  /** Those of the last call; one with several statements has several. */
  private final List<CallRunner.Result> results = new ArrayList<>(1);

  private int resultIndex;
  private @Nullable SQLWarning warnings;
  private @Nullable Execution execution;
  private @Nullable ResultSet resultSet;

  /** A physical statement that only answers the metadata calls of this one. */
  private @Nullable PreparedStatement describedStatement;

  /** The highest index that needs no check by the driver; -1 before the first setter. */
  private int maxParameterIndex = -1;

  private long updateCount = -1;
  private boolean closesOnCompletion;
  private boolean isClosed;
  private volatile boolean isExecuting;

  private LogicalStatement(
      LogicalConnection connection,
      Connection connectionProxy,
      @Nullable String preparedSql,
      Arguments arguments)
      throws SQLException {
    this.connection = connection;
    this.connectionProxy = connectionProxy;
    this.preparedSql = preparedSql;
    preparedKeyRequest =
        preparedSql == null ? KeyRequest.NONE : StatementOptions.parseKeyRequest(arguments);
    options = StatementOptions.parseOptions(arguments, preparedSql == null ? 0 : 1);
  }

  /** Answers a call of {@code prepareStatement}, {@code prepareCall} or {@code createStatement}. */
  static Statement createStatement(
      LogicalConnection connection, Connection proxy, Method factory, Arguments arguments)
      throws SQLException {
    Class<? extends Statement> type = factory.getReturnType().asSubclass(Statement.class);
    String sql = type == Statement.class ? null : arguments.getRequired(0, String.class);
    LogicalStatement statement = new LogicalStatement(connection, proxy, sql, arguments);
    if (type == CallableStatement.class) {
      statement.options = statement.options.makeCallable();
    }
    return statement.createProxy(type);
  }

  @Override
  LogicalConnection findConnection() {
    return connection;
  }

  @Override
  @Nullable Object handleCall(Object proxy, Method method, Arguments arguments)
      throws SQLException {
    String name = method.getName();
    if (name.equals("close")) {
      close();
      return null;
    } else if (name.equals("isClosed")) {
      return isClosed || connection.isClosed();
    } else if (isClosed || connection.isClosed()) {
      throw createClosedError("statement");
    } else if (method.getDeclaringClass() == PreparedStatement.class && arguments.size() >= 2) {
      checkParameterIndex(arguments.getInt(0));
      parameters.recordSetter(method, arguments);
      return null;
    } else if (name.startsWith("execute")) {
      return handleExecute((Statement) proxy, name, arguments);
    } else if (method.getReturnType() == void.class) {
      handleCommand(method, arguments);
      return null;
    }
    return handleGetter((Statement) proxy, method, arguments);
  }

  /** Lets the driver reject or ignore a surplus parameter, which a capture would never bind. */
  private void checkParameterIndex(int parameterIndex) throws SQLException {
    if (preparedSql == null || options.isCallable()) {
      return;
    } else if (maxParameterIndex < 0) {
      SqlSyntax syntax = connection.getParticipant().sessions().getDialect().getSyntax();
      maxParameterIndex = Scripts.findMaxParameterIndex(preparedSql, syntax);
    }
    if (parameterIndex > maxParameterIndex) {
      Connection physical = connection.getHolder().getSession().getConnectionForSettings();
      try (PreparedStatement probe = physical.prepareStatement(preparedSql)) {
        probe.setNull(parameterIndex, Types.VARCHAR);
      } catch (IndexOutOfBoundsException failure) { // SQLite's driver has no check of its own.
        throw new SQLException(
            "Parameter index " + parameterIndex + " exceeds the count of " + maxParameterIndex,
            "07009",
            failure);
      }
    }
  }

  private Object handleExecute(Statement proxy, String methodName, Arguments arguments)
      throws SQLException {
    if (methodName.endsWith("Batch")) {
      List<Long> counts = executeBatch(proxy);
      return methodName.equals("executeBatch")
          ? counts.stream().mapToInt(Long::intValue).toArray()
          : counts.stream().mapToLong(Long::longValue).toArray();
    }
    KeyRequest keyRequest =
        preparedSql == null ? StatementOptions.parseKeyRequest(arguments) : preparedKeyRequest;
    Command command = createCommand(arguments);
    if (methodName.equals("execute")) {
      createRunner(proxy, keyRequest, methodName).recordReadOnlyCheck(command);
    }
    try {
      execute(proxy, List.of(command), methodName, keyRequest);
    } catch (SQLException failure) {
      throw methodName.equals("executeQuery") ? translateBorrowFailure(failure) : failure;
    }
    long count = openResult(proxy);
    return switch (methodName) {
      case "execute" -> resultSet != null;
      case "executeUpdate" -> Math.toIntExact(Math.max(0, count));
      case "executeLargeUpdate" -> Math.max(0, count);
      default -> {
        if (resultSet == null) {
          throw new SQLException("The statement ran and returned no result set", "02000");
        }
        yield resultSet;
      }
    };
  }

  /**
   * A pool fails where a transaction begins, but the wrapper borrows at the first statement. There
   * Hibernate's {@code find} would report a connection failure as a missing entity.
   */
  private SQLException translateBorrowFailure(SQLException failure) {
    String state = failure.getSQLState();
    boolean isConnectionFailure =
        failure instanceof SQLTransientConnectionException
            || (state != null && state.startsWith("08"));
    return isConnectionFailure
            && !connection.isAutoCommit()
            && connection.getHolder().findSession() == null
        ? new SQLTransactionRollbackException(failure.getMessage(), "08001", failure)
        : failure;
  }

  private List<Long> executeBatch(Statement proxy) throws SQLException {
    List<Command> commands = batch;
    batch = new ArrayList<>();
    try {
      return commands.isEmpty()
          ? List.of()
          : execute(proxy, commands, "executeBatch", preparedKeyRequest).updateCounts();
    } catch (SQLException failure) {
      // No entry counts as applied: a batch that fails midway aborts its transaction.
      throw StatementRouter.createBatchFailure(failure, List.of());
    }
  }

  private Execution execute(
      Statement proxy, List<Command> commands, String methodName, KeyRequest keyRequest)
      throws SQLException {
    closeExecution();
    isExecuting = true;
    try {
      CallRunner runner = createRunner(proxy, keyRequest, methodName);
      if (methodName.equals("executeBatch")) {
        results.add(runner.runBatch(commands));
      } else {
        runner.runCommand(commands.get(0), results);
      }
      warnings = results.get(results.size() - 1).warnings();
      execution = results.get(0).execution();
      return execution;
    } finally {
      isExecuting = false;
    }
  }

  private CallRunner createRunner(Statement proxy, KeyRequest keyRequest, String methodName) {
    return new CallRunner(
        new StatementRouter(
            connection, proxy, preparedSql != null, options, keyRequest, methodName));
  }

  /** Makes the result at {@link #resultIndex} the current one, and returns its count. */
  private long openResult(Statement proxy) {
    Execution current = results.get(resultIndex).execution();
    execution = current;
    long count = current.updateCounts().get(0);
    DirectStep direct = current.directStep();
    if (current.returnedRows() != null) {
      resultSet =
          openBuffer(options.limitRows(current.returnedRows()), proxy, new ReceivedColumns());
    } else if (direct != null && direct.getResults().hasRows()) {
      resultSet = direct.getResults().createProxy(ResultSet.class);
    }
    updateCount = resultSet == null ? count : -1;
    return count;
  }

  private ResultSet openBuffer(BufferedRows rows, Statement proxy, ReceivedColumns received) {
    SessionSupplier sessions =
        () -> {
          if (connection.isClosed()) {
            throw createClosedError("connection");
          }
          return connection.getHolder().getSession();
        };
    return new BufferedResultSet(rows, proxy, sessions, received).createProxy(ResultSet.class);
  }

  private Command createCommand(Arguments arguments) throws SQLException {
    if (preparedSql == null) {
      SqlSyntax syntax = connection.getParticipant().sessions().getDialect().getSyntax();
      String sql = arguments.getRequired(0, String.class);
      try {
        return new Command(StatementParser.escapeQuestionMarks(sql, syntax), Parameters.NONE);
      } catch (SQLException refusal) {
        throw connection.recordRefusal(refusal);
      }
    } else if (arguments.size() > 0) {
      throw new SQLException("A prepared statement does not accept SQL text", "HY010");
    }
    return new Command(preparedSql, parameters.copyParameters());
  }

  private void handleCommand(Method method, Arguments arguments) throws SQLException {
    switch (method.getName()) {
      case "addBatch" -> {
        if (options.hasNamedParameters()) {
          throw SqlErrors.createRefusal("a batch with named parameters; set them by index");
        }
        batch.add(createCommand(arguments));
      }
      case "clearBatch" -> batch.clear();
      case "clearParameters" -> parameters.clearParameters();
      case "clearWarnings" -> {
        warnings = null;
        callPhysicalStatement(method, arguments);
      }
      case "closeOnCompletion" -> closesOnCompletion = true;
      case "cancel" -> {
        Session session = connection.getHolder().findSession();
        if (isExecuting && session != null) {
          session.cancelStatement();
        }
      }
      default -> options = options.addSetting(method, arguments);
    }
  }

  private @Nullable Object handleGetter(Statement proxy, Method method, Arguments arguments)
      throws SQLException {
    DirectStep direct = execution == null ? null : execution.directStep();
    if (method.getDeclaringClass() == CallableStatement.class) {
      return readOutputParameter(direct, method, arguments);
    }
    return switch (method.getName()) {
      case "getConnection" -> connectionProxy;
      case "getResultSet" -> resultSet;
      case "getUpdateCount" -> Math.toIntExact(updateCount);
      case "getLargeUpdateCount" -> updateCount;
      case "getMoreResults" -> {
        if (resultSet != null
            && (arguments.size() == 0 || arguments.getInt(0) != Statement.KEEP_CURRENT_RESULT)) {
          resultSet.close();
        }
        resultSet = null;
        updateCount = -1;
        if (direct != null && direct.mayHaveFurtherResults()) {
          moveToNextResult(proxy, direct);
        }
        if (resultSet == null && updateCount < 0 && resultIndex + 1 < results.size()) {
          resultIndex++;
          openResult(proxy);
        }
        yield resultSet != null;
      }
      case "getGeneratedKeys" ->
          execution == null || execution.generatedKeys() == null
              ? openBuffer(BufferedRows.EMPTY, proxy, new ReceivedColumns())
              : openBuffer(execution.generatedKeys(), proxy, execution.receivedKeys());
      case "getWarnings" -> warnings != null ? warnings : callPhysicalStatement(method, arguments);
      case "getResultSetType" -> options.resultSetType();
      case "getResultSetConcurrency" -> ResultSet.CONCUR_READ_ONLY;
      case "getResultSetHoldability" -> connectionProxy.getHoldability();
      case "getFetchDirection" -> ResultSet.FETCH_FORWARD;
      case "getQueryTimeout", "getFetchSize", "getMaxRows", "getMaxFieldSize" ->
          options.getNumber(method).intValue();
      case "getLargeMaxRows" -> options.getNumber(method).longValue();
      case "isCloseOnCompletion" -> closesOnCompletion;
      case "isPoolable" -> preparedSql != null;
      case "getMetaData", "getParameterMetaData" -> describeStatement(method, arguments);
      default -> {
        try (Statement physical =
            connection.getHolder().getSession().getConnection().createStatement()) {
          yield callDelegate(physical, method, arguments);
        }
      }
    };
  }

  private void moveToNextResult(Statement proxy, DirectStep direct) throws SQLException {
    Statement physical = direct.findStatement();
    if (physical == null) {
      return;
    }
    if (physical.getMoreResults(Statement.KEEP_CURRENT_RESULT)) {
      RecordedResultSet rows = new RecordedResultSet(proxy, direct.getResults().getTransaction());
      rows.attachDelegate(physical.getResultSet());
      resultSet = rows.createProxy(ResultSet.class);
    }
    updateCount = physical.getUpdateCount();
    if (resultSet != null || updateCount > 0) {
      direct.markUnrecordedResult();
    }
  }

  private static @Nullable Object readOutputParameter(
      @Nullable DirectStep direct, Method getter, Arguments arguments) throws SQLException {
    Statement physical = direct == null ? null : direct.findStatement();
    if (direct == null || physical == null) {
      throw new SQLException(getter.getName() + " precedes the execution of the call", "HY010");
    }
    direct.markUnrecordedResult();
    return callDelegate(physical, getter, arguments);
  }

  private @Nullable Object describeStatement(Method method, Arguments arguments)
      throws SQLException {
    if (preparedSql == null) {
      throw new SQLFeatureNotSupportedException(method.getName());
    } else if (describedStatement == null || describedStatement.isClosed()) {
      describedStatement =
          connection.getHolder().getSession().getConnection().prepareStatement(preparedSql);
    }
    return callDelegate(describedStatement, method, arguments);
  }

  private @Nullable Object callPhysicalStatement(Method method, Arguments arguments)
      throws SQLException {
    DirectStep direct = execution == null ? null : execution.directStep();
    Statement physical = direct == null ? null : direct.findStatement();
    return physical == null ? null : callDelegate(physical, method, arguments);
  }

  private void closeExecution() throws SQLException {
    execution = null;
    resultSet = null;
    warnings = null;
    updateCount = -1;
    resultIndex = 0;
    while (!results.isEmpty()) {
      Execution closing = results.remove(results.size() - 1).execution();
      closing.receivedKeys().markClosed();
      DirectStep direct = closing.directStep();
      if (direct != null) {
        direct.getResults().closeResults();
        direct.closeCursor();
      }
    }
  }

  private void close() throws SQLException {
    isClosed = true;
    try (PreparedStatement ignored = describedStatement) {
      closeExecution();
    }
  }
}
