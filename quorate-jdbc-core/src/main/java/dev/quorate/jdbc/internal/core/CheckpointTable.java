package dev.quorate.jdbc.internal.core;

import dev.quorate.jdbc.internal.product.CoreDialect;
import dev.quorate.jdbc.internal.product.TableName;
import dev.quorate.protocol.Digests;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.SQLTransientException;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * A resource's rows of {@code quorate_checkpoint}, which show how recent the database is.
 *
 * <p>One row has the checkpoint. Another has a leader's signed position in {@code cluster_id}, and
 * the checkpoint that came with it in {@code log_index}. Its {@code resource_name} is no valid
 * resource name, so it collides with no checkpoint.
 */
public final class CheckpointTable {
  public static final String NAME = "quorate_checkpoint";

  private static final int MAX_STORE_ATTEMPT_COUNT = 4;

  private static final String KEY_PREDICATE = " WHERE resource_name = ? AND cluster_id = ?";

  private record PositionRow(String signedPosition, long checkpoint) {}

  private final String sqlName;
  private final String readSql;
  private final String checkpointPlaceholder;
  private final String resourceName;
  private final String clusterId;
  private final String positionRowName;

  /** Updates both rows with one sync, if the database can. */
  private final @Nullable String combinedSql;

  /**
   * The same for MySQL, which cannot make one row's update depend on the other's. If another
   * instance has replaced the position, the checkpoint precedes the new one by a statement. A
   * restored group refuses the database in between, and halts afterwards.
   */
  private final @Nullable String twoRowSql;

  /** The position that this instance stored last. Another instance may have replaced it. */
  private volatile String cachedPosition = "";

