package dev.quorate.jdbc.servers.declarations;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.client.GlobalTransaction;
import dev.quorate.jdbc.DataSourceOptions;
import dev.quorate.jdbc.servers.EngineTest;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Phase two of a reservation that was recorded before its counter was declared as the version. */
@MethodSource("dev.quorate.jdbc.servers.Engine#listProducts")
final class LateVersionDeclarationTest extends EngineTest {
  @Override
  public DataSourceOptions.Builder createOptions() {
    return super.createOptions().addReservableColumn("stock", "quantity", 0);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "quantity = quantity - 5, change_count = change_count + 1",
        "change_count = change_count + 1, quantity = quantity - 5"
      })
  void undoAdvancesVersion(String assignments) throws SQLException {
    wrapped.rollBack(updateAndDeclareVersion(assignments));

    assertThat(database.queryRows("SELECT * FROM stock")).containsExactly("1,100,2");
  }

  @Test
  void confirmAdvancesVersion() throws SQLException {
    updateAndDeclareVersion("change_count = change_count + 1, quantity = quantity + 5").commit();
    wrapped.waitUntilSettled();

    assertThat(database.queryRows("SELECT quantity FROM stock WHERE change_count > 0"))
        .containsExactly("105");
  }

  private GlobalTransaction updateAndDeclareVersion(String assignments) throws SQLException {
    database.execute(
        "CREATE TABLE stock (id INT PRIMARY KEY, quantity INT NOT NULL, change_count INT NOT NULL)",
        "INSERT INTO stock VALUES (1, 100, 0)");
    GlobalTransaction transaction = wrapped.beginTransaction();
    wrapped.execute(transaction, "UPDATE stock SET " + assignments + " WHERE id = 1");
    wrapped.getInstance().getDataSource().addVersionColumn("stock", "change_count");
    return transaction;
  }
}
