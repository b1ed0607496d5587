package dev.quorate.jdbc.transaction;

import static java.util.Objects.requireNonNull;

import dev.quorate.jdbc.capture.Capture;
import dev.quorate.jdbc.catalog.CallInspector;
import dev.quorate.jdbc.catalog.CallInspector.Findings;
import dev.quorate.jdbc.catalog.UsedNames;
import dev.quorate.jdbc.dialect.StoredCode;
import dev.quorate.jdbc.dialect.StoredCode.WriteCounts;
import dev.quorate.jdbc.session.Session;
import dev.quorate.jdbc.session.WrittenTables;
import dev.quorate.jdbc.sql.SqlErrors;
import dev.quorate.protocol.LockKey;
import java.sql.SQLException;
import java.sql.SQLFeatureNotSupportedException;
import java.sql.SQLNonTransientException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Runs a step only if it can reach no function that may write. Every attempt locks and inspects the
 * names that the step uses. If the database cannot lock a function, the attempt is also verified
 * afterwards. See journal/definition-changes.md.
 */
public final class CallCheckingStep implements Step {
  /** What preceded an attempt that calls unlocked functions. */
  private record Baseline(
      Findings findings,
      Session session,
      Map<Long, WriteCounts> writeCounts,
      long expectedRowCount,
      long upsertCount) {}

  private final LocalTransaction transaction;
  private final SessionHolder holder;
  private final Step step;
  private final List<UsedNames> names;
  private final int queryTimeoutSeconds;

  private @Nullable Baseline baseline;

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
  public WaitLimit getWaitLimit() {
    return step.getWaitLimit();
  }

  @Override
  public boolean skipRows(Set<LockKey> lockedKeys) {
    return step.skipRows(lockedKeys);
  }

  @Override
  public void predictLocks(Capture capture, boolean mayRead) throws SQLException {
    capture.setPreviewCheck(() -> checkCalls(capture));
    runAndVerify(capture, () -> step.predictLocks(capture, mayRead));
  }

  @Override
  public void prepareSession(Capture capture) throws SQLException {
    step.prepareSession(capture);
  }

  @Override
  public void execute(Capture capture) throws SQLException {
    checkCalls(capture);
    runAndVerify(capture, () -> step.execute(capture));
    if (!getStoredCode().locksAllNames()) {
      transaction.getCallChecks().recordUsedNames(names);
    }
  }

  @Override
  public boolean replay(Capture capture) throws SQLException {
    boolean[] isSame = {false};
    checkCalls(capture);
    runAndVerify(capture, () -> isSame[0] = step.replay(capture));
    return isSame[0];
  }

  private void checkCalls(Capture capture) throws SQLException {
    Session session = holder.getSession();
    session.setQueryTimeout(queryTimeoutSeconds);
    try {
      Findings findings = capture.getSchema().getCallInspector().checkCalls(session, holder, names);
      if (findings.hasLookedUpFunction() && !getStoredCode().locksAllNames()) {
        baseline =
            new Baseline(
                findings,
                session,
                readWriteCounts(),
                session.getWrittenTables().getExpectedRowCount(),
                session.getWrittenTables().getUpsertCount());
      }
      if (findings.callsSafeFunction()) {
        session.getWrittenTables().addExpectedRows(WrittenTables.UNKNOWN_ROW_COUNT);
      }
    } catch (SQLFeatureNotSupportedException refusal) {
      transaction.recordRefusedWrite();
      throw refusal;
    } finally {
      session.setQueryTimeout(0);
    }
  }

  private void runAndVerify(Capture capture, Capture.Action attempt) throws SQLException {
    try {
      try {
        attempt.runAction();
      } catch (SQLNonTransientException rejection) {
        // Unlike an error of the server, one of the wrapper leaves the attempt's queries in effect.
        verifyAttempt(capture);
        throw rejection;
      } catch (SQLException failure) {
        if (baseline != null && !step.isAtomic() && mayHaveLeftWrites(baseline)) {
          capture.markWritten();
        }
        throw failure;
      }
      verifyAttempt(capture);
      if (baseline != null && !step.isStreaming()) {
        baseline = null;
      }
    } finally {
      Baseline unfinished = baseline;
      baseline = null;
      if (unfinished != null) {
        CallInspector inspector = capture.getSchema().getCallInspector();
        transaction.getCallChecks().addCommitCheck(() -> verifyCalls(inspector, unfinished));
      }
    }
  }

  /** Aborts the transaction if a function may have written. */
  private void verifyAttempt(Capture capture) throws SQLException {
    Baseline before = baseline;
    if (before == null) {
      return;
    }
    try {
      verifyCalls(capture.getSchema().getCallInspector(), before);
    } catch (SQLException failure) {
      transaction.abortRefusedWrite(failure);
      throw failure;
    }
  }

  private void verifyCalls(CallInspector inspector, Baseline before) throws SQLException {
    Session session = holder.getSession();
    inspector.verifyCalls(session, holder, names, before.findings);
    // Neither lookup sees a function that was created and dropped between them.
    long expectedRowCount =
        session.getWrittenTables().getExpectedRowCount() - before.expectedRowCount;
    if (session.equals(before.session)
        && expectedRowCount < WrittenTables.UNKNOWN_ROW_COUNT
        && countWritesSince(before) > expectedRowCount) {
      throw SqlErrors.createRefusal(
          "a call of a function that has written rows and is not declared safe");
    }
  }

  /** With pgJDBC's autosave, an error reverts only the last query of the attempt. */
  private boolean mayHaveLeftWrites(Baseline before) {
    try {
      return countWritesSince(before) > 0;
    } catch (SQLException failure) {
      return !"25P02".equals(failure.getSQLState()); // The server has aborted the transaction.
    }
  }

  private long countWritesSince(Baseline before) throws SQLException {
    boolean hasUpsert = before.session.getWrittenTables().getUpsertCount() != before.upsertCount;
    long rowCount = 0;
    for (Map.Entry<Long, WriteCounts> entry : readWriteCounts().entrySet()) {
      WriteCounts start = before.writeCounts.getOrDefault(entry.getKey(), WriteCounts.ZERO);
      WriteCounts end = entry.getValue();
      long insertCount = Math.abs(end.insertCount() - start.insertCount());
      long deleteCount = Math.abs(end.deleteCount() - start.deleteCount());
      // An upsert that conflicts with a concurrent insert deletes its own speculative row.
      rowCount += hasUpsert ? Math.abs(insertCount - deleteCount) : insertCount + deleteCount;
      rowCount += Math.abs(end.updateCount() - start.updateCount());
    }
    return rowCount;
  }

  private Map<Long, WriteCounts> readWriteCounts() throws SQLException {
    return getStoredCode().readWriteCounts(holder.getSession().getConnection());
  }

  private StoredCode getStoredCode() throws SQLException {
    return requireNonNull(holder.getSession().getDialect().getStoredCode());
  }
}
