package dev.quorate.jdbc.internal.session;

import dev.quorate.jdbc.internal.dialect.Dialect;
import dev.quorate.jdbc.internal.dialect.TableName;
import dev.quorate.jdbc.internal.dialect.support.Queries;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;

/** A resource's row of {@code quorate_checkpoint}, which shows how recent the database is. */
public final class CheckpointTable {
  public static final String NAME = "quorate_checkpoint";

  private static final String KEY_PREDICATE = " WHERE resource_name = ? AND cluster_id = ?";

  private final String sqlName;
  private final String checkpointPlaceholder;
  private final String resourceName;
  private final String clusterId;

  CheckpointTable(Dialect dialect, String resourceName, String clusterId) {
    this.sqlName = dialect.quoteTable(new TableName(dialect.getHomeSchema(), NAME));
    this.checkpointPlaceholder = dialect.formatDurableValue("?");
    this.resourceName = resourceName;
    this.clusterId = clusterId;
  }

  public static String getSchemaStatement(String dialectName) {
    boolean isMysql = dialectName.equals("mysql") || dialectName.equals("mariadb");
    return """
        CREATE TABLE IF NOT EXISTS quorate_checkpoint (
          resource_name VARCHAR(128) NOT NULL,
          cluster_id VARCHAR(128) NOT NULL,
          log_index BIGINT NOT NULL,
          PRIMARY KEY (resource_name, cluster_id)
        )%s\
        """
        .formatted(isMysql ? " ENGINE = InnoDB COLLATE = ascii_bin" : "");
  }

  /** Returns 0 if the resource has no row. */
  long readCheckpoint(Connection connection) throws SQLException {
    String sql = "SELECT COALESCE(MAX(log_index), 0) FROM " + sqlName + KEY_PREDICATE;
    return Queries.queryRows(connection, sql, row -> row.getLong(1), resourceName, clusterId)
        .get(0);
  }

  /** Of two concurrent calls, one fails. */
  void insertCheckpoint(Connection connection, long checkpoint) throws SQLException {
    String sql =
        "INSERT INTO "
            + sqlName
            + " (log_index, resource_name, cluster_id) VALUES ("
            + checkpointPlaceholder
            + ", ?, ?)";
    writeRow(connection, sql, checkpoint, resourceName, clusterId);
  }

  /**
   * Returns false unless the stored value was in [{@code minCheckpoint}, {@code newCheckpoint}).
   */
  boolean raiseCheckpoint(Connection connection, long minCheckpoint, long newCheckpoint)
      throws SQLException {
    String sql =
        "UPDATE "
            + sqlName
            + " SET log_index = "
            + checkpointPlaceholder
            + KEY_PREDICATE
            + " AND log_index >= ? AND log_index < ?";
    return writeRow(
        connection, sql, newCheckpoint, resourceName, clusterId, minCheckpoint, newCheckpoint);
  }

  private static boolean writeRow(Connection connection, String sql, Object... parameters)
      throws SQLException {
    try (PreparedStatement statement = connection.prepareStatement(sql)) {
      for (int index = 0; index < parameters.length; index++) {
        statement.setObject(index + 1, parameters[index]);
      }
      return statement.executeUpdate() == 1;
    }
  }
}
