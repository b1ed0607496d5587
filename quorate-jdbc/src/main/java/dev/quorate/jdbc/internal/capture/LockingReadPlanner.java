package dev.quorate.jdbc.internal.capture;

import dev.quorate.jdbc.internal.catalog.Table;
import dev.quorate.jdbc.internal.dialect.Column;
import dev.quorate.jdbc.internal.dialect.Dialect;
import dev.quorate.jdbc.internal.dialect.Identifier;
import dev.quorate.jdbc.internal.dialect.SqlBody;
import dev.quorate.jdbc.internal.dialect.StoredCode;
import dev.quorate.jdbc.internal.session.BufferedRows;
import dev.quorate.jdbc.internal.session.SessionSupplier;
import dev.quorate.jdbc.internal.session.SqlBuilder;
import dev.quorate.jdbc.internal.sql.NestedLockingReads;
import dev.quorate.jdbc.internal.sql.Operand.ColumnReference;
import dev.quorate.jdbc.internal.sql.ParsedStatement.LockingRead;
import dev.quorate.jdbc.internal.sql.ParsedStatement.TableReference;
import dev.quorate.jdbc.internal.sql.ParsedStatement.WaitPolicy;
import dev.quorate.jdbc.internal.sql.ViewQuery;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Follows the views and subqueries of one locking read to the tables whose rows it locks. */
final class LockingReadPlanner {
  private static final Pattern LOCKED_LABELS = Pattern.compile("(?is).*\\bOF\\b(.*)");

  /** Looks up a name as the statement's session does. */
  @FunctionalInterface
  interface TableResolver {
    Optional<Table> resolveTable(TableReference reference) throws SQLException;
  }

  /** The columns of a relation that hold the key of {@code table}, as far as it has them. */
  private record ExposedKey(Table table, List<String> columnNames) {}

  private final Dialect dialect;
  private final SessionSupplier sessions;
  private final TableResolver resolver;
  private @Nullable String refusal;

  LockingReadPlanner(Dialect dialect, SessionSupplier sessions, TableResolver resolver) {
    this.dialect = dialect;
    this.sessions = sessions;
    this.resolver = resolver;
  }

  LockingReadPlan createPlan(LockingRead read, String sql) throws SQLException {
    boolean hasRowLocks = !dialect.getLockingClause(null).isEmpty();
    List<LockingReadPlan> nestedPlans = new ArrayList<>();
    for (LockingRead nested :
        NestedLockingReads.findReads(
            sql, dialect.getSyntax(), !dialect.locksSubqueriesOfWrites())) {
      List<RowSelector> selectors = createSelectors(nested);
      if (!selectors.isEmpty() && canRunSeparately(nested, read)) {
        nestedPlans.add(new LockingReadPlan(nested, selectors, hasRowLocks, List.of(), null));
      }
    }
    List<RowSelector> selectors = createSelectors(read);
    return new LockingReadPlan(read, selectors, hasRowLocks, nestedPlans, refusal);
  }

  /** Two runs can skip different rows, and the server cannot parse a correlated subquery alone. */
  private boolean canRunSeparately(LockingRead nested, LockingRead statement) throws SQLException {
    if (nested.waitPolicy() == WaitPolicy.SKIP_LOCKED
        || statement.waitPolicy() == WaitPolicy.SKIP_LOCKED) {
      refusal = "SKIP LOCKED on a subquery of a query; use it on the tables of the outermost query";
      return false;
    } else if (dialect.findParseError(sessions.getSession().getConnection(), nested.query().text())
        != null) {
      refusal = "a locking read of a subquery that uses names of the enclosing query; use a join";
      return false;
    }
    return true;
  }

  private List<RowSelector> createSelectors(LockingRead read) throws SQLException {
    List<RowSelector> selectors = new ArrayList<>();
    for (TableReference reference : read.selection().tables()) {
      Table relation = resolver.resolveTable(reference).orElse(null);
      if (relation != null && isLockable(relation)) {
        selectors.add(new RowSelector(relation, reference, read.selection(), read.selectList()));
      } else if (relation != null && isCoveredByClause(read, reference)) {
        for (ExposedKey key : listExposedKeys(relation)) {
          if (key.columnNames.size() < key.table.getKey().size()) {
            refusal =
                "a locking read of the view %s, which does not select the key of %s"
                    .formatted(relation, key.table);
            continue;
          }
          List<String> keyColumns = key.columnNames.stream().map(dialect::quoteIdentifier).toList();
          selectors.add(
              new RowSelector(
                  key.table, reference, read.selection(), read.selectList(), keyColumns));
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
    return table.getPolicy().refusalReason() == null && table.hasKey();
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
