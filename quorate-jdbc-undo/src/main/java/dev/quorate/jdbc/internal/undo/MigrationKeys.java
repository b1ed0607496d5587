package dev.quorate.jdbc.internal.undo;

import dev.quorate.jdbc.internal.core.CheckpointTable;
import dev.quorate.jdbc.internal.dialect.ConstraintControl;
import dev.quorate.jdbc.internal.dialect.Dialect;
import dev.quorate.jdbc.internal.product.Queries;
import dev.quorate.jdbc.internal.product.TableName;
import dev.quorate.protocol.Digests;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.SQLTransactionRollbackException;
import java.util.Collection;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.Collectors;

/**
 * Advisory locks of the database server. While a {@link MigrationLock} holds one, no branch that
 * checks it commits an undo record. Unlike a table lock, it lets phase two proceed.
 */
public final class MigrationKeys {
  private final Dialect dialect;
  private final SortedSet<Long> keys = new TreeSet<>();

  /** {@code includesAnyTable} adds the key that stands for all tables of the resource. */
  public MigrationKeys(Dialect dialect, Collection<TableName> tables, boolean includesAnyTable) {
    this.dialect = dialect;
    String prefix = "quorate_migration/" + dialect.getHomeSchema();
    for (TableName table : tables) {
      keys.add(Digests.computeHash(prefix + "/" + table.schema() + "/" + table.name()) >>> 1);
    }
    if (includesAnyTable) {
      keys.add(Digests.computeHash(prefix) >>> 1);
    }
  }

  public static MigrationKeys createEmpty(Dialect dialect) {
    return new MigrationKeys(dialect, List.of(), /* includesAnyTable= */ false);
  }

  public List<Long> listKeys() {
    return List.copyOf(keys);
  }

  /**
   * Returns false if a migration holds one of the keys. Otherwise a later one waits for the end of
   * the open transaction. MariaDB and MySQL have no shared advisory lock, so there it waits for the
   * metadata write lock of the checkpoint table. SQLite's write lock needs no check.
   */
  public boolean tryShareKeys(Connection connection) throws SQLException {
    if (keys.isEmpty() || dialect.getSingleWriter().isPresent()) {
      return true;
    }
    return queryCondition(
        connection,
        dialect.getConstraintControl() == ConstraintControl.POSTGRESQL
            ? formatKeys("pg_try_advisory_xact_lock_shared(%s)", " AND ")
            : "%s AND count(*) = 0 FROM %s WHERE 0 FOR UPDATE"
                .formatted(
                    formatKeys("IS_FREE_LOCK('quorate_%s')", " AND "), formatCheckpointTable()));
  }

  /** Waits until no migration holds a key. {@code connection} must be in autocommit mode. */
  public void awaitRelease(Connection connection, long deadlineNanos) throws SQLException {
    do {
      if (System.nanoTime() - deadlineNanos >= 0) {
        throw new SQLTransactionRollbackException(
            "A migration of the written tables did not end within the lock wait timeout", "40001");
      }
      MigrationGuard.sleepPollInterval();
    } while (!tryShareKeys(connection));
  }

  /** Joins the results of {@code format} for each key, in ascending order. */
  String formatKeys(String format, String separator) {
    return keys.stream().map(format::formatted).collect(Collectors.joining(separator));
  }

  String formatCheckpointTable() {
    return dialect.quoteTable(new TableName(dialect.getHomeSchema(), CheckpointTable.NAME));
  }

  static boolean queryCondition(Connection connection, String conditionSql) throws SQLException {
    return Queries.queryRows(connection, "SELECT " + conditionSql, row -> row.getBoolean(1)).get(0);
  }
}
