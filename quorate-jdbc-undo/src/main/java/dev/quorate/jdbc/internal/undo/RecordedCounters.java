package dev.quorate.jdbc.internal.undo;

import dev.quorate.jdbc.internal.catalog.Declarations.RecordedCounter;
import dev.quorate.jdbc.internal.dialect.Dialect;
import dev.quorate.jdbc.internal.product.Queries;
import dev.quorate.jdbc.internal.product.TableName;
import java.sql.Connection;
import java.sql.SQLDataException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.StringJoiner;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds the columns that unsettled reservations have changed, perhaps under other declarations.
 * Only an instance of a resource without logged declarations needs them, as before the switch to
 * format version 4.
 */
public final class RecordedCounters {
  private static final int PAGE_SIZE = 100;

  private static final Logger LOGGER = LoggerFactory.getLogger(RecordedCounters.class);

  /** The drivers buffer a whole result. A larger record is read alone. */
  private static final long MAX_PAGE_BYTES = 1 << 20;

  /** A record needs a multiple of its size for the driver's copies and its decoded values. */
  private static final int HEAP_BYTES_PER_RECORD_BYTE = 32;

  private record RecordSize(long transactionId, long branchId, long sizeBytes) {}

  private RecordedCounters() {}

  public static Set<RecordedCounter> readCounters(Connection connection, Dialect dialect)
      throws SQLException {
    return readCounters(
        connection, dialect, Runtime.getRuntime().maxMemory() / HEAP_BYTES_PER_RECORD_BYTE);
  }

  public static Set<RecordedCounter> readCounters(
      Connection connection, Dialect dialect, long maxRecordBytes) throws SQLException {
    String source =
        " FROM "
            + dialect.quoteTable(new TableName(dialect.getHomeSchema(), UndoTable.NAME))
            + " WHERE payload IS NOT NULL";
    Set<RecordedCounter> counters = new HashSet<>();
    String startPredicate = "";
    while (true) {
      List<RecordSize> sizes =
          Queries.queryRows(
              connection,
              "SELECT transaction_id, branch_id, length(payload)"
                  + source
                  + startPredicate
                  + " ORDER BY transaction_id, branch_id LIMIT "
                  + PAGE_SIZE,
              row -> new RecordSize(row.getLong(1), row.getLong(2), row.getLong(3)));
      if (sizes.stream().anyMatch(size -> size.sizeBytes > maxRecordBytes)) {
        counters.add(RecordedCounter.ANY);
      }
      for (StringJoiner predicate : listPagePredicates(sizes, maxRecordBytes)) {
        Queries.queryRows(
            connection,
            "SELECT payload" + source + predicate,
            row -> counters.addAll(listCounters(row.getBytes(1), dialect)));
      }
      if (sizes.size() < PAGE_SIZE) {
        return counters;
      }
      RecordSize last = sizes.get(PAGE_SIZE - 1);
      startPredicate =
          " AND transaction_id >= %1$s AND (transaction_id > %1$s OR branch_id > %2$s)"
              .formatted(last.transactionId, last.branchId);
    }
  }

  /** Omits a record over {@code maxRecordBytes}, because only a running instance can settle it. */
  private static List<StringJoiner> listPagePredicates(
      List<RecordSize> sizes, long maxRecordBytes) {
    List<StringJoiner> predicates = new ArrayList<>();
    long pageBytes = 0;
    for (RecordSize size : sizes) {
      if (size.sizeBytes > maxRecordBytes) {
        LOGGER.warn(
            "An undo record of {} bytes exceeds the limit of {} for this heap; until this instance restarts or its declarations are logged, it assumes that any number may have undecided debits",
            size.sizeBytes,
            maxRecordBytes);
        continue;
      }
      if (predicates.isEmpty() || pageBytes + size.sizeBytes > MAX_PAGE_BYTES) {
        predicates.add(new StringJoiner(" OR ", " AND (", ")"));
        pageBytes = 0;
      }
      pageBytes += size.sizeBytes;
      predicates
          .get(predicates.size() - 1)
          .add(
              "(transaction_id = "
                  + size.transactionId
                  + " AND branch_id = "
                  + size.branchId
                  + ")");
    }
    return predicates;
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
