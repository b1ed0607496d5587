package dev.quorate.spring;

import dev.quorate.testdatabases.DatabaseProduct;
import dev.quorate.testdatabases.DatabaseServer;
import java.util.EnumMap;
import java.util.Map;
import java.util.stream.Stream;

/** The database servers that the tests of this JVM share. */
final class DatabaseServers {
  static final String PRODUCTS = "dev.quorate.spring.DatabaseServers#listProducts";

  private static final Map<DatabaseProduct, DatabaseServer> SERVERS =
      new EnumMap<>(DatabaseProduct.class);

  private DatabaseServers() {}

  /** {@code -Dquorate.test.mysql=false} omits MySQL. */
  static Stream<DatabaseProduct> listProducts() {
    return Stream.of(DatabaseProduct.values())
        .filter(
            product ->
                product != DatabaseProduct.MYSQL
                    || !"false".equals(System.getProperty("quorate.test.mysql")));
  }

  /** Returns the JDBC URL of a new database, for the product's own driver. */
  static synchronized String createDatabase(DatabaseProduct product, String name) throws Exception {
    if (!SERVERS.containsKey(product)) {
      DatabaseServer server = DatabaseServer.start(product);
      Runtime.getRuntime().addShutdownHook(new Thread(server::close));
      SERVERS.put(product, server);
    }
    String url = SERVERS.get(product).createDatabase(name);
    return product == DatabaseProduct.MYSQL ? url.replace("jdbc:mariadb:", "jdbc:mysql:") : url;
  }
}
