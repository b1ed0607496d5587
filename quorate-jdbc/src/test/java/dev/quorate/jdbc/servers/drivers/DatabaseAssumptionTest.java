package dev.quorate.jdbc.servers.drivers;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.quorate.client.GlobalTransaction;
import dev.quorate.jdbc.servers.Engine;
import dev.quorate.jdbc.servers.EngineTest;
import dev.quorate.jdbc.servers.ScratchDatabase;
import dev.quorate.jdbc.servers.WrappedDatabase;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.provider.EnumSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What happens if a database breaks an assumption of docs/concepts/guarantees.md. */
@EnumSource(value = Engine.class, names = "SQLITE")
final class DatabaseAssumptionTest extends EngineTest {
  private static final String UPDATE_SQL = "UPDATE stock SET quantity = 7 WHERE id = 1";

  @Test
  void unguardedBackfillKeepsAnUndoneValue() throws SQLException {
    createStock();
    GlobalTransaction transaction = wrapped.beginTransaction();
    wrapped.execute(transaction, UPDATE_SQL);

    database.execute("UPDATE stock SET depot = quantity");
    wrapped.rollBack(transaction);

    assertThat(database.queryRows("SELECT * FROM stock WHERE id = 1")).containsExactly("1,10,7");
  }

  /** See journal/bugs/jdbc/operator2-02-restore-in-place.md. */
  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void tableThatIsRestoredWithoutTheCheckpointRefusesWrites() throws SQLException {
    createStock();
    GlobalTransaction earlier = wrapped.beginTransaction();
    wrapped.execute(earlier, UPDATE_SQL);
    earlier.commit();
    wrapped.waitUntilSettled();

    database.execute("DROP TABLE stock");
    createStock();

    try (GlobalTransaction later = wrapped.beginTransaction()) {
      assertThatThrownBy(() -> wrapped.execute(later, UPDATE_SQL));
    }
  }

  @Test
  void tableThatIsRestoredWithoutTheCheckpointTakesWrites() throws SQLException {
    createStock();
    GlobalTransaction transaction = wrapped.beginTransaction();
    wrapped.execute(transaction, UPDATE_SQL);
    transaction.commit();
    wrapped.waitUntilSettled();

    database.execute("DROP TABLE stock");
    createStock();

    assertThat(database.queryRows("SELECT quantity FROM stock WHERE id = 1")).containsExactly("10");
    wrapped.assertUndone("stock", UPDATE_SQL);
  }

  /** The statement waits for a table inside another function meanwhile. */
  @Test
  void functionThatIsReplacedDuringAStatementFailsItButAdvancesASequence() throws Exception {
    try (WrappedDatabase postgresql = new WrappedDatabase(Engine.POSTGRESQL)) {
      ScratchDatabase server = postgresql.getDatabase();
      String definition =
          "CREATE OR REPLACE FUNCTION get_number() RETURNS BIGINT LANGUAGE plpgsql %s AS $$BEGIN RETURN %s; END$$";
      server.execute(
          "CREATE SEQUENCE effect",
          "CREATE TABLE note (id INT PRIMARY KEY)",
          "CREATE FUNCTION count_notes() RETURNS BIGINT LANGUAGE plpgsql STABLE AS $$BEGIN RETURN (SELECT count(*) FROM note); END$$",
          definition.formatted("STABLE", "1"));
      String query = "SELECT count_notes(), get_number()";
      postgresql.execute(postgresql.beginTransaction(), query);
      server.execute("BEGIN", "LOCK TABLE note");
      var work = postgresql.executeAsync(postgresql.beginTransaction(), query);
      WrappedDatabase.createWait()
          .until(
              () ->
                  !server
                      .queryRows(
                          "SELECT 1 FROM pg_locks WHERE relation = 'note'::regclass AND NOT granted")
                      .isEmpty());

      server.execute(definition.formatted("VOLATILE", "nextval('effect')"), "COMMIT");
      assertThatThrownBy(work::join).hasCauseInstanceOf(SQLException.class);

      assertThat(server.queryRows("SELECT 1 FROM effect WHERE is_called")).hasSize(1);
    }
  }
}
