package dev.quorate.jdbc.servers;

import static dev.quorate.jdbc.servers.ReadSchema.TABLES;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.StringJoiner;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Generates deterministic queries and writes on a {@link ReadSchema}. */
public final class StatementGenerator {
  private static final List<String> TEXTS = List.of("e", "E", "é", "e ", "ch", "z");
  private static final List<String> COLUMNS =
      List.of("id", "id", "id", "parent_id", "parent_id", "category", "code", "tenant", "amount");

  private final Engine engine;
  private final ReadSchema schema;
  private final Random random;

  /** The text is generated out of order, so it names a value by its index, as {@code ?0}. */
  private final List<Object> values = new ArrayList<>();

  /** The sources that are joined by their id, so that an order need not mention them. */
  private final Set<Source> determinedSources = new HashSet<>();

  private int aliasCount;
  private int maxRowCount;

  private record Source(int tableIndex, String alias) {
    @Override
    public String toString() {
      return TABLES.get(tableIndex) + " " + alias;
    }
  }

  public StatementGenerator(Engine engine, ReadSchema schema, Random random) {
    this.engine = engine;
    this.schema = schema;
    this.random = random;
  }

  public SqlCall generateQuery() {
    return createCall(
        () ->
            switch (random.nextInt(16)) {
              case 0 ->
                  formatSubquery("amount", List.of())
                      + " UNION ALL "
                      + formatSubquery("amount", List.of());
              case 1 ->
                  "SELECT sum(amount) FROM (" + formatSubquery("amount", List.of()) + ") derived";
              case 2 ->
                  "WITH chosen AS (%s) SELECT t.amount FROM chosen JOIN %s t ON t.id = chosen.id WHERE %s"
                      .formatted(
                          formatSubquery("id", List.of()),
                          pickElement(TABLES),
                          formatPredicate("t"));
              case 3 -> "SELECT v.amount FROM filtered v WHERE " + formatPredicate("v");
              case 4, 5, 6, 7 -> formatFetchQuery();
              default -> formatJoinQuery();
            });
  }

  public SqlCall generateLockingRead() {
    return createCall(
        () ->
            switch (random.nextInt(6)) {
              case 0 ->
                  "SELECT v.amount FROM filtered v WHERE " + formatPredicate("v") + " FOR UPDATE";
              case 1 ->
                  "SELECT sum(amount) FROM ("
                      + formatSubquery("amount", List.of())
                      + " FOR UPDATE) locked";
              default -> formatSubquery("amount", List.of()) + " FOR UPDATE";
            });
  }

  /** Gives the tables of all {@code databases} the same rows. */
  public void insertRows(ScratchDatabase... databases) throws SQLException {
    for (String table : TABLES) {
      for (int attempt = 0; attempt < 8; attempt++) {
        SqlCall insert = createCall(() -> formatInsert(table));
        for (ScratchDatabase database : databases) {
          insert.executeUnlessViolating(database.getConnection());
        }
      }
    }
  }

  /** Generates a write that copies values, or may match a row without changing it. */
  public SqlCall generateOtherWrite() {
    int tableIndex = random.nextInt(TABLES.size());
    Source target = new Source(tableIndex, TABLES.get(tableIndex));
    Source other = new Source((tableIndex + random.nextInt(1, 3)) % TABLES.size(), "other");
    String table = target.alias;
    // An upsert needs a key, which the last table may lack.
    String keyedTable = TABLES.get(tableIndex % 2);
    return createCall(
        () ->
            switch (random.nextInt(5)) {
              case 0 ->
                  "UPDATE %s SET amount = 1 + (SELECT count(*) FROM %s WHERE %s) WHERE %s"
                      .formatted(
                          table, other, formatJoinCondition(target, other), formatPredicate(table));
              case 1 ->
                  (engine.isMysqlFamily()
                          ? "UPDATE %1$s, %2$s SET %1$s.amount = other.amount WHERE other.id = %1$s.parent_id AND %3$s"
                          : "UPDATE %1$s SET amount = other.amount FROM %2$s WHERE other.id = %1$s.parent_id AND %3$s")
                      .formatted(
                          table, other, formatPredicate(pickElement(List.of(table, other.alias))));
              case 2 ->
                  "INSERT INTO %s SELECT * FROM %s WHERE %s"
                      .formatted(table, other, formatPredicate(other.alias));
              case 3 ->
                  formatInsert(keyedTable)
                      + (engine.isMysqlFamily()
                          ? " ON DUPLICATE KEY UPDATE"
                          : " ON CONFLICT (id) DO UPDATE SET")
                      + " amount = %s.amount %% 3 + 1".formatted(keyedTable);
              default ->
                  "UPDATE %s SET amount = %s WHERE %s"
                      .formatted(table, formatValue("amount"), formatWritePredicate(tableIndex));
            });
  }

  /** Generates an update by a unique key that also tests another column. */
  public SqlCall generateGuardedWrite(String table) {
    return createCall(
        () ->
            "UPDATE %s SET amount = amount %% 3 + 1 WHERE %1$s.id = %s AND amount = %s"
                .formatted(table, formatValue("id"), formatValue("amount")));
  }

