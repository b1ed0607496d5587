package dev.quorate.jdbc.internal.undo;

import static java.util.Objects.requireNonNull;

import dev.quorate.jdbc.internal.core.CatalogReader;
import dev.quorate.jdbc.internal.dialect.ConstraintControl;
import dev.quorate.jdbc.internal.dialect.Dialect;
import dev.quorate.jdbc.internal.dialect.Dialects;
import dev.quorate.jdbc.internal.dialect.ForeignKey;
import dev.quorate.jdbc.internal.dialect.SqlBody;
import dev.quorate.jdbc.internal.dialect.StoredCode;
import dev.quorate.jdbc.internal.dialect.TableMetadata;
import dev.quorate.jdbc.internal.product.Identifier;
import dev.quorate.jdbc.internal.product.Queries;
import dev.quorate.jdbc.internal.product.TableName;
import dev.quorate.jdbc.internal.sql.ConditionalCreation;
import dev.quorate.jdbc.internal.sql.FunctionCalls.Call;
import dev.quorate.jdbc.internal.sql.FunctionCalls.RelationName;
import dev.quorate.jdbc.internal.sql.MigrationEffects;
import dev.quorate.jdbc.internal.sql.MigrationEffects.Kind;
import dev.quorate.jdbc.internal.sql.SqlEffects;
import dev.quorate.jdbc.internal.sql.UndoHazard;
import dev.quorate.jdbc.internal.undo.MigrationLock.Scope;
import dev.quorate.protocol.FormatVersions;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.SQLTransientException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import javax.sql.DataSource;
import org.jspecify.annotations.Nullable;

/**
 * Runs one statement that could invalidate an undo, or read a value that is undone, under a {@link
 * MigrationLock} and once no undo record names its tables.
 */
public final class MigrationGuard {
  /** Takes SQLite's write lock. */
  public static final String SQLITE_LOCK_SQL = "DELETE FROM main." + UndoTable.NAME + " WHERE 0";

  /** The tables of Quorate and of migration tools, which no branch writes. */
  private static final Pattern SYSTEM_TABLE =
      Pattern.compile("(?i)quorate_.*|flyway_schema_history|databasechangelog(lock)?");

  /** The transaction of a record may itself wait for a branch that the lock delays. */
  private static final Duration MIN_LOCKED_WAIT = Duration.ofSeconds(1);

  /**
   * Each attempt doubles its wait up to this, since transactions can be slower than the minimum.
   */
  private static final Duration MAX_LOCKED_WAIT = Duration.ofSeconds(4);

  private static final long POLL_INTERVAL_MS = 20;

  /**
   * Has a row if a function of this name may read a table. That excludes those of an extension that
   * are immutable, also in the steps of an aggregate, or are compiled and overload a built-in one,
   * and the random functions of pgcrypto and uuid-ossp.
   */
  private static final String READING_FUNCTION_SQL =
      """
      SELECT 1 FROM pg_catalog.pg_proc p LEFT JOIN pg_catalog.pg_aggregate ON aggfnoid = p.oid
      WHERE proname = CAST(? AS name) AND pronamespace <> CAST('pg_catalog' AS regnamespace) AND NOT (
        EXISTS (SELECT FROM pg_catalog.pg_depend
          WHERE classid = CAST('pg_catalog.pg_proc' AS regclass) AND objid = p.oid AND deptype = 'e')
        AND (NOT EXISTS (SELECT FROM pg_catalog.pg_proc step
            WHERE step.oid IN (p.oid, aggtransfn, aggfinalfn) AND step.provolatile <> 'i')
          OR coalesce(probin, '') IN ('$libdir/pgcrypto', '$libdir/uuid-ossp')
          OR (probin IS NOT NULL AND EXISTS (SELECT FROM pg_catalog.pg_proc builtin
            WHERE builtin.proname = p.proname AND builtin.pronamespace = CAST('pg_catalog' AS regnamespace)))))
      """;

  /** The guarded statement. */
  @FunctionalInterface
  public interface GuardedStatement {
    void runStatement() throws SQLException;
  }

  /** Writers have remained at the timeout. */
  public static final class WriterTimeoutException extends SQLTransientException {
    private static final long serialVersionUID = 1;

    WriterTimeoutException(String message) {
      super(message, "40001");
    }
  }

  private final Connection connection;
  private final DataSource lockPool;
  private final Dialect dialect;
  private final CatalogReader recordReader;
  private final long deadlineNanos;
  private final Kind kind;
  private final boolean buildsUniqueIndex;
  private final Map<TableName, TableMetadata> tables = new HashMap<>();
  private final OtherResources otherResources;

