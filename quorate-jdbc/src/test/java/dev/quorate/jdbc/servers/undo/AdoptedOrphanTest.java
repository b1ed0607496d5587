package dev.quorate.jdbc.servers.undo;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.client.GlobalTransaction;
import dev.quorate.jdbc.servers.EngineTest;
import java.sql.SQLException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.provider.EnumSource;

/** New parents of a table with more unindexed children than a sample reads. */
@EnumSource(names = "POSTGRESQL")
final class AdoptedOrphanTest extends EngineTest {
  private static final String KEY_SQL =
      "ALTER TABLE purchase ADD FOREIGN KEY (customer_id) REFERENCES customer";
  private static final String ORPHAN_SQL = "INSERT INTO purchase VALUES (0, 2)";
  private static final String PARENT_SQL = "INSERT INTO customer VALUES (2)";

  @BeforeEach
  void createTables() throws SQLException {
    database.execute(
        "CREATE TABLE customer (id SERIAL PRIMARY KEY, name TEXT)",
        "CREATE TABLE purchase (id INT PRIMARY KEY, customer_id INT)",
        "INSERT INTO customer VALUES (0)",
        "INSERT INTO purchase SELECT generate_series(1, 300), 0");
  }

  @Test
  void orphanOfAKeyThatIsNotValidatedIsFound() throws SQLException {
    database.execute(ORPHAN_SQL, KEY_SQL + " NOT VALID");

    wrapped.assertUndone("customer", "INSERT INTO customer (name) VALUES ('Ada')");
    wrapped.assertUndone("customer", "INSERT INTO customer (name) VALUES ('Ada')");
    wrapped.assertUndone("customer", PARENT_SQL);
  }

  @Test
  void validatedKeyNeedsNoIndex() throws SQLException {
    database.execute(KEY_SQL);

    wrapped.assertUndone("customer", PARENT_SQL);
  }

  /** Quorate assumes that a validated key holds, as PostgreSQL does. */
  @Test
  void violatedValidatedKeyParksTheUndoAndLosesNoRow() throws SQLException {
    database.execute(
        KEY_SQL + " ON DELETE CASCADE",
        "SET session_replication_role = replica",
        ORPHAN_SQL,
        "RESET session_replication_role");
    GlobalTransaction transaction = wrapped.beginTransaction();
    wrapped.execute(transaction, PARENT_SQL);

    transaction.rollback();

    assertThat(wrapped.waitForConflict()).contains("purchase");
    assertThat(database.queryRows("SELECT id FROM purchase WHERE customer_id = 2"))
        .containsExactly("0");
  }
}
