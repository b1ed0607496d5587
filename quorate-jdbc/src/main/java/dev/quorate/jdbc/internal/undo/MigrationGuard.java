package dev.quorate.jdbc.internal.undo;

import dev.quorate.jdbc.internal.dialect.ConstraintControl;
import dev.quorate.jdbc.internal.dialect.Dialect;
import dev.quorate.jdbc.internal.dialect.Dialects;
import dev.quorate.jdbc.internal.dialect.StoredCode;
import dev.quorate.jdbc.internal.dialect.TableMetadata;
import dev.quorate.jdbc.internal.dialect.TableName;
import dev.quorate.jdbc.internal.dialect.support.Queries;
import dev.quorate.jdbc.internal.session.CatalogReader;
import dev.quorate.jdbc.internal.sql.FunctionCalls.Call;
import dev.quorate.jdbc.internal.sql.FunctionCalls.RelationName;
import dev.quorate.jdbc.internal.sql.MigrationEffects;
import dev.quorate.jdbc.internal.sql.MigrationEffects.Kind;
import dev.quorate.jdbc.internal.undo.MigrationLock.Scope;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.SQLTransientException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * Runs one statement that could invalidate an undo, or read a value that is undone, under a {@link
 * MigrationLock} and once no undo record names its tables.
 */
public final class MigrationGuard {
  /** Takes SQLite's write lock. */
  public static final String SQLITE_LOCK_SQL = "DELETE FROM main." + UndoTable.NAME + " WHERE 0";

  /** Catalogs, and the tables of Quorate and of migration tools, which no branch writes. */
  private static final Pattern SYSTEM_TABLE =
      Pattern.compile(
          "(?i)(pg_catalog|information_schema|performance_schema|mysql|sys)\\..*|.*\\.(quorate_.*|sqlite_.*|flyway_schema_history|databasechangelog(lock)?)");