  private boolean mayConcernAnyTable;
  private UndoHazard hazard;

  /**
   * {@code recordReader} must see all committed rows, whatever {@code connection} has locked.
   * {@code lockPool} lends a second connection behind a pooler such as PgBouncer.
   */
  public MigrationGuard(
      Connection connection,
      DataSource lockPool,
      Dialect dialect,
      CatalogReader recordReader,
      MigrationEffects effects,
      Duration timeout)
      throws SQLException {
    this(connection, lockPool, dialect, recordReader, effects, timeout, FormatVersions.V3);
  }

  /** From {@code formatVersion} 4 on, every instance checks the restore keys. */
  public MigrationGuard(
      Connection connection,
      DataSource lockPool,
      Dialect dialect,
      CatalogReader recordReader,
      MigrationEffects effects,
      Duration timeout,
      int formatVersion)
      throws SQLException {
    this.connection = connection;
    this.lockPool = lockPool;
    this.dialect = dialect;
    this.recordReader = recordReader;
    otherResources = new OtherResources(dialect, recordReader);
    deadlineNanos = System.nanoTime() + timeout.toNanos();
    kind = effects.kind();
    hazard = effects.hazard();
    buildsUniqueIndex =
        hazard == UndoHazard.REMOVED_UNIQUE_VALUE
            && dialect.getConstraintControl() == ConstraintControl.POSTGRESQL;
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
    if (hazard == UndoHazard.KEY_CHANGE) {
      addParentTables();
    }
    if (mayConcernAnyTable || (usesRestoreKey() && !canUseRestoreKey(formatVersion))) {
      hazard = UndoHazard.ANY_CHANGE;
    }
  }

  /**
   * Returns null unless {@code sql} is a {@code CREATE TABLE IF NOT EXISTS} that needs a guard, and
   * its table exists. A service runs such a schema script at every start, while other instances
   * write. The result replaces {@code sql} and needs no guard, even after a concurrent DROP.
   */
  public static @Nullable String findNonCreatingSql(
      Connection connection, Dialect dialect, String sql) throws SQLException {
    ConditionalCreation creation = ConditionalCreation.parseStatement(sql, dialect.getSyntax());
    if (creation == null
        || MigrationEffects.findEffects(sql, dialect.getSyntax()).kind() != Kind.DEFINITION) {
      return null;
    }
    RelationName name = creation.table();
    Identifier schema = findCreationSchema(connection, dialect, name);
    return dialect.resolveTable(connection, schema, name.name()).isPresent()
        ? creation.nonCreatingSql()
        : null;
  }

  /** A table of that name later in the search path does not prevent the creation. */
  private static @Nullable Identifier findCreationSchema(
      Connection connection, Dialect dialect, RelationName name) throws SQLException {
    if (name.schema() != null) {
      return name.schema();
    }
    return switch (dialect.getConstraintControl()) {
      case MYSQL -> null;
      case SQLITE -> new Identifier("main", true);
      case POSTGRESQL ->
          new Identifier(
              Queries.queryString(connection, "SELECT coalesce(current_schema(), 'pg_catalog')"),
              true);
    };
  }

  /** Returns {@code effects}, or those on any table if their guard would query the catalog. */
  public static MigrationEffects avoidCatalogQueries(Dialect dialect, MigrationEffects effects) {
    return effects.relations().isEmpty() && listUnknownFunctions(dialect, effects.calls()).isEmpty()
        ? effects
        : MigrationEffects.UNKNOWN;
  }

  /**
   * Also guards the tables of other resources that {@code statements}, whose effects this guard
   * has, use. It fails with 0A000 if their undo records are unreadable.
   *
   * @param catalogConnection has the default schema of the statements
   * @param guardedSchemas the home schemas of the resources whose own guards the statements pass
   */
  public void addOtherResources(
      Connection catalogConnection, List<String> statements, Set<String> guardedSchemas)
      throws SQLException {
    // The locks of several guards would conflict, so the first one takes them.
    if (dialect.hasSingleWriter()
        || guardedSchemas.stream().anyMatch(each -> each.compareTo(dialect.getHomeSchema()) < 0)) {
      return;
    }
    otherResources.addResources(
        catalogConnection,
        tables.keySet(),
        mayConcernAnyTable ? statements : List.of(),
        guardedSchemas);
    if (usesRestoreKey() && !otherResources.listHomeSchemas().isEmpty()) {
      hazard = UndoHazard.ANY_CHANGE;
    }
  }

