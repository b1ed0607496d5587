package dev.quorate.jdbc.servers.capture;

import static org.junit.jupiter.api.Assertions.assertAll;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.quorate.jdbc.servers.Engine;
import dev.quorate.jdbc.servers.EngineTest;
import dev.quorate.jdbc.servers.StatementComparison;
import dev.quorate.jdbc.servers.WrappedDatabase;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.StringJoiner;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Random inserts, upserts, replacements and merges give the driver's result and are undone exactly,
 * also if a unique key has a default, a collation or a conversion.
 */
@MethodSource("dev.quorate.jdbc.servers.Engine#listProducts")
final class InsertCapturePropertyTest extends EngineTest {
  private static final int STATEMENT_COUNT_PER_TABLE =
      Integer.getInteger("quorate.test.seedCount", 12);
  private static final List<String> LETTERS = List.of("'a'", "'b'", "'c'", "'d'", "'e'", "'f'");
  private static final List<String> SPELLINGS =
      List.of("'a'", "'b'", "'c'", "'d'", "'A'", "' B'", "'E'", "' e'");

  /**
   * A unique key on the second column of the table {@code #}.
   *
   * @param codes the proposed values; the first four are those of the initial rows
   * @param mayBeRefused whether the stored value can differ from the proposed one
   */
  private record KeyDefinition(
      String type, List<String> codes, boolean mayBeRefused, String statements) {}

  @Test
  void writesMatchDriverAndAreUndoneExactly() {
    List<KeyDefinition> keys = listKeyDefinitions();
    assertAll(
        IntStream.range(0, 2 * keys.size())
            .mapToObj(seed -> () -> checkTable(seed, keys.get(seed / 2), seed % 2 == 0)));
  }

  @Test
  void rowsThatDependOnEachOtherAreUndone() throws SQLException {
    database.execute(
        "CREATE TABLE category (id INT PRIMARY KEY, parent_id INT, FOREIGN KEY (parent_id) REFERENCES category (id) ON DELETE CASCADE)",
        "INSERT INTO category VALUES (1, NULL), (2, 1), (3, 2)",
        "CREATE TABLE listing (id INTEGER PRIMARY KEY, sort_order INT UNIQUE)",
        "INSERT INTO listing VALUES (1, 10), (2, 20)");
    wrapped.assertUndone(
        "category",
        "INSERT INTO category VALUES (10, 1), (2, 10)"
            + chooseSql(" ON CONFLICT (id) DO UPDATE SET", " ON DUPLICATE KEY UPDATE")
            + " parent_id = 10");
    if (engine != Engine.POSTGRESQL) {
      wrapped.assertUndone("listing", "REPLACE INTO listing VALUES (1, 20), (2, 10)");
    }
  }

  @Test
  void upsertFindsConflictOnTruncatedCurrentTime() throws SQLException {
    String day = chooseSql("date(CURRENT_TIMESTAMP)", "date_trunc('day', now())", "DATE(NOW())");
    String insert = "INSERT INTO visit (day, total) VALUES (" + day + ", 1)";
    database.execute(
        "CREATE TABLE visit (" + getGeneratedKeyDefinition() + ", day DATE UNIQUE, total INT)",
        insert);
    wrapped.assertUndone(
        "visit",
        insert
            + chooseSql(" ON CONFLICT (day) DO UPDATE SET", " ON DUPLICATE KEY UPDATE")
            + " total = 2");
  }

  @Test
  void mergeIsUndoneWithDriverSavepoints() throws Exception {
    assumeTrue(engine == Engine.POSTGRESQL, "Only PostgreSQL has MERGE");
    for (String options : List.of("&autosave=always", "&autosave=always&cleanupSavepoints=true")) {
      try (WrappedDatabase saving = WrappedDatabase.createWithUrlOptions(engine, options)) {
        saving.getDatabase().execute("CREATE TABLE seat (id INT PRIMARY KEY)");
        saving.assertUndone(
            "seat",
            "MERGE INTO seat USING (SELECT 1 AS n) proposed ON id = n WHEN NOT MATCHED THEN INSERT VALUES (n)");
      }
    }
  }

  private List<KeyDefinition> listKeyDefinitions() {
    String index = "CREATE UNIQUE INDEX #_code ON # ";
    List<KeyDefinition> keys = new ArrayList<>();
    keys.add(new KeyDefinition("VARCHAR(3)", LETTERS, false, index + "(code)"));
    keys.add(new KeyDefinition("VARCHAR(3)", LETTERS, false, index + "(code, tenant)"));
    if (engine.isMysqlFamily()) {
      keys.add(
          new KeyDefinition(
              "DOUBLE(4, 1)",
              List.of("1", "2", "3", "4", "1.01", "5.04", "6"),
              true,
              index + "(code)"));
      keys.add(
          new KeyDefinition(
              "VARCHAR(3)",
              SPELLINGS,
              true,
              index
                  + "(code); CREATE TRIGGER #_trim BEFORE INSERT ON # FOR EACH ROW SET NEW.code = TRIM(NEW.code)"));
    } else {
      keys.add(
          new KeyDefinition(
              "VARCHAR(3)",
              SPELLINGS,
              false,
              index + (engine == Engine.SQLITE ? "(code COLLATE NOCASE)" : "(lower(code))")));
      keys.add(
          new KeyDefinition(
              "INT",
              List.of(
                  "1", "2", "3", "4", "5", chooseSql("'1'", "1", ""), chooseSql("'2'", "2", "")),
              false,
              index + "(code) WHERE code < 4"));
    }
    return keys;
  }

