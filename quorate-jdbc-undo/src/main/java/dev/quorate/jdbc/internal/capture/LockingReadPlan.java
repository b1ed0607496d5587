package dev.quorate.jdbc.internal.capture;

import dev.quorate.jdbc.internal.catalog.Table;
import dev.quorate.jdbc.internal.catalog.Tuple;
import dev.quorate.jdbc.internal.session.Parameters;
import dev.quorate.jdbc.internal.sql.ParsedStatement.LockingRead;
import dev.quorate.jdbc.internal.sql.ParsedStatement.RowSelection;
import dev.quorate.jdbc.internal.sql.ParsedStatement.WaitPolicy;
import dev.quorate.jdbc.internal.sql.SqlErrors;
import dev.quorate.jdbc.internal.sql.SqlFragment;
import dev.quorate.jdbc.internal.sql.Volatility;
import dev.quorate.protocol.LockKey;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Finds the rows of {@code SELECT ... FOR UPDATE}, in each table that it names. */
public final class LockingReadPlan implements Plan {
  private static final Pattern SUBQUERY = Pattern.compile("(?i)\\bSELECT\\b");

  private final LockingRead statement;
  private final List<RowSelector> selectors;
  private final boolean hasRowLocks;
  private final boolean isConfined;
  private final List<LockingReadPlan> nestedPlans;
  private final @Nullable String refusal;
  private final boolean selectsColumnsOfOneTable;

  LockingReadPlan(
      LockingRead statement,
      List<RowSelector> selectors,
      boolean hasRowLocks,
      boolean isConfined,
      List<LockingReadPlan> nestedPlans,
      @Nullable String refusal) {
    this.statement = statement;
    this.selectors = selectors;
    this.hasRowLocks = hasRowLocks;
    this.isConfined = isConfined;
    this.nestedPlans = nestedPlans;
    this.refusal = refusal;
    selectsColumnsOfOneTable =
        selectors.size() == 1
            && nestedPlans.isEmpty()
            && !statement.selection().isJoin()
            && !statement.selectList().text().contains("(")
            && SUBQUERY.matcher(statement.query().text()).results().count() == 1;
  }

  /** Returns why some rows of the query cannot get global locks, or null. */
  @Nullable String getRefusal() {
    return refusal;
  }

  /** Returns whether it selects from one table by its key, and returns no row for an absent one. */
  public boolean selectsOneRowByKey(Parameters parameters) throws SQLException {
    List<Tuple> keys = selectsColumnsOfOneTable ? selectors.get(0).computeKeys(parameters) : null;
    return keys != null && keys.size() == 1;
  }

  /** Passes the tables in which the query locks rows to {@link Capture#recordLockedTable}. */
  public void recordLockedTables(Capture capture) {
    selectors.forEach(selector -> capture.recordLockedTable(selector.getTable().getName()));
    nestedPlans.forEach(nested -> nested.recordLockedTables(capture));
  }

  public LockingRead getStatement() {
    return statement;
  }

  /** Returns false if the outermost query has no rows that global transactions write. */
  public boolean selectsRows() {
    return !selectors.isEmpty();
  }

  /** Returns whether a {@link SkipLockedQuery} must select the rows ahead of the query. */
  public boolean needsConfinement(Parameters parameters) throws SQLException {
    return statement.waitPolicy() == WaitPolicy.SKIP_LOCKED
        ? selectsRows()
        : isConfined && selectors.get(0).computeKeys(parameters) == null;
  }

  /** Returns whether a confined query omits its predicate, which may not hold a second time. */
  boolean omitsPredicate() {
    return isConfined && hasUnstablePredicate();
  }

  private boolean hasUnstablePredicate() {
    return selectors.stream()
            .anyMatch(selector -> selector.getTraits().filter() != Volatility.STABLE)
        || SUBQUERY.matcher(statement.selection().predicate().text()).find();
  }