  /** The transaction of a record may itself wait for a branch that the lock delays. */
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
        for (TableName table : resolveIndex(resolved)) {
          addTable(table);
        }
      }
    }
    mayConcernAnyTable = mayConcernAnyTable || callsStoredFunction(effects.calls());
  }

  /** Returns whether the statement concerns no table that a branch can write. */
  public boolean isEmpty() {
    return tables.isEmpty() && !mayConcernAnyTable;
  }

  /** Waits, without a lock, for the transactions that have a record of the tables now. */
  public void awaitCurrentWriters() throws SQLException {
    Set<Long> transactionIds = findWriters();
    while (!transactionIds.isEmpty()) {
      pauseBeforePoll();
      transactionIds.retainAll(findWriters());
    }
  }

  /**
   * Like {@link #awaitCurrentWriters}, and also waits for those of other tables until the timeout.
   */
  public void awaitWritersOfAllTables() throws SQLException {
    Set<Long> transactionIds = findWriters(/* includesAnyTable= */ true);
    while (!transactionIds.isEmpty() && System.nanoTime() - deadlineNanos < 0) {
      sleepPollInterval();
      transactionIds.retainAll(findWriters(/* includesAnyTable= */ true));
    }
    awaitCurrentWriters();
  }

  public boolean hasWriters() throws SQLException {
    return !findWriters().isEmpty();
  }

  /** Follows {@link #awaitCurrentWriters}. It fails with 40001 if writers remain at the timeout. */
  public void runStatement(boolean isInTransaction, GuardedStatement statement)
      throws SQLException {
    if (dialect.getConstraintControl() == ConstraintControl.MYSQL
        || (!isInTransaction && (kind == Kind.CONCURRENT || kind == Kind.UNKNOWN))) {
      runUnderSessionLock(connection, statement);
    } else {
      runLocked(
          connection, isInTransaction ? Scope.OPEN_TRANSACTION : Scope.NEW_TRANSACTION, statement);
    }
  }

  /**
   * Like {@link #runStatement}, for a statement that may begin or end transactions. On MariaDB and
   * MySQL it commits the open transaction of {@code lockConnection}.
   */
  public void runUnderSessionLock(Connection lockConnection, GuardedStatement statement)
      throws SQLException {
    boolean hasSessionLocks =
        switch (dialect.getConstraintControl()) {
          case MYSQL -> true;
          case SQLITE -> false;
          // Behind a pooler, the release could reach another session.
          case POSTGRESQL ->
              Dialects.findProvider(lockConnection.getMetaData())
                  .getServerInspector()
                  .keepsServer(lockConnection);
        };
    if (hasSessionLocks) {
      runLocked(lockConnection, Scope.SESSION, statement);
    } else {
      statement.runStatement();
    }
  }

  private void runLocked(Connection lockConnection, Scope scope, GuardedStatement statement)
      throws SQLException {
    if (isEmpty()) {
      statement.runStatement();
      return;
    }
    MigrationKeys keys =
        new MigrationKeys(dialect, mayConcernAnyTable ? Set.of() : tables, mayConcernAnyTable);
    MigrationLock lock = new MigrationLock(lockConnection, dialect, keys, scope);
    while (!tryRunLocked(lock, statement)) {
      lock.abandonLock();
      pauseBeforePoll();
      awaitCurrentWriters();
    }
    lock.releaseLock(/* keepsChanges= */ true);
  }

  private boolean tryRunLocked(MigrationLock lock, GuardedStatement statement) throws SQLException {
    try {
      if (!lock.tryAcquireLock()) {
        return false;
      }
      long endNanos = System.nanoTime() + MAX_LOCKED_WAIT.toNanos();
      while (!findWriters().isEmpty()) {
        if (System.nanoTime() - endNanos >= 0 || System.nanoTime() - deadlineNanos >= 0) {
          return false;
        }
        sleepPollInterval();
      }
      lock.keepLock();
      statement.runStatement();
      return true;
    } catch (SQLException | RuntimeException | Error failure) {
      lock.releaseAfterFailure(failure);
      throw failure;
    }
  }

  /**
   * Returns the table of a unique index, nothing for another index, on which no undo depends, and
   * otherwise {@code relation} itself.
   */
  private List<TableName> resolveIndex(TableName relation) throws SQLException {
    if (dialect.getConstraintControl() != ConstraintControl.POSTGRESQL) {
      return List.of(relation);
    }
    return Queries.queryRows(
        connection,
        """
        SELECT n.nspname, t.relname FROM pg_class c
        JOIN pg_namespace n ON n.oid = c.relnamespace
        LEFT JOIN pg_index i ON i.indexrelid = c.oid
        JOIN pg_class t ON t.oid = coalesce(i.indrelid, c.oid)
        WHERE n.nspname = ? AND c.relname = ? AND i.indisunique IS NOT FALSE
        """,
        row -> new TableName(row.getString(1), row.getString(2)),
        relation.schema(),
        relation.name());
  }

  private void addTable(TableName name) throws SQLException {
    if (tables.contains(name)
        || SYSTEM_TABLE.matcher(name.schema() + "." + name.name()).matches()) {
      return;
    }
    TableMetadata table = dialect.loadTable(connection, name).orElse(null);
    if (table == null) {
      return;
    }
    // A view or a partition stands for other tables.
    mayConcernAnyTable |= !table.readDefinition().sources().isEmpty();
    if (table.refusalReason() == null) {
      tables.add(table.name());
      mayConcernAnyTable |=
          kind == Kind.DATA && !(table.foreignKeys().isEmpty() && table.triggerNames().isEmpty());
    }
  }

  private boolean callsStoredFunction(List<Call> calls) throws SQLException {
    StoredCode storedCode = dialect.getStoredCode();
    if (storedCode == null) {
      return false;
    }
    List<String> names = new ArrayList<>();
    for (Call call : calls) {
      String name = dialect.foldIdentifier(call.name());
      if (!call.isPlain() || !storedCode.isBuiltInFunction(name, call.hasArguments())) {
        names.add(name);
      }
    }
    return !names.isEmpty()
        && storedCode.findFunctions(connection, names.stream().distinct().toList()).stream()
            .anyMatch(function -> !function.schema().equals("pg_catalog"));
  }

  /** Returns the ids of the transactions with a record of the tables, or of any table. */
  private Set<Long> findWriters() throws SQLException {
    return findWriters(mayConcernAnyTable);
  }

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
    sleepPollInterval();
  }

  static void sleepPollInterval() throws SQLException {
    try {
      Thread.sleep(POLL_INTERVAL_MS);
    } catch (InterruptedException interrupted) {
      Thread.currentThread().interrupt();
      throw new SQLException(
          "Interrupted while waiting for a migration lock", "HY008", interrupted);
    }
  }
}
