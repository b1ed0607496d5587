package dev.quorate.jdbc.internal.prepared;

import dev.quorate.jdbc.internal.core.EventRow;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The events of an open local transaction. They are inserted directly before its commit, when it
 * has all its locks, so their sequence numbers exceed those of every earlier holder of these locks.
 */
final class PendingEvents {
  private static final int KEY_INDEX = EventRow.COLUMNS.indexOf("event_key");
  private static final int KEY_HASH_INDEX = EventRow.COLUMNS.indexOf("key_hash");

  /** The first sequence number of each key by its hash, and the number of the last event. */
  record SequenceNumbers(Map<Long, Long> firstByKeyHash, long lastNumber) {}

  private final List<EventRow> rows = new ArrayList<>();
  private final IdentityHashMap<Object, Integer> countsBySavepoint = new IdentityHashMap<>(0);

  boolean isEmpty() {
    return rows.isEmpty();
  }

  void addEvent(EventRow row) {
    rows.add(row);
  }

  void recordSavepoint(Object savepoint) {
    countsBySavepoint.put(savepoint, rows.size());
  }

  void rollBackTo(Object savepoint) {
    int count = Math.min(countsBySavepoint.getOrDefault(savepoint, 0), rows.size());
    rows.subList(count, rows.size()).clear();
  }

  void clearEvents() {
    rows.clear();
    countsBySavepoint.clear();
  }

  /**
   * {@code connection} is the application's, so the rows follow its transaction.
   *
   * @return null without {@code returnsNumbers}
   */
  @Nullable SequenceNumbers insertEvents(
      Connection connection, String tableSql, long transactionId, boolean returnsNumbers)
      throws SQLException {
    List<EventRow> inserted = List.copyOf(rows);
    clearEvents();
    String sql =
        "INSERT INTO %s (transaction_id, %s) VALUES (?%s)"
            .formatted(
                tableSql,
                String.join(", ", EventRow.COLUMNS),
                ", ?".repeat(EventRow.COLUMNS.size()));
    try (PreparedStatement statement =
        returnsNumbers
            ? connection.prepareStatement(sql, new String[] {"sequence_number"})
            : connection.prepareStatement(sql)) {
      for (EventRow row : inserted) {
        statement.setLong(1, transactionId);
        for (int index = 0; index < row.values().size(); index++) {
          Object value = row.values().get(index);
          if (value == null) {
            statement.setBytes(index + 2, null);
          } else {
            statement.setObject(index + 2, value);
          }
        }
        statement.addBatch();
      }
      statement.executeBatch();
      return returnsNumbers ? readNumbers(statement, inserted) : null;
    }
  }

  private static SequenceNumbers readNumbers(Statement statement, List<EventRow> inserted)
      throws SQLException {
    Map<Long, Long> numbersByKeyHash = new HashMap<>();
    long lastNumber = 0;
    try (ResultSet numbers = statement.getGeneratedKeys()) {
      for (EventRow row : inserted) {
        if (!numbers.next()) {
          break;
        }
        lastNumber = numbers.getLong(1);
        if (row.values().get(KEY_INDEX) != null
            && row.values().get(KEY_HASH_INDEX) instanceof Long keyHash) {
          numbersByKeyHash.putIfAbsent(keyHash, lastNumber);
        }
      }
    }
    return new SequenceNumbers(numbersByKeyHash, lastNumber);
  }
}
