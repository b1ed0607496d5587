package dev.quorate.jdbc.internal.prepared;

import dev.quorate.jdbc.internal.core.EventRow;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;

/**
 * The events of an open local transaction. They are inserted directly before its commit, when it
 * has all its locks, so their sequence numbers exceed those of every earlier holder of these locks.
 */
final class PendingEvents {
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

  /** {@code connection} is the application's, so the rows follow its transaction. */
  void insertEvents(Connection connection, String tableSql) throws SQLException {
    List<EventRow> inserted = List.copyOf(rows);
    clearEvents();
    String sql =
        "INSERT INTO %s (transaction_id, %s) VALUES (0%s)"
            .formatted(
                tableSql,
                String.join(", ", EventRow.COLUMNS),
                ", ?".repeat(EventRow.COLUMNS.size()));
    try (PreparedStatement statement = connection.prepareStatement(sql)) {
      for (EventRow row : inserted) {
        for (int index = 0; index < row.values().size(); index++) {
          Object value = row.values().get(index);
          if (value == null) {
            statement.setBytes(index + 1, null);
          } else {
            statement.setObject(index + 1, value);
          }
        }
        statement.addBatch();
      }
      statement.executeBatch();
    }
  }
}
