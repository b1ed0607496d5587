package dev.quorate.jdbc.internal.proxy;

import dev.quorate.jdbc.internal.reads.ResultUsage;
import dev.quorate.jdbc.internal.session.BufferedRows;
import dev.quorate.jdbc.internal.session.SessionSupplier;
import dev.quorate.jdbc.internal.transaction.LocalTransaction;
import dev.quorate.jdbc.internal.transaction.ReceivedColumns;
import dev.quorate.jdbc.internal.transaction.RecordedRead;
import dev.quorate.jdbc.internal.transaction.ReplayLog;
import java.lang.reflect.Method;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A driver's result set, and what the application has read from it within a transaction. A replay
 * repeats those calls on a new result set, which then takes over at the same position.
 */
final class RecordedResultSet extends JdbcProxy {
  private record Call(Method method, Arguments arguments, @Nullable Object result) {}

  /** Bounds the calls that are kept once the local transaction has ended. */
  private static final int MAX_REPEATABLE_CALL_COUNT = 1_000;

  private static final Set<String> SCROLLING_METHODS =
      Set.of("absolute", "relative", "first", "last", "previous", "beforeFirst", "afterLast");

  private final Statement statement;
  private final LocalTransaction transaction;
  private List<Call> calls = new ArrayList<>(0);
  private @Nullable ResultSet delegate;
  private boolean hasRows;
  private boolean isClosed;
  private boolean hasFailed;
  private boolean isExhausted;
  private boolean hasUnrecordedCall;
  private boolean isOnRow;
  private @Nullable RecordedRead read;
  private @Nullable UnreadRows unreadRows;
  private @Nullable UnreadRows expectedRows;
  private @Nullable SqlAction newRowCheck;

  private @Nullable Integer requestedType;
  private @Nullable ResultUsage usage;

  RecordedResultSet(Statement statement, LocalTransaction transaction) {
    this.statement = statement;
    this.transaction = transaction;
  }

  /** Makes {@code read} observe the rows, from which it may take its keys. */
  void setRead(RecordedRead read) {
    this.read = read;
  }

  /** Makes {@code usage} observe the calls of the application. */
  void setUsage(ResultUsage usage) {
    this.usage = usage;
  }

  /** Makes the result report {@code requestedType}, whatever type the driver was given. */
  void setRequestedType(int requestedType) {
    this.requestedType = requestedType;
  }

  /** Follows a replay. Runs {@code check} before the first call that may have another result. */
  void setNewRowCheck(SqlAction check) {
    newRowCheck = check;
  }

  /** Replaces the driver's closed result by its copy {@code rows}. */
  void attachRows(BufferedRows rows, SessionSupplier sessions) {
    attachDelegate(
        new BufferedResultSet(rows, statement, sessions, new ReceivedColumns())
            .createProxy(ResultSet.class));
  }

  Statement getStatement() {
    return statement;
  }

  @Nullable RecordedRead getRead() {
    return read;
  }

  /** Returns whether the application can receive no further row. */
  boolean isFinished() {
    return !isReadable() || isExhausted;
  }

  /** Returns whether {@link #replayCalls} is conclusive after the end of the transaction. */
  boolean isRepeatable() {
    return (isClosed || isExhausted) && !hasUnrecordedCall;
  }

  /** Follows the end of the transaction, whose log has bounded the calls so far. */
  void discardExcessCalls() {
    if (calls.size() > MAX_REPEATABLE_CALL_COUNT) {
      hasUnrecordedCall = true;
      calls = new ArrayList<>(0);
    }
  }

  LocalTransaction getTransaction() {
    return transaction;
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

    newRowCheck = null;
    isOnRow = false;
    expectedRows = null;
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
    if (read != null) {
      read.closeRows();
    }
    detachDelegate();
  }

  /** Consumes the result, so that its validation covers the rows that a replay should return. */
  void recordUnreadRows() {
    ResultSet rows = delegate;
    if (read == null || rows == null || isFinished() || unreadRows != null) {
      return;
    }
    try {
      UnreadRows unread = new UnreadRows(rows);
      boolean hasRoom = !isOnRow || unread.addRow(rows);
      while (hasRoom && observeMove(rows, read, rows.next())) {
        hasRoom = unread.addRow(rows);
      }
      unreadRows = hasRoom && rows.getType() == ResultSet.TYPE_FORWARD_ONLY ? unread : null;
    } catch (SQLException unreadable) {
      unreadRows = null; // The replayed result is then validated as a new read.
    }
    expectedRows = null;
  }

