package dev.quorate.jdbc.servers;

import static dev.quorate.jdbc.servers.WrappedDatabase.createWait;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.quorate.client.GlobalTransaction;
import dev.quorate.jdbc.dialect.support.Queries;
import java.sql.Connection;
import java.sql.DriverManager;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.provider.MethodSource;

/** Definitions that change what a write does, added while the wrapper has the table cached. */
@MethodSource("listEngines")
final class PostgresqlDefinitionTest extends EngineTest {
  private static final String CREATE_LINE =
      "CREATE TABLE line (id INT PRIMARY KEY, stock_id INT REFERENCES stock ON DELETE CASCADE)";

  static Stream<Engine> listEngines() {
    return Stream.of(Engine.POSTGRESQL);
  }

  @BeforeEach
  void cacheDefinition() throws Exception {
    createStock();
    wrapped.assertUndone("stock", "UPDATE stock SET quantity = 1 WHERE id = 1");
  }

  @Test
  void triggerThatCommitsWhileWriteWaitsIsRefused() throws Exception {
    GlobalTransaction transaction = wrapped.beginTransaction();
    try (Connection migration = DriverManager.getConnection(database.getUrl())) {
      migration.setAutoCommit(false);
      Queries.executeSql(
          migration,
          "CREATE TRIGGER skip BEFORE UPDATE ON stock FOR EACH ROW EXECUTE FUNCTION suppress_redundant_updates_trigger()");
      CompletableFuture<Void> write =
          wrapped.executeAsync(transaction, "UPDATE stock SET quantity = 1 WHERE id = 1");
      createWait()
          .until(
              () ->
                  !database
                      .queryRows(
                          "SELECT 1 FROM pg_locks WHERE relation = 'stock'::regclass AND NOT granted")
                      .isEmpty());
      migration.commit();
      assertThatThrownBy(write::join).hasMessageContaining("its triggers [skip]");
    }
    wrapped.rollBack(transaction);
    assertThat(database.queryRows("SELECT quantity FROM stock WHERE id = 1")).containsExactly("10");
  }

  @Test
  void newCascadeIsUndone() throws Exception {
    database.execute(CREATE_LINE, "INSERT INTO line VALUES (1, 1)");
    wrapped.assertUndone(
        List.of("stock", "line"),
        connection -> Queries.executeSql(connection, "DELETE FROM stock WHERE id = 1"));
  }

  @Test
  void undoDoesNotFireNewCascade() throws Exception {
    GlobalTransaction transaction = wrapped.beginTransaction();
    wrapped.execute(transaction, "INSERT INTO stock VALUES (4, 0, 0)");
    database.execute(CREATE_LINE, "INSERT INTO line VALUES (1, 4)");
    transaction.rollback();
    assertThat(wrapped.waitForConflict()).contains("line was written outside");
  }

  @Test
  void newUniqueIndexIsLocked() throws Exception {
    database.execute("CREATE UNIQUE INDEX ON stock (quantity)");
    wrapped.assertWaits("DELETE FROM stock WHERE id = 1", "INSERT INTO stock VALUES (4, 10, 0)");
  }

  @Test
  void swapUnderDeferrableUniqueKeyIsUndone() throws Exception {
    database.execute("ALTER TABLE stock ADD UNIQUE (quantity) DEFERRABLE");
    wrapped.assertUndone("stock", "UPDATE stock SET quantity = 30 - quantity WHERE id < 3");
  }
}
