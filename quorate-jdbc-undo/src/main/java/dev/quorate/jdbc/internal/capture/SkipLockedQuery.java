package dev.quorate.jdbc.internal.capture;

import dev.quorate.jdbc.internal.catalog.ColumnList;
import dev.quorate.jdbc.internal.catalog.LockKeyFormat;
import dev.quorate.jdbc.internal.catalog.Tuple;
import dev.quorate.jdbc.internal.dialect.Dialect;
import dev.quorate.jdbc.internal.dialect.ValueCodec;
import dev.quorate.jdbc.internal.session.Parameters;
import dev.quorate.jdbc.internal.session.Parameters.Argument;
import dev.quorate.jdbc.internal.sql.ParsedStatement.LockingRead;
import dev.quorate.jdbc.internal.sql.ParsedStatement.WaitPolicy;
import dev.quorate.jdbc.internal.sql.SqlErrors;
import dev.quorate.jdbc.internal.sql.SqlFragment;
import dev.quorate.jdbc.internal.sql.Volatility;
import dev.quorate.protocol.LockKey;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One execution of a query with SKIP LOCKED, which also skips the rows whose global locks are held.
 * The rows are selected first, and the query is confined to them, because two runs of it can skip
 * different rows. A query with a limit or a random predicate is confined likewise, and skips none.
 */
public final class SkipLockedQuery {
  private static final Pattern OFFSET = Pattern.compile("(?i)\\bOFFSET\\b|,");

  private static final Pattern OFFSET_VALUE =
      Pattern.compile(
          "(?i)(?:\\bOFFSET\\s+|\\bLIMIT\\s+(?=[?\\d]+\\s*,))(\\?|\\d+)(?=\\s*(?:$|[,A-Z]))");

  private record Row(int selectorIndex, Tuple key, @Nullable LockKey lockKey) {}

  private final List<Row> skippedRows = new ArrayList<>();
  private final List<Row> selectedRows = new ArrayList<>();
  private final List<Row> offsetRows = new ArrayList<>();
  private final Parameters ownParameters;
  private Parameters parameters;
  private boolean isConfined;

  public SkipLockedQuery(Parameters parameters) {
    ownParameters = parameters;
    this.parameters = parameters;
  }

  /** Returns the parameters to which the result of {@link #lockRows} refers. */
  public Parameters getParameters() {
    return parameters;
  }

  /** Returns false if the keys of the last {@link #lockRows} exceeded the limit of parameters. */
  public boolean isConfined() {
    return isConfined;
  }

  /** Returns the number of rows that the last {@link #lockRows} has selected. */
  public int getRowCount() {
    return selectedRows.size();
  }

  /** Leaves the selected rows with {@code lockedKeys} out, and returns whether there was one. */
  public boolean skipRows(Set<LockKey> lockedKeys) {
    return skippedRows.addAll(
        Stream.concat(offsetRows.stream(), selectedRows.stream())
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
    offsetRows.clear();
    SqlFragment own = statement.selection().predicate();
    SqlFragment predicate =
        new SqlFragment(own.isEmpty() ? "1 = 1" : "(" + own.text() + ")", own.parameterIndexes());
    for (int index = 0; index < selectors.size(); index++) {
      predicate = addCondition(predicate, dialect, plan, index, skippedRows, "IS NOT TRUE");
    }
    SqlFragment limit = statement.selection().limitClause();
    boolean hasOffset = OFFSET.matcher(limit.text()).find();
    boolean skipsRows = statement.waitPolicy() == WaitPolicy.SKIP_LOCKED;
    SqlFragment offsetLimit = hasOffset && skipsRows ? convertOffset(plan) : SqlFragment.EMPTY;
    if (!offsetLimit.isEmpty()) {
      // As in the database, only unlocked rows count towards the offset, and they become locked.
      RowSelector selector =
          selectors
              .get(0)
              .replaceClauses(predicate, statement.selection().orderClause(), offsetLimit);
      offsetRows.addAll(selectRows(capture, plan, selector, 0));
    }
    for (int index = 0; index < selectors.size(); index++) {
      RowSelector selector = selectors.get(index).replacePredicate(predicate);
      selectedRows.addAll(selectRows(capture, plan, selector, index));
      long parameterCount =
          parameters.arguments().size()
              + (long) selectedRows.size() * selector.getTable().getKey().size();
      isConfined =
          skipsRows
              || selector.getTraits().getVolatility().isAtLeast(Volatility.RANDOM)
              || parameterCount <= dialect.getMaxParameterCount();
      if (isConfined) {
        predicate =
            addCondition(
                plan.omitsPredicate() ? new SqlFragment("1 = 1", List.of()) : predicate,
                dialect,
                plan,
                index,
                selectedRows,
                "");
      }
    }
    return statement
        .head()
        .appendFragment(" WHERE ", predicate)
        .appendFragment(" ", statement.tail())
        .appendFragment(" ", hasOffset && isConfined ? SqlFragment.EMPTY : limit)
        .appendFragment(
            " ",
            plan.getReplacementQuery().isEmpty() ? statement.lockingClause() : SqlFragment.EMPTY);
  }

  private List<Row> selectRows(
      Capture capture, LockingReadPlan plan, RowSelector selector, int selectorIndex)
      throws SQLException {
    LockKeyFormat format = selector.getTable().getLockKeyFormat();
    List<Row> rows = new ArrayList<>();
    for (Tuple image : plan.queryRows(capture, selector, parameters)) {
      capture.addLockedRow(selector.getTable(), image);
      rows.add(
          new Row(
              selectorIndex,
              selector.getTable().getKey().selectValues(image),
              format.createRowKey(image)));
    }
    return rows;
  }

  /** Returns the LIMIT clause that selects the rows within the offset; empty if that is 0. */
  private SqlFragment convertOffset(LockingReadPlan plan) throws SQLException {
    SqlFragment limit = plan.getStatement().selection().limitClause();
    Matcher offset = OFFSET_VALUE.matcher(limit.text());
    if (!offset.find()) {
      throw SqlErrors.createRefusal(
          "SKIP LOCKED with an OFFSET that is neither a number nor a parameter");
    }
    int precedingCount =
        (int)
            limit
                .text()
                .substring(0, offset.start(1))
                .chars()
                .filter(character -> character == '?')
                .count();
    List<Integer> parameterIndexes =
        offset.group(1).equals("?")
            ? List.of(limit.parameterIndexes().get(precedingCount))
            : List.of();
    Object value =
        parameterIndexes.isEmpty()
            ? offset.group(1)
            : ownParameters.getArgument(parameterIndexes.get(0)).value();
    if (String.valueOf(value).equals("0")) {
      return SqlFragment.EMPTY;
    } else if (plan.getStatement().selection().isJoin() || plan.getSelectors().size() > 1) {
      throw SqlErrors.createRefusal("SKIP LOCKED with an OFFSET on a join");
    }
    return new SqlFragment("LIMIT " + offset.group(1), parameterIndexes);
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
