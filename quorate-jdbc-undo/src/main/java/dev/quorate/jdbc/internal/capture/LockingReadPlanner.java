package dev.quorate.jdbc.internal.capture;

import dev.quorate.jdbc.internal.catalog.Table;
import dev.quorate.jdbc.internal.dialect.Column;
import dev.quorate.jdbc.internal.dialect.Dialect;
import dev.quorate.jdbc.internal.dialect.SqlBody;
import dev.quorate.jdbc.internal.dialect.StoredCode;
import dev.quorate.jdbc.internal.product.Identifier;
import dev.quorate.jdbc.internal.session.BufferedRows;
import dev.quorate.jdbc.internal.session.SessionSupplier;
import dev.quorate.jdbc.internal.session.SqlBuilder;
import dev.quorate.jdbc.internal.sql.NestedLockingReads;
import dev.quorate.jdbc.internal.sql.Operand.ColumnReference;
import dev.quorate.jdbc.internal.sql.ParsedStatement;
import dev.quorate.jdbc.internal.sql.ParsedStatement.Insert;
import dev.quorate.jdbc.internal.sql.ParsedStatement.LockingRead;
import dev.quorate.jdbc.internal.sql.ParsedStatement.Modification;
import dev.quorate.jdbc.internal.sql.ParsedStatement.RowSelection;
import dev.quorate.jdbc.internal.sql.ParsedStatement.TableReference;
import dev.quorate.jdbc.internal.sql.ParsedStatement.WaitPolicy;
import dev.quorate.jdbc.internal.sql.SelectList;
import dev.quorate.jdbc.internal.sql.SqlFragment;
import dev.quorate.jdbc.internal.sql.ViewQuery;
import dev.quorate.jdbc.internal.sql.Volatility;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Follows the views and subqueries of one locking read to the tables whose rows it locks. */
final class LockingReadPlanner {
  private static final Pattern LOCKED_LABELS = Pattern.compile("(?is).*\\bOF\\b(.*)");

  /** Matches a query whose result also depends on the rows beyond its limit. */
  private static final Pattern USES_ALL_ROWS =
      Pattern.compile("(?i)\\b(OVER|SQL_CALC_FOUND_ROWS)\\b");

  /** Looks up a name as the statement's session does. */
  @FunctionalInterface
  interface TableResolver {
    Optional<Table> resolveTable(TableReference reference) throws SQLException;
  }

  /** The columns of a relation that hold the key of {@code table}, as far as it has them. */
  private record ExposedKey(Table table, List<String> columnNames) {}

  private final QueryInspector inspector;
  private final Dialect dialect;
  private final SessionSupplier sessions;
  private final TableResolver resolver;
  private @Nullable String refusal;

  LockingReadPlanner(QueryInspector inspector, TableResolver resolver) {
    this.inspector = inspector;
    dialect = inspector.dialect();
    sessions = inspector.sessions();
    this.resolver = resolver;
  }

  LockingReadPlan createPlan(LockingRead read, String sql) throws SQLException {
    List<LockingReadPlan> nestedPlans = new ArrayList<>();
    for (LockingRead nested : findNestedReads(sql)) {
      List<RowSelector> selectors = createSelectors(nested);
      if (!selectors.isEmpty() && canRunSeparately(nested, read) && canRunTwice(selectors)) {
        nestedPlans.add(createNestedPlan(nested, selectors));
      }
    }
    List<RowSelector> selectors = createSelectors(read);
    boolean isConfined = nestedPlans.isEmpty() && needsConfinement(read, selectors);
    // SKIP LOCKED confines a join too, but repeats its predicate.
    boolean isRepeatable =
        isConfined
            || (read.waitPolicy() == WaitPolicy.SKIP_LOCKED
                && selectors.stream()
                    .noneMatch(
                        selector -> selector.getTraits().filter().isAtLeast(Volatility.RANDOM)))
            || canRunTwice(selectors);
    return new LockingReadPlan(
        read,
        isRepeatable ? selectors : List.of(),
        hasRowLocks(),
        isConfined,
        nestedPlans,
        refusal);
  }

  /** Returns {@code write} with the locks of the subqueries of {@code sql} that have a clause. */
  Plan.Write addLockingSubqueries(Plan.Write write, ParsedStatement statement, String sql)
      throws SQLException {
    SqlFragment source =
        statement instanceof Insert insert && insert.rows().isEmpty()
            ? insert
                .prefix()
                .appendFragment(" ", insert.source())
                .enclose("(", ")")
                .appendFragment(" ", insert.conflictClause())
            : null;
    List<LockingReadPlan> plans = new ArrayList<>();
    for (LockingRead nested : findNestedReads(source == null ? sql : source.text())) {
      String previousRefusal = refusal;
      List<RowSelector> selectors = createSelectors(nested);
      // Such a subquery chooses the rows that the statement writes, and thereby locks.
      boolean readsTarget =
          statement instanceof Modification
              && nested.selection().tables().size() == 1
              && resolver
                  .resolveTable(nested.selection().tables().get(0))
                  .filter(write.listTables()::contains)
                  .isPresent();
      if (!selectors.isEmpty()
          && !(readsTarget && nested.waitPolicy() == WaitPolicy.SKIP_LOCKED)
          && isSelfContained(nested)
          && canRunTwice(selectors)) {
        plans.add(createNestedPlan(nested, selectors));
      } else if (readsTarget) {
        refusal = previousRefusal;
      }
    }
    return plans.isEmpty() && refusal == null
        ? write
        : new LockingWritePlan(write, plans, source, refusal);
  }

