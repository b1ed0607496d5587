package dev.quorate.jdbc.internal.prepared;

import dev.quorate.client.QuorateClient;
import dev.quorate.jdbc.DataSourceOptions;
import dev.quorate.jdbc.QuorateConnection;
import dev.quorate.jdbc.internal.core.CheckpointTable;
import dev.quorate.jdbc.internal.core.ConnectionLease;
import dev.quorate.jdbc.internal.core.DatabaseGuard;
import dev.quorate.jdbc.internal.core.DurabilityCheck;
import dev.quorate.jdbc.internal.core.ResourceTable;
import dev.quorate.jdbc.internal.core.SharedConnectionCheck;
import dev.quorate.jdbc.internal.product.CoreDialect;
import dev.quorate.jdbc.internal.product.DatabaseProduct;
import dev.quorate.jdbc.internal.product.Identifier;
import dev.quorate.jdbc.internal.product.Queries;
import dev.quorate.jdbc.internal.product.SqlStates;
import dev.quorate.protocol.Limits;
import dev.quorate.protocol.ResourceName;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.SQLFeatureNotSupportedException;
import java.sql.SQLNonTransientException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import javax.sql.DataSource;

/** What a data source learns about its database, and checks, before it serves a connection. */
public final class PreparedDatabase {
  /** Instances that start together can collide in PostgreSQL's catalog, despite IF NOT EXISTS. */
  private static final int MAX_CREATE_ATTEMPT_COUNT = 5;

  private static final int MAX_NAME_LENGTH =
      Limits.MAX_RESOURCE_NAME_LENGTH - ResourceTable.PREPARED_PREFIX.length();

  final CoreDialect core;
  final PreparedDialect dialect;
  final WitnessTable witnesses;
  final HiddenEvents hiddenEvents;
  final ResourceTable resourceTable;
  final RecoveredBranches recoveredBranches;
  final EngineCheck engineCheck = new EngineCheck();
  final RoutineDefinitions routineDefinitions = new RoutineDefinitions();
  final BranchLimit branchLimit;
  final DatabaseGuard guard;
  final boolean isAutoCommitDefault;
  final boolean isReadOnlyDefault;
  final boolean appliesReadOnlyHint;
  final int defaultIsolation;

  /** The results of {@link PreparedDialect#findLockClause}. */
  final Map<String, String> lockClausesByTable = new ConcurrentHashMap<>();

  /** The results of {@link PreparedDialect#listPrimaryKey}. */
  final Map<String, List<String>> primaryKeysByTable = new ConcurrentHashMap<>();

  /** The results of {@link PreparedDialect#loadTableDefinition}. */
  final Map<String, Upsert.TableDefinition> definitionsByTable = new ConcurrentHashMap<>();

  /** That of the latest server that the coordinator has accepted. */
  volatile String serverDescription = "";

  private PreparedDatabase(
      QuorateClient client,
      ResourceName name,
      Connection connection,
      boolean isAutoCommitDefault,
      BranchLimit branchLimit)
      throws SQLException {
    this.branchLimit = branchLimit;
    this.isAutoCommitDefault = isAutoCommitDefault;
    isReadOnlyDefault = connection.isReadOnly();
    defaultIsolation = connection.getTransactionIsolation();
    core = PreparedDialect.checkProduct(connection).readDialect(connection);
    ResourceTable.supplyClusterId(connection, core, client);
    GlobalIds ids = GlobalIds.forResource(client.getClusterId(), name.value());
    dialect = PreparedDialect.createDialect(connection, core, ids);
    hiddenEvents = new HiddenEvents(dialect, ids);
    appliesReadOnlyHint = dialect.appliesReadOnlyHint(connection);
    witnesses = new WitnessTable(core);
    resourceTable =
        new ResourceTable(core, ResourceTable.PREPARED_PREFIX + name, client.getClusterId());
    recoveredBranches = new RecoveredBranches(dialect);
    guard =
        new DatabaseGuard(
            client,
            name,
            WitnessTable.NAME,
            ResourceTable.NAME,
            core,
            connection.getMetaData(),
            this::recordServerChange);
  }

  static PreparedDatabase openDatabase(
      QuorateClient client, ResourceName name, DataSource pool, DataSourceOptions options)
      throws SQLException {
    checkOptions(name, options);
    try (Connection connection = ConnectionLease.borrowConnection(pool)) {
      if (connection.isWrapperFor(QuorateConnection.class)
          || connection.isWrapperFor(PreparedConnection.class)) {
        throw new IllegalArgumentException(
            "pool must be the pool itself, not one of Quorate's data sources");
      }
      SharedConnectionCheck.verifyDataSource(pool, connection);
      boolean isAutoCommit = connection.getAutoCommit();
      connection.setAutoCommit(true);
      PreparedDatabase database =
          new PreparedDatabase(
              client, name, connection, isAutoCommit, new BranchLimit(pool, options));
      database.prepareSchema(connection, name, options);
      if (options.checksDurability()) {
        database.guard.monitorDurability(pool, database.core);
      }
      connection.setAutoCommit(isAutoCommit);
      return database;
    }
  }

