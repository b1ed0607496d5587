package dev.quorate.jdbc.servers.capture;

import dev.quorate.jdbc.servers.Engine;
import dev.quorate.jdbc.servers.EngineTest;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.provider.MethodSource;

/** An upsert that changes the keys of one row twice is undone exactly or refused. */
@MethodSource("listEngines")
final class UpsertKeyChangeTest extends EngineTest {
  /** PostgreSQL rejects an upsert that affects a row twice. */
  static Stream<Engine> listEngines() {
    return Engine.listProducts().filter(engine -> engine != Engine.POSTGRESQL);
  }

  @BeforeEach
  void createTable() throws SQLException {
    database.execute(
        "CREATE TABLE item (id INTEGER PRIMARY KEY, sku INT UNIQUE)",
        "INSERT INTO item VALUES (1, 1), (2, 2), (3, 3)");
  }

  @Test
  void repeatedKeyThatAssignsOnlyTextIsUndone() throws SQLException {
    database.execute(
        "CREATE TABLE note (id INTEGER PRIMARY KEY %s, sku INT UNIQUE, body TEXT)"
            .formatted(chooseSql("", "AUTO_INCREMENT")));
    wrapped.assertUndone(
        "note",
        composeUpsert("(5, 'x'), (5, 'y'), (6, 'z')", "sku", "body")
            .replace("item", "note (sku, body)"));
  }

  @Test
  void randomDefaultKeyDoesNotWaitForOtherRows() throws SQLException {
    database.execute(
        "CREATE TABLE cart (id CHAR(36) NOT NULL DEFAULT (%s) PRIMARY KEY, sku INT UNIQUE, amount INT)"
            .formatted(chooseSql("hex(randomblob(8))", "UUID()")));
    String upsert = composeUpsert("(5, 1)", "sku", "amount").replace("item", "cart (sku, amount)");
    wrapped.assertDoesNotWait(upsert, upsert.replace("5", "200"));
  }

  @Test
  void changeOfPrimaryKeyIsRefusedDespiteReturnedRows() throws SQLException {
    String returning = engine == Engine.MARIADB ? " RETURNING sku" : "";
    for (String rows : List.of("(5, 5), (6, 5)", "(7, 1), (1, 1), (8, 8)")) {
      if (engine.isMysql()) { // Without RETURNING, only the final rows are captured.
        wrapped.assertUndone("item", composeUpsert(rows, "sku", "id"));
      } else {
        wrapped.assertRefused("item", composeUpsert(rows, "sku", "id") + returning, "primary key");
      }
    }
  }

  @Test
  void exchangeOfUniqueValuesIsRefused() throws SQLException {
    wrapped.assertRefused(
        "item", composeUpsert("(1, 9), (2, 1), (1, 2)", "id", "sku"), "exchanges");
    wrapped.assertRefused(
        "item",
        composeUpsert("(7, 1), (1, 2), (2, 1)", "sku", "id"),
        engine == Engine.SQLITE ? "primary key" : "exchanges");
  }

  @Test
  void chainOfUniqueValuesIsUndone() throws SQLException {
    wrapped.assertUndone("item", composeUpsert("(1, 9), (2, 1), (3, 2)", "id", "sku"));
    wrapped.assertUndone("item", composeUpsert("(3, 9), (2, 3), (1, 2)", "id", "sku"));
    wrapped.assertUndone("item", composeUpsert("(2, 9), (3, 2), (1, 3), (4, 1)", "id", "sku"));
  }

  private String composeUpsert(String rows, String conflictColumn, String assignedColumn) {
    return "INSERT INTO item VALUES "
        + rows
        + chooseSql(
                " ON CONFLICT (%1$s) DO UPDATE SET %2$s = excluded.%2$s",
                " ON DUPLICATE KEY UPDATE %2$s = VALUES(%2$s)")
            .formatted(conflictColumn, assignedColumn);
  }
}
