package dev.quorate.jdbc.internal.proxy;

import static java.util.Objects.requireNonNullElse;

import dev.quorate.jdbc.internal.core.CatalogReader;
import dev.quorate.jdbc.internal.dialect.ConstraintControl;
import dev.quorate.jdbc.internal.dialect.Dialect;
import dev.quorate.jdbc.internal.dialect.Dialects;
import dev.quorate.jdbc.internal.product.FailureKind;
import dev.quorate.jdbc.internal.product.Queries;
import dev.quorate.jdbc.internal.product.TableName;
import dev.quorate.jdbc.internal.sql.DiagnosticCalls;
import dev.quorate.jdbc.internal.sql.FunctionCalls.RelationName;
import dev.quorate.jdbc.internal.sql.IsolationLevels;
import dev.quorate.jdbc.internal.sql.MigrationEffects;
import dev.quorate.jdbc.internal.sql.QueryStructure;
import dev.quorate.jdbc.internal.sql.Scripts;
import dev.quorate.jdbc.internal.sql.SqlErrors;
import dev.quorate.jdbc.internal.sql.SqlFragment;
import dev.quorate.jdbc.internal.undo.CatalogEffects;
import dev.quorate.jdbc.internal.undo.MigrationGuard;
import dev.quorate.jdbc.internal.undo.UndoTable;
import dev.quorate.protocol.FormatVersions;
import java.lang.reflect.Method;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.sql.Wrapper;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import javax.sql.DataSource;
import org.jspecify.annotations.Nullable;

/**
 * A connection for a migration tool. It runs any SQL as written, but a statement that could
 * invalidate an undo, or copy a value that is later undone, passes a {@link MigrationGuard}.
 */
public final class MigrationConnection extends JdbcProxy {
  /** A migration may be about to create the schema or the database. */
  private static final List<String> NO_DEFAULT_SCHEMA_STATES = List.of("3D000", "3F000");

  /** The writers that a statement still awaits after this may be blocked by earlier DDL. */
  private static final Duration DDL_REPLAY_DELAY = Duration.ofSeconds(1);

  private static final Pattern ISOLATION = Pattern.compile("(?i)ISOLATION");

  private static final Pattern DIAGNOSTIC_CALL =
      Pattern.compile(
          "(?i)\\b(row_count|found_rows)\\s*\\(|@@(\\w+\\.)?(warning|error)_count|\\bGET\\s+(CURRENT\\s+)?DIAGNOSTICS\\b");

  private final Connection delegate;
  private final DataSource pool;

  /** Accesses Quorate's tables if the account of {@code pool} may not. */
  private final @Nullable DataSource recordPool;

  private final Dialect dialect;

  /** The home schemas of the resources for which this connection is wrapped too. */
  private final Set<String> guardedSchemas;

  private final Duration timeout;
  private final int formatVersion;

  /** The PREPARE statements and assignments of variables, which have the SQL of an EXECUTE. */
  private final Set<String> dynamicSqlSources = new LinkedHashSet<>();

  /** Set during a statement on MariaDB and MySQL, where the lock would commit {@code delegate}. */
  private @Nullable Connection lockConnection;

  /** Null unless this class has changed the level of {@code delegate}. */
  private @Nullable Integer poolIsolationLevel;

  private boolean holdsTableLocks;
  private boolean hasBegunWithSql;
  private boolean hasDroppedObject;

  /**
   * Whether the open transaction has no savepoint, no write and no read of an application's table.
   */
  private boolean isRestartable = true;

  /** Null unless the open transaction has run only replayable DDL since it was restartable. */
  private @Nullable MigrationDdlLog ddlLog;

  private MigrationConnection(
      DataSource pool,
      @Nullable DataSource recordPool,
      Connection delegate,
      Dialect dialect,
      Set<String> guardedSchemas,
      Duration timeout,
      int formatVersion) {
    this.guardedSchemas = guardedSchemas;
    this.formatVersion = formatVersion;
    this.pool = pool;
    this.recordPool = recordPool;
    this.delegate = delegate;
    this.dialect = dialect;
    this.timeout = timeout;
  }

