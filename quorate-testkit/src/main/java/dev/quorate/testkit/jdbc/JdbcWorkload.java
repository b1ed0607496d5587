package dev.quorate.testkit.jdbc;

import java.sql.SQLException;
import java.util.List;
import java.util.Random;

/** An operation, where it runs, and how often in one timed run. */
record JdbcWorkload(String name, Scope scope, int operationCount, Operation operation) {
  private static final int ACCOUNT_COUNT = 100_000;
  private static final int LARGE_ROW_COUNT = 10_000;
  private static final String CREDIT =
      "UPDATE account SET cents = cents + ?, note = ? WHERE id = ?";
  private static final String ENTRY =
      "INSERT INTO ledger (account_id, cents, note) VALUES (?, ?, ?)";

  /** What an operation commits as. On the bare driver, a global transaction is a local one. */
  enum Scope {
    AUTOCOMMIT,
    LOCAL,
    GLOBAL
  }

  /** Does the same on two equal databases, given equal generators. */
  @FunctionalInterface
  interface Operation {
    void runOperation(SqlClient client, Random random) throws SQLException;
  }

  static List<JdbcWorkload> listWorkloads() {
    return List.of(
        new JdbcWorkload("Read of 1 row", Scope.AUTOCOMMIT, 3_000, createRead(1)),
        new JdbcWorkload("Read of 10,000 rows", Scope.LOCAL, 15, createRead(LARGE_ROW_COUNT)),
        new JdbcWorkload("Local insert", Scope.AUTOCOMMIT, 200, createInserts(1)),
        new JdbcWorkload("Local update", Scope.AUTOCOMMIT, 200, createUpdates(1)),
        new JdbcWorkload("Local transaction of 10 inserts", Scope.LOCAL, 60, createInserts(10)),
        new JdbcWorkload("Local transaction of 10 updates", Scope.LOCAL, 60, createUpdates(10)),
        new JdbcWorkload(
            "Local update of 10,000 rows", Scope.AUTOCOMMIT, 2, JdbcWorkload::updateRange),
        new JdbcWorkload("TPC-C New-Order", Scope.GLOBAL, 40, NewOrder::placeOrder),
        new JdbcWorkload("Batch of 10 inserts", Scope.GLOBAL, 50, createInsertBatch(10)),
        new JdbcWorkload("Batch of 10 updates", Scope.GLOBAL, 50, createUpdateBatch(10)),
        new JdbcWorkload(
            "Batch of 10,000 inserts", Scope.GLOBAL, 1, createInsertBatch(LARGE_ROW_COUNT)),
        new JdbcWorkload(
            "Batch of 10,000 updates", Scope.GLOBAL, 1, createUpdateBatch(LARGE_ROW_COUNT)),
        new JdbcWorkload("Batch of 10,000 upserts", Scope.GLOBAL, 1, JdbcWorkload::upsertRange),
        new JdbcWorkload(
            "Batches of 10,000 deletes and inserts", Scope.GLOBAL, 1, JdbcWorkload::replaceRange));
  }

  private static Operation createRead(int rowCount) {
    return (client, random) -> {
      if (rowCount == 1) {
        client.executeQuery("SELECT * FROM account WHERE id = ?", drawAccount(random));
      } else {
        int firstId = drawFirstId(random, rowCount);
        client.executeQuery(
            "SELECT * FROM account WHERE id >= ? AND id < ? ORDER BY id",
            firstId,
            firstId + rowCount);
      }
    };
  }

  private static Operation createInserts(int statementCount) {
    return (client, random) -> {
      for (int index = 0; index < statementCount; index++) {
        client.executeUpdate(ENTRY, drawAccount(random), random.nextInt(1, 100), "deposit");
      }
    };
  }

  private static Operation createUpdates(int statementCount) {
    return (client, random) -> {
      for (int index = 0; index < statementCount; index++) {
        client.executeUpdate(CREDIT, random.nextInt(1, 100), "credited", drawAccount(random));
      }
    };
  }

  private static Operation createInsertBatch(int rowCount) {
    return (client, random) ->
        client.executeBatch(
            ENTRY, rowCount, index -> new Object[] {drawAccount(random), index, "interest"});
  }

  private static Operation createUpdateBatch(int rowCount) {
    return (client, random) -> {
      int firstId = drawFirstId(random, rowCount);
      client.executeBatch(
          CREDIT,
          rowCount,
          index -> new Object[] {random.nextInt(1, 100), "interest", firstId + index});
    };
  }

  private static void updateRange(SqlClient client, Random random) throws SQLException {
    int firstId = drawFirstId(random, LARGE_ROW_COUNT);
    client.executeUpdate(
        "UPDATE account SET cents = cents + 1 WHERE id >= ? AND id < ?",
        firstId,
        firstId + LARGE_ROW_COUNT);
  }

  /** Every other row is new. */
  private static void upsertRange(SqlClient client, Random random) throws SQLException {
    int firstId = drawFirstId(random, LARGE_ROW_COUNT);
    long firstNewId = random.nextLong(ACCOUNT_COUNT, Long.MAX_VALUE / 2);
    client.executeBatch(
        "INSERT INTO account VALUES (?, ?, ?, ?) ON "
            + (client.isPostgresql()
                ? "CONFLICT (id) DO UPDATE SET cents = excluded.cents"
                : "DUPLICATE KEY UPDATE cents = VALUES(cents)"),
        LARGE_ROW_COUNT,
        index ->
            new Object[] {
              (index % 2 == 0 ? firstId : firstNewId) + index,
              "owner " + index,
              random.nextInt(1_000),
              "imported"
            });
  }

  private static void replaceRange(SqlClient client, Random random) throws SQLException {
    int firstId = drawFirstId(random, LARGE_ROW_COUNT);
    client.executeBatch(
        "DELETE FROM account WHERE id = ?",
        LARGE_ROW_COUNT,
        index -> new Object[] {firstId + index});
    client.executeBatch(
        "INSERT INTO account VALUES (?, ?, ?, ?)",
        LARGE_ROW_COUNT,
        index ->
            new Object[] {firstId + index, "owner " + index, random.nextInt(1_000), "imported"});
  }

  /** A tenth of the draws are of a hundredth of the accounts. */
  private static int drawAccount(Random random) {
    return (int) (Math.pow(random.nextDouble(), 2) * ACCOUNT_COUNT);
  }

  private static int drawFirstId(Random random, int rowCount) {
    return Math.min(drawAccount(random), ACCOUNT_COUNT - rowCount);
  }
}
