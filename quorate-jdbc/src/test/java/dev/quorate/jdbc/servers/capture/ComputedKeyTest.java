package dev.quorate.jdbc.servers.capture;

import dev.quorate.jdbc.servers.EngineTest;
import java.sql.SQLException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** MySQL refuses a key that refers to a column of the new row, however that is qualified. */
@EnumSource(names = {"MYSQL", "MYSQL_WITH_MARIADB_DRIVER"})
final class ComputedKeyTest extends EngineTest {
  @ParameterizedTest
  @ValueSource(strings = {"amount", "pair.amount", "`pair`.`amount`", "{schema}.pair.amount"})
  void keyFromColumnOfNewRowIsRefused(String column) throws SQLException {
    database.execute("CREATE TABLE pair (id INT PRIMARY KEY, amount INT)");
    String sql =
        "INSERT INTO pair SET amount = 3, id = 1 + "
            + column.replace("{schema}", database.getName());

    wrapped.assertRefused("pair", sql, "a column of the new row");
    wrapped.assertRefused(
        "pair", sql + " ON DUPLICATE KEY UPDATE amount = 4", "a column of the new row");
  }
}