  /** Returns the dialect of {@code pool}, or null if no branch has ever run there. */
  public static @Nullable Dialect findResourceDialect(DataSource pool) throws SQLException {
    try {
      return queryPool(
              pool,
              connection -> {
                Dialect dialect =
                    Dialects.findProvider(connection.getMetaData()).createDialect(connection);
                return dialect.loadTable(connection, getUndoTable(dialect)).map(table -> dialect);
              })
          .orElse(null);
    } catch (SQLException failure) {
      if (NO_DEFAULT_SCHEMA_STATES.contains(String.valueOf(failure.getSQLState()))) {
        return null;
      }
      throw failure;
    }
  }

  public static boolean hasUndoRecords(DataSource pool) throws SQLException {
    String sql = "SELECT 1 FROM " + UndoTable.NAME + " WHERE payload IS NOT NULL LIMIT 1";
    return !queryPool(pool, connection -> Queries.queryStrings(connection, sql)).isEmpty();
  }

  /** Wraps {@code connection}, which is from {@code pool}. */
  public static Connection wrapConnection(
      DataSource pool, Connection connection, Dialect dialect, Duration timeout)
      throws SQLException {
    return wrapConnection(pool, connection, dialect, timeout, FormatVersions.V3);
  }

  /** From {@code formatVersion} 4 on, more statements let branches continue. */
  public static Connection wrapConnection(
      DataSource pool, Connection connection, Dialect dialect, Duration timeout, int formatVersion)
      throws SQLException {
    return wrapConnection(pool, null, connection, dialect, Set.of(), timeout, formatVersion);
  }

  static Connection wrapConnection(
      DataSource pool,
      @Nullable DataSource recordPool,
      Connection connection,
      Dialect dialect,
      Set<String> guardedSchemas,
      Duration timeout,
      int formatVersion)
      throws SQLException {
    MigrationConnection migration =
        new MigrationConnection(
            pool, recordPool, connection, dialect, guardedSchemas, timeout, formatVersion);
    // A snapshot from before a guard could show a write that has been undone since.
    int level = connection.getTransactionIsolation();
    if (dialect.getSingleWriter().isEmpty() && level != Connection.TRANSACTION_READ_COMMITTED) {
      connection.setTransactionIsolation(Connection.TRANSACTION_READ_COMMITTED);
      migration.poolIsolationLevel = level;
    }
    return migration.createProxy(Connection.class);
  }

  /** Not every pool resets the isolation level. */
  private void closeDelegate() throws SQLException {
    try (delegate) {
      if (poolIsolationLevel != null && !delegate.isClosed()) {
        if (!delegate.getAutoCommit()) {
          delegate.rollback();
        } else if (hasBegunWithSql) {
          Queries.executeSql(delegate, "ROLLBACK");
        }
        delegate.setTransactionIsolation(poolIsolationLevel);
      }
    }
  }

  @Override
  Wrapper findDelegate() {
    return delegate;
  }

  @Override
  Object guardUnwrappedObject(Object unwrapped, Class<?> type) {
    return GuardedCopy.guardObject(
        unwrapped,
        type,
        delegate,
        (sql, statement) ->
            runLogged(List.of(sql), /* isPrepared= */ true, /* isNonCreating= */ false, statement));
  }

  @Override
  @Nullable Object handleCall(Object proxy, Method method, Arguments arguments)
      throws SQLException {
    if (method.getName().equals("close")) {
      closeDelegate();
      return null;
    } else if (method.getName().equals("setTransactionIsolation") && !dialect.hasSingleWriter()) {
      return null; // See wrapConnection.
    } else if (method.getName().matches("commit|rollback|releaseSavepoint|set.*")) {
      ddlLog = null;
    }
    if (method.getName().startsWith("prepare")) {
      arguments = lowerIsolationLevels(arguments);
    }
    Object result = callDelegate(delegate, method, arguments);
    switch (method.getName()) {
      case "commit", "rollback" -> isRestartable = arguments.size() == 0;
      case "setSavepoint" -> isRestartable = false;
      case "setAutoCommit" -> isRestartable |= delegate.getAutoCommit();
      default -> {}
    }
    return result instanceof Statement statement
        ? new MigrationStatement(proxy, statement, findSql(arguments))
            .createProxy(method.getReturnType())
        : result;
  }

