package dev.quorate.jdbc.servers;

import static dev.quorate.jdbc.servers.RandomSchema.pickElement;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.StringJoiner;
import java.util.stream.Stream;

/**
 * Three random tables, each of which references the one before it, and a view. Keys, indexes,
 * collations and foreign keys vary. Every column has few values, so that they recur.
 */
public record ReadSchema(boolean hasTextIds, List<String> definitions) {
  public static final List<String> TABLES = List.of("table_0", "table_1", "table_2");

  private static final List<String> INDEXES =
      List.of(
          "category", "code", "parent_id", "category, code", "parent_id, category", "amount, code");

  public static ReadSchema generate(Engine engine, Random random) {
    String textType = pickElement(listTextTypes(engine), random);
    boolean hasTextIds = random.nextInt(3) == 0;
    String idType = hasTextIds ? textType : "INT";
    List<String> definitions = new ArrayList<>();
    if (engine == Engine.POSTGRESQL) {
      definitions.add("CREATE EXTENSION IF NOT EXISTS citext SCHEMA public");
    }
    for (int index = 0; index < TABLES.size(); index++) {
      String table = TABLES.get(index);
      boolean requiresParent = random.nextBoolean();
      // MySQL compares two collations of one character set only if one of them is binary.
      String codeType =
          random.nextInt(3) > 0
              ? textType
              : engine.isMysqlFamily() ? textType.replaceFirst("_.*", "_bin") : "TEXT";
      StringJoiner elements = new StringJoiner(", ", "CREATE TABLE " + table + " (", ")");
      // A unique column that can be NULL is no key.
      boolean isKeyless = index == TABLES.size() - 1 && random.nextInt(3) == 0;
      elements.add("id " + idType + (isKeyless ? "" : " NOT NULL"));
      elements.add("parent_id " + idType + (requiresParent ? " NOT NULL" : ""));
      elements.add("category INT, code " + codeType + ", amount INT NOT NULL, tenant INT NOT NULL");
      elements.add(
          isKeyless
              ? "UNIQUE (id)"
              : random.nextInt(3) == 0
                  ? "PRIMARY KEY (tenant, id), UNIQUE (id)"
                  : "PRIMARY KEY (id)");
      if (random.nextBoolean()) {
        elements.add(pickElement(List.of("UNIQUE (code)", "UNIQUE (category, code)"), random));
      }
      if (index > 0 && random.nextInt(4) > 0) {
        elements.add(
            "FOREIGN KEY (parent_id) REFERENCES %s (id) ON DELETE %s"
                .formatted(
                    TABLES.get(index - 1),
                    pickElement(
                        List.of(
                            "RESTRICT",
                            "CASCADE",
                            requiresParent || isKeyless ? "RESTRICT" : "SET NULL"),
                        random)));
      }
      definitions.add(elements.toString());
      for (String columns : INDEXES) {
        if (random.nextInt(3) == 0) {
          definitions.add(
              "CREATE INDEX index_%d ON %s (%s)".formatted(definitions.size(), table, columns));
        }
      }
    }
    definitions.add(
        "CREATE VIEW filtered AS SELECT * FROM table_1 WHERE amount IN (SELECT amount FROM table_0)");
    return new ReadSchema(hasTextIds, definitions);
  }

  public void createTables(ScratchDatabase database) throws SQLException {
    database.execute(definitions.toArray(String[]::new));
  }

  public static List<List<String>> readRows(ScratchDatabase database) throws SQLException {
    List<List<String>> rows = new ArrayList<>();
    for (String table : TABLES) {
      rows.add(SqlCall.of("SELECT * FROM " + table).execute(database.getConnection()));
    }
    return rows;
  }

  @Override
  public String toString() {
    return String.join(";\n", definitions);
  }

  private static List<String> listTextTypes(Engine engine) {
    if (!engine.isMysqlFamily()) {
      return engine == Engine.SQLITE
          ? List.of("TEXT", "TEXT COLLATE NOCASE", "TEXT COLLATE RTRIM")
          : List.of("VARCHAR(8)", "CHAR(4)", "citext");
    }
    return Stream.of(
            "utf8mb4_general_ci",
            "utf8mb4_czech_ci",
            "utf8mb4_bin",
            "latin1_swedish_ci",
            engine.isMysql() ? "utf8mb4_0900_ai_ci" : "utf8mb4_uca1400_ai_ci",
            engine.isMysql() ? "utf8mb4_0900_as_cs" : "utf8mb4_unicode_nopad_ci")
        .map(collation -> "VARCHAR(8) COLLATE " + collation)
        .toList();
  }
}