  private boolean hasTimedOut() {
    return System.nanoTime() - deadlineNanos >= 0;
  }

  /** Returns whether the statement concerns no table that a branch can write. */
  public boolean isEmpty() {
    return tables.isEmpty() && !mayConcernAnyTable;
  }

  /** Returns what waits for the statement, or null if nothing does. It takes no lock. */
  public @Nullable String describeBlocking() {
    if (isEmpty()) {
      return null;
    }
    String names =
        tables.keySet().stream()
            .map(TableName::toString)
            .sorted()
            .collect(Collectors.joining(", "));
    return switch (hazard) {
      case ANY_CHANGE -> "every global write to " + (mayConcernAnyTable ? "any table" : names);
      case KEY_CHANGE -> "every global write to " + names + ", briefly";
      case REMOVED_UNIQUE_VALUE ->
          "global writes to " + names + " that delete a row or change an indexed column";
      case REMOVED_LARGE_VALUE -> null;
      case REMOVED_ORPHAN -> "global writes that repair an orphan in " + names;
    };
  }

  /** Returns whether ordinary writes wait both for earlier ones to settle and for the statement. */
  public boolean blocksAllWrites() {
    return !isEmpty() && hazard == UndoHazard.ANY_CHANGE;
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
    while (!transactionIds.isEmpty() && !hasTimedOut()) {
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
    switch (dialect.getConstraintControl()) {
      case MYSQL -> runLocked(lockConnection, Scope.SESSION, statement);
      case SQLITE -> statement.runStatement();
      case POSTGRESQL -> {
        if (hazard == UndoHazard.REMOVED_UNIQUE_VALUE && tryBuildIndexOnline(statement)) {
          return;
        } else if (hazard == UndoHazard.REMOVED_LARGE_VALUE) {
          statement.runStatement(); // A lock would delay all writers for the whole build.
        } else if (isEmpty()
            || Dialects.findProvider(lockConnection.getMetaData())
                .getServerInspector()
                .keepsServer(lockConnection)) {
          runLocked(lockConnection, Scope.SESSION, statement);
        } else {
          // Behind a pooler, the release of a session lock could reach another session.
          try (Connection other = lockPool.getConnection()) {
            other.setAutoCommit(true);
            runLocked(other, Scope.IDLE_TRANSACTION, statement);
          }
        }
      }
    }
  }

  /**
   * Takes the lock for the rest of the open PostgreSQL transaction, once no record names the
   * tables. It fails with 40001 if writers remain at the timeout.
   */
  public void lockTransaction() throws SQLException {
    awaitCurrentWriters();
    runLocked(connection, Scope.OPEN_TRANSACTION, () -> {});
  }

  /** Like {@link #lockTransaction}, but returns false at the timeout. */
  public boolean tryLockTransaction() throws SQLException {
    try {
      lockTransaction();
      return true;
    } catch (WriterTimeoutException timeout) {
      return false;
    }
  }

  private boolean usesRestoreKey() {
    return hazard == UndoHazard.REMOVED_UNIQUE_VALUE || hazard == UndoHazard.REMOVED_ORPHAN;
  }

  private boolean canUseRestoreKey(int formatVersion) throws SQLException {
    return formatVersion >= FormatVersions.V4
        && dialect.getConstraintControl() == ConstraintControl.POSTGRESQL
        && tables.size() == 1
        && (hazard == UndoHazard.REMOVED_ORPHAN
            || Dialects.findProvider(connection.getMetaData())
                .getServerInspector()
                .keepsServer(connection));
  }

  /** Returns false, and widens the guard to all changes, if the pool lacks connections. */
  private boolean tryBuildIndexOnline(GuardedStatement statement) throws SQLException {
    TableName table = tables.keySet().iterator().next();
    try (IndexBuildGate gate =
        IndexBuildGate.tryOpenGate(lockPool, connection, dialect.quoteTable(table))) {
      if (gate == null) {
        hazard = UndoHazard.ANY_CHANGE;
        awaitCurrentWriters();
        return false;
      }
      runLocked(
          connection,
          Scope.SESSION,
          () -> gate.runBuild(connection, statement, other -> awaitRemovedValues(other, table)));
      return true;
    }
  }

  /**
   * Runs on the gate's thread while this guard's connection is busy, with the new index visible.
   */
  private void awaitRemovedValues(Connection other, TableName table) throws SQLException {
    dialect.loadTable(other, table).ifPresent(definition -> tables.put(table, definition));
    while (!readWriters(other, /* includesAnyTable= */ false).isEmpty()) {
      pauseBeforePoll();
    }
  }

  private MigrationKeys createKeys(boolean locksAnyTable) {
    if (!usesRestoreKey()) {
      MigrationKeys keys = new MigrationKeys(dialect, Set.of(), locksAnyTable);
      if (!locksAnyTable) {
        addTableKeys(keys, dialect.getHomeSchema(), tables.keySet());
      }
      for (String homeSchema : otherResources.listHomeSchemas()) {
        if (otherResources.includesAnyTable(homeSchema)) {
          keys.addTableKey(homeSchema, null);
        } else {
          addTableKeys(keys, homeSchema, otherResources.getTables(homeSchema));
        }
      }
      return keys;
    }
    MigrationKeys keys = MigrationKeys.createEmpty(dialect);
    tables.keySet().forEach(keys::addRestoreKey);
    return keys;
  }

  private void addTableKeys(MigrationKeys keys, String homeSchema, Set<TableName> names) {
    for (TableName table : names) {
      keys.addTableKey(homeSchema, table);
      if (hazard == UndoHazard.KEY_CHANGE) {
        keys.addSeedKey(homeSchema, table);
      }
    }
  }

  /** An inserted row depends on the existence of its parents. */
  private void addParentTables() throws SQLException {
    for (TableMetadata table : List.copyOf(tables.values())) {
      for (ForeignKey key : table.foreignKeys()) {
        if (key.childTable().equals(table.name())) {
          addTable(key.parentTable());
        }
      }
    }
  }

  private void runLocked(Connection lockConnection, Scope scope, GuardedStatement statement)
      throws SQLException {
    if (isEmpty()) {
      statement.runStatement();
      return;
    }
    boolean locksAnyTable = mayConcernAnyTable;
    for (long waitNanos = MIN_LOCKED_WAIT.toNanos();
        ;
        waitNanos = Math.min(2 * waitNanos, MAX_LOCKED_WAIT.toNanos())) {
      MigrationLock lock =
          new MigrationLock(lockConnection, dialect, createKeys(locksAnyTable), scope);
      if (tryRunLocked(lock, locksAnyTable, waitNanos, statement)) {
        lock.releaseLock(/* keepsChanges= */ true);
        return;
      }
      lock.abandonLock();
      pauseBeforePoll();
      awaitCurrentWriters();
      // A transaction with a record of one table may wait for the key of another. The key of all
      // tables does not delay it, but needs the end of unrelated writers, so attempts alternate.
      locksAnyTable = mayConcernAnyTable || (tables.size() > 1 && !locksAnyTable);
    }
  }

  private boolean tryRunLocked(
      MigrationLock lock, boolean locksAnyTable, long waitNanos, GuardedStatement statement)
      throws SQLException {
    try {
      if (!lock.tryAcquireLock()) {
        return false;
      }
      // SQLite's lock also stops phase two.
      long endNanos = System.nanoTime() + (dialect.getSingleWriter().isPresent() ? 0 : waitNanos);
      while (!findWriters(locksAnyTable).isEmpty()) {
        if (System.nanoTime() - endNanos >= 0 || hasTimedOut()) {
          return false;
        }
        sleepPollInterval();
      }
      lock.keepLock();
      statement.runStatement();
      if (buildsUniqueIndex) {
        // A branch that wrote while the index was invalid has other lock keys for its values. It
        // must still find the key held, so that it is replayed.
        for (TableName table : tables.keySet()) {
          IndexBuildGate.awaitOpenWriters(connection, dialect.quoteTable(table));
        }
      }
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
    if (tables.containsKey(name) || isSystemTable(name)) {
      return;
    }
    TableMetadata table = dialect.loadTable(connection, name).orElse(null);
    if (table == null) {
      return;
    }
    // A view or a partition stands for other tables.
    mayConcernAnyTable |= !table.readDefinition().sources().isEmpty();
    // A table without global writers can still read or write one that has some.
    mayConcernAnyTable |=
        kind == Kind.DATA && (!table.triggerNames().isEmpty() || hasReadingDefault(table));
    if (table.refusalReason() == null) {
      tables.put(table.name(), table);
      mayConcernAnyTable |=
          kind == Kind.DATA && !table.foreignKeys().isEmpty() && hazard != UndoHazard.KEY_CHANGE;
    }
  }

  /** Returns whether the function of a default or a constraint may read a table. */
  private boolean hasReadingDefault(TableMetadata table) throws SQLException {
    for (SqlBody body : table.readDefinition().otherWriteBodies()) {
      SqlEffects effects = SqlEffects.findStaticEffects(body, dialect.getSyntax());
      if (effects == null
          || !effects.readRelations().isEmpty()
          || callsStoredFunction(effects.calls())) {
        return true;
      }
    }
    return false;
  }

  /** A name that one product reserves is an ordinary one in the others. */
  private boolean isSystemTable(TableName name) {
    return SYSTEM_TABLE.matcher(name.name()).matches()
        || switch (dialect.getConstraintControl()) {
          case POSTGRESQL -> name.schema().matches("pg_catalog|information_schema");
          case MYSQL ->
              name.schema().matches("(?i:information_schema)|performance_schema|mysql|sys");
          case SQLITE -> name.name().matches("(?i)sqlite_.*");
        };
  }

  private boolean callsStoredFunction(List<Call> calls) throws SQLException {
    List<String> names = listUnknownFunctions(dialect, calls);
    if (dialect.getConstraintControl() == ConstraintControl.POSTGRESQL) {
      for (String name : names) {
        if (!Queries.queryStrings(connection, READING_FUNCTION_SQL, name).isEmpty()) {
          return true;
        }
      }
      return false;
    }
    return !names.isEmpty()
        && !requireNonNull(dialect.getStoredCode()).findFunctions(connection, names).isEmpty();
  }

  private static List<String> listUnknownFunctions(Dialect dialect, List<Call> calls) {
    StoredCode storedCode = dialect.getStoredCode();
    if (storedCode == null) {
      return List.of();
    }
    List<String> names = new ArrayList<>();
    for (Call call : calls) {
      String name = dialect.foldIdentifier(call.name());
      if (!call.isPlain() || !storedCode.isBuiltInFunction(name, call.hasArguments())) {
        names.add(name);
      }
    }
    return names.stream().distinct().toList();
  }

  /** Returns the ids of the transactions with a record of the tables, or of any table. */
  private Set<Long> findWriters() throws SQLException {
    return findWriters(mayConcernAnyTable);
  }

  private Set<Long> findWriters(boolean includesAnyTable) throws SQLException {
    return includesAnyTable || !tables.isEmpty()
        ? recordReader.readCatalog(reader -> readWriters(reader, includesAnyTable))
        : new HashSet<>();
  }

  private Set<Long> readWriters(Connection reader, boolean includesAnyTable) throws SQLException {
    Set<Long> transactionIds = readSchemaWriters(reader, dialect.getHomeSchema(), includesAnyTable);
    for (String schema : otherResources.listHomeSchemas()) {
      transactionIds.addAll(
          readSchemaWriters(reader, schema, otherResources.includesAnyTable(schema)));
    }
    return transactionIds;
  }

  private Set<Long> readSchemaWriters(
      Connection reader, String homeSchema, boolean includesAnyTable) throws SQLException {
    Set<Long> transactionIds = new HashSet<>();
    Queries.queryRows(
        reader,
        "SELECT transaction_id, payload FROM %s WHERE payload IS NOT NULL"
            .formatted(dialect.quoteTable(new TableName(homeSchema, UndoTable.NAME))),
        row ->
            (includesAnyTable || hasHazard(row.getBytes(2), homeSchema))
                && transactionIds.add(row.getLong(1)));
    return transactionIds;
  }

  private boolean hasHazard(byte[] payload, String homeSchema) throws SQLException {
    for (Change change :
        UndoEncoding.decodeInHomeSchema(payload, homeSchema).listChanges(Change.class)) {
      TableMetadata table = tables.get(change.layout().table());
      if (table != null
          ? HazardousChanges.isHazard(hazard, change, table)
          : otherResources.getTables(homeSchema).contains(change.layout().table())) {
        return true;
      }
    }
    return false;
  }

  private void pauseBeforePoll() throws SQLException {
    if (hasTimedOut()) {
      Set<String> homeSchemas = otherResources.listHomeSchemas();
      throw new WriterTimeoutException(
          "The statement could invalidate the undo of a global transaction that has written %s%s, and that did not end within the lock wait timeout"
              .formatted(
                  mayConcernAnyTable ? "this database" : tables.keySet(),
                  homeSchemas.isEmpty() ? "" : " or a table of the resources in " + homeSchemas));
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