  static TableName getUndoTable(Dialect dialect) {
    return new TableName(dialect.getHomeSchema(), UndoTable.NAME);
  }

  static <T> T queryPool(DataSource pool, CatalogReader.CatalogQuery<T> query) throws SQLException {
    try (Connection connection = pool.getConnection()) {
      T result = query.runQuery(connection);
      if (!connection.getAutoCommit()) {
        connection.rollback();
      }
      return result;
    }
  }

  private static @Nullable String findSql(Arguments arguments) {
    return (arguments.size() > 0 && arguments.getValue(0) instanceof String sql) ? sql : null;
  }

  /** {@link #restoreReadCommitted} comes too late for the further statements of the same call. */
  private Arguments lowerIsolationLevels(Arguments arguments) {
    String sql = findSql(arguments);
    return sql != null
            && dialect.getConstraintControl() == ConstraintControl.POSTGRESQL
            && ISOLATION.matcher(sql).find()
        ? arguments.replaceValue(
            0, IsolationLevels.replaceWithReadCommitted(sql, dialect.getSyntax()))
        : arguments;
  }

  /**
   * Runs {@code statement}, whose SQL is {@code texts}, and maintains {@link #ddlLog}.
   *
   * @param isNonCreating whether it sends the result of {@link #findNonCreatingSql} instead
   */
  private void runLogged(
      Collection<String> texts,
      boolean isPrepared,
      boolean isNonCreating,
      MigrationGuard.GuardedStatement statement)
      throws SQLException {
    List<String> statements = new ArrayList<>();
    for (String text : texts) {
      List<SqlFragment> parts = Scripts.splitStatements(text, dialect.getSyntax());
      statements.addAll(
          parts.isEmpty() ? List.of(text) : parts.stream().map(SqlFragment::text).toList());
    }
    statements.stream()
        .filter(
            sql -> hasVerb(sql, "PREPARE") || (sql.contains("@") && hasVerb(sql, "SET", "SELECT")))
        .forEach(dynamicSqlSources::add);
    MigrationDdlLog log = ddlLog;
    ddlLog = null;
    MigrationEffects effects = isNonCreating ? MigrationEffects.NONE : resolveEffects(statements);
    boolean isReplayable =
        !isPrepared && MigrationDdlLog.isReplayable(texts, statements, effects, dialect);
    if (log != null && (isReplayable || effects.kind() != MigrationEffects.Kind.NONE)) {
      if (!log.isComplete()) {
        log = null;
      } else if (isBlocked(statements, effects)) {
        if (!replayDdl(log, statements)) {
          effects = resolveEffectsWithoutLocks(statements);
        }
        log = null;
      }
    }
    if (isReplayable
        && isRestartable
        && dialect.getConstraintControl() != ConstraintControl.MYSQL
        && !hasBegunWithSql
        && !delegate.getAutoCommit()
        && !(hasDroppedObject && !hasUndoTable())) {
      prepareTransaction(effects, /* mayWrite= */ true); // On SQLite it restarts the transaction.
      isRestartable = false;
      log = new MigrationDdlLog(delegate, dialect);
    }
    runGuarded(statements, effects, statement);
    if (dialect.getConstraintControl() == ConstraintControl.MYSQL
        && statements.stream().allMatch(sql -> hasVerb(sql, "CREATE", "ALTER", "DROP", "RENAME"))) {
      isRestartable |= !statements.isEmpty(); // DDL has committed the transaction.
    }
    if (isReplayable && log != null) {
      log.addStatements(statements);
      if (hasBecomeHazardous(statements, effects)) {
        replayDdl(log, List.of());
      } else {
        ddlLog = log;
      }
    }
    if (statements.stream().anyMatch(this::maySetIsolation)) {
      restoreReadCommitted();
    }
  }

  private boolean maySetIsolation(String sql) {
    return ISOLATION.matcher(sql).find()
        && (hasVerb(sql, "SET", "BEGIN", "START") || DiagnosticCalls.mayContain(sql, "set_config"));
  }

