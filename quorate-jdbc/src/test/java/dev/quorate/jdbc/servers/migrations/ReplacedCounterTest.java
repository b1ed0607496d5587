package dev.quorate.jdbc.servers.migrations;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.client.GlobalTransaction;
import dev.quorate.jdbc.DataSourceOptions;
import dev.quorate.jdbc.servers.EngineTest;
import dev.quorate.jdbc.servers.WrappedDatabase;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.provider.MethodSource;

/** DDL outside the wrapper changes the table of a pending reservation. */
@MethodSource("dev.quorate.jdbc.servers.Engine#listProducts")
final class ReplacedCounterTest extends EngineTest {
  @Override
  public DataSourceOptions.Builder createOptions() {
    return super.createOptions().addReservableColumn("stock", "quantity", 0);
  }

  @Test
  void newColumnWithTheFormerNameIsAConflict() throws Exception {
    rollBackDebitAfterDdl(
        "ALTER TABLE stock RENAME COLUMN quantity TO former_quantity",
        "ALTER TABLE stock ADD COLUMN quantity INT DEFAULT 0");

    assertThat(database.queryRows("SELECT quantity FROM stock WHERE id = 1")).containsExactly("0");
    assertThat(wrapped.waitForConflict()).contains("may have replaced the recorded column");
  }

  @Test
  void additionalColumnIsCompatible() throws Exception {
    rollBackDebitAfterDdl("ALTER TABLE stock ADD COLUMN weight INT DEFAULT 0");

    assertThat(database.queryRows("SELECT quantity FROM stock WHERE id = 1")).containsExactly("10");
  }

  @Test
  void droppedNeighborsAreCompatible() throws Exception {
    database.execute(
        "CREATE TABLE stock (id INT PRIMARY KEY, note TEXT, quantity INT, depot INT)",
        "INSERT INTO stock VALUES (1, 'a', 10, 1)");

    rollBackDebitOfExistingStock(
        "ALTER TABLE stock DROP COLUMN note", "ALTER TABLE stock DROP COLUMN depot");

    assertThat(database.queryRows("SELECT quantity FROM stock")).containsExactly("10");
  }

  private void rollBackDebitAfterDdl(String... ddlStatements) throws SQLException {
    createStock();
    rollBackDebitOfExistingStock(ddlStatements);
  }

  private void rollBackDebitOfExistingStock(String... ddlStatements) throws SQLException {
    GlobalTransaction transaction = wrapped.beginTransaction();
    wrapped.execute(transaction, "UPDATE stock SET quantity = quantity - 3 WHERE id = 1");
    database.execute(ddlStatements);
    transaction.rollback();
    WrappedDatabase.createWait()
        .until(
            () ->
                !wrapped.getInstance().getConflicts().isEmpty()
                    || wrapped.readStatus().lockCount() == 0);
  }
}
