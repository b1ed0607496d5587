package dev.quorate.jdbc.internal.catalog;

import dev.quorate.jdbc.internal.dialect.Column;
import dev.quorate.jdbc.internal.dialect.Dialect;
import dev.quorate.jdbc.internal.dialect.ForeignKey;
import dev.quorate.jdbc.internal.dialect.SchemaVersion;
import dev.quorate.jdbc.internal.dialect.StoredCode;
import dev.quorate.jdbc.internal.dialect.TableMetadata;
import dev.quorate.jdbc.internal.product.Identifier;
import dev.quorate.jdbc.internal.product.TableName;
import dev.quorate.jdbc.internal.session.Session;
import dev.quorate.jdbc.internal.session.SessionSupplier;
import dev.quorate.jdbc.internal.sql.ParsedStatement.TableReference;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.SQLFeatureNotSupportedException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.stream.Stream;
import javax.sql.DataSource;
import org.jspecify.annotations.Nullable;

/**
 * One generation of cached definitions, filled on demand. A schema change replaces the generation,
 * so a load that overlaps the change cannot leave a stale entry behind. Thread-safe.
 */
public final class Schema {
  private static final long LOAD_WAIT_MS = 1_000;
  private static final int MAX_LOAD_ATTEMPT_COUNT = 3;

  private record Spelling(String namespace, @Nullable Identifier schema, Identifier name) {}

  private final Dialect dialect;
  private final Declarations declarations;
  private final SchemaClaims claims;
  private final IdentityMarks.History identities;
  private final Map<Spelling, TableName> resolvedNames = new ConcurrentHashMap<>();
  private final Map<TableName, Table> tables = new ConcurrentHashMap<>();
  private final CopyOnWriteArrayList<SchemaVersion> loadedVersions = new CopyOnWriteArrayList<>();
  private final Set<TableName> usedTables = ConcurrentHashMap.newKeySet();
  private final Set<String> usedRoutines = ConcurrentHashMap.newKeySet();
  private final Map<String, List<StoredCode.Function>> routines = new ConcurrentHashMap<>();

  /** Concurrent catalog queries slow each other down on MariaDB, so one thread loads at a time. */
  private final Lock loadLock = new ReentrantLock();

  private final CallInspector callInspector;
  private final RoutineVersions routineVersions;
  private volatile @Nullable List<StoredCode.ImplicitUse> implicitUses;
  private volatile boolean hasLoadedOnDemand;

  Schema(
      Dialect dialect,
      Declarations declarations,
      SchemaClaims claims,
      IdentityMarks.History identities) {
    this.identities = identities;
    this.dialect = dialect;
    this.declarations = declarations;
    this.claims = claims;
    callInspector = new CallInspector(dialect, declarations);
    routineVersions = new RoutineVersions(dialect.getStoredCode());
  }

  /**
   * Returns the table that {@code reference} means in the session's {@code namespace}, in order to
   * write or lock it.
   */
  public Optional<Table> resolveTable(
      SessionSupplier sessions, String namespace, TableReference reference) throws SQLException {
    Optional<TableName> name =
        resolveName(sessions, namespace, reference.schema(), reference.name());
    Optional<Table> table = name.isEmpty() ? Optional.empty() : findTable(sessions, name.get());
    if (table.isPresent() && table.get().getPolicy().belongsToOtherResource()) {
      throw table.get().createResourceRefusal();
    }
    return table;
  }

  /** Like {@link #resolveTable}, without loading the definition. */
  public Optional<TableName> resolveName(
      SessionSupplier sessions, String namespace, @Nullable Identifier schema, Identifier name)
      throws SQLException {
    Spelling spelling = new Spelling(namespace, schema, name);
    Optional<TableName> resolved = Optional.ofNullable(resolvedNames.get(spelling));
    if (resolved.isEmpty()) {
      hasLoadedOnDemand = true;
      // The namespace of MariaDB and MySQL is one schema, and another connection may run the query.
      Identifier qualifier =
          schema == null && dialect.locksBeyondSnapshot()
              ? new Identifier(namespace, true)
              : schema;
      resolved =
          sessions
              .getSession()
              .readDefinitions(
                  connection -> {
                    recordVersion(connection);
                    return dialect.resolveTable(connection, qualifier, name);
                  });
      resolved.ifPresent(tableName -> resolvedNames.put(spelling, tableName));
    }
    return resolved;
  }