  /** A branch can commit a large value while a new index waits for its table lock. */
  private boolean hasBecomeHazardous(List<String> statements, MigrationEffects formerEffects)
      throws SQLException {
    return formerEffects.kind() == MigrationEffects.Kind.NONE
        && formerEffects.additions().stream().anyMatch(each -> !each.indexedColumns().isEmpty())
        && resolveEffects(statements).kind() != MigrationEffects.Kind.NONE;
  }

  /** Follows a change of the isolation level, for the same reason as in {@link #wrapConnection}. */
  private void restoreReadCommitted() throws SQLException {
    String modeSql = "TRANSACTION ISOLATION LEVEL READ COMMITTED";
    if (dialect.getConstraintControl() == ConstraintControl.MYSQL) {
      Queries.executeSql(delegate, "SET SESSION " + modeSql);
    } else if (dialect.getConstraintControl() == ConstraintControl.POSTGRESQL) {
      Queries.executeSql(delegate, "SET SESSION CHARACTERISTICS AS " + modeSql);
      if (hasBegunWithSql || !delegate.getAutoCommit()) {
        Queries.executeSql(delegate, "SET " + modeSql);
      }
    }
  }

  private MigrationEffects resolveEffects(List<String> statements) throws SQLException {
    MigrationEffects effects = MigrationEffects.findEffects(statements, dialect.getSyntax());
    for (String sql : statements) {
      // The lock would block the undos for which a later statement waits.
      for (RelationName table : MigrationEffects.listLockedTables(sql, dialect.getSyntax())) {
        effects = effects.addDefinitionChange(table);
      }
    }
    return CatalogEffects.resolveEffects(delegate, dialect, effects);
  }

  private MigrationEffects resolveEffectsWithoutLocks(List<String> statements) throws SQLException {
    return CatalogEffects.resolveEffects(
        delegate, dialect, MigrationEffects.findEffects(statements, dialect.getSyntax()));
  }

  /**
   * Returns whether {@code statements} wait only because of a LOCK. That invalidates no undo, so
   * they may run after the timeout.
   */
  private boolean waitsOnlyForLock(List<String> statements) throws SQLException {
    return statements.stream().anyMatch(sql -> hasVerb(sql, "LOCK"))
        && resolveEffectsWithoutLocks(statements).kind() == MigrationEffects.Kind.NONE;
  }

  private @Nullable String findNonCreatingSql(String text) throws SQLException {
    return Scripts.splitStatements(text, dialect.getSyntax()).size() > 1
        ? null
        : MigrationGuard.findNonCreatingSql(delegate, dialect, text);
  }

  /** Returns whether the writers that a statement with {@code effects} awaits remain. */
  private boolean isBlocked(List<String> statements, MigrationEffects effects) throws SQLException {
    if (effects.kind() == MigrationEffects.Kind.NONE || (hasDroppedObject && !hasUndoTable())) {
      return false;
    }
    MigrationGuard guard =
        createGuard(statements, effects, Collections.min(List.of(timeout, DDL_REPLAY_DELAY)));
    return dialect.getSingleWriter().isPresent() ? guard.hasWriters() : !guard.tryLockTransaction();
  }

  /**
   * Rolls back the DDL of {@code log}, locks its tables and those of {@code nextStatements}, and
   * runs it again. A failure rolls back the transaction, which could otherwise commit without it.
   *
   * @return false if writers remain, for which only a LOCK in {@code nextStatements} has waited
   */
  private boolean replayDdl(MigrationDdlLog log, List<String> nextStatements) throws SQLException {
    List<String> statements = new ArrayList<>(log.getStatements());
    statements.addAll(nextStatements);
    MigrationEffects effects = resolveEffects(statements);
    for (MigrationEffects.Addition addition : effects.additions()) {
      effects = effects.addDefinitionChange(addition.table());
    }
    MigrationGuard guard = createGuard(statements, effects, timeout);
    boolean isLocked = true;
    try {
      log.rollBackStatements();
      isRestartable = dialect.getSingleWriter().isPresent();
      if (isRestartable) {
        prepareTransaction(effects, /* mayWrite= */ true);
      } else if (waitsOnlyForLock(nextStatements)) {
        isLocked = guard.tryLockTransaction();
      } else {
        guard.lockTransaction();
      }
      for (String sql : log.getStatements()) {
        runGuarded(
            List.of(sql), resolveEffects(List.of(sql)), () -> Queries.executeSql(delegate, sql));
      }
      return isLocked;
    } catch (SQLException | RuntimeException failure) {
      try {
        delegate.rollback();
      } catch (SQLException rollbackFailure) {
        failure.addSuppressed(rollbackFailure);
      }
      throw SqlErrors.createSerializationFailure(String.valueOf(failure.getMessage()), failure);
    }
  }

