package dev.quorate.jdbc.internal.session;

import dev.quorate.jdbc.internal.core.DatabaseGuard;
import dev.quorate.jdbc.internal.dialect.Dialect;
import dev.quorate.jdbc.internal.product.Queries;
import dev.quorate.jdbc.internal.product.ServerInspector;
import dev.quorate.jdbc.internal.product.TableName;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.SQLTransientException;
import java.util.Optional;

/**
 * Keeps the undo records of a dump before those of the server that it is restored to, whose {@code
 * sourceSql} can yield lower sequence numbers.
 */
public record SequenceRebase(String tableSql, String sourceSql) {
  /** Must precede an instance's first write to a server. A repetition keeps the order too. */
  void rebaseRecords(Connection connection) throws SQLException {
    String maximumSql =
        "(SELECT max(sequence_number) FROM " + tableSql + " WHERE payload IS NOT NULL)";
    if (Queries.queryStrings(connection, "SELECT 1 WHERE " + maximumSql + " > " + sourceSql)
        .isEmpty()) {
      return;
    }
    if (!connection.getAutoCommit()) {
      throw new SQLTransientException(
          "The database has moved during this transaction; repeat it", "55000");
    }
    Queries.executeSql(
        connection,
        "UPDATE %s SET sequence_number = sequence_number - %s - 1 WHERE payload IS NOT NULL"
            .formatted(tableSql, maximumSql));
  }

  /** Returns the listener that makes new undo records follow those that a server already has. */
  public static DatabaseGuard.ServerChangeListener createListener(
      Dialect dialect, ServerInspector inspector) {
    String sqlName = dialect.quoteTable(new TableName(dialect.getHomeSchema(), "quorate_undo"));
    Optional<SequenceRebase> rebase =
        inspector.findSequenceSourceSql().map(source -> new SequenceRebase(sqlName, source));
    return connection -> {
      dialect.advanceUndoSequence(connection);
      if (rebase.isPresent()) {
        rebase.get().rebaseRecords(connection);
      }
    };
  }
}
