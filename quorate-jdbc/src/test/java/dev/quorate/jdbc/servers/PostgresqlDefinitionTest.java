package dev.quorate.jdbc.servers;

import static dev.quorate.jdbc.servers.WrappedDatabase.createWait;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.quorate.client.GlobalTransaction;
import dev.quorate.jdbc.dialect.support.Queries;
import java.sql.Connection;
import java.sql.DriverManager;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.provider.MethodSource;

/** Definitions that change what a write does, added while the wrapper has the table cached. */
@MethodSource("listEngines")
final class PostgresqlDefinitionTest extends EngineTest {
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
  void newRuleIsRefused() throws Exception {
    database.execute(
        "CREATE TABLE ledger (stock_id INT)",
        "CREATE RULE audit AS ON UPDATE TO stock DO ALSO INSERT INTO ledger VALUES (NEW.id)");
    wrapped.assertRefused("ledger", "UPDATE stock SET quantity = 1 WHERE id = 1", "rewrite rules");
  }

  @Test
  void newOrRedefinedDefaultIsRefused() throws Exception {
    String insert = "INSERT INTO stock (id) VALUES (4)";
    String function = "CREATE OR REPLACE FUNCTION %s() RETURNS INT LANGUAGE sql %s";
    String writingBody = "AS 'UPDATE stock SET quantity = 0; SELECT 1'";
    database.execute(
        function.formatted("take_number", writingBody),
        function.formatted("get_number", "STABLE AS 'SELECT 1'"),
        "ALTER TABLE stock ALTER depot SET DEFAULT take_number()");
    wrapped.assertRefused("stock", insert, "take_number in a column default");

    database.execute("ALTER TABLE stock ALTER depot SET DEFAULT get_number()");
    wrapped.assertUndone("stock", insert);
    database.execute(function.formatted("get_number", writingBody));
    wrapped.assertRefused("stock", insert, "get_number in a column default");
  }

  @Test
  void swapUnderDeferrableUniqueKeyIsUndone() throws Exception {
    database.execute("ALTER TABLE stock ADD UNIQUE (quantity) DEFERRABLE");
    wrapped.assertUndone("stock", "UPDATE stock SET quantity = 30 - quantity WHERE id < 3");
  }
}
