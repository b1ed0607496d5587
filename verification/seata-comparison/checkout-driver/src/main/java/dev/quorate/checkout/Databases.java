package dev.quorate.checkout;

import dev.quorate.testdatabases.DatabaseProduct;
import dev.quorate.testdatabases.DatabaseServer;
import dev.quorate.testkit.cluster.Workspace;
import java.io.IOException;
import java.sql.SQLException;
import java.util.stream.Stream;

/** Orders and wallets on one PostgreSQL server, and the stock on a MySQL server. */
record Databases(
    DatabaseServer postgresql,
    DatabaseServer mysql,
    Database orders,
    Database stock,
    Database wallet) {
  /** The number of products, and of customers. */
  static final int KEY_COUNT = 100_000;

  /** Every product's quantity and every customer's balance. */
  static final int INITIAL_AMOUNT = 1_000_000_000;

  /** An additional customer, whose wallet is empty. */
  static final int DECLINED_CUSTOMER_ID = -1;

  static Databases start(Workspace workspace)
      throws IOException, InterruptedException, SQLException {
    DatabaseServer postgresql =
        workspace.addResource(DatabaseServer.start(DatabaseProduct.POSTGRESQL));
    DatabaseServer mysql = workspace.addResource(DatabaseServer.start(DatabaseProduct.MYSQL));
    return new Databases(
        postgresql,
        mysql,
        new Database(postgresql.createDatabase("orders")),
        new Database(mysql.createDatabase("stock")),
        new Database(postgresql.createDatabase("wallet")));
  }

  /** Creates the example's tables, and replaces its sample rows. */
  void createTables(Mode mode) {
    orders.executeScript("order.sql");
    stock.executeScript("stock.sql");
    stock.executeStatements(
        "TRUNCATE stock",
        "SET cte_max_recursion_depth = " + KEY_COUNT,
        """
        INSERT INTO stock (sku, quantity)
        WITH RECURSIVE product (n) AS (SELECT 0 UNION ALL SELECT n + 1 FROM product WHERE n < %d)
        SELECT concat('sku-', n), %d FROM product
        """
            .formatted(KEY_COUNT - 1, INITIAL_AMOUNT));
    wallet.executeScript("wallet.sql");
    wallet.executeStatements(
        "TRUNCATE wallet",
        "INSERT INTO wallet SELECT generate_series(0, %d), %d"
            .formatted(KEY_COUNT - 1, INITIAL_AMOUNT),
        "INSERT INTO wallet VALUES (%d, 0)".formatted(DECLINED_CUSTOMER_ID),
        "VACUUM ANALYZE wallet");
    if (mode == Mode.SEATA) {
      orders.executeScript("seata-postgresql.sql");
      stock.executeScript("seata-mysql.sql");
      wallet.executeScript("seata-postgresql.sql");
    }
  }

  void enlargeCatalogs() {
    orders.executeScript("large-catalog.sql");
    wallet.executeScript("large-catalog.sql");
  }

  /** Does the background work that earlier load caused, so that it is not charged to later load. */
  void vacuumTables() {
    orders.executeStatements("VACUUM ANALYZE");
    wallet.executeStatements("VACUUM ANALYZE", "CHECKPOINT");
  }

  /** Returns whether no undo record or prepared branch remains. Both coordinators retain their barrier rows. */
  boolean isPhaseTwoComplete(Mode mode) {
    return switch (mode) {
      case NONE -> true;
      case QUORATE -> hasNoRow("quorate_undo WHERE length(payload) > 0");
      case PREPARED ->
          hasNoRow("quorate_prepared WHERE NOT is_barrier")
              && orders.queryAmounts("SELECT 1, 1 FROM pg_prepared_xacts LIMIT 1").isEmpty()
              && stock
                  .queryAmounts(
                      "SELECT 1, 1 FROM information_schema.innodb_trx WHERE trx_mysql_thread_id = 0 AND trx_rows_modified > 0 LIMIT 1")
                  .isEmpty();
      case SEATA -> hasNoRow("undo_log WHERE log_status = 0");
    };
  }

  private boolean hasNoRow(String source) {
    return Stream.of(orders, stock, wallet)
        .allMatch(
            database -> database.queryAmounts("SELECT 1, 1 FROM " + source + " LIMIT 1").isEmpty());
  }
}