  private void checkTable(int seed, KeyDefinition key, boolean hasCounter) throws SQLException {
    String table = "item_" + seed;
    String id =
        hasCounter
            ? getGeneratedKeyDefinition()
                .replace("ALWAYS", "BY DEFAULT")
                .replace("IDENTITY", "IDENTITY (START 1000)")
            : "id INT PRIMARY KEY";
    database.execute(
        "CREATE TABLE %s (%s, code %s, tenant INT NOT NULL DEFAULT 0, amount INT)"
            .formatted(table, id, key.type));
    database.execute(key.statements.replace("#", table).split("; ", -1));
    for (int index = 0; index < 4; index++) {
      database.execute(
          "INSERT INTO %s VALUES (%d, %s, 0, 1)"
              .formatted(table, index == 3 ? 6 : index + 1, key.codes.get(index)));
    }
    if (hasCounter && engine.isMysqlFamily()) {
      database.execute(
          "UPDATE " + table + " SET id = 0 WHERE id = 6",
          "ALTER TABLE " + table + " AUTO_INCREMENT = 1000");
    }
    StatementComparison comparison =
        new StatementComparison(
            wrapped,
            List.of(table),
            List.of(),
            List.of("SELECT CASE WHEN id < 1000 THEN id END, code, amount FROM " + table));
    Random random = new Random(seed);
    for (int index = 0; index < STATEMENT_COUNT_PER_TABLE; index++) {
      String sql = generateStatement(random, key, hasCounter).replace("#", table);
      if (sql.contains("LIMIT 1")) {
        comparison.assertUndone(sql);
      } else {
        comparison.assertEquivalent(
            sql,
            key.mayBeRefused
                || (sql.startsWith("REPLACE") && key.statements.contains("tenant"))
                || sql.contains("count(*)"));
      }
    }
  }

  private String generateStatement(Random random, KeyDefinition key, boolean hasCounter) {
    boolean hasId = !hasCounter || random.nextInt(3) == 0;
    List<String> ids = new ArrayList<>(List.of("1", "2", "3", "4", "5", "7"));
    if (hasCounter && engine.isMysqlFamily()) {
      ids.addAll(List.of("NULL", "0", "0.0", "'0'"));
    }
    StringJoiner values = new StringJoiner(", ", "VALUES ", "");
    StringJoiner query =
        new StringJoiner(" UNION ALL ", "SELECT * FROM (", ") proposed WHERE 1 = 1");
    for (int rowCount = 1 + random.nextInt(3); rowCount > 0; rowCount--) {
      String id = pickElement(random, ids);
      String code = pickElement(random, key.codes);
      int amount = 1 + random.nextInt(2);
      values.add("(%s%s, %d)".formatted(hasId ? id + ", " : "", code, amount));
      query.add(
          "SELECT %s%s AS new_code, %d AS new_amount"
              .formatted(hasId ? id + " AS new_id, " : "", code, amount));
    }
    String source =
        switch (random.nextInt(6)) {
          case 0 -> query + " ORDER BY " + chooseSql("random()", "RAND()") + " LIMIT 1";
          case 1, 2 -> query.toString();
          default -> values.toString();
        };
    String target = " INTO # (" + (hasId ? "id, " : "") + "code, amount) " + source;
    String conflictTarget =
        engine == Engine.SQLITE ? "" : key.statements.replaceFirst(".* ON # ", "");
    return switch (random.nextInt(8)) {
      case 0 -> "INSERT" + target;
      case 1 -> chooseSql("INSERT" + target + " ON CONFLICT DO NOTHING", "INSERT IGNORE" + target);
      case 2, 3, 4 -> engine == Engine.POSTGRESQL ? generateMerge(random) : "REPLACE" + target;
      default ->
          "INSERT"
              + target
              + chooseSql(
                  " ON CONFLICT " + conflictTarget + " DO UPDATE SET amount = excluded.amount",
                  " ON DUPLICATE KEY UPDATE amount = VALUES(amount)"
                      + (random.nextBoolean() ? ", id = LAST_INSERT_ID(id)" : ""));
    };
  }

  private static String generateMerge(Random random) {
    return "MERGE INTO # USING (%s) proposed (new_id) ON id = new_id WHEN MATCHED THEN %s WHEN NOT MATCHED THEN INSERT (id) VALUES (new_id)"
        .formatted(
            pickElement(
                random,
                List.of("VALUES (1), (4)", "VALUES (4), (5)", "SELECT count(*) + 1 FROM #")),
            pickElement(
                random, List.of("DELETE", "UPDATE SET amount = 1", "UPDATE SET amount = 2")));
  }

  private static String pickElement(Random random, List<String> elements) {
    return elements.get(random.nextInt(elements.size()));
  }
}
