package dev.quorate.jdbc.servers;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.client.GlobalTransaction;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.provider.MethodSource;

/** The undo of rows without a key after a column was added to their table. */
@MethodSource("dev.quorate.jdbc.servers.Engine#listProducts")
final class AddedColumnTest extends EngineTest {
  @Test
  void undoRecognizesItsOwnCascadingChildren() throws SQLException {
    GlobalTransaction transaction = insertRowsAndAddColumn();
    wrapped.execute(transaction, "INSERT INTO tag VALUES (5, 'gift', 3)");
    wrapped.rollBack(transaction);

    assertThat(database.dumpTable("purchase")).isEmpty();
    assertThat(database.dumpTable("tag")).isEmpty();
  }

  @Test
  void undoRevertsLaterUpdateOfTheInsertedRow() throws SQLException {
    GlobalTransaction transaction = insertRowsAndAddColumn();
    wrapped.execute(transaction, "UPDATE tag SET name = 'sale', weight = 3");
    wrapped.rollBack(transaction);

    assertThat(database.dumpTable("purchase")).isEmpty();
    assertThat(database.dumpTable("tag")).isEmpty();
  }

  private GlobalTransaction insertRowsAndAddColumn() throws SQLException {
    database.execute(
        "CREATE TABLE purchase (id INT PRIMARY KEY)",
        "CREATE TABLE tag (purchase_id INT, name TEXT, FOREIGN KEY (purchase_id) REFERENCES purchase (id) ON DELETE CASCADE)");
    GlobalTransaction transaction = wrapped.beginTransaction();
    wrapped.execute(
        transaction, "INSERT INTO purchase VALUES (5)", "INSERT INTO tag VALUES (5, 'gift')");
    database.execute("ALTER TABLE tag ADD weight INT DEFAULT 0");
    return transaction;
  }
}
