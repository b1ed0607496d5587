package dev.quorate.jdbc.servers.undo;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.client.GlobalTransaction;
import dev.quorate.jdbc.servers.Engine;
import dev.quorate.jdbc.servers.EngineTest;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.provider.MethodSource;

/** An undo that cannot restore its rows exactly is a conflict, and changes nothing. */
@MethodSource("dev.quorate.jdbc.servers.Engine#listProducts")
final class UndoVerificationTest extends EngineTest {
  @Test
  void laterTriggerThatChangesRestoredValueIsConflict() throws SQLException {
    createStock();
    GlobalTransaction transaction = wrapped.beginTransaction();
    wrapped.execute(transaction, "UPDATE stock SET quantity = 1 WHERE id = 1");
    if (engine == Engine.SQLITE) {
      database.execute(
          "CREATE TRIGGER move AFTER UPDATE ON stock BEGIN UPDATE stock SET depot = 9 WHERE id = NEW.id; END");
    } else {
      database.execute(
          ExactUndoPropertyTest.formatTrigger(engine, "stock", "UPDATE", "NEW.depot = 9")
              .toArray(String[]::new));
    }

    transaction.rollback();

    assertThat(wrapped.waitForConflict()).contains("would not restore [depot]");
    assertThat(database.queryRows("SELECT * FROM stock WHERE id = 1")).containsExactly("1,1,1");
  }
}
