package dev.quorate.jdbc.servers;

import static dev.quorate.jdbc.servers.RandomSchema.pickElement;

import dev.quorate.jdbc.servers.RandomSchema.Table;
import java.util.List;
import java.util.Random;
import java.util.StringJoiner;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Generates writes that touch only the ids and unique values of one partition, so that different
 * partitions commute. A write may violate a constraint.
 */
public final class WriteGenerator {
  private static final int ID_COUNT = 8;
  private static final int DEPOT_COUNT = 3;
  private static final List<String> CODE_LETTERS = List.of("a", "A", "b", "B", "c", "d", "e", "f");

  private final Engine engine;
  private final RandomSchema schema;
  private final int firstId;
  private final Random random;

  public WriteGenerator(Engine engine, RandomSchema schema, int partition, Random random) {
    this.engine = engine;
    this.schema = schema;
    this.firstId = 1 + partition * ID_COUNT;
    this.random = random;
  }

  /** Returns inserts that fill about half of the partition. */
  public List<SqlWrite> generateInitialRows() {
    return schema.tables().stream()
        .flatMap(
            table ->
                Stream.generate(() -> SqlWrite.createSingle(formatInsert(table, 1)))
                    .limit(ID_COUNT))
        .toList();
  }

  public SqlWrite generateWrite() {
    Table table = pickElement(schema.tables(), random);
    String update = "UPDATE " + table.name() + " SET " + formatAssignments(table) + " WHERE ";
    String delete = "DELETE FROM " + table.name() + " WHERE ";
    SqlWrite write =
        switch (random.nextInt(12)) {
          case 0, 1 -> SqlWrite.createSingle(formatInsert(table, random.nextInt(1, 4)));
          case 2 -> SqlWrite.createSingle(formatInsertSkippingDuplicates(table));
          case 3 -> SqlWrite.createSingle(formatUpsert(table));
          case 4, 5 -> createKeyedWrite(update, 1);
          case 6 -> createKeyedWrite(update, 3);
          case 7, 8 -> SqlWrite.createSingle(update + formatPredicate(table));
          case 9 -> SqlWrite.createSingle(formatJoinedUpdate(table));
          case 10 -> createKeyedWrite(delete, random.nextInt(1, 3));
          default -> SqlWrite.createSingle(delete + formatPredicate(table));
        };
    return new SqlWrite(write.sql(), write.parameterLists(), random.nextInt(10) == 0);
  }

  private SqlWrite createKeyedWrite(String prefix, int batchSize) {
    return new SqlWrite(
        prefix + "id = ?",
        Stream.generate(() -> List.of(pickId())).limit(batchSize).toList(),
        false);
  }

  private String formatInsert(Table table, int rowCount) {
    StringJoiner columns = new StringJoiner(", ").add("id, quantity, depot, parent_id, code");
    IntStream.range(0, table.types().size()).forEach(index -> columns.add("value_" + index));
    StringJoiner rows = new StringJoiner(", ");
    for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
      StringJoiner values = new StringJoiner(", ", "(", ")");
      values.add(pickId() + ", " + random.nextInt(100) + ", " + random.nextInt(DEPOT_COUNT));
      values.add(pickParentId()).add(pickCode());
      values.add(pickElement(table.types().get(0).values(), random));
      table.types().stream().skip(1).forEach(type -> values.add(pickValue(type)));
      rows.add(values.toString());
    }
    return "INSERT INTO " + table.name() + " (" + columns + ") VALUES " + rows;
  }

  private String formatInsertSkippingDuplicates(Table table) {
    String insert = formatInsert(table, 2);
    return engine.isMysqlFamily()
        ? insert.replaceFirst("INSERT", "INSERT IGNORE")
        : insert + " ON CONFLICT DO NOTHING";
  }

  private String formatUpsert(Table table) {
    return formatInsert(table, random.nextInt(1, 3))
        + (engine.isMysqlFamily()
            ? " ON DUPLICATE KEY UPDATE quantity = quantity + VALUES(quantity)"
            : " ON CONFLICT (id) DO UPDATE SET quantity = %s.quantity + excluded.quantity"
                .formatted(table.name()));
  }

  private String formatAssignments(Table table) {
    int typeIndex = random.nextInt(table.hasCompositeKey() ? 1 : 0, table.types().size());
    String typedAssignment = "value_" + typeIndex + " = " + pickValue(table.types().get(typeIndex));
    return switch (random.nextInt(6)) {
      case 0 -> "quantity = quantity - " + random.nextInt(3);
      case 1 -> "depot = " + random.nextInt(DEPOT_COUNT) + ", quantity = quantity + 1";
      case 2 -> "code = " + pickCode();
      case 3 -> "parent_id = " + pickParentId() + ", " + typedAssignment;
      default -> typedAssignment;
    };
  }

  private String formatPredicate(Table table) {
    String partition = formatPartitionPredicate("id");
    return switch (random.nextInt(5)) {
      case 0 -> partition + " AND depot = " + random.nextInt(DEPOT_COUNT);
      case 1 -> "id IN (" + pickId() + ", " + pickId() + ")";
      case 2 -> "code = " + pickCode() + " OR id = " + pickId();
      case 3 ->
          partition + " AND id IN (SELECT id FROM " + pickOtherTable(table) + " WHERE depot = 1)";
      default ->
          engine.isMysqlFamily()
              ? partition + " ORDER BY id DESC LIMIT 2"
              : "id IN (SELECT id FROM %s WHERE %s ORDER BY id DESC LIMIT 2)"
                  .formatted(table.name(), partition);
    };
  }

  private String formatJoinedUpdate(Table table) {
    String template =
        engine.isMysqlFamily()
            ? "UPDATE %s t JOIN %s s ON s.id = t.id SET t.quantity = s.quantity + 1 WHERE %s"
            : "UPDATE %s AS t SET quantity = s.quantity + 1 FROM %s AS s WHERE s.id = t.id AND %s";
    return template.formatted(
        table.name(), pickOtherTable(table), formatPartitionPredicate("t.id"));
  }

  private String formatPartitionPredicate(String column) {
    return column + " BETWEEN " + firstId + " AND " + (firstId + ID_COUNT - 1);
  }

  private String pickOtherTable(Table table) {
    return pickElement(schema.tables().stream().filter(t -> !t.equals(table)).toList(), random)
        .name();
  }

  private int pickId() {
    return firstId + random.nextInt(ID_COUNT);
  }

  private String pickParentId() {
    return random.nextInt(3) == 0 ? "NULL" : Integer.toString(pickId());
  }

  private String pickCode() {
    return random.nextInt(3) == 0
        ? "NULL"
        : "'" + pickElement(CODE_LETTERS, random) + firstId + "'";
  }

  private String pickValue(ColumnType type) {
    return random.nextInt(5) == 0 ? "NULL" : pickElement(type.values(), random);
  }
}
