package dev.quorate.jdbc.servers;

import dev.quorate.testdatabases.DatabaseProduct;
import dev.quorate.testdatabases.DatabaseServer;
import java.io.IOException;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/**
 * A database product with a driver. {@code -Dquorate.test.mysql=false} omits MySQL, which Debian
 * does not package.
 */
public enum Engine {
  SQLITE(null, "sqlite"),
  POSTGRESQL(DatabaseProduct.POSTGRESQL, "postgresql"),
  MARIADB(DatabaseProduct.MARIADB, "mariadb"),
  MARIADB_WITH_CONNECTOR_J(DatabaseProduct.MARIADB, "mysql"),
  MYSQL(DatabaseProduct.MYSQL, "mysql"),
  MYSQL_WITH_MARIADB_DRIVER(DatabaseProduct.MYSQL, "mariadb");

  private static final Map<DatabaseProduct, DatabaseServer> SERVERS = new ConcurrentHashMap<>();

  private final DatabaseProduct product;
  private final String urlScheme;

  Engine(DatabaseProduct product, String urlScheme) {
    this.product = product;
    this.urlScheme = urlScheme;
  }

  public static Stream<Engine> listAll() {
    String namePattern = System.getProperty("quorate.test.engines", ".*");
    return Stream.of(values())
        .filter(engine -> engine.name().matches(namePattern))
        .filter(
            engine ->
                !engine.isMysql() || !"false".equals(System.getProperty("quorate.test.mysql")));
  }

  public static Stream<Engine> listServers() {
    return listAll().filter(engine -> engine != SQLITE);
  }

  public static Stream<Engine> listMysqlFamily() {
    return listAll().filter(Engine::isMysqlFamily);
  }

  /** Lists each product once, with its own driver. */
  public static Stream<Engine> listProducts() {
    return listAll().filter(engine -> engine.getDialectName().equals(engine.urlScheme));
  }

  public String getDialectName() {
    return product == null ? urlScheme : product.name().toLowerCase(Locale.ROOT);
  }

  public boolean isMysql() {
    return product == DatabaseProduct.MYSQL;
  }

  public boolean isMysqlFamily() {
    return isMysql() || product == DatabaseProduct.MARIADB;
  }

  public boolean usesConnectorJ() {
    return urlScheme.equals("mysql");
  }

  /** Returns the server that all tests of this JVM share. */
  public DatabaseServer getServer() {
    return SERVERS.computeIfAbsent(product, Engine::startServer);
  }

  public String getJdbcUrl(String database) {
    return getServer().getJdbcUrl(database).replaceFirst("^jdbc:\\w+", "jdbc:" + urlScheme)
        + (usesConnectorJ() ? "&sslMode=DISABLED" : "");
  }

  private static DatabaseServer startServer(DatabaseProduct product) {
    try {
      return DatabaseServer.start(product);
    } catch (IOException | InterruptedException failure) {
      throw new IllegalStateException("Could not start " + product, failure);
    }
  }
}