  /** Returns the functions and procedures, in any schema, that have the folded {@code name}. */
  public List<StoredCode.Function> findRoutines(SessionSupplier sessions, String name)
      throws SQLException {
    usedRoutines.add(name);
    List<StoredCode.Function> found = routines.get(name);
    if (found == null) {
      hasLoadedOnDemand = true;
      StoredCode storedCode = dialect.getStoredCode();
      found =
          storedCode == null
              ? List.of()
              : sessions
                  .getSession()
                  .readDefinitions(
                      connection -> {
                        routineVersions.prepareLoad(connection);
                        return storedCode.findFunctions(connection, List.of(name));
                      });
      routineVersions.recordRoutines(name, found);
      routines.put(name, found);
    }
    return found;
  }

  /** Returns the implicit uses of the functions of this resource. */
  public List<StoredCode.ImplicitUse> findImplicitUses(
      SessionSupplier sessions, StoredCode storedCode) throws SQLException {
    List<StoredCode.ImplicitUse> uses = implicitUses;
    if (uses == null) {
      hasLoadedOnDemand = true;
      Connection connection = sessions.getSession().getConnection();
      uses = new ArrayList<>();
      routineVersions.prepareLoad(connection);
      List<StoredCode.ImplicitUse> allUses = storedCode.findImplicitUses(connection);
      routineVersions.recordImplicitUses(allUses);
      for (StoredCode.ImplicitUse use : allUses) {
        if (!isOtherResource(connection, use.function().schema())) {
          uses.add(use);
        }
      }
      implicitUses = uses;
    }
    return uses;
  }

  /** Makes the next {@link #findRoutines} of the folded {@code name} query the database. */
  public void invalidateRoutines(String name) {
    routines.remove(name);
  }

  /** Returns whether phase two has another account than the application. */
  public boolean hasPhaseTwoAccount() {
    return declarations.phaseTwoDataSource() != null;
  }

  public Agreement getAgreement() {
    return declarations.agreement();
  }

  @SuppressWarnings(
      "ReferenceEquality") // Every statement calls it, and each change creates an object.
  boolean hasDeclarations(Declarations other) {
    return declarations == other;
  }

  /** Returns null unless {@link #hasPhaseTwoAccount}. */
  public @Nullable DataSource findPhaseTwoDataSource() {
    return declarations.phaseTwoDataSource();
  }

  /** Returns the declared names of the tables that have reservable columns. */
  public List<String> listCounterTables() {
    return declarations.counters().stream().map(Declarations.Counter::table).distinct().toList();
  }

  public boolean isSafeFunction(String name) {
    return declarations.isSafeFunction(name);
  }

  public boolean isSafeCheck(String constraintName) {
    return declarations.isSafeCheck(constraintName);
  }

  /**
   * Returns why a check could reject the undo of an update or a delete in {@code table}, or null.
   */
  public @Nullable String findMutableCheck(Table table) {
    for (Map.Entry<String, String> check :
        table.getMetadata().undoLimits().mutableChecks().entrySet()) {
      if (!isSafeCheck(check.getKey())) {
        return "its check %s uses %s, which is not immutable, and could reject the undo of an update or a delete; make it immutable, or pass the check's name to declareCheckSafe"
            .formatted(check.getKey(), check.getValue());
      }
    }
    return null;
  }

  public RoutineVersions getRoutineVersions() {
    return routineVersions;
  }

  public CallInspector getCallInspector() {
    return callInspector;
  }

  public Optional<Table> findTable(SessionSupplier sessions, TableName name) throws SQLException {
    if (!usedTables.contains(name)) {
      usedTables.add(name); // Unlike the test, it takes a lock.
    }
    Table cached = tables.get(name);
    if (cached != null) {
      return Optional.of(cached);
    }
    hasLoadedOnDemand = true;
    Session session = sessions.getSession();
    callInspector.invalidateCountedTables();
    boolean isLocked = tryLockForLoad();
    try {
      cached = tables.get(name);
      return cached != null
          ? Optional.of(cached)
          : session.readDefinitions(
              connection -> {
                routineVersions.prepareLoad(connection);
                return loadTable(connection, name);
              });
    } finally {
      if (isLocked) {
        loadLock.unlock();
      }
    }
  }

  /** Returns whether it has queried the database since {@link #loadDefinitionsOf}. */
  boolean hasLoadedOnDemand() {
    return hasLoadedOnDemand;
  }

