package dev.quorate.testkit.demo;

import dev.quorate.testkit.bench.host.OutputDirectory;
import dev.quorate.testkit.history.Catalog;
import dev.quorate.testkit.participant.sql.SqlDatabase;
import dev.quorate.testkit.workload.Table;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;

/**
 * Compares the order database of the demo with the other four, using plain SQL and nothing else.
 */
record Reconciliation(Catalog catalog, OutputDirectory output) {
  private static final long DISCOUNTED_PRICE = 20;

  /** Two totals from different databases, which are equal if every checkout was atomic. */
  record Balance(
      String orderLabel, long orderTotal, String counterpartLabel, long counterpartTotal) {
    boolean isEqual() {
      return orderTotal == counterpartTotal;
    }
  }

  List<Balance> computeBalances() throws SQLException {
    long orderCount = queryTotal("orders", "count(*)");
    return List.of(
        new Balance(
            "value of the orders",
            queryTotal("orders", "sum(amount)"),
            "money taken from wallets",
            queryDecrease("wallets")),
        new Balance("items ordered", orderCount, "items taken from stock", queryDecrease("stock")),
        new Balance("orders", orderCount, "shipments", queryTotal("shipments", "count(*)")),
        new Balance(
            "discounted orders",
            queryTotal("orders", "sum(amount = " + DISCOUNTED_PRICE + ")"),
            "coupons redeemed",
            queryDecrease("coupons")));
  }

  private long queryDecrease(String tableName) throws SQLException {
    Table table = getTable(tableName);
    return table.rowCount() * table.initialValue() - queryTotal(tableName, "sum(amount)");
  }

  private long queryTotal(String tableName, String aggregate) throws SQLException {
    String databaseName = catalog.getDatabase(getTable(tableName).service(), 0).name().value();
    try (Connection connection =
            DriverManager.getConnection(
                SqlDatabase.formatSqliteUrl(output.getDatabaseFile(databaseName)));
        Statement statement = connection.createStatement();
        ResultSet result = statement.executeQuery("SELECT " + aggregate + " FROM " + tableName)) {
      return result.next() ? result.getLong(1) : 0;
    }
  }

  private Table getTable(String name) {
    return catalog.getWorkload().tables().stream()
        .filter(table -> table.name().equals(name))
        .findAny()
        .orElseThrow();
  }
}