  /** Generates a write that changes every row that it matches. */
  public SqlCall generateWrite() {
    int tableIndex = random.nextInt(TABLES.size());
    String table = TABLES.get(tableIndex);
    // The key of a referenced table cannot be updated, and it may include the tenant.
    String column =
        pickElement(
            List.of(
                "category",
                "code",
                "parent_id",
                tableIndex == TABLES.size() - 1 ? "tenant" : "code"));
    return createCall(
        () ->
            switch (random.nextInt(10)) {
              case 0, 1, 2 -> formatInsert(table);
              case 3 ->
                  engine.isMysqlFamily()
                      ? formatInsert(table).replaceFirst("INSERT", "INSERT IGNORE")
                      : formatInsert(table) + " ON CONFLICT DO NOTHING";
              case 4 ->
                  "DELETE FROM %s WHERE %s".formatted(table, formatWritePredicate(tableIndex));
              case 5, 6 ->
                  "UPDATE %s SET amount = amount %% 3 + 1 WHERE %s"
                      .formatted(table, formatWritePredicate(tableIndex));
              default ->
                  "UPDATE %s SET %s = %s, amount = amount %% 3 + 1 WHERE %s"
                      .formatted(
                          table,
                          column,
                          !column.equals("tenant") && random.nextInt(6) == 0
                              ? "NULL"
                              : formatValue(column),
                          formatWritePredicate(tableIndex));
            });
  }

  private SqlCall createCall(Supplier<String> template) {
    values.clear();
    determinedSources.clear();
    aliasCount = 0;
    maxRowCount = Integer.MAX_VALUE;
    List<Object> parameters = new ArrayList<>();
    String sql =
        Pattern.compile("\\?(\\d+)")
            .matcher(template.get())
            .replaceAll(
                match -> {
                  parameters.add(values.get(Integer.parseInt(match.group(1))));
                  return "?";
                });
    return new SqlCall(sql, parameters, maxRowCount);
  }

  private String formatInsert(String table) {
    List<String> columns = COLUMNS.stream().distinct().toList();
    return "INSERT INTO %s (%s) VALUES (%s)"
        .formatted(
            table,
            String.join(", ", columns),
            columns.stream().map(this::formatValue).collect(Collectors.joining(", ")));
  }

  /** MySQL does not let a subquery read the written table. */
  private String formatWritePredicate(int tableIndex) {
    String table = TABLES.get(tableIndex);
    Source other = new Source((tableIndex + random.nextInt(1, 3)) % TABLES.size(), "other");
    return formatPredicate(table)
        + (random.nextInt(5) > 0
            ? ""
            : " AND %sEXISTS (SELECT 1 FROM %s WHERE %s)"
                .formatted(
                    pickElement(List.of("", "NOT ")),
                    other,
                    formatJoinCondition(new Source(tableIndex, table), other)));
  }

  private String formatJoinQuery() {
    List<Source> sources = new ArrayList<>();
    String from = formatJoins(sources, random.nextInt(4));
    String where =
        formatPredicate((random.nextInt(4) > 0 ? sources.get(0) : pickElement(sources)).alias);
    where +=
        switch (random.nextInt(12)) {
          case 0, 1 -> " AND " + formatPredicate(pickElement(sources).alias);
          case 2 -> " AND NOT EXISTS (" + formatSubquery("id", sources) + ")";
          case 3 -> " OR " + formatPredicate(pickElement(sources).alias);
          default -> "";
        };
    String clauses = " FROM " + from + " WHERE " + where;
    if (random.nextInt(8) == 0) {
      String group = sources.get(0).alias + ".id";
      String aggregates = "count(*), sum(" + pickElement(sources).alias + ".amount)";
      return random.nextBoolean()
          ? "SELECT " + aggregates + clauses
          : "SELECT "
              + group
              + ", "
              + aggregates
              + clauses
              + " GROUP BY "
              + group
              + " HAVING count(*) < 3";
    }
    StringJoiner items = new StringJoiner(", ");
    for (Source source : sources) {
      items.add(
          pickElement(
                  List.of("@.*", "@.id, @.amount", "@.parent_id AS @_parent, @.amount", "@.amount"))
              .replace("@", source.alias));
    }
    if (random.nextInt(6) == 0) {
      items.add("(" + formatSubquery("count(*)", sources) + ")");
    }
    return "SELECT " + items + clauses + (random.nextInt(3) == 0 ? formatOrder(sources) : "");
  }

  /** Starts from several rows, and selects every join column, so that keys come from the result. */
  private String formatFetchQuery() {
    List<Source> sources = new ArrayList<>();
    String from = formatJoins(sources, random.nextInt(1, 3));
    String ids =
        Stream.generate(() -> formatValue("id")).limit(5).collect(Collectors.joining(", "));
    return "SELECT * FROM %s WHERE %s.id IN (%s)".formatted(from, sources.get(0).alias, ids)
        + (random.nextInt(4) == 0 ? " AND " + sources.get(1).alias + ".amount < 3" : "")
        + (random.nextInt(4) > 0 ? formatOrder(sources) : "");
  }

