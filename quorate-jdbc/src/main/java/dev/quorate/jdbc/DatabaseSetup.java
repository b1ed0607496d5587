package dev.quorate.jdbc;

import dev.quorate.jdbc.catalog.Catalog;
import dev.quorate.jdbc.catalog.Declarations;
import dev.quorate.jdbc.dialect.Dialect;
import dev.quorate.jdbc.dialect.DialectProvider;
import dev.quorate.jdbc.dialect.Dialects;
import dev.quorate.jdbc.dialect.TableName;
import dev.quorate.jdbc.dialect.support.Queries;
import dev.quorate.jdbc.session.Session;
import dev.quorate.jdbc.session.SessionSource;
import dev.quorate.jdbc.transaction.Participant.PoolDefaults;
import dev.quorate.jdbc.undo.ResourceTable;
import dev.quorate.jdbc.undo.UndoTable;
import dev.quorate.protocol.ResourceName;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.SQLNonTransientException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import javax.sql.DataSource;

/** What a data source learns about its database, and checks, before it serves a connection. */
record DatabaseSetup(
    SessionSource sessions,
    Catalog catalog,
    ResourceTable resourceTable,
    PoolDefaults poolDefaults,
    long storedTerm) {

  /** Instances that start together can collide in PostgreSQL's catalog, despite IF NOT EXISTS. */
  private static final int MAX_CREATE_ATTEMPT_COUNT = 5;

  static DatabaseSetup prepareDatabase(
      DataSource pool, ResourceName name, String clusterId, DataSourceOptions options)
      throws SQLException {
    Dialect dialect;
    PoolDefaults poolDefaults;
    try (Connection connection = pool.getConnection()) {
      boolean isAutoCommit = connection.getAutoCommit();
      connection.setAutoCommit(true);
      DialectProvider provider = Dialects.findProvider(connection.getMetaData());
      dialect = provider.createDialect(connection);
      if (options.checksDurability()) {
        checkDurability(connection, dialect, name);
      }
      ensureTables(connection, provider, dialect, options.createsTables());
      poolDefaults =
          new PoolDefaults(
              dialect.readNamespace(connection),
              isAutoCommit,
              connection.isReadOnly(),
              connection.getTransactionIsolation());
      connection.setAutoCommit(isAutoCommit);
    }
    SessionSource sessions = new SessionSource(pool, dialect, options.idleTransactionTimeout());
    ResourceTable resourceTable = new ResourceTable(dialect, name.value(), clusterId);
    Catalog catalog = new Catalog(dialect, createDeclarations(options));
    try (Session session = sessions.openSession()) {
      catalog.getVerifiedSchema(session);
      return new DatabaseSetup(
          sessions, catalog, resourceTable, poolDefaults, resourceTable.registerResource(session));
    }
  }

  private static void checkDurability(Connection connection, Dialect dialect, ResourceName name)
      throws SQLException {
    Optional<String> risk = dialect.findDurabilityRisk(connection);
    if (risk.isPresent()) {
      throw new SQLNonTransientException(
          String.format(
              "Database %s can lose a committed branch in a power loss: %s. Change the setting, or"
                  + " accept the risk with DataSourceOptions.Builder.skipDurabilityCheck().",
              name, risk.get()),
          "55000");
    }
  }

  private static void ensureTables(
      Connection connection, DialectProvider provider, Dialect dialect, boolean createsTables)
      throws SQLException {
    for (int attemptCount = 1; !hasTables(connection, dialect); attemptCount++) {
      if (!createsTables || attemptCount > MAX_CREATE_ATTEMPT_COUNT) {
        throw new SQLNonTransientException(
            String.format(
                "Schema %s lacks %s or %s; `quorate schema %s` prints their definitions",
                dialect.getHomeSchema(),
                UndoTable.NAME,
                ResourceTable.NAME,
                provider.getNames().get(0)),
            "42S02");
      }
      try {
        for (String sql : provider.getSchemaStatements()) {
          Queries.executeSql(connection, sql);
        }
      } catch (SQLException failure) {
        if (attemptCount == MAX_CREATE_ATTEMPT_COUNT) {
          throw failure;
        }
      }
    }
  }

  private static boolean hasTables(Connection connection, Dialect dialect) throws SQLException {
    String schema = dialect.getHomeSchema();
    return dialect.loadTable(connection, new TableName(schema, UndoTable.NAME)).isPresent()
        && dialect.loadTable(connection, new TableName(schema, ResourceTable.NAME)).isPresent();
  }

  static Declarations createDeclarations(DataSourceOptions options) {
    List<String> excludedTables = new ArrayList<>(options.excludedTables());
    excludedTables.addAll(List.of(UndoTable.NAME, ResourceTable.NAME));
    return new Declarations(
        options.reservableColumns().stream()
            .map(
                column ->
                    new Declarations.Counter(column.table(), column.column(), column.lowerBound()))
            .toList(),
        options.versionColumns().stream()
            .map(
                column ->
                    new Declarations.Version(
                        column.table(), column.column(), column.secondaryTables()))
            .toList(),
        excludedTables,
        options.tablesWithSafeTriggers(),
        options.safeFunctions(),
        options.phaseTwoDataSource());
  }
}
