package dev.quorate.jdbc.internal.capture;

import dev.quorate.jdbc.internal.capture.ProposedRow.Source;
import dev.quorate.jdbc.internal.catalog.ColumnList;
import dev.quorate.jdbc.internal.catalog.Table;
import dev.quorate.jdbc.internal.catalog.Tuple;
import dev.quorate.jdbc.internal.dialect.Column.Trait;
import dev.quorate.jdbc.internal.dialect.Dialect;
import dev.quorate.jdbc.internal.dialect.SqlTemplate;
import dev.quorate.jdbc.internal.session.Session;
import dev.quorate.jdbc.internal.session.SqlBuilder;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Finds the rows that proposed rows conflict with, on any unique key of a table. */
final class ConflictFinder {
  /** SQLite limits the depth of an expression, and so the length of a chain of ORs, to 1,000. */
  private static final int MAX_ROW_COUNT_PER_QUERY = 100;

  private final Table table;
  private final Dialect dialect;
  private final List<ColumnList> uniqueKeys = new ArrayList<>();

  /** The columns that each indexed expression names, by the index of its hidden column. */
  private final Map<Integer, List<Integer>> expressionInputs = new HashMap<>();

  ConflictFinder(Table table, Dialect dialect) {
    this.table = table;
    this.dialect = dialect;
    if (table.hasKey()) {
      uniqueKeys.add(table.getKey());
    }
    table.getMetadata().uniqueKeys().forEach(key -> uniqueKeys.add(table.createColumnList(key)));
    for (int columnIndex = 0; columnIndex < table.getColumnCount(); columnIndex++) {
      String expression = table.getColumn(columnIndex).expression();
      if (expression != null) {
        expressionInputs.put(columnIndex, findInputs(expression));
      }
    }
  }

  /** Splits {@code rows} into as many as one query can look up. */
  static <T> List<List<T>> splitRows(List<T> rows) {
    return IntStream.iterate(
            0, start -> start < rows.size(), start -> start + MAX_ROW_COUNT_PER_QUERY)
        .mapToObj(
            start -> rows.subList(start, Math.min(rows.size(), start + MAX_ROW_COUNT_PER_QUERY)))
        .toList();
  }

  List<ColumnList> getUniqueKeys() {
    return uniqueKeys;
  }

  /** Returns whether a lookup uses the proposed value of a column. */
  boolean isKeyColumn(int columnIndex) {
    return (!table.hasKey() && table.findComparison(columnIndex) != null)
        || uniqueKeys.stream().anyMatch(key -> key.contains(columnIndex))
        || expressionInputs.values().stream().anyMatch(inputs -> inputs.contains(columnIndex));
  }

  /** Returns the rows that agree with one of {@code rows} on the known part of a unique key. */
  List<Tuple> findConflicts(Session session, List<ProposedRow> rows, String lockingClause)
      throws SQLException {
    return findMatches(session, rows, uniqueKeys, false, lockingClause);
  }

  /** Locks the rows that agree with one of {@code rows} on all columns of one of {@code keys}. */
  List<Tuple> lockCompleteMatches(Session session, List<ProposedRow> rows, List<ColumnList> keys)
      throws SQLException {
    return findMatches(session, rows, keys, true, dialect.getLockingClause(null));
  }

  /**
   * Returns alternatives, each with a leading OR, that hold only for rows which {@link
   * #findConflicts} would return.
   *
   * @param hasOtherTables whether the unqualified names of an indexed expression may be ambiguous
   */
  SqlBuilder composeAlternatives(List<ProposedRow> rows, String qualifier, boolean hasOtherTables)
      throws SQLException {
    List<ColumnList> keys =
        uniqueKeys.stream()
            .filter(
                key ->
                    !hasOtherTables || key.streamIndexes().noneMatch(expressionInputs::containsKey))
            .toList();
    SqlBuilder alternatives = new SqlBuilder("");
    for (List<ProposedRow> chunk : splitRows(rows)) {
      alternatives.appendText(" OR (1 = 0");
      for (ProposedRow row : chunk) {
        appendAlternatives(alternatives, row, keys, qualifier);
      }
      alternatives.appendText(")");
    }
    return alternatives;
  }

  /** Returns those of {@code keys} whose columns are all constants of {@code row}. */
  static List<ColumnList> selectKnownKeys(ProposedRow row, List<ColumnList> keys)
      throws SQLException {
    List<ColumnList> knownKeys = new ArrayList<>();
    for (ColumnList key : keys) {
      boolean isKnown = true;
      for (int position = 0; position < key.size(); position++) {
        isKnown &= row.findSource(key.getIndex(position)) == Source.CONSTANT;
      }
      if (isKnown) {
        knownKeys.add(key);
      }
    }
    return knownKeys;
  }