  /**
   * Describes everything that would stop a data source on {@code connection}. It changes nothing.
   */
  public static List<String> listProblems(Connection connection) throws SQLException {
    try {
      CoreDialect core = PreparedDialect.checkProduct(connection).readDialect(connection);
      List<String> problems =
          new ArrayList<>(
              PreparedDialect.createDialect(connection, core, GlobalIds.forResource("", ""))
                  .listProblems(connection));
      for (String risk : DurabilityCheck.listRisks(connection, core)) {
        problems.add("the database can lose a prepared branch in " + risk);
      }
      for (String storedName : ResourceTable.readStoredName(connection, core)) {
        if (!storedName.startsWith(ResourceTable.PREPARED_PREFIX)) {
          problems.add(ResourceTable.NAME + " records the mode undo for resource " + storedName);
        }
      }
      return List.copyOf(problems);
    } catch (SQLFeatureNotSupportedException refusal) {
      return List.of(String.valueOf(refusal.getMessage()));
    }
  }

  /** These options promise a behaviour that needs the analysis of statements. */
  private static void checkOptions(ResourceName name, DataSourceOptions options) {
    if (!options.excludedTables().isEmpty()) {
      throw new IllegalArgumentException(
          "Prepared mode rolls back every write of a branch, also those to excludedTables %s. Remove them, and write in TransactionContext.suspendTransaction or a local scope"
              .formatted(options.excludedTables()));
    } else if (!options.reservableColumns().isEmpty()) {
      throw new IllegalArgumentException(
          "Prepared mode has no reservableColumns, and would not enforce their bounds. Remove them, or use the mode undo");
    } else if (name.value().length() > MAX_NAME_LENGTH) {
      throw new IllegalArgumentException(
          "In prepared mode, a resource name has at most " + MAX_NAME_LENGTH + " characters");
    }
  }

  private void recordServerChange(Connection connection) throws SQLException {
    recoveredBranches.recordServerChange(connection);
    serverDescription =
        DatabaseProduct.findProduct(connection.getMetaData())
            .getServerInspector()
            .describeServer(connection);
  }

  private void prepareSchema(Connection connection, ResourceName name, DataSourceOptions options)
      throws SQLException {
    List<String> problems = dialect.listProblems(connection);
    if (!problems.isEmpty()) {
      throw SqlStates.createRefusal(
          "prepared mode for resource " + name + ": " + String.join("; ", problems));
    }
    if (options.checksDurability()) {
      DurabilityCheck.checkDatabase(connection, core, name);
    }
    if (!ResourceTable.readStoredName(connection, core).isEmpty()) {
      resourceTable.verifyResource(() -> connection);
    }
    ensureTables(connection, options.createsTables());
    guard.verifyAtStartup(() -> connection);
    resourceTable.registerResource(() -> connection);
  }

  private void ensureTables(Connection connection, boolean createsTables) throws SQLException {
    String dialectName = DatabaseProduct.findProduct(connection.getMetaData()).getName();
    String creationFailure = "";
    for (int attemptCount = 1; !listMissingTables(connection).isEmpty(); attemptCount++) {
      if (!createsTables || attemptCount > MAX_CREATE_ATTEMPT_COUNT) {
        throw new SQLNonTransientException(
            "Schema %s lacks %s; `quorate schema %s --prepared` prints the definitions%s"
                .formatted(
                    core.getHomeSchema(),
                    listMissingTables(connection),
                    dialectName,
                    creationFailure),
            "42S02");
      }
      try {
        for (String sql : WitnessTable.getSchemaStatements(dialectName)) {
          String prefix = "CREATE TABLE IF NOT EXISTS ";
          Queries.executeSql(
              connection,
              prefix
                  + core.quoteIdentifier(core.getHomeSchema())
                  + "."
                  + sql.substring(prefix.length()));
        }
      } catch (SQLException failure) {
        creationFailure = ". Creating them failed: " + failure.getMessage();
      }
    }
  }

  private List<String> listMissingTables(Connection connection) throws SQLException {
    List<String> missingNames = new ArrayList<>();
    Identifier schema = new Identifier(core.getHomeSchema(), true);
    for (String tableName : List.of(WitnessTable.NAME, ResourceTable.NAME, CheckpointTable.NAME)) {
      if (core.resolveTable(connection, schema, new Identifier(tableName, true)).isEmpty()) {
        missingNames.add(tableName);
      }
    }
    return missingNames;
  }
}