  private void runGuarded(
      List<String> statements, MigrationEffects effects, MigrationGuard.GuardedStatement statement)
      throws SQLException {
    boolean isInTransaction = hasBegunWithSql || !delegate.getAutoCommit();
    boolean takesFirstLocks =
        !holdsTableLocks && statements.size() == 1 && hasVerb(statements.get(0), "LOCK");
    boolean controlsLocks = false;
    for (String sql : statements) {
      controlsLocks |= recordControl(sql);
    }
    boolean isUnderTableLocks = holdsTableLocks && !takesFirstLocks;
    boolean needsGuard =
        effects.kind() != MigrationEffects.Kind.NONE || mayWrite(statements, effects);
    // A query on the delegate would replace the values that the statement reads.
    boolean readsDiagnostics = readsDiagnostics(statements);
    if (needsGuard && hasDroppedObject && !isUnderTableLocks && !hasUndoTable(readsDiagnostics)) {
      statement.runStatement(); // No branch can commit.
      return;
    }
    hasDroppedObject |= statements.stream().anyMatch(sql -> hasVerb(sql, "DROP"));
    if (needsGuard && isInTransaction) {
      prepareTransaction(effects, mayWrite(statements, effects));
    }
    if (effects.kind() == MigrationEffects.Kind.NONE) {
      isRestartable &= statements.stream().noneMatch(sql -> hasVerb(sql, "SAVEPOINT"));
      statement.runStatement();
      return;
    }

    MigrationGuard guard =
        createGuard(
            statements,
            readsDiagnostics ? MigrationGuard.avoidCatalogQueries(dialect, effects) : effects,
            timeout);
    isRestartable &= guard.isEmpty() || !isInTransaction;
    boolean[] hasStarted = {false};
    MigrationGuard.GuardedStatement tracked =
        () -> {
          hasStarted[0] = true;
          statement.runStatement();
        };
    try {
      guard.awaitCurrentWriters();
      if (isUnderTableLocks || guard.isEmpty()) {
        tracked.runStatement();
      } else if (dialect.getConstraintControl() == ConstraintControl.MYSQL) {
        try (Connection other = requireNonNullElse(recordPool, pool).getConnection()) {
          other.setAutoCommit(true);
          lockConnection = other;
          guard.runUnderSessionLock(other, tracked);
        } finally {
          lockConnection = null;
        }
      } else if (controlsLocks && !isInTransaction) {
        guard.runUnderSessionLock(delegate, tracked);
      } else {
        guard.runStatement(isInTransaction, tracked);
      }
    } catch (MigrationGuard.WriterTimeoutException failure) {
      if (hasStarted[0] || !waitsOnlyForLock(statements)) {
        throw failure;
      }
      statement.runStatement();
    }
  }

  private MigrationGuard createGuard(MigrationEffects effects, Duration guardTimeout)
      throws SQLException {
    return new MigrationGuard(
        delegate,
        requireNonNullElse(recordPool, pool),
        dialect,
        this::readRecords,
        effects,
        guardTimeout,
        formatVersion);
  }

  /** Returns a guard that includes the other resources which {@code statements} use. */
  private MigrationGuard createGuard(
      List<String> statements, MigrationEffects effects, Duration guardTimeout)
      throws SQLException {
    MigrationGuard guard = createGuard(effects, guardTimeout);
    List<String> sources = new ArrayList<>(statements);
    if (statements.stream().anyMatch(sql -> hasVerb(sql, "EXECUTE"))) {
      sources.addAll(dynamicSqlSources);
    }
    if (!readsDiagnostics(statements)) {
      guard.addOtherResources(delegate, sources, guardedSchemas);
    } else if (!guard.isEmpty()) {
      try (Connection other = pool.getConnection()) {
        guard.addOtherResources(other, sources, guardedSchemas);
      }
    }
    return guard;
  }

