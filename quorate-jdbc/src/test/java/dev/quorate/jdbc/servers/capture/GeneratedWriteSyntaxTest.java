package dev.quorate.jdbc.servers.capture;

import static dev.quorate.jdbc.internal.product.Queries.executeSql;
import static dev.quorate.jdbc.internal.product.Queries.queryStrings;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.quorate.jdbc.servers.EngineTest;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Forms of a write that Hibernate and jOOQ generate for MariaDB and MySQL. */
@MethodSource("dev.quorate.jdbc.servers.Engine#listMysqlFamily")
final class GeneratedWriteSyntaxTest extends EngineTest {
  private static final String UPSERT_SQL =
      "INSERT INTO stock %s ON DUPLICATE KEY UPDATE stock.quantity = %s";

  @ParameterizedTest
  @ValueSource(
      strings = {
        "DELETE r FROM remark r",
        "DELETE remark.* FROM remark",
        "DELETE FROM r USING remark r"
      })
  void multiTableSyntaxDeletesRowsWithoutKey(String head) throws SQLException {
    database.execute(
        "CREATE TABLE remark (cart_id INT, note VARCHAR(9))",
        "INSERT INTO remark VALUES (1, 'a'), (1, 'a'), (2, 'b')");
    String sql = head + " WHERE cart_id = 1";

    wrapped.assertUndone("remark", sql);
    executeLocally(sql);

    assertThat(database.queryRows("SELECT * FROM remark")).containsExactly("2,b");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT * FROM stock WHERE stock.id = 3 FOR UPDATE",
        "SELECT id + 2, 1, 1 FROM stock",
        "SELECT depot + 2, quantity, depot FROM stock"
      })
  void upsertSelectsFromItsOwnTable(String query) throws SQLException {
    createStock();
    String sql = UPSERT_SQL.formatted(query, 7);

    wrapped.assertUndone("stock", sql);
    if (!engine.isMysql() && !engine.usesConnectorJ()) {
      wrapped.assertUndone(
          List.of("stock"),
          connection ->
              assertThat(queryStrings(connection, sql + " RETURNING stock.quantity"))
                  .contains("7"));
    }
    executeLocally(sql);

    assertThat(database.queryRows("SELECT quantity FROM stock WHERE id < 4 ORDER BY id"))
        .containsExactly("10", "20", "7");
  }

  @Test
  void ambiguousColumnOfApplicationStillFails() throws SQLException {
    createStock();

    assertThatThrownBy(
            () -> executeLocally(UPSERT_SQL.formatted("SELECT * FROM stock", "quantity + 1")))
        .hasMessageContaining("'quantity'")
        .hasMessageContaining("ambiguous");
  }

  @Test
  void orderedUpsertFromItsOwnTableIsRefused() throws SQLException {
    createStock();

    wrapped.assertRefused(
        "stock", UPSERT_SQL.formatted("SELECT * FROM stock ORDER BY depot", 7), "alias");
  }

  @ParameterizedTest
  @ValueSource(strings = {"0x31", "x'31'", "0b110001", "b'110001'", "(0x31)"})
  void upsertOfBinaryLiteralFromItsOwnTableIsRefused(String literal) throws SQLException {
    createStock();

    wrapped.assertRefused(
        "stock", UPSERT_SQL.formatted("SELECT id + 1, " + literal + ", 1 FROM stock", 7), "alias");
  }

  private void executeLocally(String sql) throws SQLException {
    try (Connection connection = wrapped.getInstance().getDataSource().getConnection()) {
      executeSql(connection, sql);
    }
  }
}