  /**
   * Loads the tables that were requested from {@code predecessor}, with their names and routines.
   */
  void loadDefinitionsOf(Schema predecessor, Session session) throws SQLException {
    SessionSupplier sessions = () -> session;
    routineVersions.prepareLoad(session.getConnection());
    for (TableName name : predecessor.usedTables) {
      try {
        loadTable(session.getConnection(), name);
      } catch (SQLFeatureNotSupportedException refusal) {
        // Only the statements on that table fail, when they load it.
      }
    }
    String namespace = dialect.readNamespace(session.getConnection());
    for (Map.Entry<Spelling, TableName> entry : predecessor.resolvedNames.entrySet()) {
      Spelling spelling = entry.getKey();
      if (predecessor.usedTables.contains(entry.getValue())
          && (dialect.locksBeyondSnapshot() || spelling.namespace.equals(namespace))) {
        resolveName(sessions, spelling.namespace, spelling.schema, spelling.name);
      }
    }
    for (String name : predecessor.usedRoutines) {
      findRoutines(sessions, name);
    }
    usedRoutines.clear();
    StoredCode storedCode = dialect.getStoredCode();
    if (storedCode != null && predecessor.implicitUses != null) {
      findImplicitUses(sessions, storedCode);
    }
    hasLoadedOnDemand = false;
  }

  /**
   * The wait is bounded, because the holder may wait for DDL that waits for this thread's locks.
   */
  private boolean tryLockForLoad() {
    try {
      return loadLock.tryLock(LOAD_WAIT_MS, TimeUnit.MILLISECONDS);
    } catch (InterruptedException interrupted) {
      Thread.currentThread().interrupt();
      return false;
    }
  }

  /** Reads the definition of {@code name}, and returns the one that is cached afterwards. */
  public Optional<Table> loadTable(Connection connection, TableName name) throws SQLException {
    for (int attemptCount = 1; ; attemptCount++) {
      try {
        return loadDefinition(connection, name);
      } catch (MissingColumnException failure) {
        // DDL has committed between the queries for the columns and for the keys.
        if (attemptCount == MAX_LOAD_ATTEMPT_COUNT) {
          throw failure;
        }
      }
    }
  }

  private Optional<Table> loadDefinition(Connection connection, TableName name)
      throws SQLException {
    recordVersion(connection);
    TableMetadata metadata = dialect.loadTable(connection, name).orElse(null);
    if (metadata == null) {
      return Optional.empty();
    }
    Map<TableName, TableMetadata> parents = new HashMap<>(Map.of(name, metadata));
    for (ForeignKey foreignKey : metadata.foreignKeys()) {
      if (!parents.containsKey(foreignKey.parentTable())) {
        dialect
            .loadTable(connection, foreignKey.parentTable())
            .filter(parent -> !parent.columns().isEmpty()) // The account may see only its name.
            .ifPresent(parent -> parents.put(parent.name(), parent));
      }
    }
    TablePolicy policy =
        TablePolicy.create(
            metadata,
            loadVersionOwner(connection, metadata),
            TriggerEffects.inspectTriggers(connection, dialect, metadata, declarations),
            isOtherResource(connection, name.schema()) || isOtherResourceForPhaseTwo(name.schema())
                ? "its schema belongs to another resource; use that resource's data source"
                : claims.describeOtherClaim(connection, name.schema()),
            declarations);
    Table table =
        new Table(
            metadata,
            parents,
            dialect,
            policy,
            loadDeniedUndoPrivileges(metadata, policy),
            loadExternalReferences(connection, metadata));
    identities.recordLoad(table);
    return Optional.of(tables.computeIfAbsent(name, absent -> table));
  }

  private ExternalReferences loadExternalReferences(Connection connection, TableMetadata table)
      throws SQLException {
    List<ForeignKey> keys = new ArrayList<>(0);
    for (ForeignKey key : table.foreignKeys()) {
      String otherSchema =
          (key.childTable().equals(table.name()) ? key.parentTable() : key.childTable()).schema();
      if (!otherSchema.equals(table.name().schema())
          && (isOtherResource(connection, otherSchema)
              || claims.describeOtherClaim(connection, otherSchema) != null)) {
        keys.add(key);
      }
    }
    return new ExternalReferences(table.name(), keys);
  }

  /**
   * Returns this schema if it declares the triggers of all {@code tableNames} safe, and otherwise a
   * new one that does.
   */
  public Schema addSafeTriggers(List<String> tableNames) {
    return declaresTriggersSafe(tableNames)
        ? this
        : new Schema(dialect, declarations.addSafeTriggers(tableNames), claims, identities);
  }

