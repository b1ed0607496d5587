package dev.quorate.jdbc.internal.product;

import java.sql.Connection;
import java.sql.DatabaseMetaData;
import java.sql.SQLException;
import java.sql.SQLFeatureNotSupportedException;
import java.util.Locale;

/** The supported databases. */
public enum DatabaseProduct {
  POSTGRESQL,
  MYSQL,
  MARIADB,
  SQLITE;

  public static DatabaseProduct findProduct(DatabaseMetaData database) throws SQLException {
    // It reports the product of one shard.
    if (database.isWrapperFor(DatabaseMetaData.class)
        && database
            .unwrap(DatabaseMetaData.class)
            .getClass()
            .getName()
            .contains("ShardingSphere")) {
      throw new SQLFeatureNotSupportedException(
          "Quorate cannot wrap ShardingSphere's data source, which spans several databases. Wrap each shard instead. See docs/guides/scopes.md",
          "0A000");
    }
    for (DatabaseProduct product : values()) {
      if (product.matchesDatabase(database)) {
        return product;
      }
    }
    throw new SQLFeatureNotSupportedException(
        "Quorate has no dialect for " + database.getDatabaseProductName(), "0A000");
  }

  /** Returns the name by which a user asks for this product. */
  public String getName() {
    return name().toLowerCase(Locale.ROOT);
  }

  public ServerInspector getServerInspector() {
    return switch (this) {
      case POSTGRESQL -> new PostgresqlInspector();
      case MYSQL -> new MysqlInspector(ServerProduct.MYSQL);
      case MARIADB -> new MysqlInspector(ServerProduct.MARIADB);
      case SQLITE -> new SqliteInspector();
    };
  }

  /** Reads the version and the default schema from {@code connection}, and does not retain it. */
  public CoreDialect readDialect(Connection connection) throws SQLException {
    return switch (this) {
      case POSTGRESQL ->
          new PostgresqlCoreDialect(PostgresqlCoreDialect.readHomeSchema(connection));
      case MYSQL -> MysqlCoreDialect.readDialect(ServerProduct.MYSQL, connection);
      case MARIADB -> MysqlCoreDialect.readDialect(ServerProduct.MARIADB, connection);
      case SQLITE -> new SqliteCoreDialect(connection);
    };
  }

  private boolean matchesDatabase(DatabaseMetaData database) throws SQLException {
    return switch (this) {
      case POSTGRESQL -> database.getDatabaseProductName().equals("PostgreSQL");
      case MYSQL -> ServerProduct.MYSQL.matchesDatabase(database);
      case MARIADB -> ServerProduct.MARIADB.matchesDatabase(database);
      case SQLITE -> database.getDatabaseProductName().equals("SQLite");
    };
  }
}
