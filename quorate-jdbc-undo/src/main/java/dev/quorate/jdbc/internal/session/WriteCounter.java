package dev.quorate.jdbc.internal.session;

import dev.quorate.jdbc.internal.dialect.WriteCountQueries;
import dev.quorate.jdbc.internal.sql.SqlErrors;
import java.sql.SQLException;
import java.sql.Types;
import org.jspecify.annotations.Nullable;

/**
 * Proves that a transaction has written no more rows than were captured, on a database that cannot
 * lock functions against DDL. The server's counters include earlier transactions, so they are read
 * with the first statement and compared with the commit. See journal/measurements/database-cost.md.
 */
public final class WriteCounter {
  private final Session session;
  private @Nullable WriteCountQueries queries;
  private @Nullable Long initialCount;
  private long expectedRowCount;

  /** A lower bound of the transaction's statements that have taken a command id. */
  private int commandCount;

  private boolean hasUpsert;
  private boolean hasFailed;
  private boolean isDisabled;

  WriteCounter(Session session) {
    this.session = session;
  }

  public boolean needsStart() {
    return queries == null && !isDisabled;
  }

  /**
   * Lasts until the transaction ends, because safe code in an open cursor can write at any time.
   */
  public void disableCounting() {
    isDisabled = true;
  }

  void endTransaction() {
    stopCounting();
    commandCount = 0;
    isDisabled = false;
    hasFailed = false;
  }

  /** Counts from the next statement on. */
  public void startCounting(WriteCountQueries newQueries) throws SQLException {
    queries = newQueries;
    expectedRowCount = 0;
    session.addLeadingQuery(
        new SqlBuilder(newQueries.countSql()),
        rows -> initialCount = rows.next() ? rows.getLong(1) : 0);
  }

  public void addExpectedRows(long rowCount) {
    expectedRowCount += rowCount;
  }

  /** An upsert that meets a concurrent insert also counts a row that it inserts and removes. */
  public void recordUpsert() {
    hasUpsert = true;
  }

  /** Stops counting, and makes the next statement or the commit fail if other rows were written. */
  public void scheduleVerification() {
    addVerification();
    stopCounting();
  }

  /**
   * With pgJDBC's autosave, a statement's error ends the count and leaves earlier writes in effect.
   */
  public void prepareForFailure() {
    if (!session.getDialect().canCommitWithUndo()) {
      addVerification();
    }
  }

  /** Follows a successful write or locking read of a table, whether or not it found a row. */
  public void recordCommand() {
    commandCount++;
  }

  /** Returns {@code consumer} of a locking read, preceded by {@link #recordCommand}. */
  LeadingStatements.RowConsumer countCommand(LeadingStatements.RowConsumer consumer) {
    return rows -> {
      recordCommand();
      consumer.acceptRows(rows);
    };
  }

  /** Returns whether {@link #executeLastInsert} will add a check to its statement. */
  public boolean isCounting() {
    return queries != null && initialCount != null;
  }

  /**
   * Runs the transaction's last write, an {@code insert} of one row that may be followed by a
   * commit, and makes it fail if other rows were written.
   */
  public void executeLastInsert(SqlBuilder insert) throws SQLException {
    if (queries == null || initialCount == null) {
      session.executeUpdate(insert);
      return;
    }
    String text = insert.getText();
    int endIndex = text.endsWith("; COMMIT") ? text.lastIndexOf(';') : text.length();
    String commandId = Integer.toString(commandCount);
    SqlBuilder checked =
        new SqlBuilder(
                text.substring(0, endIndex) + queries.insertCheckSql() + text.substring(endIndex))
            .addBindings(insert)
            .addBinding((statement, index) -> statement.setObject(index, commandId, Types.OTHER))
            .addLong(initialCount + expectedRowCount + 1);
    try {
      session.executeQuery(checked, rows -> true);
    } catch (SQLException failure) {
      throw translateFailure(failure, hasUpsert);
    } finally {
      stopCounting();
    }
  }

  private void addVerification() {
    if (queries != null && initialCount != null) {
      boolean mayBeSpurious = hasUpsert;
      session.addLeadingStatement(
          new LeadingStatements.Entry(
              new SqlBuilder(queries.checkSql()).addLong(initialCount + expectedRowCount),
              null,
              failure -> translateFailure(failure, mayBeSpurious)));
    }
  }

  private SQLException translateFailure(SQLException failure, boolean mayBeSpurious) {
    String message = String.valueOf(failure.getMessage());
    if (!message.contains(WriteCountQueries.FAILURE_TEXT)) {
      return failure;
    }
    hasFailed = true;
    return message.contains(WriteCountQueries.NEW_TABLE_FAILURE_TEXT)
        ? new StaleSchemaException(
            "A new table has writes of an earlier transaction, or of a function that has written rows")
        : createFailure(mayBeSpurious);
  }

  /** Returns, once, whether a verification has failed. The transaction must then roll back. */
  public boolean takeFailure() {
    boolean hadFailed = hasFailed;
    hasFailed = false;
    return hadFailed;
  }

  /** Also follows a failed statement, whose rows the server has counted. */
  public void stopCounting() {
    queries = null;
    initialCount = null;
    hasUpsert = false;
  }

  private static SQLException createFailure(boolean mayBeSpurious) {
    return mayBeSpurious
        ? new StaleSchemaException("An upsert met a concurrent insert, or a function wrote rows")
        : SqlErrors.createRefusal(
            "a call of a function that has written rows and is not declared safe");
  }
}
