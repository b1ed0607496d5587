package dev.quorate.jdbc.servers.counters;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.jdbc.DataSourceOptions;
import dev.quorate.jdbc.servers.reads.UndecidedWriteTest;
import java.sql.Connection;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.provider.MethodSource;

/** A declared column that cannot be reservable does not affect the checks of the other ones. */
@MethodSource("dev.quorate.jdbc.servers.Engine#listProducts")
final class UnusableCounterTest extends UndecidedWriteTest {
  private static final String DEBIT_SQL = "UPDATE account SET points = points - 6 WHERE id = 1";

  @Override
  public DataSourceOptions.Builder createOptions() {
    return super.createOptions()
        .addReservableColumn("account", "points", 0)
        .addReservableColumn("account", "balance", 0)
        .addVersionColumn("account", "version");
  }

  @Test
  void localWriteKeepsTheBoundAndTheVersionOfAnotherColumn() throws SQLException {
    database.execute(
        "CREATE TABLE account (id INT PRIMARY KEY, points INT, balance DOUBLE PRECISION, version INT)",
        "INSERT INTO account VALUES (1, 10, 10, 0)");
    wrapped.assertRefused("account", DEBIT_SQL, "not a stored integer or decimal");

    try (Connection connection = wrapped.getInstance().getDataSource().getConnection()) {
      executeUpdate(connection, DEBIT_SQL);
      assertThat(catchSqlFailure(() -> executeUpdate(connection, DEBIT_SQL)).getSQLState())
          .isEqualTo("23514");
    }
    assertThat(database.queryRows("SELECT points FROM account WHERE version = 1"))
        .containsExactly("4");
  }
}