  /** Returns whether a row that the query has locked can be absent from its next run. */
  private boolean mayLoseRows() {
    RowSelection selection = statement.selection();
    return hasUnstablePredicate()
        || !selection.limitClause().isEmpty()
        || !selection.prefix().isEmpty()
        || selection.sources().stream().anyMatch(source -> SUBQUERY.matcher(source.text()).find())
        || nestedPlans.stream().anyMatch(LockingReadPlan::mayLoseRows);
  }

  /**
   * Runs before a query that is not confined, and returns the argument of {@link #checkRowsRemain}.
   */
  public Set<LockKey> lockInitialRows(Capture capture, Parameters parameters) throws SQLException {
    if (!mayLoseRows()) {
      return Set.of();
    }
    Capture initial = new Capture(capture, capture.getSchema(), null);
    collectLocks(initial, parameters);
    return initial.getLocks().getWriteKeys();
  }

  /** Follows {@link #collectLocks}, which may have missed a returned row if any row has left. */
  public static void checkRowsRemain(Capture capture, Set<LockKey> initialKeys)
      throws SQLException {
    if (!capture.getLocks().getWriteKeys().containsAll(initialKeys)) {
      throw new ConcurrentInsertException(
          SqlErrors.createSerializationFailure(
              "the rows of a locking read changed while it ran", null));
    }
  }

  List<RowSelector> getSelectors() {
    return selectors;
  }

  /** Returns the query to send instead, if the database does not accept a locking clause. */
  public Optional<SqlFragment> getReplacementQuery() {
    return hasRowLocks ? Optional.empty() : Optional.of(statement.query());
  }

  /** Like {@link Plan.Write#predictLocks}. */
  public void predictLocks(Capture capture, Parameters parameters, boolean mayRead)
      throws SQLException {
    for (RowSelector selector : selectors) {
      List<Tuple> keys = selector.computeKeys(parameters);
      if (keys != null) {
        selector.addKeyLocks(capture, keys);
      } else if (mayRead) {
        addLocks(
            capture, selector.getTable(), selector.previewRows(capture.beginPreview(), parameters));
      }
    }
  }

  /**
   * Runs after the query, whose database locks keep its rows among the matching ones.
   *
   * @return the number of locked rows, or -1 if a lock may be that of a row that does not exist
   */
  public int collectLocks(Capture capture, Parameters parameters) throws SQLException {
    for (LockingReadPlan nested : nestedPlans) {
      nested.collectLocks(capture, parameters);
    }
    int rowCount = 0;
    boolean isCountKnown = nestedPlans.isEmpty();
    for (RowSelector selector : selectors) {
      List<Tuple> keys = selector.computeKeys(parameters);
      if (keys != null) {
        Table table = selector.getTable();
        keys.forEach(key -> capture.addLockedRow(table, table.createKeyImage(key)));
        isCountKnown = false;
      } else {
        List<Tuple> images = queryRows(capture, selector, parameters);
        addLocks(capture, selector.getTable(), images);
        rowCount += images.size();
      }
    }
    return isCountKnown ? rowCount : -1;
  }

  List<Tuple> queryRows(Capture capture, RowSelector selector, Parameters parameters)
      throws SQLException {
    String lockingClause = hasRowLocks ? " " + statement.lockingClause().text() : "";
    return selector.queryRows(
        capture.getSession(),
        parameters,
        lockingClause,
        capture.getSession().getDialect().getSharedLockingClause());
  }

  private void addLocks(Capture capture, Table table, List<Tuple> images) {
    for (Tuple image : images) {
      // An outer join without a match yields only NULLs, which all such readers would lock.
      boolean isAbsent =
          statement.selection().isJoin()
              && Arrays.stream(RowSets.getIdentity(table, image).copyValues())
                  .allMatch(Objects::isNull);
      if (!isAbsent) {
        capture.addLockedRow(table, image);
      }
    }
  }
}
