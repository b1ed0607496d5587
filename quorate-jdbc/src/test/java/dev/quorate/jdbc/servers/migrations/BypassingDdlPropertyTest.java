package dev.quorate.jdbc.servers.migrations;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.client.GlobalTransaction;
import dev.quorate.jdbc.servers.Engine;
import dev.quorate.jdbc.servers.EngineTest;
import dev.quorate.jdbc.servers.RandomSchema;
import dev.quorate.jdbc.servers.WrappedDatabase;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.provider.MethodSource;

/** A random change of a column's type on another connection, between a write and its rollback. */
@MethodSource("listEngines")
final class BypassingDdlPropertyTest extends EngineTest {
  private static final int SEED_COUNT = Integer.getInteger("quorate.test.seedCount", 12);

  /** {@code isWidening} if no value changes, so that the undo must succeed. */
  private record TypeChange(
      String oldType, String newType, String oldValue, String newValue, boolean isWidening) {}

  static Stream<Engine> listEngines() {
    return Engine.listProducts().filter(engine -> engine != Engine.SQLITE);
  }

  @Test
  void undoIsExactOrConflict() throws Exception {
    database.execute(chooseSql("SET TimeZone = 'America/New_York'", "SET time_zone = '-05:00'"));
    List<TypeChange> changes =
        List.of(
            new TypeChange(
                "TIMESTAMP NULL",
                chooseSql("TIMESTAMPTZ", "DATETIME"),
                "'2024-05-01 12:00:00'",
                "NULL",
                false),
            new TypeChange("DECIMAL(10,2)", "DECIMAL(14,4)", "1.25", "2", true),
            new TypeChange("DECIMAL(10,2)", "DECIMAL(10,1)", "1.25", "2", false),
            new TypeChange("INT", "BIGINT", "1", "2", true),
            new TypeChange("VARCHAR(5)", "TEXT", "'a'", "'b'", true),
            new TypeChange(
                "TIMESTAMP NULL", "VARCHAR(30)", "'2024-05-01 12:00:00'", "NULL", false));
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      TypeChange change = changes.get(seed % changes.size());
      String table = "written_" + seed;
      String reference = "reference_" + seed;
      for (String name : List.of(table, reference)) {
        database.execute(
            "CREATE TABLE %s (id INT PRIMARY KEY, content %s)".formatted(name, change.oldType),
            "INSERT INTO %s VALUES (1, %s)".formatted(name, change.oldValue));
      }
      List<String> writes =
          List.of(
              "DELETE FROM " + table + " WHERE id = 1",
              "UPDATE " + table + " SET content = " + change.newValue + " WHERE id = 1",
              "UPDATE " + table + " SET id = 2 WHERE id = 1");
      String write = RandomSchema.pickElement(writes, new Random(seed * 1_000_003L));
      GlobalTransaction transaction = wrapped.beginTransaction();
      wrapped.execute(transaction, write);
      for (String name : List.of(table, reference)) {
        database.execute(
            "ALTER TABLE "
                + name
                + chooseSql(" ALTER content TYPE ", " MODIFY content ")
                + change.newType);
      }

      // The next statement of the thread that rolls back would wait for a parked undo.
      CompletableFuture.runAsync(transaction::rollback, task -> new Thread(task).start()).join();

      String recordQuery =
          "SELECT 1 FROM quorate_undo WHERE payload IS NOT NULL AND transaction_id = "
              + transaction.getId();
      WrappedDatabase.createWait()
          .until(() -> hasConflict(table) || database.queryRows(recordQuery).isEmpty());
      if (change.isWidening || !hasConflict(table)) {
        assertThat(database.dumpTable(table))
            .as("%s, %s", write, change)
            .isEqualTo(database.dumpTable(reference));
      }
    }
  }

  private boolean hasConflict(String table) {
    return wrapped.getInstance().getConflicts().stream()
        .anyMatch(conflict -> conflict.contains(table));
  }
}
