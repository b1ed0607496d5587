package dev.quorate.jdbc.internal.transaction;

import dev.quorate.jdbc.internal.capture.Capture;
import dev.quorate.jdbc.internal.catalog.CallInspector;
import dev.quorate.jdbc.internal.catalog.UsedNames;
import dev.quorate.jdbc.internal.dialect.CodeGuard;
import dev.quorate.jdbc.internal.session.Session;
import dev.quorate.jdbc.internal.transaction.Step.Access;
import dev.quorate.protocol.LockKey;
import java.sql.SQLException;
import java.sql.SQLFeatureNotSupportedException;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Runs a step only if it can reach no function that may write. See
 * journal/decisions/migrations/definition-changes.md and
 * journal/decisions/migrations/code-guard.md.
 */
public final class CallCheckingStep implements Step {

  private final LocalTransaction transaction;
  private final SessionHolder holder;
  private final Step step;
  private final List<UsedNames> names;
  private final int queryTimeoutSeconds;

  public CallCheckingStep(
      LocalTransaction transaction,
      SessionHolder holder,
      Step step,
      List<UsedNames> names,
      int queryTimeoutSeconds) {
    this.transaction = transaction;
    this.holder = holder;
    this.step = step;
    this.names = names;
    this.queryTimeoutSeconds = queryTimeoutSeconds;
  }

  @Override
  public Access getAccess() {
    return step.getAccess();
  }

  @Override
  public @Nullable RecordedRead getRead() {
    return step.getRead();
  }

  @Override
  public @Nullable WriteStep findWrite() {
    return step.findWrite();
  }

  @Override
  public WaitLimit getWaitLimit() {
    return step.getWaitLimit();
  }

  @Override
  public boolean skipRows(Set<LockKey> lockedKeys) {
    return step.skipRows(lockedKeys);
  }

  @Override
  public boolean expectsContention(Capture capture) throws SQLException {
    return step.expectsContention(capture);
  }

  @Override
  public boolean locksOneRow(Capture capture) throws SQLException {
    return step.locksOneRow(capture);
  }

  @Override
  public @Nullable RowQuery findRowQuery(Capture capture) throws SQLException {
    return step.findRowQuery(capture);
  }

  @Override
  public boolean hasFoundRow() throws SQLException {
    return step.hasFoundRow();
  }

  @Override
  public boolean onlyInserts(Capture capture) throws SQLException {
    return step.onlyInserts(capture);
  }

  @Override
  public void recordContention(Capture capture, Set<LockKey> lockedKeys) throws SQLException {
    step.recordContention(capture, lockedKeys);
  }

  @Override
  public boolean hasRepeatableResult() {
    return step.hasRepeatableResult();
  }

  @Override
  public void predictLocks(Capture capture, boolean mayRead) throws SQLException {
    capture.setPreviewCheck(() -> checkCalls(capture));
    try {
      step.predictLocks(capture, mayRead);
    } finally {
      removeGuard();
    }
  }

  @Override
  public boolean onlyPredictsLocks() {
    return step.onlyPredictsLocks();
  }

  @Override
  public void prepareSession(Capture capture) throws SQLException {
    step.prepareSession(capture);
  }

  @Override
  public void execute(Capture capture) throws SQLException {
    try {
      checkCalls(capture);
      step.execute(capture);
    } finally {
      removeGuard();
    }
    recordStreamedCalls(capture);
  }

  @Override
  public boolean replay(Capture capture) throws SQLException {
    boolean isSame;
    try {
      checkCalls(capture);
      isSame = step.replay(capture);
    } finally {
      removeGuard();
    }
    recordStreamedCalls(capture);
    return isSame;
  }

  private void recordStreamedCalls(Capture capture) throws SQLException {
    if (capture.runsSafeCode() && step.isStreaming()) {
      holder.getSession().getWriteCounter().disableCounting();
    }
  }

  private @Nullable CodeGuard findGuard(CallInspector inspector) throws SQLException {
    UsedNames statement = names.get(0);
    return names.size() == 1
            && transaction.getLog().isRecording()
            && !inspector.callsSafeFunction(statement)
        ? holder.findCodeGuard(statement.sql(), /* isGlobal= */ true)
        : null;
  }

  private void removeGuard() {
    Session session = holder.findSession();
    if (session != null) {
      session.setCodeGuard(null);
    }
  }

  private void checkCalls(Capture capture) throws SQLException {
    Session session = holder.getSession();
    session.setQueryTimeout(queryTimeoutSeconds);
    try {
      CallInspector inspector = capture.getSchema().getCallInspector();
      session.setCodeGuard(findGuard(inspector));
      capture.prepareCalls(!session.hasCodeGuard() && inspector.checkCalls(session, holder, names));
    } catch (SQLFeatureNotSupportedException refusal) {
      transaction.recordRefusedWrite();
      throw refusal;
    } finally {
      session.setQueryTimeout(0);
    }
  }
}
