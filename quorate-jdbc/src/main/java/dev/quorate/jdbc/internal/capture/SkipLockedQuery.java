package dev.quorate.jdbc.internal.capture;

import dev.quorate.jdbc.internal.catalog.ColumnList;
import dev.quorate.jdbc.internal.catalog.LockKeyFormat;
import dev.quorate.jdbc.internal.catalog.Tuple;
import dev.quorate.jdbc.internal.dialect.Dialect;
import dev.quorate.jdbc.internal.dialect.ValueCodec;
import dev.quorate.jdbc.internal.session.Parameters;
import dev.quorate.jdbc.internal.session.Parameters.Argument;
import dev.quorate.jdbc.internal.sql.ParsedStatement.LockingRead;
import dev.quorate.jdbc.internal.sql.SqlFragment;
import dev.quorate.protocol.LockKey;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * One execution of a query with SKIP LOCKED, which also skips the rows whose global locks are held.
 * The rows are selected first, and the query is confined to them, because two runs of it can skip
 * different rows.
 */
public final class SkipLockedQuery {
  private static final Pattern OFFSET = Pattern.compile("(?i)\\bOFFSET\\b|,");

  private record Row(int selectorIndex, Tuple key, @Nullable LockKey lockKey) {}

  private final List<Row> skippedRows = new ArrayList<>();
  private final List<Row> selectedRows = new ArrayList<>();
  private final Parameters ownParameters;
  private Parameters parameters;

  public SkipLockedQuery(Parameters parameters) {
    ownParameters = parameters;
    this.parameters = parameters;
  }

  /** Returns the parameters to which the result of {@link #lockRows} refers. */
  public Parameters getParameters() {
    return parameters;
  }

  /** Leaves the selected rows with {@code lockedKeys} out, and returns whether there was one. */
  public boolean skipRows(Set<LockKey> lockedKeys) {
    return skippedRows.addAll(
        selectedRows.stream()
            .filter(row -> row.lockKey != null && lockedKeys.contains(row.lockKey))
            .toList());
  }

  /** Selects and locks rows, adds their global locks, and returns the query of only those rows. */
  public SqlFragment lockRows(Capture capture, LockingReadPlan plan) throws SQLException {
    LockingRead statement = plan.getStatement();
    Dialect dialect = capture.getSession().getDialect();
    List<RowSelector> selectors = plan.getSelectors();
    parameters = new Parameters(new ArrayList<>(ownParameters.arguments()));
    selectedRows.clear();
    SqlFragment own = statement.selection().predicate();
    SqlFragment predicate =
        new SqlFragment(own.isEmpty() ? "1 = 1" : "(" + own.text() + ")", own.parameterIndexes());
    for (int index = 0; index < selectors.size(); index++) {
      predicate = addCondition(predicate, dialect, plan, index, skippedRows, "IS NOT TRUE");
    }
    for (int index = 0; index < selectors.size(); index++) {
      RowSelector selector = selectors.get(index).replacePredicate(predicate);
      LockKeyFormat format = selector.getTable().getLockKeyFormat();
      for (Tuple image : plan.queryRows(capture, selector, parameters)) {
        format.addLocks(image, image, capture.getLocks());
        Tuple key = selector.getTable().getKey().selectValues(image);
        selectedRows.add(new Row(index, key, format.createRowKey(image)));
      }
      predicate = addCondition(predicate, dialect, plan, index, selectedRows, "");
    }
    SqlFragment limit = statement.selection().limitClause();
    return statement
        .head()
        .appendFragment(" WHERE ", predicate)
        .appendFragment(" ", statement.tail())
        .appendFragment(" ", OFFSET.matcher(limit.text()).find() ? SqlFragment.EMPTY : limit)
        .appendFragment(
            " ",
            plan.getReplacementQuery().isEmpty() ? statement.lockingClause() : SqlFragment.EMPTY);
  }

  /** Adds that a table's key is among {@code rows}, with {@code test}, or NULL by an outer join. */
  private SqlFragment addCondition(
      SqlFragment predicate,
      Dialect dialect,
      LockingReadPlan plan,
      int selectorIndex,
      List<Row> rows,
      String test) {
    RowSelector selector = plan.getSelectors().get(selectorIndex);
    ColumnList key = selector.getTable().getKey();
    List<Integer> parameterIndexes = new ArrayList<>();
    for (Row row : rows) {
      for (int position = 0;
          row.selectorIndex == selectorIndex && position < key.size();
          position++) {
        ValueCodec codec = key.getColumn(position).codec();
        Object value = row.key.getValue(position);
        parameters
            .arguments()
            .add(
                new Argument(
                    Parameters.UNKNOWN_VALUE,
                    (query, index) -> codec.bindValue(query, index, value)));
        parameterIndexes.add(parameters.arguments().size());
      }
    }

    String membership =
        key.formatPredicate(
            dialect, selector::getKeyColumnSql, key, parameterIndexes.size() / key.size());
    String absence =
        selector.getQualifier().isEmpty() ? "" : " OR " + selector.getKeyColumnSql(0) + " IS NULL";
    return predicate.appendFragment(
        " AND ",
        new SqlFragment("((" + membership + ") " + test + absence + ")", parameterIndexes));
  }
}
