package dev.quorate.jdbc.servers;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.StringJoiner;
import java.util.TreeMap;

/**
 * Random tables. Each has the columns {@code id}, {@code quantity}, {@code depot}, {@code code} and
 * {@code parent_id}, and others of random types. Keys, cascades and generated columns vary.
 */
public record RandomSchema(List<Table> tables) {
  private static final List<String> DELETE_ACTIONS = List.of("RESTRICT", "CASCADE", "SET NULL");

  /**
   * One table, whose column {@code value_N} has the type with index N.
   *
   * @param hasCompositeKey whether the primary key is {@code (value_0, id)} and not {@code id}
   */
  public record Table(
      String name, List<ColumnType> types, boolean hasCompositeKey, String definition) {}

  public static RandomSchema generate(Engine engine, List<ColumnType> types, Random random) {
    List<Table> tables = new ArrayList<>();
    int tableCount = random.nextInt(2, 4);
    for (int index = 0; index < tableCount; index++) {
      tables.add(generateTable(engine, index, types, random));
    }
    return new RandomSchema(tables);
  }

  public static <T> T pickElement(List<T> elements, Random random) {
    return elements.get(random.nextInt(elements.size()));
  }

  /** Returns whether {@code sql} selects rows by a range or by a column without an index. */
  public boolean needsScan(String sql) {
    return sql.contains(" BETWEEN ")
        || (sql.contains("WHERE code = ")
            && tables.stream()
                .anyMatch(
                    table ->
                        sql.contains(table.name())
                            && !table.definition().contains("UNIQUE (code)")));
  }

  public void createTables(ScratchDatabase database) throws SQLException {
    for (Table table : tables) {
      database.execute(table.definition());
    }
  }

  public Map<String, List<String>> dumpTables(ScratchDatabase database) throws SQLException {
    Map<String, List<String>> rowsByTable = new TreeMap<>();
    for (Table table : tables) {
      rowsByTable.put(table.name(), database.dumpTable(table.name()));
    }
    return rowsByTable;
  }

  private static Table generateTable(
      Engine engine, int index, List<ColumnType> allTypes, Random random) {
    List<ColumnType> types = new ArrayList<>();
    types.add(pickElement(allTypes.stream().filter(ColumnType::canBeKey).toList(), random));
    for (int count = random.nextInt(1, 5); count > 0; count--) {
      types.add(pickElement(allTypes, random));
    }
    StringJoiner elements = new StringJoiner(", ", "CREATE TABLE table_" + index + " (", ")");
    elements.add("id INTEGER NOT NULL, quantity INT NOT NULL, depot INT, parent_id INT");
    elements.add(
        switch (engine) {
          case SQLITE -> "code TEXT COLLATE NOCASE";
          case POSTGRESQL -> "code citext";
          default -> "code VARCHAR(20)";
        });
    for (int typeIndex = 0; typeIndex < types.size(); typeIndex++) {
      elements.add("value_" + typeIndex + " " + types.get(typeIndex).definition());
    }
    if (random.nextBoolean()) {
      elements.add("total INT GENERATED ALWAYS AS (quantity * 2) STORED");
    }
    boolean hasCompositeKey = random.nextBoolean();
    elements.add(hasCompositeKey ? "PRIMARY KEY (value_0, id), UNIQUE (id)" : "PRIMARY KEY (id)");
    if (random.nextBoolean()) {
      elements.add("UNIQUE (code)");
    }
    if (index > 0 && random.nextInt(3) > 0) {
      elements.add(
          "FOREIGN KEY (parent_id) REFERENCES table_%d (id) ON DELETE %s"
              .formatted(index - 1, pickElement(DELETE_ACTIONS, random)));
    }
    return new Table("table_" + index, types, hasCompositeKey, elements.toString());
  }
}
