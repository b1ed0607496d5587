package dev.quorate.jdbc.servers.sessions;

import static dev.quorate.jdbc.internal.product.Queries.executeSql;
import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.client.GlobalTransaction;
import dev.quorate.jdbc.servers.WrappedDatabase;
import dev.quorate.jdbc.servers.WrappedDatabase.ConnectionAction;
import dev.quorate.jdbc.servers.reads.UndecidedWriteTest;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.provider.MethodSource;

/** A statement that ends its transaction also respects a writer that follows its first wait. */
@MethodSource("dev.quorate.jdbc.servers.locks.LockingReadTest#listEngines")
final class SelfCommittingStatementTest extends UndecidedWriteTest {
  private static final String DELETE = "DELETE FROM stock WHERE id = 1";

  @BeforeEach
  void createTables() throws SQLException {
    createStock();
  }

  @Test
  void truncateNeverPrecedesUndo() throws Exception {
    List<List<String>> scripts = new ArrayList<>(List.of(List.of("TRUNCATE stock")));
    if (engine.isMysqlFamily()) {
      scripts.add(List.of("/*!40000 TRUNCATE TABLE stock */"));
      scripts.add(
          List.of("SET @text = 'TRUNCATE stock'", "PREPARE wipe FROM @text", "EXECUTE wipe"));
    }
    for (List<String> script : scripts) {
      ConnectionAction action =
          connection -> {
            for (String sql : script) {
              executeSql(connection, sql);
            }
          };
      assertFailsForLaterWriter(action);
      runAfterUndo(DELETE, Scope.LOCAL, action);
      assertThat(readQuantities()).isEmpty();
      database.execute("INSERT INTO stock VALUES (1, 10, 1), (2, 20, 2), (3, 30, 2)");
    }
  }

  @Test
  void writeAfterRollbackInProcedureIsValidated() throws Exception {
    String body = "BEGIN %s UPDATE stock SET quantity = 0; END";
    database.execute(
        "CREATE PROCEDURE clear_stock() "
            + chooseSql(
                "LANGUAGE plpgsql AS '" + body.formatted("") + "'", body.formatted("ROLLBACK;")));
    assertFailsForLaterWriter(connection -> executeSql(connection, "CALL clear_stock()"));
  }

  @Test
  void copyOfTableHasNoUndoneWrite() throws Exception {
    ConnectionAction copy =
        connection -> executeSql(connection, "CREATE TABLE archive AS SELECT * FROM stock");
    if (engine.isMysqlFamily()) {
      CompletableFuture<GlobalTransaction> writer = writeAfterFirstCheck();
      startReader(Scope.LOCAL, copy).join();
      assertThat(database.queryRows("SELECT id FROM archive")).hasSize(3);
      database.execute("DROP TABLE archive");
      CompletableFuture<Void> copier = startWaiter(Scope.LOCAL, copy);
      assertThat(database.queryRows("SHOW TABLES")).doesNotContain("archive");
      writer.join().rollback();
      copier.join();
      assertThat(database.queryRows("SHOW TABLES LIKE 'quorate_copy%'")).isEmpty();
    } else {
      assertFailsForLaterWriter(copy);
      runAfterUndo(DELETE, Scope.LOCAL, copy);
    }
    assertThat(database.queryRows("SELECT id FROM archive")).hasSize(3);
  }

  @Test
  void commitInScriptFollowsValidation() throws Exception {
    wrapped.close();
    wrapped =
        WrappedDatabase.createWithUrlOptions(engine, chooseSql("", "&allowMultiQueries=true"));
    database = wrapped.getDatabase();
    createStock();
    CompletableFuture<GlobalTransaction> writer = writeAfterFirstCheck();
    String script = "BEGIN; DELETE FROM stock WHERE id = 3; UPDATE stock SET quantity = 0; COMMIT";
    CompletableFuture<Void> caller =
        startWaiter(Scope.LOCAL, connection -> executeSql(connection, script));
    writer.join().rollback();
    caller.join();
    assertThat(readQuantities()).containsExactly("0", "0");
  }

  private void assertFailsForLaterWriter(ConnectionAction action) throws SQLException {
    CompletableFuture<GlobalTransaction> writer = writeAfterFirstCheck();
    assertSerializationFailure(startReader(Scope.LOCAL, action)::join);
    wrapped.rollBack(writer.join());
    assertThat(readQuantities()).containsExactly("10", "20", "30");
  }

  /** Deletes a row in a global transaction as soon as the coordinator has answered a check. */
  private CompletableFuture<GlobalTransaction> writeAfterFirstCheck() {
    CompletableFuture<GlobalTransaction> writer = new CompletableFuture<>();
    wrapped
        .getInstance()
        .setCoordinatorInterceptor(
            (method, arguments, invocation) -> {
              Object result = invocation.call();
              if (method.getName().equals("check") && !writer.isDone()) {
                writer.complete(wrapped.beginTransaction());
                wrapped.executeAsync(writer.join(), DELETE).join();
              }
              return result;
            });
    return writer;
  }
}