  private List<Tuple> findMatches(
      Session session,
      List<ProposedRow> rows,
      List<ColumnList> keys,
      boolean needsWholeKey,
      String lockingClause)
      throws SQLException {
    Set<Tuple> images = new LinkedHashSet<>();
    for (List<ProposedRow> chunk : splitRows(rows)) {
      SqlBuilder query = new SqlBuilder(table.getImageQueryPrefix()).appendText("1 = 0");
      for (ProposedRow row : chunk) {
        appendAlternatives(query, row, needsWholeKey ? selectKnownKeys(row, keys) : keys, "");
      }
      images.addAll(
          session.executeSelect(
              query.appendText(lockingClause), table.getImageFormat()::readImages));
    }
    return List.copyOf(images);
  }

  /** Returns whether each of {@code rows} has a conflict, as it must once it has been upserted. */
  boolean areAllPresent(Session session, List<ProposedRow> rows) throws SQLException {
    for (List<ProposedRow> chunk : splitRows(rows)) {
      SqlBuilder query = new SqlBuilder("SELECT 1 = 1");
      for (ProposedRow row : chunk) {
        query.appendText(" AND EXISTS (SELECT 1 FROM " + table.getSqlName() + " WHERE 1 = 0");
        appendAlternatives(query, row, uniqueKeys, "");
        query.appendText(dialect.getLockingClause(null) + ")");
      }
      if (!session.executeSelect(query, result -> result.next() && result.getBoolean(1))) {
        return false;
      }
    }
    return true;
  }

  /** Returns a unique key on which a lookup could miss a conflict of {@code row}, or null. */
  @Nullable ColumnList findUnknownKey(ProposedRow row) throws SQLException {
    for (ColumnList key : uniqueKeys) {
      if (listSources(row, key).contains(Source.UNKNOWN)) {
        return key;
      }
    }
    return null;
  }

  private void appendAlternatives(
      SqlBuilder query, ProposedRow row, List<ColumnList> keys, String qualifier)
      throws SQLException {
    for (ColumnList key : keys) {
      List<Source> sources = listSources(row, key);
      String separator = " OR ";
      for (int position = 0; position < sources.size(); position++) {
        if (sources.get(position) == Source.CONSTANT) {
          int columnIndex = key.getIndex(position);
          query.appendText(
              separator + (expressionInputs.containsKey(columnIndex) ? "" : qualifier));
          appendComparison(query, row, columnIndex);
          separator = " AND ";
        }
      }
    }
  }

  /** Returns nothing if {@code row} cannot conflict on {@code key}. */
  private List<Source> listSources(ProposedRow row, ColumnList key) throws SQLException {
    List<Source> sources = new ArrayList<>();
    for (int position = 0; position < key.size(); position++) {
      Source source = findSource(row, key.getIndex(position));
      boolean isNullEqual = key.getColumn(position).hasTrait(Trait.NULLS_NOT_DISTINCT);
      if (source == Source.AUTO_INCREMENT || (source == Source.NULL && !isNullEqual)) {
        return List.of();
      }
      sources.add(source == Source.NULL ? Source.UNKNOWN : source);
    }
    return List.copyOf(sources);
  }

  private Source findSource(ProposedRow row, int columnIndex) throws SQLException {
    List<Integer> inputs = expressionInputs.get(columnIndex);
    if (inputs == null) {
      return row.findSource(columnIndex);
    }
    boolean isConstant = !inputs.isEmpty();
    for (int inputIndex : inputs) {
      isConstant &= row.findSource(inputIndex) == Source.CONSTANT;
    }
    return isConstant ? Source.CONSTANT : Source.UNKNOWN;
  }

  private void appendComparison(SqlBuilder query, ProposedRow row, int columnIndex)
      throws SQLException {
    String columnSql = table.getImageFormat().getColumnSql(columnIndex);
    List<Integer> inputs = expressionInputs.get(columnIndex);
    query.appendText(columnSql + " = ");
    if (inputs == null) {
      row.appendValue(query, columnIndex);
      return;
    }
    SqlBuilder value = new SqlBuilder("(SELECT " + columnSql);
    String separator = " FROM (SELECT ";
    for (int inputIndex : inputs) {
      row.appendValue(value.appendText(separator), inputIndex);
      value.appendText(" AS " + table.getImageFormat().getColumnSql(inputIndex));
      separator = ", ";
    }
    value.appendText(") AS quorate_row)");
    query.appendSql(value);
    SqlTemplate filter = dialect.findIndexFilter(table.getColumn(columnIndex).name());
    if (filter != null) {
      SqlBuilder input = new SqlBuilder("");
      row.appendValue(input, inputs.get(0));
      query.appendText(" AND " + filter.formatSql(input.getText())).addBindings(input);
    }
  }

  private List<Integer> findInputs(String expression) {
    return IntStream.range(0, table.getColumnCount())
        .filter(index -> table.getColumn(index).expression() == null)
        .filter(
            index ->
                Pattern.compile(
                        "(?i)(?<![\\w$])"
                            + Pattern.quote(table.getColumn(index).name())
                            + "(?![\\w$(])")
                    .matcher(expression)
                    .find())
        .boxed()
        .toList();
  }
}
