package dev.quorate.jdbc.internal.dialect.postgresql;

import dev.quorate.jdbc.internal.dialect.Dialect;
import dev.quorate.jdbc.internal.dialect.DialectProvider;
import dev.quorate.jdbc.internal.product.DatabaseProduct;
import dev.quorate.jdbc.internal.product.FailureKind;
import dev.quorate.jdbc.internal.product.PostgresqlCoreDialect;
import dev.quorate.jdbc.internal.product.Queries;
import dev.quorate.jdbc.internal.product.SqlStates;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.SQLFeatureNotSupportedException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Provides the PostgreSQL dialect. */
public final class PostgresqlDialectProvider implements DialectProvider {

  private static final List<String> TABLE_DEFINITIONS =
      List.of(
          """
          CREATE TABLE IF NOT EXISTS quorate_undo (
            transaction_id bigint NOT NULL,
            branch_id bigint NOT NULL,
            sequence_number bigint NOT NULL,
            payload bytea,
            PRIMARY KEY (transaction_id, branch_id)
          )\
          """,
          """
          CREATE TABLE IF NOT EXISTS quorate_resource (
            id integer PRIMARY KEY,
            resource_name varchar(128) NOT NULL,
            cluster_id varchar(128) NOT NULL,
            term bigint NOT NULL
          )\
          """);

  @Override
  public List<String> getNames() {
    return List.of("postgresql");
  }

  @Override
  public DatabaseProduct getProduct() {
    return DatabaseProduct.POSTGRESQL;
  }

  @Override
  public List<String> getSchemaStatements() {
    return Stream.of(
            PostgresqlFunctions.DEFINITIONS,
            PostgresqlCodeGuard.DEFINITIONS,
            List.of(PostgresqlCommitSql.FUNCTION_SQL),
            TABLE_DEFINITIONS)
        .flatMap(List::stream)
        .toList();
  }

  @Override
  public List<String> listMissingFunctions(Connection connection, String schema)
      throws SQLException {
    return listMissingFunctions(connection, schema, PostgresqlFunctions.NAMES);
  }

  @Override
  public List<String> listOptionalStatements(Connection connection, String schema)
      throws SQLException {
    List<String> statements = new ArrayList<>();
    if (!listMissingFunctions(connection, schema, PostgresqlCodeGuard.FUNCTION_NAMES).isEmpty()) {
      statements.addAll(PostgresqlCodeGuard.DEFINITIONS);
    }
    if (!listMissingFunctions(connection, schema, List.of(PostgresqlCommitSql.FUNCTION_NAME))
        .isEmpty()) {
      statements.add(PostgresqlCommitSql.FUNCTION_SQL);
    }
    return statements;
  }

  private static List<String> listMissingFunctions(
      Connection connection, String schema, List<String> names) throws SQLException {
    return Queries.queryStrings(
        connection,
        """
        SELECT unnest(string_to_array(?, ',')) EXCEPT
        SELECT proname FROM pg_proc JOIN pg_namespace n ON n.oid = pronamespace
        WHERE nspname = ? AND proname LIKE 'quorate%'
        """,
        String.join(",", names),
        schema);
  }

  @Override
  public boolean canCreateTables(Connection connection, String schema) throws SQLException {
    return !Queries.queryStrings(
            connection, "SELECT 1 WHERE has_schema_privilege(?::text, 'CREATE')", schema)
        .isEmpty();
  }

  /** Unqualified DDL goes to the first schema of the search path, which may not be the home. */
  @Override
  public void createObjects(Connection connection, String homeSchema, List<String> statements)
      throws SQLException {
    if (homeSchema.equals(Queries.queryString(connection, "SELECT current_schema()"))) {
      DialectProvider.super.createObjects(connection, homeSchema, statements);
      return;
    }
    connection.setAutoCommit(false);
    try {
      Queries.queryString(
          connection, "SELECT set_config('search_path', quote_ident(?), true)", homeSchema);
      DialectProvider.super.createObjects(connection, homeSchema, statements);
      connection.commit();
    } finally {
      connection.rollback();
      connection.setAutoCommit(true);
    }
  }

  @Override
  public Dialect createDialect(Connection connection) throws SQLException {
    String homeSchema = PostgresqlCoreDialect.readHomeSchema(connection);
    checkLogPosition(connection);
    boolean hasBackslashEscapes =
        Queries.queryString(connection, "SHOW standard_conforming_strings").equals("off");
    // A table that does not exist yet will belong to this account.
    boolean mayLockRecords =
        Queries.queryRows(
                connection,
                """
        SELECT bool_and(has_table_privilege(to_regclass('quorate_undo'), privilege)) IS NOT FALSE
        FROM unnest(ARRAY['SELECT', 'UPDATE']) AS privilege
        """,
                row -> row.getBoolean(1))
            .get(0);
    return new PostgresqlDialect(
        homeSchema,
        hasBackslashEscapes,
        mayHaveAutosave(connection),
        mayLockRecords,
        plansEachStatement(connection));
  }

  /**
   * Some compatible servers lack the function that orders undo records, and a standby refuses it.
   */
  private static void checkLogPosition(Connection connection) throws SQLException {
    try {
      Queries.executeSql(
          connection, "SELECT pg_current_wal_insert_lsn() WHERE NOT pg_is_in_recovery()");
    } catch (SQLException failure) {
      if (SqlStates.classifyFailure(failure) == FailureKind.CONNECTION) {
        throw failure;
      }
      throw new SQLFeatureNotSupportedException(
          "Quorate needs pg_current_wal_insert_lsn(), which failed: " + failure.getMessage(),
          "0A000",
          failure);
    }
  }

  private static boolean plansEachStatement(Connection connection) throws SQLException {
    Connection driver = connection.unwrap(Connection.class);
    Class<?> type = driver.getClass();
    try {
      return Integer.valueOf(0).equals(type.getMethod("getPrepareThreshold").invoke(driver))
          || String.valueOf(type.getMethod("getPreferQueryMode").invoke(driver)).equals("SIMPLE");
    } catch (ReflectiveOperationException otherDriver) {
      return false;
    }
  }

  /** The wrapper does not depend on the driver, and JDBC does not expose its properties. */
  private static boolean mayHaveAutosave(Connection connection) throws SQLException {
    Connection driverConnection = connection.unwrap(Connection.class);
    try {
      return !String.valueOf(
              driverConnection.getClass().getMethod("getAutosave").invoke(driverConnection))
          .equals("NEVER");
    } catch (ReflectiveOperationException otherDriver) {
      return true;
    }
  }
}
