package dev.quorate.jdbc.internal.undo;

import dev.quorate.jdbc.internal.catalog.Tuple;
import dev.quorate.jdbc.internal.core.EventRow;
import dev.quorate.jdbc.internal.dialect.Dialect;
import dev.quorate.jdbc.internal.product.TableName;
import dev.quorate.jdbc.internal.session.Session;
import dev.quorate.jdbc.internal.session.SqlBuilder;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.List;
import java.util.OptionalLong;

/**
 * The statements of branches and of phase two on the event table. A relay delivers the events of a
 * transaction without undo records, so whatever ends those records without a commit deletes the
 * events in the same local transaction.
 */
public final class EventRows {
  private static final int MAX_STATEMENT_ROW_COUNT = 100;
  private static final int MAX_STATEMENT_BYTES = 1 << 20;
  private static final String MISSING_TABLE_STATE = "42S02";

  private EventRows() {}

  /**
   * {@code transactionId} is 0 outside a global transaction.
   *
   * @return the last sequence number, or empty if the dialect can restore the last generated key
   */
  public static OptionalLong insertEvents(Session session, long transactionId, List<EventRow> rows)
      throws SQLException {
    OptionalLong lastNumber = OptionalLong.empty();
    for (int index = 0; index < rows.size(); ) {
      SqlBuilder insert =
          new SqlBuilder(
              "INSERT INTO %s (transaction_id, %s) VALUES "
                  .formatted(quoteTable(session), String.join(", ", EventRow.COLUMNS)));
      int rowCount = 0;
      int sizeBytes = 0;
      do {
        EventRow row = rows.get(index++);
        insert.appendText(rowCount++ == 0 ? "(?" : ", (?").addLong(transactionId);
        for (Object value : row.values()) {
          insert
              .appendText(", ?")
              .addBinding(
                  (statement, parameterIndex) -> {
                    if (value == null) {
                      statement.setBytes(parameterIndex, null);
                    } else {
                      statement.setObject(parameterIndex, value);
                    }
                  });
        }
        insert.appendText(")");
        sizeBytes += row.sizeBytes();
      } while (index < rows.size()
          && rowCount < MAX_STATEMENT_ROW_COUNT
          && sizeBytes + rows.get(index).sizeBytes() <= MAX_STATEMENT_BYTES);
      if (session.getDialect().getGeneratedKeyQuery() == null) {
        insert.appendText(" RETURNING sequence_number");
        lastNumber = session.executeQuery(insert, EventRows::readLastNumber);
      } else {
        session.executeUpdate(insert);
      }
      session.getWriteCounter().addExpectedRows(rowCount);
      session.getWriteCounter().recordCommand();
    }
    return lastNumber;
  }

  /** Returns the change by which an undo finds that its transaction has events. */
  public static Change createChange(Session session, long transactionId) {
    return new Change.StoredEvents(
        new Change.Layout(getTableName(session), List.of("transaction_id"), 1),
        new Tuple(new Object[] {transactionId}));
  }

  /** Runs no statement unless {@code record} has stored events. */
  public static void deleteRecordedEvents(Session session, long transactionId, UndoRecord record)
      throws SQLException {
    if (!record.listChanges(Change.StoredEvents.class).isEmpty()) {
      deleteEvents(session, transactionId);
    }
  }

  /**
   * Precedes the deletion of a transaction's records without an undo. Their {@code payloads} may be
   * unreadable.
   */
  public static void discardEvents(Session session, long transactionId, List<byte[]> payloads)
      throws SQLException {
    if (payloads.stream().noneMatch(EventRows::mayHaveEvents)) {
      return;
    }
    Dialect dialect = session.getDialect();
    // The catalogs of MariaDB and MySQL omit a table on which the account has no privilege. There
    // the statement's error tells, and leaves the transaction open.
    if (!dialect.hasDiagnosticsArea()
        && dialect.loadTable(session.getConnection(), getTableName(session)).isEmpty()) {
      return;
    }
    try {
      deleteEvents(session, transactionId);
    } catch (SQLException failure) {
      if (!MISSING_TABLE_STATE.equals(failure.getSQLState())) {
        throw failure;
      }
    }
  }

  private static OptionalLong readLastNumber(ResultSet numbers) throws SQLException {
    OptionalLong lastNumber = OptionalLong.empty();
    while (numbers.next()) {
      lastNumber = OptionalLong.of(numbers.getLong(1));
    }
    return lastNumber;
  }

  private static boolean mayHaveEvents(byte[] payload) {
    try {
      return !UndoEncoding.decodeRecord(payload).listChanges(Change.StoredEvents.class).isEmpty();
    } catch (SQLException | RuntimeException unreadable) {
      return true;
    }
  }

  private static void deleteEvents(Session session, long transactionId) throws SQLException {
    session.executeUpdate(
        new SqlBuilder("DELETE FROM " + quoteTable(session) + " WHERE transaction_id = ?")
            .addLong(transactionId));
  }

  private static String quoteTable(Session session) {
    return session.getDialect().quoteTable(getTableName(session));
  }

  private static TableName getTableName(Session session) {
    return new TableName(session.getDialect().getHomeSchema(), EventRow.TABLE_NAME);
  }
}
