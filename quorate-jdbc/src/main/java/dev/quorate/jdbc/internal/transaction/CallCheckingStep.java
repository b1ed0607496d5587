package dev.quorate.jdbc.internal.transaction;

import dev.quorate.jdbc.internal.capture.Capture;
import dev.quorate.jdbc.internal.catalog.UsedNames;
import dev.quorate.jdbc.internal.session.Session;
import dev.quorate.jdbc.internal.transaction.Step.Access;
import dev.quorate.protocol.LockKey;
import java.sql.SQLException;
import java.sql.SQLFeatureNotSupportedException;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Runs a step only if it can reach no function that may write. See journal/definition-changes.md.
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
    step.predictLocks(capture, mayRead);
  }

  @Override
  public void prepareSession(Capture capture) throws SQLException {
    step.prepareSession(capture);
  }

  @Override
  public void execute(Capture capture) throws SQLException {
    checkCalls(capture);
    step.execute(capture);
    recordStreamedCalls(capture);
  }

  @Override
  public boolean replay(Capture capture) throws SQLException {

    checkCalls(capture);
    boolean isSame = step.replay(capture);
    recordStreamedCalls(capture);
    return isSame;
  }

  private void recordStreamedCalls(Capture capture) throws SQLException {
    if (capture.runsSafeCode() && step.isStreaming()) {
      holder.getSession().getWriteCounter().disableCounting();
    }
  }

  private void checkCalls(Capture capture) throws SQLException {
    Session session = holder.getSession();
    session.setQueryTimeout(queryTimeoutSeconds);
    try {
      capture.prepareCalls(
          capture.getSchema().getCallInspector().checkCalls(session, holder, names));
    } catch (SQLFeatureNotSupportedException refusal) {
      transaction.recordRefusedWrite();
      throw refusal;
    } finally {
      session.setQueryTimeout(0);
    }
  }
}
