package dev.quorate.jdbc.internal.undo;

import dev.quorate.jdbc.internal.dialect.ConstraintControl;
import dev.quorate.jdbc.internal.dialect.Dialect;
import dev.quorate.jdbc.internal.dialect.TableMetadata;
import dev.quorate.jdbc.internal.dialect.TableName;
import dev.quorate.jdbc.internal.dialect.support.Queries;
import dev.quorate.jdbc.internal.session.CatalogReader;
import dev.quorate.jdbc.internal.sql.FunctionCalls.RelationName;
import dev.quorate.jdbc.internal.sql.MigrationEffects;
import dev.quorate.jdbc.internal.sql.MigrationEffects.Kind;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.SQLTransientException;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;

/**
 * Runs one statement that could invalidate an undo, once no undo record names its tables. A branch
 * stores its record before it releases a table, so the check is final under that table's lock.
 */
public final class MigrationGuard {
  /** Takes SQLite's write lock. */
  public static final String SQLITE_LOCK_SQL = "DELETE FROM main." + UndoTable.NAME + " WHERE 0";

  /** A commit's records go while the tables are locked, but an undo needs them. */
  private static final Duration MAX_LOCKED_WAIT = Duration.ofSeconds(1);

  private static final long POLL_INTERVAL_MS = 20;

  /** The guarded statement. */
  @FunctionalInterface
  public interface GuardedStatement {
    void runStatement() throws SQLException;
  }

  private final Connection connection;
  private final Dialect dialect;
  private final CatalogReader recordReader;
  private final long deadlineNanos;
  private final Kind kind;
  private final Set<TableName> tables = new HashSet<>();
  private boolean mayConcernAnyTable;

  /** Under LOCK TABLES, a statement cannot name a missing or unlocked table. */
  private boolean namesUnlockedTable;

  /** {@code recordReader} must see all committed rows, whatever {@code connection} has locked. */
  public MigrationGuard(
      Connection connection,
      Dialect dialect,
      CatalogReader recordReader,
      MigrationEffects effects,
      Duration timeout)
      throws SQLException {
    this.connection = connection;
    this.dialect = dialect;
    this.recordReader = recordReader;
    deadlineNanos = System.nanoTime() + timeout.toNanos();
    kind = effects.kind();
    mayConcernAnyTable = kind == Kind.UNKNOWN;
    for (RelationName name : Set.copyOf(effects.relations())) {
      TableName resolved =
          dialect.resolveTable(connection, name.schema(), name.name()).orElse(null);
      if (resolved != null) {
        dialect.loadTable(connection, resolved).ifPresent(this::addTable);
      }
      namesUnlockedTable |= resolved == null || !tables.contains(resolved);
    }
  }

  /** Waits, without a lock, for the transactions that have a record of the tables now. */
  public void awaitCurrentWriters() throws SQLException {
    Set<Long> transactionIds = findWriters(mayConcernAnyTable);
    while (!transactionIds.isEmpty()) {
      pauseBeforePoll();
      transactionIds.retainAll(findWriters(mayConcernAnyTable));
    }
  }

  /** Follows {@link #awaitCurrentWriters}. It fails with 40001 if writers remain at the timeout. */
  public void runStatement(boolean isInTransaction, GuardedStatement statement)
      throws SQLException {
    boolean isMysql = dialect.getConstraintControl() == ConstraintControl.MYSQL;
    if (tables.isEmpty()) {
      statement.runStatement();
      return;
    } else if (isMysql && kind == Kind.DATA) {
      runUnderRowLocks(isInTransaction, statement);
      return;
    }
    boolean canRunLocked =
        kind != Kind.CONCURRENT && !(isMysql && (kind == Kind.NEW_NAME || namesUnlockedTable));
    while (!tryRunLocked(isInTransaction, canRunLocked ? statement : () -> {})) {
      awaitCurrentWriters();
    }
    if (!canRunLocked) {
      statement.runStatement();
    }
  }

  private boolean tryRunLocked(boolean isInTransaction, GuardedStatement statement)
      throws SQLException {
    MigrationLock lock = new MigrationLock(connection, dialect, isInTransaction);
    lock.acquireLock(tables);
    boolean hasWriters;
    try {
      long endNanos = System.nanoTime() + MAX_LOCKED_WAIT.toNanos();
      hasWriters = !findWriters(false).isEmpty();
      while (hasWriters && System.nanoTime() - endNanos < 0) {
        pauseBeforePoll();
        hasWriters = !findWriters(false).isEmpty();
      }
      if (!hasWriters) {
        statement.runStatement();
      }
    } catch (SQLException | RuntimeException failure) {
      lock.releaseAfterFailure(failure);
      throw failure;
    }
    lock.releaseLock(/* keepsChanges= */ !hasWriters);
    return !hasWriters;
  }

  /**
   * LOCK TABLES would commit. InnoDB locks the rows that a write uses, so an earlier writer that
   * ends while they are locked has not undone one of them.
   */
  private void runUnderRowLocks(boolean isInTransaction, GuardedStatement statement)
      throws SQLException {
    if (!isInTransaction) {
      Queries.executeSql(connection, "BEGIN");
    }
    boolean mustRollBack = !isInTransaction;
    try {
      statement.runStatement();
      mustRollBack = true;
      awaitCurrentWriters();
      mustRollBack = false;
    } finally {
      if (mustRollBack || !isInTransaction) {
        Queries.executeSql(connection, mustRollBack ? "ROLLBACK" : "COMMIT");
      }
    }
  }

  private void addTable(TableMetadata table) {
    // A view or a partition stands for other tables.
    mayConcernAnyTable |= !table.readDefinition().sources().isEmpty();
    if (table.refusalReason() == null && !table.name().name().startsWith("quorate_")) {
      tables.add(table.name());
      mayConcernAnyTable |=
          kind == Kind.DATA && !(table.foreignKeys().isEmpty() && table.triggerNames().isEmpty());
    }
  }

  /** Returns the ids of the transactions with a record of the tables, or of any table. */
  private Set<Long> findWriters(boolean includesAnyTable) throws SQLException {
    Set<Long> transactionIds = new HashSet<>();
    if (includesAnyTable || !tables.isEmpty()) {
      String sql =
          "SELECT transaction_id, payload FROM %s WHERE payload IS NOT NULL"
              .formatted(
                  dialect.quoteTable(new TableName(dialect.getHomeSchema(), UndoTable.NAME)));
      recordReader.readCatalog(
          reader ->
              Queries.queryRows(
                  reader,
                  sql,
                  row ->
                      (includesAnyTable || namesTable(row.getBytes(2)))
                          && transactionIds.add(row.getLong(1))));
    }
    return transactionIds;
  }

  private boolean namesTable(byte[] payload) throws SQLException {
    return UndoEncoding.decodeRecord(payload).listChanges(Change.class).stream()
        .anyMatch(change -> tables.contains(change.layout().table()));
  }

  private void pauseBeforePoll() throws SQLException {
    if (System.nanoTime() - deadlineNanos >= 0) {
      throw new SQLTransientException(
          "The statement could invalidate the undo of a global transaction that has written %s, and that did not end within the lock wait timeout"
              .formatted(mayConcernAnyTable ? "this database" : tables),
          "40001");
    }
    try {
      Thread.sleep(POLL_INTERVAL_MS);
    } catch (InterruptedException interrupted) {
      Thread.currentThread().interrupt();
      throw new SQLException(
          "Interrupted while waiting for global transactions", "HY008", interrupted);
    }
  }
}