  private List<LockingRead> findNestedReads(String sql) throws SQLException {
    return NestedLockingReads.findReads(
        sql, dialect.getSyntax(), !dialect.locksSubqueriesOfWrites());
  }

  private LockingReadPlan createNestedPlan(LockingRead nested, List<RowSelector> selectors) {
    return new LockingReadPlan(nested, selectors, hasRowLocks(), false, List.of(), null);
  }

  private boolean hasRowLocks() {
    return !dialect.getLockingClause(null).isEmpty();
  }

  /** Returns whether two runs can select different rows, and keys can replace the predicate. */
  private boolean needsConfinement(LockingRead read, List<RowSelector> selectors)
      throws SQLException {
    RowSelection selection = read.selection();
    if (selectors.size() != 1
        || !selectors.get(0).selectsKeyedTableOnly()
        || inspector.findVolatility(selection.sources().get(0)).isAtLeast(Volatility.RANDOM)) {
      return false;
    }
    return selection.limitClause().isEmpty()
        ? selectors.get(0).getTraits().filter().isAtLeast(Volatility.RANDOM)
        : !USES_ALL_ROWS
            .matcher(read.selectList().text() + " " + selection.orderClause().text())
            .find();
  }

  private boolean canRunTwice(List<RowSelector> selectors) {
    if (selectors.stream()
        .anyMatch(selector -> selector.getTraits().getVolatility().isAtLeast(Volatility.RANDOM))) {
      refusal =
          "a locking read that selects its rows with a random value or a side effect, unless it is a statement on one table with a key";
      return false;
    }
    return true;
  }

  /** Two runs can skip different rows. */
  private boolean canRunSeparately(LockingRead nested, LockingRead statement) throws SQLException {
    if (nested.waitPolicy() == WaitPolicy.SKIP_LOCKED
        || statement.waitPolicy() == WaitPolicy.SKIP_LOCKED) {
      refusal = "SKIP LOCKED on a subquery of a query; use it on the tables of the outermost query";
      return false;
    }
    return isSelfContained(nested);
  }

  /** The server cannot parse a correlated subquery alone. */
  private boolean isSelfContained(LockingRead nested) throws SQLException {
    if (dialect.findParseError(sessions.getSession().getConnection(), nested.query().text())
        != null) {
      refusal = "a locking read of a subquery that uses names of the enclosing query; use a join";
      return false;
    }
    return true;
  }

  private List<RowSelector> createSelectors(LockingRead read) throws SQLException {
    List<RowSelector> selectors = new ArrayList<>();
    RowSelection selection = read.selection();
    QueryInspector.SelectionTraits traits = inspector.inspectSelection(selection);
    // The query for the keys needs only those items that ORDER BY refers to.
    SelectList items =
        new SelectList(
            read.selectList().enclose("SELECT ", "").appendFragment(" ", selection.orderClause()),
            dialect.getSyntax());
    Set<Integer> omittedIndexes = new HashSet<>();
    Volatility order = traits.order();
    for (int index = 0; index < items.getItemCount(); index++) {
      Volatility volatility = inspector.findVolatility(items.getItem(index));
      if (!items.isOmissible(index)) {
        order = order.combineWith(volatility);
      } else if (volatility == Volatility.SIDE_EFFECTS) {
        omittedIndexes.add(index);
      }
    }
    if (order == Volatility.SIDE_EFFECTS) {
      refusal = "a locking read whose ORDER BY has a side effect, which would be evaluated twice";
      return selectors;
    }
    traits = new QueryInspector.SelectionTraits(traits.filter(), order, traits.mayReadSnapshot());
    SqlFragment selectList = items.composeList(omittedIndexes);
    for (TableReference reference : selection.tables()) {
      Table relation = resolver.resolveTable(reference).orElse(null);
      if (relation != null && isLockable(relation)) {
        RowSelector selector =
            new RowSelector(relation, reference, selection, selectList, List.of(), traits);
        if (relation.hasKey()) {
          selectors.add(selector);
        } else if (isCoveredByClause(read, reference)
            && read.waitPolicy() == WaitPolicy.SKIP_LOCKED) {
          refusal = "SKIP LOCKED on " + relation + ", which has no primary key";
        } else if (isCoveredByClause(read, reference)) {
          // No key can confine the query to the rows within its limit, so all matches are locked.
          selectors.add(
              selector.replaceClauses(selection.predicate(), SqlFragment.EMPTY, SqlFragment.EMPTY));
        }
      } else if (relation != null && isCoveredByClause(read, reference)) {
        for (ExposedKey key : listExposedKeys(relation)) {
          if (!key.table.hasKey() || key.columnNames.size() < key.table.getKey().size()) {
            refusal =
                "a locking read of the view %s, which does not select the key of %s"
                    .formatted(relation, key.table);
            continue;
          }
          List<String> keyColumns = key.columnNames.stream().map(dialect::quoteIdentifier).toList();
          selectors.add(
              new RowSelector(key.table, reference, selection, selectList, keyColumns, traits));
        }
      }
    }
    return selectors;
  }

