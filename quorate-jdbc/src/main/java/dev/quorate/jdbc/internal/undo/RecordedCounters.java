package dev.quorate.jdbc.internal.undo;

import dev.quorate.jdbc.internal.catalog.Declarations.RecordedCounter;
import dev.quorate.jdbc.internal.dialect.Dialect;
import dev.quorate.jdbc.internal.dialect.TableName;
import dev.quorate.jdbc.internal.dialect.support.Queries;
import java.sql.Connection;
import java.sql.SQLDataException;
import java.sql.SQLException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Finds the columns that unsettled reservations have changed, perhaps under other declarations. */
public final class RecordedCounters {
  private static final int PAGE_SIZE = 100;

  private record ScannedRecord(long transactionId, long branchId, List<RecordedCounter> counters) {}

  private RecordedCounters() {}

  public static Set<RecordedCounter> readCounters(Connection connection, Dialect dialect)
      throws SQLException {
    Set<RecordedCounter> counters = new HashSet<>();
    String startPredicate = "";
    while (true) {
      List<ScannedRecord> page =
          Queries.queryRows(
              connection,
              "SELECT transaction_id, branch_id, payload FROM "
                  + dialect.quoteTable(new TableName(dialect.getHomeSchema(), UndoTable.NAME))
                  + " WHERE payload IS NOT NULL"
                  + startPredicate
                  + " ORDER BY transaction_id, branch_id LIMIT "
                  + PAGE_SIZE,
              row ->
                  new ScannedRecord(
                      row.getLong(1), row.getLong(2), listCounters(row.getBytes(3), dialect)));
      page.forEach(record -> counters.addAll(record.counters));
      if (page.size() < PAGE_SIZE) {
        return counters;
      }
      ScannedRecord last = page.get(PAGE_SIZE - 1);
      startPredicate =
          " AND transaction_id >= %1$s AND (transaction_id > %1$s OR branch_id > %2$s)"
              .formatted(last.transactionId, last.branchId);
    }
  }

  private static List<RecordedCounter> listCounters(byte[] payload, Dialect dialect) {
    try {
      return UndoEncoding.decodeInHomeSchema(payload, dialect.getHomeSchema())
          .listChanges(Change.CounterChange.class)
          .stream()
          .filter(change -> !change.isDeferred())
          .map(
              change ->
                  new RecordedCounter(
                      change.layout().table(),
                      change.layout().columns().get(change.layout().keyColumnCount()),
                      change.amount().signum() < 0))
          .toList();
    } catch (SQLDataException unreadable) {
      return List.of(); // Phase two reports it, for which the instance must start.
    }
  }
}
