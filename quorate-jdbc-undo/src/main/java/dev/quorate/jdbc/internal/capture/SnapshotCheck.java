package dev.quorate.jdbc.internal.capture;

import dev.quorate.jdbc.internal.catalog.Table;
import dev.quorate.jdbc.internal.session.Session;
import dev.quorate.jdbc.internal.session.SqlBuilder;
import dev.quorate.jdbc.internal.sql.SqlErrors;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.Collectors;

/**
 * Verifies that a query of MariaDB or MySQL selects the same rows as it will inside a write,
 * although its views and functions read the snapshot. In {@code SET} they read and lock the latest
 * rows, as in a write.
 */
final class SnapshotCheck {
  private SnapshotCheck() {}

  /** Fails the attempt, whose replay has a new snapshot, if {@code columns} of the rows differ. */
  static void verifyLatestRows(Capture capture, Table table, SqlBuilder query, List<String> columns)
      throws SQLException {
    if (!capture.isIsolationUncertain() && !capture.locksMissingRows()) {
      return; // Each statement has its own snapshot.
    }
    String values = columns.stream().map(", HEX(%s)"::formatted).collect(Collectors.joining());
    SqlBuilder digest =
        new SqlBuilder(
                "SELECT CONCAT_WS(' ', COUNT(*), SUM(CAST(CONV(LEFT(SHA2(CONCAT_WS(',', ''"
                    + values
                    + "), 256), 15), 16, 10) AS UNSIGNED))) FROM (")
            .appendSql(query)
            .appendText(") AS quorate_digest");
    Session session = capture.getSession();
    session.executeUpdate(
        new SqlBuilder("SET @quorate_digest = (").appendSql(digest).appendText(")"));
    SqlBuilder comparison =
        new SqlBuilder("SELECT @quorate_digest, (").appendSql(digest).appendText(")");
    if (!session.executeSelect(
        comparison, row -> row.next() && row.getString(1).equals(row.getString(2)))) {
      throw new ConcurrentInsertException(
          SqlErrors.createSerializationFailure(
              "a write to "
                  + table
                  + " uses a view or a function whose rows have changed since the snapshot",
              null));
    }
  }
}