  /** Each of {@code tableNames} is qualified. */
  public boolean declaresTriggersSafe(List<String> tableNames) {
    for (String name : tableNames) {
      String unqualifiedName = name.substring(name.indexOf('.') + 1);
      if (declarations.tablesWithSafeTriggers().stream()
          .noneMatch(
              each -> each.equalsIgnoreCase(name) || each.equalsIgnoreCase(unqualifiedName))) {
        return false;
      }
    }
    return true;
  }

  /** Returns whether a connection that did not see {@code version} has loaded a definition. */
  boolean hasOtherVersion(SchemaVersion version) {
    for (SchemaVersion loaded : loadedVersions) {
      if (!loaded.equals(version)) {
        return true;
      }
    }
    return false;
  }

  private void recordVersion(Connection connection) throws SQLException {
    if (dialect.hasSchemaVersion()) {
      loadedVersions.addIfAbsent(
          dialect.readSchemaVersion(() -> connection, SchemaVersion.UNKNOWN));
    }
  }

  /** Of the columns, returns only those that a write changes without naming them. */
  private List<String> loadDeniedUndoPrivileges(TableMetadata table, TablePolicy policy)
      throws SQLException {
    List<String> denied = table.deniedPrivileges();
    if (declarations.phaseTwoDataSource() != null && policy.refusalReason() == null) {
      try (Connection connection = declarations.phaseTwoDataSource().getConnection()) {
        denied =
            dialect
                .loadTable(connection, table.name())
                .map(TableMetadata::deniedPrivileges)
                .orElse(List.of("INSERT", "UPDATE", "DELETE"));
      }
      if (denied.stream()
          .anyMatch(
              privilege ->
                  privilege.contains("(") && !table.deniedPrivileges().contains(privilege))) {
        return Stream.concat(
                denied.stream().filter(privilege -> !privilege.contains("(")), Stream.of("UPDATE"))
            .distinct()
            .toList();
      }
    }
    Set<String> columnNames = new HashSet<>();
    for (int index = 0; index < table.columns().size(); index++) {
      Column column = table.columns().get(index);
      if (column.hasTrait(Column.Trait.AUTO_UPDATED) || policy.triggerColumns().contains(index)) {
        columnNames.add(column.name());
      }
    }
    table.foreignKeys().stream()
        .filter(
            key ->
                key.childTable().equals(table.name())
                    && key.deleteAction() == ForeignKey.Action.SET_VALUE)
        .forEach(key -> columnNames.addAll(key.childColumns()));
    VersionColumn version = policy.version();
    if (version != null) {
      columnNames.add(version.name());
    }
    return denied.stream()
        .filter(
            privilege ->
                !privilege.contains("(")
                    || columnNames.stream()
                        .anyMatch(name -> privilege.equals("UPDATE (" + name + ")")))
        .toList();
  }

  /** Phase two parks the undo in another resource's schema, which its account may see alone. */
  private boolean isOtherResourceForPhaseTwo(String schema) throws SQLException {
    if (declarations.phaseTwoDataSource() == null || schema.equals(dialect.getHomeSchema())) {
      return false;
    }
    try (Connection connection = declarations.phaseTwoDataSource().getConnection()) {
      return isOtherResource(connection, schema);
    }
  }

  /** The home schema of every resource has the table that names the resource. */
  public boolean isOtherResource(Connection connection, String schema) throws SQLException {
    return dialect.isOtherHomeSchema(connection, schema);
  }

  /** Returns the table that is declared to hold the versions of {@code table}, if it exists. */
  private @Nullable TableMetadata loadVersionOwner(Connection connection, TableMetadata table)
      throws SQLException {
    Declarations.Version version = declarations.findVersion(table.name());
    if (version == null || Declarations.matchesTable(version.table(), table.name())) {
      return table;
    }
    int dotIndex = version.table().indexOf('.');
    for (boolean isQuoted : List.of(true, false)) {
      Optional<TableName> owner =
          dialect.resolveTable(
              connection,
              dotIndex < 0
                  ? new Identifier(table.name().schema(), true)
                  : new Identifier(version.table().substring(0, dotIndex), isQuoted),
              new Identifier(version.table().substring(dotIndex + 1), isQuoted));
      if (owner.isPresent()) {
        return dialect.loadTable(connection, owner.get()).orElse(null);
      }
    }
    return null;
  }
}
