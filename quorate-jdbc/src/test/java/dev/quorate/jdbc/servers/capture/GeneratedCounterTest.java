package dev.quorate.jdbc.servers.capture;

import dev.quorate.jdbc.DataSourceOptions;
import dev.quorate.jdbc.servers.EngineTest;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.provider.MethodSource;

/** A constraint on a generated column also constrains the reservable column that it uses. */
@MethodSource("dev.quorate.jdbc.servers.Engine#listProducts")
final class GeneratedCounterTest extends EngineTest {
  private static final String DEBIT_SQL = "UPDATE %s SET cents = cents - 100 WHERE id = 1";

  @Override
  public DataSourceOptions.Builder createOptions() {
    return super.createOptions()
        .addReservableColumn("unique_card", "cents", 0)
        .addReservableColumn("checked_card", "cents", 0)
        .addReservableColumn("card", "cents", 0);
  }

  @Test
  void onlyConstraintThatDependsOnTheCounterIsRefused() throws SQLException {
    createCard("unique_card", "CASE WHEN cents > 0 THEN customer END", "UNIQUE (derived)");
    createCard("checked_card", "200 - cents", "CHECK (derived >= 0)");
    createCard("card", "customer + 1", "UNIQUE (derived), CHECK (derived >= 0)");

    wrapped.assertRefused(
        "unique_card", DEBIT_SQL.formatted("unique_card"), "unique or foreign key");
    wrapped.assertRefused(
        "checked_card", DEBIT_SQL.formatted("checked_card"), "constant lower bound");
    wrapped.assertUndone("card", DEBIT_SQL.formatted("card"));
  }

  private void createCard(String table, String expression, String constraints) throws SQLException {
    database.execute(
        "CREATE TABLE %s (id INT PRIMARY KEY, customer INT, cents INT, derived INT GENERATED ALWAYS AS (%s) STORED, %s)"
            .formatted(table, expression, constraints),
        "INSERT INTO %s (id, customer, cents) VALUES (1, 7, 100)".formatted(table));
  }
}
