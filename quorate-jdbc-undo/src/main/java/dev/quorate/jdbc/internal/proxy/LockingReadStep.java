package dev.quorate.jdbc.internal.proxy;

import dev.quorate.client.ReadKey;
import dev.quorate.jdbc.internal.capture.Capture;
import dev.quorate.jdbc.internal.capture.LockingReadPlan;
import dev.quorate.jdbc.internal.capture.Planner;
import dev.quorate.jdbc.internal.capture.SkipLockedQuery;
import dev.quorate.jdbc.internal.session.Parameters;
import dev.quorate.jdbc.internal.sql.ParsedStatement.WaitPolicy;
import dev.quorate.jdbc.internal.sql.SqlFragment;
import dev.quorate.jdbc.internal.transaction.RecordedRead;
import dev.quorate.jdbc.internal.transaction.Step;
import dev.quorate.jdbc.internal.transaction.WaitLimit;
import dev.quorate.jdbc.internal.transaction.WriteStep.Command;
import dev.quorate.protocol.LockKey;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** A query that returns only once its rows' global locks are held, so none of them is undone. */
final class LockingReadStep implements Step, Step.RowQuery {
  private static final Pattern EXCLUSIVE_LOCKING_CLAUSE =
      Pattern.compile("(?i)FOR\\s+(?:NO\\s+KEY\\s+)?UPDATE(?:\\s+OF\\s+\\w+)?");

  private final Planner planner;
  private final String namespace;
  private final Command command;
  private final WaitPolicy waitPolicy;
  private final ValidatedStep query;
  private final SkipLockedQuery skipLockedQuery;
  private @Nullable Set<LockKey> lockedKeys;

  LockingReadStep(
      Planner planner,
      String namespace,
      Command command,
      WaitPolicy waitPolicy,
      ValidatedStep query) {
    this.planner = planner;
    this.namespace = namespace;
    this.command = command;
    this.waitPolicy = waitPolicy;
    this.query = query;
    skipLockedQuery = new SkipLockedQuery(command.parameters());
  }

  @Override
  public Access getAccess() {
    return Access.LOCK;
  }

  @Override
  public RecordedRead getRead() {
    return query.getRead();
  }

  @Override
  public WaitLimit getWaitLimit() {
    return new WaitLimit(waitPolicy, query.getWaitLimit().queryTimeoutSeconds());
  }

  @Override
  public boolean skipRows(Set<LockKey> keys) {
    return waitPolicy == WaitPolicy.SKIP_LOCKED && skipLockedQuery.skipRows(keys);
  }

  @Override
  public boolean locksOneRow(Capture capture) throws SQLException {
    return query.getPlan().readsOnlyLockedRows()
        && !query.getPlan().readsThroughStoredCode()
        && getPlan(capture).selectsOneRowByKey(command.parameters());
  }

  @Override
  public @Nullable RowQuery findRowQuery(Capture capture) throws SQLException {
    String clause = getPlan(capture).getStatement().lockingClause().text();
    return EXCLUSIVE_LOCKING_CLAUSE.matcher(clause).matches()
            && command.sql().stripTrailing().endsWith(clause)
            && locksOneRow(capture)
        ? this
        : null;
  }

  @Override
  public void setSkipsLockedRow(boolean isEnabled) {
    query.getStatement().replaceSql(isEnabled ? command.sql() + " SKIP LOCKED" : command.sql());
  }

  @Override
  public void discardResult() throws SQLException {
    query.getStatement().closeCursor();
    getRead().discardKeys();
  }

  @Override
  public boolean hasFoundRow() throws SQLException {
    ResultSet rows = query.getStatement().getResults().findDelegate();
    return rows != null && rows.isBeforeFirst();
  }

  @Override
  public void predictLocks(Capture capture, boolean mayRead) throws SQLException {
    if (waitPolicy == WaitPolicy.WAIT) {
      getPlan(capture).predictLocks(capture, command.parameters(), mayRead);
      query.getTracker().recordLockingRead(capture.getLocks().getWriteKeys(), query.getPlan());
    }
  }

  @Override
  public void execute(Capture capture) throws SQLException {
    runQuery(capture, false);
  }

  @Override
  public boolean replay(Capture capture) throws SQLException {
    return runQuery(capture, true);
  }

  private boolean runQuery(Capture capture, boolean isReplay) throws SQLException {
    LockingReadPlan plan = getPlan(capture);
    Parameters parameters = command.parameters();
    Set<LockKey> previousKeys = lockedKeys;
    lockedKeys = null;
    query.avoidEarlySnapshot(); // The lookups take the snapshot only if the query itself would.
    SkipLockedQuery confined = plan.needsConfinement(parameters) ? skipLockedQuery : null;
    SqlFragment replacement =
        confined == null
            ? plan.getReplacementQuery().orElse(null)
            : confined.lockRows(capture, plan);
    if (replacement != null) {
      query
          .getStatement()
          .replaceQuery(replacement, confined == null ? parameters : confined.getParameters());
    }
    Set<LockKey> initialKeys =
        confined == null ? plan.lockInitialRows(capture, parameters) : Set.of();
    boolean isSame = true;
    if (isReplay) {
      isSame = query.replay(capture);
    } else {
      query.execute(capture);
    }
    if (confined == null && plan.selectsRows() && query.getPlan().readsOnlyLockedRows()) {
      capture.getSession().getWriteCounter().recordCommand();
    }
    int rowCount = -1;
    if (confined == null || !confined.isConfined()) {
      rowCount = plan.collectLocks(capture, parameters);
      LockingReadPlan.checkRowsRemain(capture, initialKeys);
    } else if (waitPolicy != WaitPolicy.SKIP_LOCKED) {
      rowCount = confined.getRowCount();
    }
    if (rowCount >= 0) {
      getRead().recordLockedRows(rowCount);
      lockedKeys = capture.getLocks().getWriteKeys();
      if (query.getPlan().readsOnlyLockedRows() && lockedKeys.equals(previousKeys)) {
        getRead().keepValidation();
      }
    }
    query.getTracker().recordLockingRead(capture.getLocks().getWriteKeys(), query.getPlan());
    if (!capture.getLocks().getWriteKeys().isEmpty()) {
      plan.recordLockedTables(capture);
    }
    acceptHeldRow(capture);
    return isSame;
  }

  /**
   * InnoDB's locking read sees the latest version of its row. So a lock that precedes the query
   * validates it, even if the transaction's snapshot is older.
   */
  private void acceptHeldRow(Capture capture) throws SQLException {
    Capture.BranchState branch = capture.getBranch();
    if (branch != null
        && capture.getSession().getDialect().locksBeyondSnapshot()
        && locksOneRow(capture)) {
      for (LockKey key : capture.getLocks().getWriteKeys()) {
        if (branch.holdsWriteLock(key)) {
          getRead().recordValidKeys(Set.of(ReadKey.ofLock(key)));
        }
      }
    }
  }

  private LockingReadPlan getPlan(Capture capture) throws SQLException {
    return (LockingReadPlan)
        planner.planStatement(capture, capture.getSchema(), namespace, command.sql()).plan();
  }
}
