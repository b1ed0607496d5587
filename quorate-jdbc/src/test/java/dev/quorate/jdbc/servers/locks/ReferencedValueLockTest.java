package dev.quorate.jdbc.servers.locks;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.quorate.jdbc.servers.Engine;
import dev.quorate.jdbc.servers.reads.UndecidedWriteTest;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.provider.MethodSource;

/** A write that removes a parent waits for the undecided deletion of its child. */
@MethodSource("dev.quorate.jdbc.servers.Engine#listProducts")
final class ReferencedValueLockTest extends UndecidedWriteTest {
  @Test
  void localReplaceWaitsAndCascadesToTheRestoredChild() throws SQLException {
    assumeTrue(engine == Engine.SQLITE || engine == Engine.MARIADB, "Their REPLACE cascades");
    database.execute(
        "CREATE TABLE cart (id INT PRIMARY KEY, state VARCHAR(9))",
        "CREATE TABLE line (id INT PRIMARY KEY, cart_id INT, FOREIGN KEY (cart_id) REFERENCES cart (id) ON DELETE CASCADE)",
        "INSERT INTO cart VALUES (1, 'old')",
        "INSERT INTO line VALUES (1, 1), (2, 1)");

    runAfterUndo(
        "DELETE FROM line WHERE id = 1",
        Scope.LOCAL,
        connection -> executeUpdate(connection, "REPLACE INTO cart VALUES (1, 'new')"));

    assertThat(database.dumpTable("line")).isEmpty();
  }

  @Test
  void childOfAnotherTypeReservesItsParent() throws SQLException {
    assumeTrue(engine == Engine.POSTGRESQL, "Only PostgreSQL permits these pairs");
    int tableNumber = 0;
    for (List<String> pair :
        List.of(
            List.of("TIMESTAMP", "DATE", "'2020-01-01'"),
            List.of("DATE", "TIMESTAMP", "'2020-01-01'"),
            List.of("TIMESTAMPTZ", "DATE", "'2020-01-01'"),
            List.of("FLOAT8", "INT", "7"),
            List.of("TEXT", "VARCHAR(9)", "'a'"))) {
      String parent = "slot_" + ++tableNumber;
      String child = "booking_" + tableNumber;
      database.execute(
          "CREATE TABLE %s (code %s PRIMARY KEY)".formatted(parent, pair.get(0)),
          "CREATE TABLE %s (id INT PRIMARY KEY, code %s REFERENCES %s)"
              .formatted(child, pair.get(1), parent),
          "INSERT INTO %s VALUES (%s)".formatted(parent, pair.get(2)),
          "INSERT INTO %s VALUES (1, %s)".formatted(child, pair.get(2)));

      wrapped.assertWaits("DELETE FROM " + child + " WHERE id = 1", "DELETE FROM " + parent);
      wrapped.assertUndone(child, "INSERT INTO %s VALUES (2, %s)".formatted(child, pair.get(2)));
      wrapped.assertUndone(child, "UPDATE " + child + " SET code = NULL WHERE id = 1");
    }
  }
}
