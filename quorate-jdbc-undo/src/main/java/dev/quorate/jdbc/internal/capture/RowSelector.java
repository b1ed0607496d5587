package dev.quorate.jdbc.internal.capture;

import dev.quorate.jdbc.internal.catalog.ColumnList;
import dev.quorate.jdbc.internal.catalog.Table;
import dev.quorate.jdbc.internal.catalog.Tuple;
import dev.quorate.jdbc.internal.dialect.Column;
import dev.quorate.jdbc.internal.dialect.Dialect;
import dev.quorate.jdbc.internal.session.Parameters;
import dev.quorate.jdbc.internal.session.Session;
import dev.quorate.jdbc.internal.session.SqlBuilder;
import dev.quorate.jdbc.internal.sql.Operand;
import dev.quorate.jdbc.internal.sql.ParsedStatement.Equality;
import dev.quorate.jdbc.internal.sql.ParsedStatement.RowSelection;
import dev.quorate.jdbc.internal.sql.ParsedStatement.TableReference;
import dev.quorate.jdbc.internal.sql.SqlErrors;
import dev.quorate.jdbc.internal.sql.SqlFragment;
import dev.quorate.jdbc.internal.sql.Volatility;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;

/** Finds the rows of one table that a statement selects, from its parameters or by a query. */
final class RowSelector {
  private static final int MAX_KEY_COMBINATION_COUNT = 10_000;

  private final Table table;
  private final TableReference reference;
  private final RowSelection selection;
  private final SqlFragment selectList;
  private final QueryInspector.SelectionTraits traits;

  /** The quoted columns that hold the key; empty unless {@code reference} is a view. */
  private final List<String> viewKeyColumns;

  /** The values to which WHERE restricts each key column; empty unless it restricts all of them. */
  private final List<List<Operand>> keyOperands = new ArrayList<>();

  private final int keyCount;

  /** {@code selectList} is what the ORDER BY of a query may refer to. */
  RowSelector(
      Table table,
      TableReference reference,
      RowSelection selection,
      SqlFragment selectList,
      List<String> viewKeyColumns,
      QueryInspector.SelectionTraits traits) {
    this.traits = traits;
    this.viewKeyColumns = viewKeyColumns;
    this.table = table;
    this.reference = reference;
    this.selection = selection;
    this.selectList = selectList;
    for (int columnIndex : table.getKey().streamIndexes().toArray()) {
      selection.equalities().stream()
          .filter(equality -> table.findColumn(equality.column().name()) == columnIndex)
          .map(Equality::values)
          .findFirst()
          .ifPresent(keyOperands::add);
    }
    double combinationCount =
        keyOperands.stream().mapToDouble(List::size).reduce(1, (left, right) -> left * right);
    if (!viewKeyColumns.isEmpty()
        || keyOperands.size() < table.getKey().size()
        || combinationCount > MAX_KEY_COMBINATION_COUNT) {
      keyOperands.clear();
    }
    keyCount = (int) combinationCount;
  }

  /** Returns a selector that queries with {@code predicate} instead of the statement's. */
  RowSelector replacePredicate(SqlFragment predicate) {
    return replaceClauses(predicate, selection.orderClause(), selection.limitClause());
  }

  RowSelector replaceClauses(
      SqlFragment predicate, SqlFragment orderClause, SqlFragment limitClause) {
    RowSelection replaced =
        new RowSelection(
            selection.prefix(),
            selection.sources(),
            selection.tables(),
            selection.isJoin(),
            predicate,
            selection.equalities(),
            selection.predicateNames(),
            orderClause,
            limitClause);
    return new RowSelector(table, reference, replaced, selectList, viewKeyColumns, traits);
  }

  /** Returns whether the statement's only source is a table with a key. */
  boolean selectsKeyedTableOnly() {
    return !selection.isJoin() && viewKeyColumns.isEmpty() && table.hasKey();
  }

  QueryInspector.SelectionTraits getTraits() {
    return traits;
  }

  Table getTable() {
    return table;
  }

  /** Returns the text before a column of this table in the statement. */
  String getQualifier() {
    return selection.isJoin() ? reference.qualifierSql() + "." : "";
  }

  /** Returns how the statement names the key's column at {@code position}. */
  String getKeyColumnSql(int position) {
    return getQualifier()
        + (viewKeyColumns.isEmpty()
            ? table.getKey().getColumnSql(position)
            : viewKeyColumns.get(position));
  }

