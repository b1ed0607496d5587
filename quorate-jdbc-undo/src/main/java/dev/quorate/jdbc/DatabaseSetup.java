package dev.quorate.jdbc;

import dev.quorate.client.QuorateClient;
import dev.quorate.jdbc.internal.catalog.Agreement;
import dev.quorate.jdbc.internal.catalog.Catalog;
import dev.quorate.jdbc.internal.catalog.DeclarationSource;
import dev.quorate.jdbc.internal.catalog.Declarations;
import dev.quorate.jdbc.internal.core.CheckpointTable;
import dev.quorate.jdbc.internal.core.ConnectionLease;
import dev.quorate.jdbc.internal.core.DatabaseGuard;
import dev.quorate.jdbc.internal.core.DurabilityCheck;
import dev.quorate.jdbc.internal.core.ResourceTable;
import dev.quorate.jdbc.internal.core.SharedConnectionCheck;
import dev.quorate.jdbc.internal.dialect.ConstraintControl;
import dev.quorate.jdbc.internal.dialect.Dialect;
import dev.quorate.jdbc.internal.dialect.DialectProvider;
import dev.quorate.jdbc.internal.dialect.Dialects;
import dev.quorate.jdbc.internal.migration.DdlGuard;
import dev.quorate.jdbc.internal.product.TableName;
import dev.quorate.jdbc.internal.session.SequenceRebase;
import dev.quorate.jdbc.internal.session.Session;
import dev.quorate.jdbc.internal.session.SessionSource;
import dev.quorate.jdbc.internal.transaction.Participant.PoolDefaults;
import dev.quorate.jdbc.internal.undo.SchemaOwners;
import dev.quorate.jdbc.internal.undo.UndoTable;
import dev.quorate.protocol.ResourceName;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.SQLNonTransientException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import javax.sql.DataSource;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** What a data source learns about its database, and checks, before it serves a connection. */
record DatabaseSetup(
    SessionSource sessions,
    DatabaseGuard guard,
    Catalog catalog,
    ResourceTable resourceTable,
    DeclarationSource declarations,
    SchemaOwners schemaOwners,
    PoolDefaults poolDefaults,
    long storedTerm) {

  /** Instances that start together can collide in PostgreSQL's catalog, despite IF NOT EXISTS. */
  private static final int MAX_CREATE_ATTEMPT_COUNT = 5;

  private static final List<String> TABLE_NAMES =
      List.of(UndoTable.NAME, ResourceTable.NAME, CheckpointTable.NAME);

  static DatabaseSetup prepareDatabase(
      DataSource pool, ResourceName name, QuorateClient client, DataSourceOptions options)
      throws SQLException {
    Dialect dialect;
    PoolDefaults poolDefaults;
    DatabaseGuard guard;
    String userName;
    SchemaOwners schemaOwners;
    try (Connection connection = ConnectionLease.borrowConnection(pool)) {
      SharedConnectionCheck.verifyDataSource(pool, connection);
      boolean isAutoCommit = connection.getAutoCommit();
      connection.setAutoCommit(true);
      DialectProvider provider = Dialects.findProvider(connection.getMetaData());
      dialect = provider.createDialect(connection);
      if (options.checksDurability()) {
        DurabilityCheck.checkDatabase(connection, dialect, name);
      }
      provider.getServerInspector().checkReplicationFormat(connection);
      ResourceTable.refusePreparedMode(connection, dialect);
      ResourceTable.supplyClusterId(connection, dialect, client);
      guard =
          new DatabaseGuard(
              client,
              name,
              UndoTable.NAME,
              ResourceTable.NAME,
              dialect,
              connection.getMetaData(),
              SequenceRebase.createListener(dialect, provider.getServerInspector()));
      if (options.checksDurability()) {
        guard.monitorDurability(pool, dialect);
      }
      schemaOwners =
          new SchemaOwners(dialect, name.value(), client.getClusterId(), options.createsTables());
      // The tables would make the owner park its undos. The second check finds a concurrent claim.
      schemaOwners.verifyHomeSchema(connection);
      ensureTables(connection, provider, dialect, options.createsTables());
      if (options.createsTables()) {
        createOptionalRoutines(connection, provider, dialect.getHomeSchema());
      }
      if (options.createsTables()
          && dialect.getConstraintControl() == ConstraintControl.POSTGRESQL) {
        DdlGuard.installIfPermitted(connection);
      }

      schemaOwners.verifyHomeSchema(connection);
      userName = connection.getMetaData().getUserName();
      poolDefaults =
          new PoolDefaults(
              dialect.readNamespace(connection),
              isAutoCommit,
              connection.isReadOnly(),
              connection.getTransactionIsolation(),
              dialect.getConstraintControl() == ConstraintControl.POSTGRESQL
                  && !provider.getServerInspector().keepsServer(connection));
      connection.setAutoCommit(isAutoCommit);
    }
    SessionSource sessions = new SessionSource(pool, dialect, options.idleTransactionTimeout());
    ResourceTable resourceTable = new ResourceTable(dialect, name.value(), client.getClusterId());
    // The data source of phase two may share the pool's only connection, which is free here.
    DeclarationSource declarations =
        new DeclarationSource(createDeclarations(userName, options), options.excludedTables());
    Catalog catalog = new Catalog(dialect, declarations::getDeclarations, schemaOwners);
    catalog.enableRefresh(sessions::openSession);
    try (Session session = sessions.openSession()) {
      catalog.getVerifiedSchema(session);
      resourceTable.verifyResource(session);
      guard.verifyAtStartup(session);
      return new DatabaseSetup(
          sessions,
          guard,
          catalog,
          resourceTable,
          declarations,
          schemaOwners,
          poolDefaults,
          resourceTable.registerResource(session));
    }
  }

  /**
   * Creates the missing routines and sequences, unless a table is missing too: a restore may be in
   * progress. {@code connection} is in autocommit mode.
   */
  static void createMissingFunctions(Connection connection, Dialect dialect) throws SQLException {
    DialectProvider provider = Dialects.findProvider(connection.getMetaData());
    if (!provider.listMissingFunctions(connection, dialect.getHomeSchema()).isEmpty()
        && Collections.disjoint(listMissingObjects(connection, provider, dialect), TABLE_NAMES)) {
      ensureTables(connection, provider, dialect, /* createsTables= */ true);
    }
  }

  /** A database of an earlier release lacks them, and the account may be unable to create them. */
  private static void createOptionalRoutines(
      Connection connection, DialectProvider provider, String schema) throws SQLException {
    List<String> statements = provider.listOptionalStatements(connection, schema);
    try {
      if (!statements.isEmpty()) {
        provider.createObjects(connection, schema, statements);
      }
    } catch (SQLException failure) {
      LoggerFactory.getLogger(DatabaseSetup.class)
          .info(
              "Transactions in schema {} take more round trips until it has the routines that `quorate schema {}` prints, and the account may execute them: {}",
              schema,
              provider.getNames().get(0),
              failure.getMessage());
    }
  }

  private static void ensureTables(
      Connection connection, DialectProvider provider, Dialect dialect, boolean createsTables)
      throws SQLException {
    String creationFailure = "";
    for (int attemptCount = 1;
        !listMissingObjects(connection, provider, dialect).isEmpty();
        attemptCount++) {
      if (!createsTables || attemptCount > MAX_CREATE_ATTEMPT_COUNT) {
        throw new SQLNonTransientException(
            String.format(
                "Schema %s lacks %s; `quorate schema %s` prints the definitions. After an upgrade, see the steps in CHANGELOG.md%s",
                dialect.getHomeSchema(),
                listMissingObjects(connection, provider, dialect),
                provider.getNames().get(0),
                creationFailure),
            "42S02");
      }
      try {
        provider.createObjects(
            connection,
            dialect.getHomeSchema(),
            QuorateSchema.getStatements(provider.getNames().get(0)));
      } catch (SQLException failure) {
        creationFailure = ". Creating them failed: " + failure.getMessage();
      }
    }
  }

  private static List<String> listMissingObjects(
      Connection connection, DialectProvider provider, Dialect dialect) throws SQLException {
    String schema = dialect.getHomeSchema();
    List<String> missingNames = new ArrayList<>(provider.listMissingFunctions(connection, schema));
    for (String tableName : TABLE_NAMES) {
      if (dialect.loadTable(connection, new TableName(schema, tableName)).isEmpty()) {
        missingNames.add(tableName);
      }
    }
    return missingNames;
  }

  /** Returns the data source of phase two if its account is not {@code userName}. */
  private static @Nullable DataSource findOtherAccount(
      @Nullable String userName, DataSourceOptions options) throws SQLException {
    DataSource source = options.phaseTwoDataSource();
    if (source == null) {
      return null;
    }
    try (Connection other = source.getConnection()) {
      return Objects.equals(other.getMetaData().getUserName(), userName) ? null : source;
    }
  }

  static Declarations createDeclarations(@Nullable String userName, DataSourceOptions options)
      throws SQLException {
    List<String> excludedTables = new ArrayList<>(options.excludedTables());
    excludedTables.addAll(TABLE_NAMES);
    return new Declarations(
        options.reservableColumns().stream()
            .map(
                column ->
                    new Declarations.Counter(
                        column.table(),
                        column.column(),
                        column.lowerBound(),
                        column.upperBound(),
                        column.upperBoundColumn()))
            .toList(),
        options.versionColumns().stream()
            .map(
                column ->
                    new Declarations.Version(
                        column.table(), column.column(), column.secondaryTables()))
            .toList(),
        options.unversionedTables(),
        excludedTables,
        options.tablesWithSafeTriggers(),
        options.safeFunctions(),
        options.safeChecks(),
        options.modificationTimes().stream()
            .map(time -> new Declarations.ModificationTime(time.table(), time.column()))
            .toList(),
        findOtherAccount(userName, options),
        Set.of(),
        Agreement.NONE);
  }
}
