package dev.quorate.jdbc.internal.dialect.mysql;

import dev.quorate.jdbc.internal.dialect.Dialect;
import dev.quorate.jdbc.internal.dialect.DialectProvider;
import dev.quorate.jdbc.internal.product.DatabaseProduct;
import dev.quorate.jdbc.internal.product.MysqlErrors;
import dev.quorate.jdbc.internal.product.Queries;
import dev.quorate.jdbc.internal.product.ServerProduct;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Locale;

/** What the providers of MariaDB and MySQL share. */
abstract class MysqlFamilyProvider implements DialectProvider {
  static final String RESOURCE_TABLE_SQL =
      """
      CREATE TABLE IF NOT EXISTS quorate_resource (
        id INT PRIMARY KEY,
        resource_name VARCHAR(128) NOT NULL,
        cluster_id VARCHAR(128) NOT NULL,
        term BIGINT NOT NULL
      ) ENGINE = InnoDB CHARACTER SET utf8mb4\
      """;

  private final ServerProduct product;

  MysqlFamilyProvider(ServerProduct product) {
    this.product = product;
  }

  @Override
  public List<String> getNames() {
    return List.of(product.name().toLowerCase(Locale.ROOT));
  }

  @Override
  public DatabaseProduct getProduct() {
    return product == ServerProduct.MYSQL ? DatabaseProduct.MYSQL : DatabaseProduct.MARIADB;
  }

  /** Preparing a statement checks its privileges, including those of roles. */
  @Override
  public boolean canCreateTables(Connection connection, String schema) throws SQLException {
    String sql = "CREATE TABLE " + MysqlDialect.quoteName(schema) + ".quorate_undo (id INT)";
    try {
      Queries.executeSql(
          connection,
          "PREPARE quorate_creation FROM "
              + ServerSettings.readSettings(product, connection).quoteString(sql));
    } catch (SQLException failure) {
      if (MysqlErrors.isDenial(failure)) {
        return false;
      }
      throw failure;
    }
    Queries.executeSql(connection, "DEALLOCATE PREPARE quorate_creation");
    return true;
  }

  /**
   * A pool that selects a schema for each tenant can lend a connection outside {@code homeSchema}.
   */
  @Override
  public void createObjects(Connection connection, String homeSchema, List<String> statements)
      throws SQLException {
    String previousSchema = Queries.queryString(connection, "SELECT COALESCE(DATABASE(), '')");
    Queries.executeSql(connection, "USE " + MysqlDialect.quoteName(homeSchema));
    try {
      DialectProvider.super.createObjects(connection, homeSchema, statements);
    } finally {
      if (!previousSchema.isEmpty()) {
        Queries.executeSql(connection, "USE " + MysqlDialect.quoteName(previousSchema));
      }
    }
  }

  @Override
  public Dialect createDialect(Connection connection) throws SQLException {
    product.checkVersion(Queries.queryString(connection, "SELECT VERSION()"));
    return new MysqlDialect(ServerSettings.readSettings(product, connection));
  }
}
