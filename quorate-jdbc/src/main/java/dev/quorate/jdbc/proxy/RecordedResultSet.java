package dev.quorate.jdbc.proxy;

import dev.quorate.jdbc.transaction.LocalTransaction;
import dev.quorate.jdbc.transaction.ReplayLog;
import java.lang.reflect.Method;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.sql.Wrapper;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A driver's result set, and what the application has read from it within a transaction. A replay
 * repeats those calls on a new result set, which then takes over at the same position.
 */
final class RecordedResultSet extends JdbcProxy {
  private record Call(Method method, Arguments arguments, @Nullable Object result) {}

  private final Statement statement;
  private final LocalTransaction transaction;
  private final List<Call> calls = new ArrayList<>(0);
  private @Nullable ResultSet delegate;
  private boolean hasRows;
  private boolean isClosed;
  private boolean hasFailed;

  RecordedResultSet(Statement statement, LocalTransaction transaction) {
    this.statement = statement;
    this.transaction = transaction;
  }

  boolean hasRows() {
    return hasRows;
  }

  boolean isClosed() {
    return isClosed;
  }

  boolean isReadable() {
    return hasRows && !isClosed;
  }

  boolean hasFailed() {
    return hasFailed;
  }

  void attachDelegate(@Nullable ResultSet rows) {
    delegate = rows;
    hasRows = rows != null;
  }

  /** Closes the driver's result set; a replay may attach another. */
  void detachDelegate() throws SQLException {
    ResultSet closing = delegate;
    delegate = null;
    if (closing != null) {
      closing.close();
    }
  }

  void closeResults() throws SQLException {
    isClosed = true;
    detachDelegate();
  }

  /** Returns whether every recorded call has its recorded result on the current delegate. */
  boolean replayCalls() throws SQLException {
    for (Call call : calls) {
      if (delegate == null
          || !Objects.deepEquals(
              call.result, callDelegate(delegate, call.method, call.arguments))) {
        return false;
      }
    }
    return true;
  }

  @Override
  @Nullable Wrapper findDelegate() {
    return delegate;
  }

  @Override
  @Nullable Object handleCall(Object proxy, Method method, Arguments arguments)
      throws SQLException {
    return switch (method.getName()) {
      case "getStatement" -> statement;
      case "isClosed" -> delegate == null || delegate.isClosed();
      case "close" -> {
        boolean closesStatement =
            !isClosed && !statement.isClosed() && statement.isCloseOnCompletion();
        closeResults();
        if (closesStatement) {
          statement.close();
        }
        yield null;
      }
      case "getMetaData", "getWarnings", "findColumn" -> forwardCall(method, arguments);
      default -> {
        Object result = forwardCall(method, arguments);
        ReplayLog log = transaction.getLog();
        if (log.isRecording()) {
          calls.add(new Call(method, arguments, result));
          log.countEntries(1);
        }
        yield result;
      }
    };
  }

  private @Nullable Object forwardCall(Method method, Arguments arguments) throws SQLException {
    if (delegate == null) {
      throw createClosedError("result set");
    }
    try {
      return callDelegate(delegate, method, arguments);
    } catch (SQLException failure) {
      hasFailed = true;
      if (method.getName().equals("next")) {
        transaction.handleFailure(failure);
      }
      throw failure;
    }
  }
}