  /** Returns the distinct keys of all rows that can match, or null if only a query can tell. */
  @Nullable List<Tuple> computeKeys(Parameters parameters) throws SQLException {
    if (keyOperands.isEmpty()) {
      return null;
    }
    // The first column varies fastest.
    List<Tuple> keys = new ArrayList<>(keyCount);
    for (int keyIndex = 0; keyIndex < keyCount; keyIndex++) {
      @Nullable Object[] values = new Object[keyOperands.size()];
      for (int position = 0, quotient = keyIndex; position < values.length; position++) {
        List<Operand> operands = keyOperands.get(position);
        Object value = parameters.evaluateOperand(operands.get(quotient % operands.size()));
        values[position] = table.convertValue(table.getKey().getIndex(position), value);
        if (Parameters.UNKNOWN_VALUE.equals(values[position])) {
          return null;
        }
        quotient /= operands.size();
      }
      keys.add(new Tuple(values));
    }
    return keys.size() == 1 ? keys : List.copyOf(new LinkedHashSet<>(keys));
  }

  /** Adds the write locks of {@code keys}, whether or not their rows exist. */
  void addKeyLocks(Capture capture, List<Tuple> keys) {
    for (Tuple key : keys) {
      Tuple image = table.createKeyImage(key);
      table.getLockKeyFormat().addLocks(image, image, capture.getLocks());
    }
  }

  /**
   * Returns whether the predicate fixes a unique key, so that other rows rarely begin to match it.
   */
  boolean namesUniqueKey() {
    Set<String> names = new HashSet<>();
    for (Equality equality : selection.equalities()) {
      int columnIndex = table.findColumn(equality.column().name());
      if (columnIndex >= 0) {
        names.add(table.getColumn(columnIndex).name());
      }
    }
    return !keyOperands.isEmpty()
        || table.getMetadata().uniqueKeys().stream().anyMatch(names::containsAll);
  }

  /** Returns the query for the images of the matching rows, if the statement has no join. */
  SqlBuilder composeImageQuery(Parameters parameters) throws SQLException {
    SqlBuilder query = new SqlBuilder("").appendFragment("", selection.prefix(), parameters);
    return appendClauses(
        query.appendText(" SELECT " + table.getImageFormat().getSelection()), parameters);
  }

  /**
   * Returns the images of the matching rows, without database locks; none if that has side effects.
   */
  List<Tuple> previewRows(Session session, Parameters parameters) throws SQLException {
    return traits.getVolatility() == Volatility.SIDE_EFFECTS
        ? List.of()
        : queryRows(session, parameters, "", "");
  }

  /** Returns the images of the rows that a write matches, and locks them. */
  List<Tuple> lockRows(Capture capture, Parameters parameters) throws SQLException {
    return lockRows(capture, parameters, null);
  }

  /** The query also sets {@code clock}, if it selects the images directly. */
  List<Tuple> lockRows(Capture capture, Parameters parameters, @Nullable UpdateClock clock)
      throws SQLException {
    // Only the keys of a single table can replace a predicate.
    boolean repeatsFilter = selection.isJoin() || !table.hasKey();
    if (traits.getVolatility() == Volatility.SIDE_EFFECTS
        || (repeatsFilter && traits.filter() == Volatility.RANDOM)) {
      throw SqlErrors.createRefusal(
          "a write to "
              + table
              + " that selects its rows with a random value or a side effect, which would be evaluated twice");
    } else if (traits.mayReadSnapshot()) {
      verifyLatestRows(capture, parameters);
    }
    Session session = capture.getSession();
    Dialect dialect = session.getDialect();
    return queryRows(
        session,
        parameters,
        dialect.getLockingClause(selection.isJoin() ? reference.labelSql() : null),
        dialect.getLockingClause(null),
        clock);
  }

  /**
   * Returns the images of the matching rows.
   *
   * @param selectionSuffix the locking clause of the query with the statement's own clauses
   * @param imageSuffix the locking clause of the query by key, which a join needs in addition
   */
  List<Tuple> queryRows(
      Session session, Parameters parameters, String selectionSuffix, String imageSuffix)
      throws SQLException {
    return queryRows(session, parameters, selectionSuffix, imageSuffix, null);
  }

