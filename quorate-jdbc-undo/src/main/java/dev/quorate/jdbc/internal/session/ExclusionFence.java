package dev.quorate.jdbc.internal.session;

import dev.quorate.jdbc.internal.core.CheckpointTable;
import dev.quorate.jdbc.internal.dialect.Dialect;
import dev.quorate.jdbc.internal.product.Queries;
import dev.quorate.jdbc.internal.product.TableName;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;

/**
 * The row of {@code quorate_checkpoint} with the lowest version of the declarations whose
 * exclusions still hold (D4). It is in the database because statements on excluded tables need no
 * coordinator.
 */
public final class ExclusionFence {
  /** How long an instance relies on a value, from before the query that returned it. */
  public static final Duration LEASE_DURATION = Duration.ofSeconds(2);

  /** No resource has this name. */
  private static final String ROW_NAME = "~exclusions";

  private static final String KEY_PREDICATE = " WHERE resource_name = ? AND cluster_id = ?";

  private final Dialect dialect;
  private final String sqlName;
  private final String clusterId;

  public ExclusionFence(Dialect dialect, String clusterId) {
    this.dialect = dialect;
    this.clusterId = clusterId;
    sqlName = dialect.quoteTable(new TableName(dialect.getHomeSchema(), CheckpointTable.NAME));
  }

  /** Returns 0 if no exclusion has ever ended. */
  public long readMinVersion(Connection connection) throws SQLException {
    String sql = "SELECT COALESCE(MAX(log_index), 0) FROM " + sqlName + KEY_PREDICATE;
    return Queries.queryRows(connection, sql, row -> row.getLong(1), ROW_NAME, clusterId).get(0);
  }

  /** Runs in the open transaction of {@code session}. Of two concurrent first calls, one fails. */
  public void raiseMinVersion(Session session, long version) throws SQLException {
    String value = dialect.formatDurableValue(Long.toString(version));
    String sql =
        readMinVersion(session.getConnection()) == 0
            ? "INSERT INTO "
                + sqlName
                + " (log_index, resource_name, cluster_id) VALUES ("
                + value
                + ", ?, ?)"
            : "UPDATE "
                + sqlName
                + " SET log_index = "
                + value
                + KEY_PREDICATE
                + " AND log_index < "
                + version;
    session.executeUpdate(
        new SqlBuilder(sql)
            .addBinding((statement, index) -> statement.setString(index, ROW_NAME))
            .addBinding((statement, index) -> statement.setString(index, clusterId)));
  }
}