  public CheckpointTable(CoreDialect dialect, String resourceName, String clusterId) {
    this.sqlName = dialect.quoteTable(new TableName(dialect.getHomeSchema(), NAME));
    this.readSql = "SELECT COALESCE(MAX(log_index), 0) FROM " + sqlName + KEY_PREDICATE;
    this.checkpointPlaceholder = dialect.formatDurableValue("?");
    this.resourceName = resourceName;
    this.clusterId = clusterId;
    this.combinedSql =
        dialect.supportsWritingWith()
            ? """
            WITH replaced AS (UPDATE %s SET cluster_id = ?, log_index = ?%s AND log_index < ? RETURNING 1)
            UPDATE %1$s SET log_index = %s%2$s AND log_index >= ? AND log_index < ?
              AND EXISTS (SELECT FROM replaced)
            """
                .formatted(sqlName, KEY_PREDICATE, checkpointPlaceholder)
            : null;
    this.twoRowSql =
        dialect.supportsWritingWith() || dialect.hasSingleWriter()
            ? null
            : """
            UPDATE %s SET log_index = ?, cluster_id = IF(resource_name = ?, ?, cluster_id)
            WHERE log_index < ? AND (resource_name = ? AND cluster_id = ?
              OR resource_name = ? AND cluster_id = ? AND log_index >= ?)
            """
                .formatted(sqlName);
    this.positionRowName =
        "~position:%016x".formatted(Digests.computeHash(clusterId + "/" + resourceName));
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

  /**
   * Changes the checkpoint for an undo that leaves no barrier (V9). The lowest bits are a counter,
   * so its log index stays.
   */
  public void incrementCheckpoint(Connection connection) throws SQLException {
    String sql = "UPDATE " + sqlName + " SET log_index = log_index + 1" + KEY_PREDICATE;
    writeRow(() -> connection, sql, resourceName, clusterId);
  }

  /** Returns 0 if the resource has no row. */
  long readCheckpoint(CoreSession session) throws SQLException {
    return session.queryRows(
        readSql, rows -> rows.next() ? rows.getLong(1) : 0L, resourceName, clusterId);
  }

  long readCheckpoint(Connection connection) throws SQLException {
    return readCheckpoint(() -> connection);
  }

  CheckpointRange createRange(long min, long max) {
    return new CheckpointRange(resourceName, clusterId, min, max);
  }

  /** Of two concurrent calls, one fails. */
  void insertCheckpoint(CoreSession session, long checkpoint) throws SQLException {
    insertRow(session, checkpoint, resourceName, clusterId);
  }

  /** Returns the latest signed position, or an empty string. */
  String readPosition(Connection connection) throws SQLException {
    return findPositionRow(() -> connection).map(PositionRow::signedPosition).orElse("");
  }

  /** Stores {@code signedPosition}, unless the stored one has {@code checkpoint} or a later one. */
  void storePosition(CoreSession session, String signedPosition, long checkpoint)
      throws SQLException {
    if (signedPosition.isEmpty()) {
      return;
    }
    String expectedPosition = cachedPosition;
    for (int attemptCount = 0; attemptCount < MAX_STORE_ATTEMPT_COUNT; attemptCount++) {
      if (expectedPosition.isEmpty()
          || !replacePosition(session, expectedPosition, signedPosition, checkpoint)) {
        PositionRow stored = findPositionRow(session).orElse(null);
        if (stored == null) {
          insertRow(session, checkpoint, positionRowName, signedPosition);
        } else if (stored.checkpoint < checkpoint) {
          expectedPosition = stored.signedPosition;
          continue;
        }
      }
      cachedPosition = signedPosition;
      return;
    }
    throw new SQLTransientException(
        "Row %s of %s was changed concurrently".formatted(positionRowName, NAME), "40001");
  }

  /** Like {@link #storePosition} followed by {@link #raiseCheckpoint}. */
  boolean storePositionAndCheckpoint(
      CoreSession session, String signedPosition, long minCheckpoint, long newCheckpoint)
      throws SQLException {
    String expectedPosition = cachedPosition;
    if (!signedPosition.isEmpty()
        && !expectedPosition.isEmpty()
        && replaceBothRows(
            session, expectedPosition, signedPosition, minCheckpoint, newCheckpoint)) {
      cachedPosition = signedPosition;
      return true;
    }
    storePosition(session, signedPosition, newCheckpoint);
    return raiseCheckpoint(session, minCheckpoint, newCheckpoint);
  }

  private boolean replaceBothRows(
      CoreSession session,
      String expectedPosition,
      String signedPosition,
      long minCheckpoint,
      long newCheckpoint)
      throws SQLException {
    if (twoRowSql != null) {
      return session.updateRows(
              twoRowSql,
              newCheckpoint,
              positionRowName,
              signedPosition,
              newCheckpoint,
              positionRowName,
              expectedPosition,
              resourceName,
              clusterId,
              minCheckpoint)
          == 2;
    }
    return combinedSql != null
        && writeRow(
            session,
            combinedSql,
            signedPosition,
            newCheckpoint,
            positionRowName,
            expectedPosition,
            newCheckpoint,
            newCheckpoint,
            resourceName,
            clusterId,
            minCheckpoint,
            newCheckpoint);
  }

  /** Names the whole primary key: MySQL's gap locks for a prefix could deadlock two resources. */
  private boolean replacePosition(
      CoreSession session, String expectedPosition, String signedPosition, long checkpoint)
      throws SQLException {
    String sql =
        "UPDATE "
            + sqlName
            + " SET cluster_id = ?, log_index = ?"
            + KEY_PREDICATE
            + " AND log_index < ?";
    return writeRow(
        session, sql, signedPosition, checkpoint, positionRowName, expectedPosition, checkpoint);
  }

  /** Concurrent first calls of {@link #storePosition} can insert a row each. */
  private Optional<PositionRow> findPositionRow(CoreSession session) throws SQLException {
    String sql =
        "SELECT cluster_id, log_index FROM "
            + sqlName
            + " WHERE resource_name = ? ORDER BY log_index DESC";
    return session.queryRows(
        sql,
        rows ->
            rows.next()
                ? Optional.of(new PositionRow(rows.getString(1), rows.getLong(2)))
                : Optional.empty(),
        positionRowName);
  }

  private void insertRow(CoreSession session, long checkpoint, String rowName, String rowKey)
      throws SQLException {
    String sql =
        "INSERT INTO "
            + sqlName
            + " (log_index, resource_name, cluster_id) VALUES ("
            + checkpointPlaceholder
            + ", ?, ?)";
    writeRow(session, sql, checkpoint, rowName, rowKey);
  }

  /**
   * Returns false unless the stored value was in [{@code minCheckpoint}, {@code newCheckpoint}).
   */
  boolean raiseCheckpoint(CoreSession session, long minCheckpoint, long newCheckpoint)
      throws SQLException {
    String sql =
        "UPDATE "
            + sqlName
            + " SET log_index = "
            + checkpointPlaceholder
            + KEY_PREDICATE
            + " AND log_index >= ? AND log_index < ?";
    return writeRow(
        session, sql, newCheckpoint, resourceName, clusterId, minCheckpoint, newCheckpoint);
  }

  private static boolean writeRow(CoreSession session, String sql, Object... parameters)
      throws SQLException {
    return session.updateRows(sql, parameters) == 1;
  }
}