  /** The order is total, so that a limit gives one result. */
  private String formatOrder(List<Source> sources) {
    StringJoiner order = new StringJoiner(", ", " ORDER BY ", "");
    if (random.nextBoolean()) {
      order.add(pickElement(sources).alias + ".amount DESC");
    }
    sources.stream()
        .filter(source -> !determinedSources.contains(source))
        .forEach(source -> order.add(source.alias + ".id"));
    maxRowCount = random.nextInt(3) == 0 ? 1 : Integer.MAX_VALUE;
    return order + pickElement(List.of("", " LIMIT 1", " LIMIT 1 OFFSET 1"));
  }

  private String formatJoins(List<Source> sources, int joinCount) {
    sources.add(createSource());
    StringBuilder from = new StringBuilder(sources.get(0).toString());
    for (int index = 0; index < joinCount; index++) {
      List<Source> joined = new ArrayList<>();
      String operand =
          joinCount > 1 && random.nextInt(5) == 0
              ? "(" + formatJoins(joined, 1) + ")"
              : formatJoins(joined, 0);
      String type = random.nextInt(12) == 0 ? " RIGHT" : pickElement(List.of("", " LEFT", " LEFT"));
      Source right = pickElement(joined);
      String condition = formatJoinCondition(pickElement(sources), right);
      if (condition.startsWith(right.alias + ".id ")
          && joined.size() == 1
          && !type.equals(" RIGHT")) {
        determinedSources.add(right);
      }
      sources.addAll(joined);
      from.append(type).append(" JOIN ").append(operand).append(" ON ").append(condition);
      if (random.nextInt(5) == 0) {
        from.append(" AND ").append(formatPredicate(pickElement(sources).alias));
      }
    }
    return from.toString();
  }

  private String formatJoinCondition(Source left, Source right) {
    String template =
        random.nextInt(5) == 0 || left.tableIndex == right.tableIndex
            ? pickElement(List.of("%s.id = %s.id", "%s.code = %s.code", "%s.category = %s.amount"))
            : right.tableIndex < left.tableIndex ? "%s.id = %s.parent_id" : "%s.parent_id = %s.id";
    return template.formatted(right.alias, left.alias);
  }

  private String formatSubquery(String item, List<Source> outerSources) {
    Source source = createSource();
    return "SELECT %s FROM %s WHERE %s"
        .formatted(
            item,
            source,
            outerSources.isEmpty()
                ? formatPredicate(source.alias)
                : formatJoinCondition(pickElement(outerSources), source));
  }

  private String formatPredicate(String alias) {
    String name = pickElement(COLUMNS);
    String column = alias + "." + name;
    return switch (random.nextInt(24)) {
      case 0, 1, 2 -> formatPredicate(alias) + " AND " + formatPredicate(alias);
      case 3 -> "(" + formatPredicate(alias) + " OR " + formatPredicate(alias) + ")";
      case 4 -> "NOT " + column + " = " + formatValue(name);
      case 5 -> column + " IS NULL";
      // MariaDB 10.11 loses rows by index if the bounds are equal in the connection's collation.
      case 6 ->
          column
              + " BETWEEN "
              + (isText(name) ? "'D'" : formatValue(name))
              + " AND "
              + formatValue(name);
      case 7, 8, 9 -> column + " IN (" + formatValue(name) + ", " + formatValue(name) + ")";
      case 10 ->
          "(%s, %s.tenant) IN ((%s, 1), (%s, 2))"
              .formatted(column, alias, formatValue(name), formatValue(name));
      case 11 -> formatValue(name) + " = " + column;
      case 12 -> column + " = " + formatConvertedValue(name);
      default -> column + " = " + formatValue(name);
    };
  }

  /** Returns a value of another type than that of {@code column}. */
  private String formatConvertedValue(String column) {
    if (engine == Engine.POSTGRESQL) {
      return isText(column)
          ? "ANY(" + addParameter(new String[] {pickElement(TEXTS), pickElement(TEXTS)}) + ")"
          : pickElement(List.of("'01'", "2.0", "ANY(" + addParameter(new int[] {1, 3}) + ")"));
    }
    return isText(column) ? "lower('E')" : pickElement(List.of("'01'", "2.0", "'2.0'", "TRUE"));
  }

  private String formatValue(String column) {
    Object value =
        isText(column)
            ? pickElement(TEXTS)
            : Integer.valueOf(random.nextInt(1, column.endsWith("id") ? 5 : 4));
    if (random.nextBoolean()) {
      return addParameter(value);
    }
    return isText(column) ? "'" + value + "'" : value.toString();
  }

  private boolean isText(String column) {
    return column.equals("code") || (column.endsWith("id") && schema.hasTextIds());
  }

  private String addParameter(Object value) {
    values.add(value);
    return "?" + (values.size() - 1);
  }

  private Source createSource() {
    return new Source(random.nextInt(TABLES.size()), "source_" + aliasCount++);
  }

  private <T> T pickElement(List<T> elements) {
    return RandomSchema.pickElement(elements, random);
  }
}