  /**
   * Follows a replay. Keeps the read's validation for as long as the rows are the recorded ones.
   */
  void expectUnreadRows() throws SQLException {
    UnreadRows expected = unreadRows;
    unreadRows = null;
    if (read != null
        && delegate != null
        && expected != null
        && (!isOnRow || expected.matchRow(delegate))) {
      expectedRows = expected;
      read.keepValidationWhileOpen();
    }
  }

  /** Returns the method, the arguments and the result of each recorded call, in sequence. */
  Object[] copyCalls() {
    List<@Nullable Object> values = new ArrayList<>();
    for (Call call : calls) {
      values.add(call.method);
      for (int index = 0; index < call.arguments.size(); index++) {
        values.add(call.arguments.getValue(index));
      }
      values.add(call.result);
    }
    return values.toArray();
  }

  /** Returns whether every recorded call has its recorded result on the current delegate. */
  boolean replayCalls() throws SQLException {
    for (Call call : calls) {
      if (delegate == null
          || !Objects.deepEquals(
              call.result,
              ResultCopies.copyContent(callDelegate(delegate, call.method, call.arguments)))) {
        return false;
      }
      observeCall(call.method, call.result);
    }
    if (isClosed && read != null) {
      read.closeRows();
    }
    return true;
  }

  @Override
  @Nullable ResultSet findDelegate() {
    return delegate;
  }

  @Override
  void recordUnwrapping() {
    if (usage != null) {
      usage.recordUnsupportedUse();
    }
  }

  @Override
  void prepareExposure(Object driverObject) throws SQLException {
    LogicalConnection connection = findConnection();
    if (connection != null) {
      CopyInterceptor.interceptCopies(connection, driverObject);
    }
  }

  @Override
  @Nullable LogicalConnection findConnection() {
    return findConnection(statement);
  }

  @Override
  @Nullable Object handleCall(Object proxy, Method method, Arguments arguments)
      throws SQLException {
    if (usage != null) {
      DetachedResult.recordCall(usage, method, arguments);
    }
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
      case "getType" -> {
        Object type = forwardCall(method, arguments);
        yield requestedType == null ? type : requestedType;
      }
      case "getMetaData", "getWarnings", "findColumn" -> forwardCall(method, arguments);
      default -> {
        Object result = forwardCall(method, arguments);
        observeCall(method, result);
        if (newRowCheck != null && expectedRows == null) {
          SqlAction check = newRowCheck;
          newRowCheck = null;
          check.runAction();
        }
        recordCall(method, arguments, result);
        yield result;
      }
    };
  }

  private void recordCall(Method method, Arguments arguments, @Nullable Object result) {
    ReplayLog log = transaction.getLog();
    hasUnrecordedCall |=
        !log.isRecording() && (read == null || calls.size() >= MAX_REPEATABLE_CALL_COUNT);
    if (!hasUnrecordedCall) {
      calls.add(new Call(method, arguments, ResultCopies.copyContent(result)));
      log.countEntries(1);
    }
  }

  private void observeCall(Method method, @Nullable Object result) throws SQLException {
    if (read == null || delegate == null) {
      return;
    }
    if (!method.getName().equals("next")) {
      if (SCROLLING_METHODS.contains(method.getName())) {
        read.skipRows();
      }
    } else if (!observeMove(delegate, read, Objects.equals(result, true))) {
      isExhausted =
          statement.isClosed() || statement.getResultSetType() == ResultSet.TYPE_FORWARD_ONLY;
    }
  }

  /** Follows a call of {@code next}, and returns its result {@code hasRow}. */
  private boolean observeMove(ResultSet rows, RecordedRead observer, boolean hasRow)
      throws SQLException {
    isOnRow = hasRow;
    if (expectedRows != null && !(hasRow ? expectedRows.matchRow(rows) : expectedRows.isEmpty())) {
      expectedRows = null;
      observer.discardValidation();
      transaction.getReads().validateLateReads();
    }
    if (hasRow) {
      observer.addRow(rows);
    } else {
      observer.finishRows();
    }
    return hasRow;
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
