package dev.quorate.jdbc.servers.locks;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.client.GlobalTransaction;
import dev.quorate.jdbc.internal.product.Queries;
import dev.quorate.jdbc.servers.RandomSchema;
import dev.quorate.jdbc.servers.WrappedDatabase.ConnectionAction;
import dev.quorate.jdbc.servers.reads.UndecidedWriteTest;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.provider.MethodSource;

/** A seeded statement globally locks exactly the rows that the bare database selects for it. */
@MethodSource("dev.quorate.jdbc.servers.locks.LockingReadTest#listEngines")
final class LockCoveragePropertyTest extends UndecidedWriteTest {
  private static final List<String> STATEMENTS =
      List.of(
          "%s FOR UPDATE",
          "SELECT * FROM (%s FOR UPDATE) AS chosen",
          "INSERT INTO receipt (id) %s FOR UPDATE",
          "UPDATE tally SET amount = (SELECT COUNT(*) FROM (%s FOR UPDATE) AS chosen) WHERE id = 1",
          "UPDATE stock SET quantity = quantity + 1 WHERE id IN (SELECT id FROM (%s) AS chosen)");

  @Test
  void selectedRowsAreLocked() throws Exception {
    createStock();
    database.execute(
        "INSERT INTO stock VALUES (4, 40, 1), (5, 50, 3)",
        "CREATE VIEW stock_view AS SELECT id, quantity, depot FROM stock",
        "CREATE TABLE receipt (id INT PRIMARY KEY)",
        "CREATE TABLE tally (id INT PRIMARY KEY, amount INT)",
        "INSERT INTO tally VALUES (1, 0)");
    Random random = new Random(11);
    for (int trial = 0; trial < 30; trial++) {
      String query =
          "SELECT id FROM %s WHERE %s%s"
              .formatted(
                  random.nextInt(4) == 0 ? "stock_view" : "stock",
                  RandomSchema.pickElement(
                          List.of("id = %d", "depot = %d", "quantity > %d0", "id IN (%d, 5)"),
                          random)
                      .formatted(random.nextInt(1, 4)),
                  RandomSchema.pickElement(List.of("", " ORDER BY id DESC LIMIT 2"), random));
      String sql = STATEMENTS.get(trial % STATEMENTS.size()).formatted(query);
      List<String> expectedFreeIds = new ArrayList<>(List.of("1", "2", "3", "4", "5"));
      expectedFreeIds.removeAll(database.queryRows(query));
      GlobalTransaction holder = beginWriter(sql);
      ConnectionAction probe =
          connection ->
              assertThat(
                      Queries.queryStrings(
                          connection, "SELECT id FROM stock ORDER BY id FOR UPDATE SKIP LOCKED"))
                  .as(sql)
                  .isEqualTo(expectedFreeIds);
      startReader(Scope.LOCAL, inTransaction(probe)).join();
      wrapped.rollBack(holder);
    }
  }
}