  /** DDL only stores its calls, unless it creates a table from a query. */
  private boolean readsDiagnostics(List<String> statements) throws SQLException {
    for (String sql : statements) {
      if (dialect.hasDiagnosticsArea()
          && DIAGNOSTIC_CALL.matcher(sql).find()
          && (!hasVerb(sql, "CREATE", "ALTER")
              || QueryStructure.createsTableFromQuery(sql, dialect.getSyntax()))) {
        return true;
      }
    }
    return false;
  }

  private boolean hasUndoTable() throws SQLException {
    return hasUndoTable(/* usesOtherConnection= */ false);
  }

  /** MariaDB and MySQL hide a table from an account that has no privilege on it. */
  private boolean hasUndoTable(boolean usesOtherConnection) throws SQLException {
    CatalogReader.CatalogQuery<Boolean> query =
        connection -> dialect.loadTable(connection, getUndoTable(dialect)).isPresent();
    return (usesOtherConnection
            || (recordPool != null && dialect.getConstraintControl() == ConstraintControl.MYSQL))
        ? queryPool(requireNonNullElse(recordPool, pool), query)
        : query.runQuery(delegate);
  }

  private boolean mayWrite(List<String> statements, MigrationEffects effects) {
    return effects.kind().compareTo(MigrationEffects.Kind.QUERY) > 0
        || statements.stream().anyMatch(sql -> hasVerb(sql, "CREATE", "ALTER", "DROP"));
  }

  private boolean hasVerb(String sql, String... verbs) {
    return List.of(verbs).contains(MigrationEffects.findVerb(sql, dialect.getSyntax()));
  }

  /** Waits for phase two before the open transaction takes a lock that would block it. */
  private void prepareTransaction(MigrationEffects effects, boolean mayWrite) throws SQLException {
    if (dialect.getSingleWriter().isPresent()) {
      // A restart of the transaction resets this pragma.
      boolean defersForeignKeys =
          isRestartable && "1".equals(Queries.queryString(delegate, "PRAGMA defer_foreign_keys"));
      if (isRestartable && !hasBegunWithSql) {
        awaitSqliteWriters(effects);
      }
      if (mayWrite) {
        acquireSqliteLock();
        isRestartable = false;
      }
      if (defersForeignKeys) {
        Queries.executeSql(delegate, "PRAGMA defer_foreign_keys = ON");
      }
    } else if (dialect.getConstraintControl() == ConstraintControl.POSTGRESQL
        && isRestartable
        && effects.kind() == MigrationEffects.Kind.NONE) {
      // Additive DDL keeps its table locked while a later backfill waits.
      createGuard(effects, timeout).awaitWritersOfAllTables();
      isRestartable = false;
    }
  }

  /**
   * A SQLite transaction cannot wait for phase two, which needs its write lock and is invisible in
   * its snapshot. So it waits before its first access, also for the writers of the tables that its
   * later statements may name.
   */
  private void awaitSqliteWriters(MigrationEffects effects) throws SQLException {
    MigrationGuard guard = createGuard(effects, timeout);
    if (guard.isEmpty()
        && (effects.kind() == MigrationEffects.Kind.QUERY
            || effects.kind() == MigrationEffects.Kind.DATA)) {
      return;
    }
    do {
      delegate.setAutoCommit(true);
      try {
        guard.awaitWritersOfAllTables();
      } finally {
        delegate.setAutoCommit(false);
      }
      acquireSqliteLock();
    } while (guard.hasWriters());
  }

  /** After a read, any other commit makes a write fail, and phase two commits every second. */
  private void acquireSqliteLock() throws SQLException {
    try {
      Queries.executeSql(delegate, MigrationGuard.SQLITE_LOCK_SQL);
    } catch (SQLException failure) {
      if (!isRestartable
          || hasBegunWithSql
          || dialect.classifyFailure(failure) != FailureKind.LOCK_TIMEOUT) {
        throw failure;
      }
      delegate.rollback(); // It has written nothing, or it would hold the lock.
      Queries.executeSql(delegate, MigrationGuard.SQLITE_LOCK_SQL);
    }
  }

