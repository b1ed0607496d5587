package dev.quorate.jdbc.servers;

import java.sql.SQLException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.provider.MethodSource;

/** A function that may write is refused even where the statement does not name it. */
@MethodSource("dev.quorate.jdbc.servers.Engine#listServers")
final class IndirectCallTest extends EngineTest {
  @Test
  void viewsAndDefaultsThatCallWritingFunctionAreRefused() throws SQLException {
    createStock();
    database.execute(
        "CREATE FUNCTION take_number() RETURNS INT "
            + chooseSql(
                "LANGUAGE sql AS 'UPDATE stock SET quantity = quantity + 1; SELECT 1'",
                "DETERMINISTIC MODIFIES SQL DATA BEGIN UPDATE stock SET quantity = quantity + 1; RETURN 1; END"),
        "CREATE VIEW inner_number AS SELECT take_number() AS n",
        "CREATE VIEW outer_number AS SELECT n FROM inner_number",
        "CREATE VIEW depot_view AS SELECT depot FROM stock",
        "CREATE TABLE invoice (id INT PRIMARY KEY, n INT)",
        "INSERT INTO invoice VALUES (1, 0)");
    if (engine == Engine.POSTGRESQL) {
      database.execute(
          "ALTER TABLE invoice ALTER n SET DEFAULT take_number()",
          "CREATE DOMAIN receipt_number AS INT DEFAULT take_number()",
          "CREATE TABLE receipt (id receipt_number PRIMARY KEY)");
      String construct = "take_number in a column default";
      wrapped.assertRefused("stock", "INSERT INTO invoice (id) VALUES (2)", construct);
      wrapped.assertRefused("stock", "UPDATE invoice SET n = DEFAULT", construct);
      wrapped.assertRefused("stock", "INSERT INTO receipt DEFAULT VALUES", construct);
    }
    wrapped.assertRefused("stock", "SELECT n FROM outer_number", "take_number in the view");
    wrapped.assertUndone("invoice", "UPDATE invoice SET n = (SELECT max(depot) FROM depot_view)");
  }
}