  private List<Tuple> queryRows(
      Session session,
      Parameters parameters,
      String selectionSuffix,
      String imageSuffix,
      @Nullable UpdateClock clock)
      throws SQLException {
    // A write sorts only row references, so it succeeds where a sort of the images would fail.
    boolean sortsKeysOnly =
        session.getDialect().limitsSortedRowSize()
            && table.hasKey()
            && !selection.orderClause().isEmpty()
            && table.getMetadata().columns().stream()
                .anyMatch(column -> column.hasTrait(Column.Trait.EXTERNAL_BUFFER));
    boolean selectsImages =
        !selection.isJoin()
            && !sortsKeysOnly
            && (selectList.isEmpty() || !table.hasKey())
            && viewKeyColumns.isEmpty();
    if (!selectsImages && !table.hasKey()) {
      SqlBuilder join =
          new SqlBuilder("")
              .appendFragment("", selection.prefix(), parameters)
              .appendText(formatKeylessJoinPrefix());
      appendClauses(join, parameters).appendText(selectionSuffix + ") AS quorate_rows");
      return session.executeSelect(join, table.getImageFormat()::readImages);
    }
    ColumnList key = table.getKey();
    SqlBuilder query =
        new SqlBuilder("")
            .appendFragment("", selection.prefix(), parameters)
            .appendText(" SELECT ");
    if (selectsImages) {
      query.appendText(table.getImageFormat().getSelection());
      query.appendText(clock == null ? "" : clock.getSelection());
    } else {
      query.appendFragment("", selectList, parameters);
      for (int position = 0; position < key.size(); position++) {
        String column = getKeyColumnSql(position);
        query.appendText(position == 0 && selectList.isEmpty() ? "" : ", ");
        query.appendText(key.getColumn(position).codec().formatSelection(column));
        query.appendText(" AS quorate_key_" + position);
      }
    }
    appendClauses(query, parameters).appendText(selectionSuffix);
    if (selectsImages) {
      return session.executeSelect(
          query, clock == null ? table.getImageFormat()::readImages : clock::readImages);
    }
    List<Tuple> keys = session.executeSelect(query, this::readKeys);
    List<Tuple> images = table.readRows(session, key, key, keys, imageSuffix);
    return sortsKeysOnly ? sortImages(images, keys) : images;
  }

  /** Returns {@code images} in the order of {@code keys}, which an undo must reverse. */
  private List<Tuple> sortImages(List<Tuple> images, List<Tuple> keys) {
    Map<Tuple, Integer> indexByKey = new HashMap<>();
    keys.forEach(key -> indexByKey.put(key, indexByKey.size()));
    List<Tuple> sorted = new ArrayList<>(images);
    sorted.sort(
        Comparator.comparingInt(
            image -> indexByKey.getOrDefault(table.getKey().selectValues(image), keys.size())));
    return sorted;
  }

  /**
   * A subquery has SQLite's row id only as a further column, which the image's wildcard must omit.
   */
  private String formatKeylessJoinPrefix() {
    String images = table.getImageFormat().getSelection();
    String columns = getQualifier() + "*";
    if (table.getRecordedColumns().size() > table.getStoredColumns().size()) {
      StringJoiner visibleColumns = new StringJoiner(", ");
      for (int index = 0; !table.getColumn(index).hasTrait(Column.Trait.HIDDEN); index++) {
        visibleColumns.add(table.getImageFormat().getColumnSql(index));
      }
      images = visibleColumns + images.substring("*".length());
      columns += ", " + getQualifier() + "_rowid_ AS _rowid_";
    }
    return " SELECT " + images + " FROM (SELECT " + columns;
  }

  private void verifyLatestRows(Capture capture, Parameters parameters) throws SQLException {
    ColumnList identity = table.hasKey() ? table.getKey() : table.getStoredColumns();
    List<String> labels = new ArrayList<>();
    StringJoiner selections = new StringJoiner(", ", " SELECT ", "");
    for (int position = 0; position < identity.size(); position++) {
      labels.add("quorate_key_" + position);
      selections.add(
          getQualifier() + identity.getColumnSql(position) + " AS " + labels.get(position));
    }
    SqlBuilder query = new SqlBuilder("").appendFragment("", selection.prefix(), parameters);
    SnapshotCheck.verifyLatestRows(
        capture,
        table,
        appendClauses(query.appendText(selections.toString()), parameters)
            .appendText(capture.getSession().getDialect().getLockingClause(null)),
        labels);
  }

  /** Appends the statement's clauses from FROM on. */
  private SqlBuilder appendClauses(SqlBuilder query, Parameters parameters) throws SQLException {
    for (int index = 0; index < selection.sources().size(); index++) {
      query.appendFragment(
          index == 0 ? " FROM " : ", ", selection.sources().get(index), parameters);
    }
    return query
        .appendFragment(" WHERE ", selection.predicate(), parameters)
        .appendFragment(" ", selection.orderClause(), parameters)
        .appendFragment(" ", selection.limitClause(), parameters);
  }

  private List<Tuple> readKeys(ResultSet rows) throws SQLException {
    ColumnList key = table.getKey();
    int firstIndex = rows.getMetaData().getColumnCount() - key.size() + 1;
    Set<Tuple> keys = new LinkedHashSet<>();
    while (rows.next()) {
      keys.add(key.readValues(rows, firstIndex));
    }
    return List.copyOf(keys);
  }
}