  /** Returns whether {@code sql} begins or ends a transaction or LOCK TABLES. */
  private boolean recordControl(String sql) {
    String verb = MigrationEffects.findVerb(sql, dialect.getSyntax());
    switch (verb) {
      case "LOCK", "UNLOCK" ->
          holdsTableLocks =
              verb.equals("LOCK") && dialect.getConstraintControl() == ConstraintControl.MYSQL;
      case "BEGIN", "START" -> hasBegunWithSql = true;
      case "COMMIT", "END", "ROLLBACK" ->
          hasBegunWithSql &= sql.matches("(?is).*\\bROLLBACK\\s+TO\\b.*");
      default -> {
        return false;
      }
    }
    return true;
  }

  /**
   * Uses the migration's own connection if that sees the latest records, since a pool may have one.
   */
  private <T> T readRecords(CatalogReader.CatalogQuery<T> query) throws SQLException {
    if (lockConnection != null) {
      return query.runQuery(lockConnection);
    } else if (recordPool != null) {
      return queryPool(recordPool, query);
    }
    boolean seesLatestRecords =
        switch (dialect.getConstraintControl()) {
          case MYSQL -> false;
          case POSTGRESQL -> !dialect.hidesNewDefinitions(delegate, null) && !lacksUndoPrivilege();
          case SQLITE -> true; // A transaction with an older snapshot cannot write.
        };
    return seesLatestRecords ? query.runQuery(delegate) : queryPool(pool, query);
  }

  /** Returns whether PostgreSQL's current role, as after SET ROLE, may not read the undo table. */
  private boolean lacksUndoPrivilege() throws SQLException {
    String sql =
        """
        SELECT 1 FROM pg_class c JOIN pg_namespace n ON n.oid = c.relnamespace
        WHERE n.nspname = ? AND c.relname = ?
          AND NOT (has_schema_privilege(n.oid, 'USAGE') AND has_table_privilege(c.oid, 'SELECT'))
        """;
    return !Queries.queryStrings(delegate, sql, dialect.getHomeSchema(), UndoTable.NAME).isEmpty();
  }

  private final class MigrationStatement extends JdbcProxy {
    private final Object connectionProxy;
    private final Statement statement;
    private final @Nullable String preparedSql;
    private final List<String> batch = new ArrayList<>();

    MigrationStatement(Object connectionProxy, Statement statement, @Nullable String preparedSql) {
      this.connectionProxy = connectionProxy;
      this.statement = statement;
      this.preparedSql = preparedSql;
    }

    @Override
    Wrapper findDelegate() {
      return statement;
    }

    @Override
    @Nullable Object handleCall(Object proxy, Method method, Arguments arguments)
        throws SQLException {
      String name = method.getName();
      if (name.startsWith("execute") || name.equals("addBatch")) {
        arguments = lowerIsolationLevels(arguments);
      }
      String sql = preparedSql != null ? preparedSql : findSql(arguments);
      if (name.equals("getConnection")) {
        return connectionProxy;
      } else if (name.equals("addBatch") && sql != null) {
        batch.add(sql);
      } else if (name.equals("clearBatch")) {
        batch.clear();
      } else if (name.startsWith("execute")) {
        List<String> texts = sql != null ? List.of(sql) : List.copyOf(batch);
        if (name.endsWith("Batch")) {
          batch.clear();
        }
        String nonCreatingSql = sql != null && preparedSql == null ? findNonCreatingSql(sql) : null;
        Arguments sentArguments =
            nonCreatingSql == null ? arguments : arguments.replaceValue(0, nonCreatingSql);
        @Nullable Object[] result = new Object[1];
        runLogged(
            texts,
            preparedSql != null,
            nonCreatingSql != null,
            () -> result[0] = callDelegate(statement, method, sentArguments));
        return result[0];
      }
      return callDelegate(statement, method, arguments);
    }
  }
}
