package dev.quorate.jdbc.internal.session;

import dev.quorate.jdbc.internal.dialect.Dialect;
import dev.quorate.jdbc.internal.dialect.TableName;
import dev.quorate.jdbc.internal.dialect.support.Queries;
import dev.quorate.protocol.Digests;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Detects a restore that has not reached {@code quorate_checkpoint} yet. {@code mysqldump} orders
 * tables by name, so this table is restored before those of the application.
 *
 * <p>One statement stores a checkpoint in a row of both tables. A lower value in this table is
 * therefore from a backup. A missing table or row is ignored, because a restore has then replaced
 * no other table. Thread-safe.
 */
public final class RestoreMarker {
  public static final String NAME = "0_quorate_restore_marker";

  private static final Logger LOGGER = LoggerFactory.getLogger(RestoreMarker.class);
  private static final String MISSING_TABLE_STATE = "42S02";
  private static final int TABLE_ACCESS_DENIED = 1142;

  /** A lock wait timeout, and the statement timeouts of MariaDB and MySQL. */
  private static final Set<Integer> TIMEOUT_ERRORS = Set.of(1205, 1969, 3024);

  private record StoredValues(long marker, long expected) {}

  private final String markerSqlName;
  private final String checkpointSqlName;
  private final String rowName;
  private final String joinSql;
  private final String keyPredicate;
  private volatile boolean isEnabled;
  private volatile boolean mayInsertRows = true;

  RestoreMarker(Dialect dialect, String resourceName, String clusterId) {
    markerSqlName = dialect.quoteTable(new TableName(dialect.getHomeSchema(), NAME));
    checkpointSqlName =
        dialect.quoteTable(new TableName(dialect.getHomeSchema(), CheckpointTable.NAME));
    rowName = "~marker:%016x".formatted(Digests.computeHash(clusterId + "/" + resourceName));
    joinSql =
        markerSqlName
            + " AS marker JOIN "
            + checkpointSqlName
            + " AS expected USING (resource_name, cluster_id)";
    keyPredicate = " WHERE marker.resource_name = '" + rowName + "' AND marker.cluster_id = '-'";
  }

  /** PostgreSQL drops all tables before it restores one, and SQLite restores them atomically. */
  public static Optional<String> findSchemaStatement(String dialectName) {
    return CheckpointTable.isMysqlFamily(dialectName)
        ? Optional.of(
            CheckpointTable.getSchemaStatement(dialectName).replace(CheckpointTable.NAME, NAME))
        : Optional.empty();
  }

  void enableChecks() {
    isEnabled = true;
  }

  /**
   * Returns the {@code stored_index} of {@code checkpointSql}, or 1 during a restore, which is
   * below every issued checkpoint. Returns empty if the marker table is unavailable.
   */
  OptionalLong readCheckpoint(Connection connection, String checkpointSql, String... parameters)
      throws SQLException {
    if (!isEnabled) {
      return OptionalLong.empty();
    }
    String sql =
        "SELECT IF(EXISTS (SELECT 1 FROM "
            + joinSql
            + keyPredicate
            + " AND marker.log_index < expected.log_index), LEAST(stored_index, 1), stored_index) FROM ("
            + checkpointSql
            + ") AS latest";
    try {
      return OptionalLong.of(
          Queries.queryRows(connection, sql, row -> row.getLong(1), parameters).get(0));
    } catch (SQLException failure) {
      handleFailure(failure);
      return OptionalLong.empty();
    }
  }

  /**
   * Stores {@code checkpoint} in both rows, in autocommit mode. It replaces a restored marker only
   * if {@code minCheckpoint} is 0, as it is after a rebind.
   */
  void storeCheckpoint(Connection connection, long minCheckpoint, long checkpoint)
      throws SQLException {
    if (!isEnabled || checkpoint == 0) {
      return;
    }
    boolean isRepairDue = false;
    try {
      List<StoredValues> rows =
          Queries.queryRows(
              connection,
              "SELECT marker.log_index, expected.log_index FROM " + joinSql + keyPredicate,
              row -> new StoredValues(row.getLong(1), row.getLong(2)));
      if (!rows.isEmpty()) {
        isRepairDue = rows.get(0).marker < rows.get(0).expected;
        updateRows(connection, rows.get(0), minCheckpoint, checkpoint);
      } else if (mayInsertRows) {
        insertRows(connection, checkpoint);
      }
      // A later insert could precede that of a restore, which would fail on the duplicate key.
      mayInsertRows = false;
    } catch (SQLException failure) {
      if (!TIMEOUT_ERRORS.contains(failure.getErrorCode()) || isRepairDue) {
        handleFailure(failure);
      }
    }
  }

  /**
   * A dump holds this table's lock while it waits for the others, which must not delay phase two.
   * MariaDB applies NOWAIT to a table lock, and MySQL needs the hint.
   */
  private void checkTableIsUnlocked(Connection connection) throws SQLException {
    Queries.executeSql(
        connection,
        "SELECT /*+ MAX_EXECUTION_TIME(50) */ 1 FROM "
            + markerSqlName
            + " WHERE FALSE FOR UPDATE NOWAIT");
  }

  private void updateRows(
      Connection connection, StoredValues stored, long minCheckpoint, long checkpoint)
      throws SQLException {
    long newValue = Math.max(stored.expected, checkpoint);
    if (stored.marker < newValue && (stored.marker >= stored.expected || minCheckpoint == 0)) {
      checkTableIsUnlocked(connection);
      CheckpointTable.writeRow(
          connection,
          "UPDATE "
              + joinSql
              + " SET marker.log_index = ?, expected.log_index = ?"
              + keyPredicate
              + " AND marker.log_index = ? AND expected.log_index = ?",
          newValue,
          newValue,
          stored.marker,
          stored.expected);
    }
  }

  /** The expected value starts at 0, so concurrent calls never leave the marker below it. */
  private void insertRows(Connection connection, long checkpoint) throws SQLException {
    checkTableIsUnlocked(connection);
    String values = " (resource_name, cluster_id, log_index) VALUES (?, '-', ?)";
    CheckpointTable.writeRow(connection, "REPLACE INTO " + checkpointSqlName + values, rowName, 0);
    CheckpointTable.writeRow(
        connection, "INSERT IGNORE INTO " + markerSqlName + values, rowName, checkpoint);
  }

  private void handleFailure(SQLException failure) throws SQLException {
    if (failure.getErrorCode() == TABLE_ACCESS_DENIED) {
      isEnabled = false;
      LOGGER.warn("A running restore cannot be detected: {}", failure.getMessage());
    } else if (!MISSING_TABLE_STATE.equals(failure.getSQLState())) {
      throw failure;
    }
  }
}