  private List<ExposedKey> listExposedKeys(Table relation) throws SQLException {
    if (isLockable(relation)) {
      return List.of(new ExposedKey(relation, relation.getKey().getNames()));
    }
    ViewQuery query = readViewQuery(relation);
    List<ExposedKey> keys = new ArrayList<>();
    for (TableReference reference : query.sources()) {
      Table source = resolver.resolveTable(reference).orElse(null);
      if (source == null) {
        continue;
      }
      for (ExposedKey key : listExposedKeys(source)) {
        List<String> names = new ArrayList<>();
        for (String name : key.columnNames) {
          int index = findViewColumn(query, reference.getLabel(), new Identifier(name, true));
          if (index >= 0) {
            names.add(listColumnNames(relation).get(index));
          }
        }
        keys.add(new ExposedKey(key.table, names));
      }
    }
    return List.copyOf(keys);
  }

  /** Returns a query without sources unless {@code relation} is a view that can be followed. */
  private ViewQuery readViewQuery(Table relation) throws SQLException {
    ViewQuery none = new ViewQuery(List.of(), List.of());
    List<SqlBody> sources = relation.getMetadata().readDefinition().sources();
    if (sources.isEmpty()) {
      return none;
    }
    StoredCode storedCode = dialect.getStoredCode();
    String sql =
        storedCode == null
            ? sources.get(0).text()
            : sessions
                .getSession()
                .readDefinitions(
                    connection ->
                        Optional.ofNullable(
                            storedCode.findViewQuery(connection, relation.getName())))
                .orElse(null);
    ViewQuery query = sql == null ? none : ViewQuery.parseQuery(sql, dialect.getSyntax());
    if (query == null) {
      refusal = "a locking read of the view " + relation + ", whose rows it cannot trace to tables";
    }
    return query == null ? none : query;
  }

  /** Returns the index of the view's column that selects {@code label.name}, or -1. */
  private int findViewColumn(ViewQuery query, Identifier label, Identifier name)
      throws SQLException {
    int index = 0;
    for (ColumnReference item : query.columns()) {
      for (ColumnReference column : expandItem(query, item)) {
        if (column != null
            && matchesName(column.qualifier(), label)
            && matchesName(column.name(), name)) {
          return index;
        }
        index++;
      }
    }
    return -1;
  }

  private List<@Nullable ColumnReference> expandItem(
      ViewQuery query, @Nullable ColumnReference item) throws SQLException {
    List<@Nullable ColumnReference> columns = new ArrayList<>();
    if (item == null || !item.name().equals(ViewQuery.STAR)) {
      columns.add(item);
      return columns;
    }
    for (TableReference reference : query.sources()) {
      Table source = resolver.resolveTable(reference).orElse(null);
      if (source != null && matchesName(item.qualifier(), reference.getLabel())) {
        for (String name : listColumnNames(source)) {
          columns.add(new ColumnReference(reference.getLabel(), new Identifier(name, true)));
        }
      }
    }
    return columns;
  }

  /** SQLite's catalog gives a view no columns. */
  private List<String> listColumnNames(Table relation) throws SQLException {
    if (relation.getColumnCount() > 0) {
      return relation.getMetadata().columns().stream().map(Column::name).toList();
    }
    SqlBuilder query = new SqlBuilder("SELECT * FROM " + relation.getSqlName() + " WHERE 1 = 0");
    return sessions.getSession().executeQuery(query, BufferedRows::readAll).columns().stream()
        .map(BufferedRows.ColumnDescription::label)
        .toList();
  }

  /** An absent qualifier matches every label. */
  private boolean matchesName(@Nullable Identifier written, Identifier name) {
    return written == null || dialect.foldIdentifier(written).equals(dialect.foldIdentifier(name));
  }

  private static boolean isLockable(Table table) {
    return table.getPolicy().mayHaveGlobalWriters();
  }

  private static boolean isCoveredByClause(LockingRead read, TableReference reference) {
    Matcher labels = LOCKED_LABELS.matcher(read.lockingClause().text().toLowerCase(Locale.ROOT));
    return !labels.matches()
        || labels
            .group(1)
            .matches(
                "(?s)(.*\\W)"
                    + Pattern.quote(reference.getLabel().text().toLowerCase(Locale.ROOT))
                    + "(\\W.*)?");
  }
}
