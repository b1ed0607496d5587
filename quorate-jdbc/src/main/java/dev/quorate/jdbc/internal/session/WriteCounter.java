package dev.quorate.jdbc.internal.session;

import dev.quorate.jdbc.internal.dialect.WriteCountQueries;
import dev.quorate.jdbc.internal.sql.SqlErrors;
import java.sql.SQLException;
import org.jspecify.annotations.Nullable;

/**
 * Proves that a transaction has written no more rows than were captured, on a database that cannot
 * lock functions against DDL. The server's counters include earlier transactions, so they are read
 * with the first statement and compared with the commit. See journal/database-cost.md.
 */
public final class WriteCounter {
  private final Session session;
  private @Nullable WriteCountQueries queries;
  private @Nullable Long initialCount;
  private long expectedRowCount;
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

  private void addVerification() {
    if (queries != null && initialCount != null) {
      boolean mayBeSpurious = hasUpsert;
      session.addLeadingStatement(
          new LeadingStatements.Entry(
              new SqlBuilder(queries.checkSql()).addLong(initialCount + expectedRowCount),
              null,
              failure -> {
                String message = String.valueOf(failure.getMessage());
                if (!message.contains(WriteCountQueries.FAILURE_TEXT)) {
                  return failure;
                }
                hasFailed = true;
                return message.contains(WriteCountQueries.NEW_TABLE_FAILURE_TEXT)
                    ? new StaleSchemaException(
                        "A new table has writes of an earlier transaction, or of a function that has written rows")
                    : createFailure(mayBeSpurious);
              }));
    }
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
