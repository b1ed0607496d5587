package dev.quorate.jdbc.servers.capture;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.quorate.jdbc.DataSourceOptions;
import dev.quorate.jdbc.servers.Engine;
import dev.quorate.jdbc.servers.EngineTest;
import dev.quorate.jdbc.servers.ScratchDatabase;
import dev.quorate.jdbc.servers.WrappedDatabase;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.provider.MethodSource;

/** Values that the database clamps, or whose text is ambiguous, outside strict mode. */
@MethodSource("dev.quorate.jdbc.servers.Engine#listProducts")
final class LossyValueTest extends EngineTest {
  @BeforeEach
  @Override
  public void createDatabase() throws Exception {
    database = new ScratchDatabase(engine);
    String urlOptions =
        chooseSql("", "&jdbcCompliantTruncation=false&sessionVariables=sql_mode=''");
    wrapped =
        new WrappedDatabase(
            database,
            pool -> pool.setJdbcUrl(pool.getJdbcUrl() + urlOptions),
            DataSourceOptions.builder().addReservableColumn("stock", "quantity", -1_000_000));
  }

  @Test
  void debitWhoseSumOverflowsIsUndoneExactly() throws SQLException {
    assumeTrue(engine != Engine.POSTGRESQL, "PostgreSQL rejects an overflow");
    database.execute(
        "CREATE TABLE stock (id INT PRIMARY KEY, code INT UNIQUE, quantity SMALLINT, sold %s, revenue %s)"
            .formatted(chooseSql("BIGINT", "SMALLINT"), chooseSql("INT", "DECIMAL(4, 2)")),
        "INSERT INTO stock VALUES (1, 1, 50, %s, 0), (2, 2, 50, 0, 95), (3, 3, -32765, 0, 0), (4, 4, 50, NULL, 0)"
            .formatted(chooseSql("9223372036854775800", "32760")));
    String format =
        "UPDATE stock SET quantity = quantity - %d, sold = sold + 10, revenue = revenue + 10 WHERE %s = %d";
    for (int id = 1; id <= 4; id++) {
      for (String column : List.of("id", "code")) {
        wrapped.assertUndone("stock", format.formatted(10, column, id));
        wrapped.assertUndone("stock", format.formatted(0, column, id));
      }
    }
    wrapped.assertDoesNotWait(format.formatted(1, "id", 4), format.formatted(1, "id", 4));
  }

  @Test
  void setWhoseTextOmitsItsEmptyMemberIsRefused() throws SQLException {
    assumeTrue(engine.isMysqlFamily(), "Only they have SET");
    database.execute(
        "CREATE TABLE product (id INT PRIMARY KEY, tags SET('new', '', 'sale'))",
        "INSERT INTO product VALUES (0, 0), (1, 1), (2, 2), (3, 3), (4, 4), (5, 5), (6, 6), (7, 7)");
    for (int id = 0; id < 8; id++) {
      String sql = "DELETE FROM product WHERE id = " + id;
      if (id == 2 || id == 6) {
        wrapped.assertRefused("product", sql, "a SET value");
      } else {
        wrapped.assertUndone("product", sql);
      }
    }
    assertThat(database.queryRows("SELECT id FROM product WHERE tags + 0 <> id")).isEmpty();
  }
}
