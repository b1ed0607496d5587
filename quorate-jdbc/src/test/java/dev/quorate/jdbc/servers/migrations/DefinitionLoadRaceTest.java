package dev.quorate.jdbc.servers.migrations;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.quorate.client.GlobalTransaction;
import dev.quorate.jdbc.servers.EngineTest;
import dev.quorate.jdbc.servers.PausePoint;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.provider.EnumSource;

/** DDL commits between two of the queries that load a table's definition. */
@EnumSource(names = {"POSTGRESQL", "MARIADB"})
final class DefinitionLoadRaceTest extends EngineTest {
  @Test
  void newColumnWithKeysDoesNotFailTheWrite() throws Exception {
    database.execute(
        "CREATE TABLE depot (id INT PRIMARY KEY)",
        chooseSql("SET lock_timeout = 1000", "SET lock_wait_timeout = 1"));
    wrapped.assertUndone("depot", "INSERT INTO depot VALUES (1)");
    PausePoint pausePoint = wrapped.getInstance().getPausePoint();
    int ddlCount = 0;
    for (int callCount = 0; ; callCount++) {
      String table = "line_" + callCount;
      database.execute("CREATE TABLE " + table + " (id INT PRIMARY KEY)");
      String ddl =
          "ALTER TABLE %s ADD depot_id INT UNIQUE, ADD FOREIGN KEY (depot_id) REFERENCES depot (id)"
              .formatted(table);
      GlobalTransaction transaction = wrapped.beginTransaction();
      pausePoint.pauseAfter(callCount);
      CompletableFuture<Void> write =
          wrapped.executeAsync(transaction, "INSERT INTO " + table + " (id) VALUES (1)");
      boolean isPaused = pausePoint.waitUntilPaused(write);
      boolean isLocked = isPaused && catchThrowable(() -> database.execute(ddl)) != null;
      pausePoint.resume();
      write.join();
      wrapped.rollBack(transaction);
      assertThat(database.dumpTable(table)).isEmpty();
      if (!isPaused || isLocked) {
        break;
      }
      ddlCount++;
    }
    assertThat(ddlCount).isGreaterThan(5);
  }
}
