package dev.quorate.jdbc.servers.undo;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.client.GlobalTransaction;
import dev.quorate.jdbc.DataSourceOptions;
import dev.quorate.jdbc.servers.Engine;
import dev.quorate.jdbc.servers.RandomSchema;
import dev.quorate.jdbc.servers.ScratchDatabase;
import dev.quorate.jdbc.servers.WrappedDatabase;
import java.sql.SQLException;
import java.sql.SQLFeatureNotSupportedException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Random triggers, computed columns and time zones. Each write must be undone exactly or refused.
 * {@code -Dquorate.test.seedCount=N} runs more seeds.
 */
final class ExactUndoPropertyTest {
  private static final int SEED_COUNT = Integer.getInteger("quorate.test.seedCount", 12);
  private static final int TRANSACTION_COUNT = 4;

  private static final List<String> INSERT_ASSIGNMENTS =
      List.of(
          "NEW.amount = NEW.amount * 10",
          "NEW.state = 'unpaid'",
          "NEW.state = lower(NEW.state)",
          "NEW.total = NEW.amount + 1",
          "NEW.created_at = CURRENT_TIMESTAMP(6)");

  private static final List<String> UPDATE_ASSIGNMENTS =
      List.of(
          "NEW.total = OLD.total + GREATEST(NEW.amount - OLD.amount, 0)",
          "NEW.amount = GREATEST(OLD.amount, NEW.amount)",
          "NEW.state = lower(NEW.state)",
          "NEW.total = NEW.amount + 1",
          "NEW.state = OLD.state",
          "NEW.created_at = CURRENT_TIMESTAMP(6)");

  private static final List<String> WRITES =
      List.of(
          "UPDATE %1$s SET amount = amount + 7 WHERE id = %2$d",
          "UPDATE %1$s SET amount = amount - 3 WHERE id >= %2$d",
          "UPDATE %1$s SET state = 'Sent' WHERE id <> %2$d",
          "UPDATE %1$s SET created_at = '2024-01-01 20:00:00' WHERE id = %2$d",
          "UPDATE %1$s SET id = %3$d WHERE id = %2$d",
          "DELETE FROM %1$s WHERE id = %2$d",
          "DELETE FROM %1$s WHERE id <> %2$d",
          "INSERT INTO %1$s (id, amount, total, state) VALUES (%3$d, %2$d, 0, 'New')");

  @ParameterizedTest
  @MethodSource("dev.quorate.jdbc.servers.Engine#listProducts")
  void rollbackRestoresEveryColumn(Engine engine) throws Exception {
    String timeZoneSql = engine.isMysqlFamily() ? "SET time_zone = '-08:00'" : "SELECT 1";
    try (WrappedDatabase wrapped =
        new WrappedDatabase(
            new ScratchDatabase(engine),
            pool -> pool.setConnectionInitSql(timeZoneSql),
            DataSourceOptions.builder())) {
      ScratchDatabase database = wrapped.getDatabase();
      database.execute(timeZoneSql);
      int acceptedCount = 0;
      for (int seed = 0; seed < SEED_COUNT; seed++) {
        Random random = new Random(seed * 1_000_003L);
        String table = "purchase_" + seed;
        List<String> definition = generateDefinition(engine, table, random);
        database.execute(definition.toArray(String[]::new));
        List<String> initialRows = database.dumpTable(table);
        for (int index = 0; index < TRANSACTION_COUNT; index++) {
          List<String> writes = runAndRollBack(wrapped, table, random);
          assertThat(database.dumpTable(table))
              .as("%s after %s", writes, definition)
              .isEqualTo(initialRows);
          acceptedCount += writes.size();
        }
      }
      assertThat(acceptedCount).isGreaterThan(SEED_COUNT * TRANSACTION_COUNT);
    }
  }

  /** Returns the writes that preceded the first refusal. */
  private static List<String> runAndRollBack(WrappedDatabase wrapped, String table, Random random)
      throws SQLException {
    GlobalTransaction transaction = wrapped.beginTransaction();
    List<String> writes = new ArrayList<>();
    try {
      for (int count = random.nextInt(1, 4); count > 0; count--) {
        String sql =
            RandomSchema.pickElement(WRITES, random)
                .formatted(table, random.nextInt(1, 7), 10 + count);
        wrapped.execute(transaction, sql);
        writes.add(sql);
      }
    } catch (SQLFeatureNotSupportedException refusal) {
      assertThat(refusal.getMessage()).contains("trigger");
    }
    wrapped.rollBack(transaction);
    return writes;
  }

  private static List<String> generateDefinition(Engine engine, String table, Random random) {
    List<String> statements = new ArrayList<>();
    String generatedColumn =
        engine.isMysqlFamily()
            ? ", day DATE AS (DATE(created_at)) STORED"
            : ", tax INT GENERATED ALWAYS AS (amount * 2) STORED";
    statements.add(
        "CREATE TABLE %s (id INT PRIMARY KEY, amount INT, total INT, state VARCHAR(9), created_at TIMESTAMP(6) NULL%s)"
            .formatted(table, random.nextBoolean() ? generatedColumn : ""));
    if (engine != Engine.SQLITE && random.nextInt(3) > 0) {
      String assignment = RandomSchema.pickElement(INSERT_ASSIGNMENTS, random);
      statements.addAll(formatTrigger(engine, table, "INSERT", assignment));
    }
    if (engine != Engine.SQLITE && random.nextBoolean()) {
      String assignment = RandomSchema.pickElement(UPDATE_ASSIGNMENTS, random);
      statements.addAll(formatTrigger(engine, table, "UPDATE", assignment));
    }
    statements.add(
        "INSERT INTO %s (id, amount, total) VALUES (1, 5, 0), (2, 6, 0), (3, 7, 0), (4, 8, 0), (5, 9, 0), (6, 4, 0)"
            .formatted(table));
    statements.add(
        "UPDATE %s SET state = 'paid', created_at = '2024-05-02 23:00:00'".formatted(table));
    return statements;
  }

  static List<String> formatTrigger(Engine engine, String table, String event, String assignment) {
    String name = table + "_" + event;
    String prefix = "CREATE TRIGGER %s BEFORE %s ON %s FOR EACH ROW ".formatted(name, event, table);
    return engine.isMysqlFamily()
        ? List.of(prefix + "SET " + assignment)
        : List.of(
            "CREATE FUNCTION %s() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN %s; RETURN NEW; END$$"
                .formatted(name, assignment),
            prefix + "EXECUTE FUNCTION " + name + "()");
  }
}
