package dev.quorate.jdbc.transaction;

import static java.util.Objects.requireNonNull;

import dev.quorate.jdbc.capture.Capture;
import dev.quorate.jdbc.catalog.CallInspector;
import dev.quorate.jdbc.catalog.CallInspector.Findings;
import dev.quorate.jdbc.catalog.UsedNames;
import dev.quorate.jdbc.dialect.StoredCode;
import dev.quorate.jdbc.session.Session;
import dev.quorate.jdbc.sql.SqlErrors;
import java.sql.SQLException;
import java.sql.SQLFeatureNotSupportedException;
import java.sql.SQLNonTransientException;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Runs a step only if it can reach no function that may write. Every attempt locks and inspects the
 * names that the step uses. If the database cannot lock a function, the attempt is also verified
 * afterwards. See journal/definition-changes.md.
 */
public final class CallCheckingStep implements Step {
  /** What preceded an attempt that calls unlocked functions. */
  private record Baseline(Findings findings, Map<Long, Long> writeCounts, long capturedRowCount) {}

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
        baseline = new Baseline(findings, readWriteCounts(), capture.getWrittenRowCount());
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
        transaction.addCommitCheck(
            () -> inspector.verifyCalls(holder.getSession(), holder, names, unfinished.findings));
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
      capture
          .getSchema()
          .getCallInspector()
          .verifyCalls(holder.getSession(), holder, names, before.findings);
      // Neither lookup sees a function that was created and dropped between them.
      if (!before.findings.callsSafeFunction()
          && countWritesSince(before) > capture.getWrittenRowCount() - before.capturedRowCount) {
        throw SqlErrors.createRefusal(
            "a call of a function that has written rows and is not declared safe");
      }
    } catch (SQLException failure) {
      transaction.abortRefusedWrite(failure);
      throw failure;
    }
  }

  private long countWritesSince(Baseline before) throws SQLException {
    return readWriteCounts().entrySet().stream()
        .mapToLong(
            count ->
                Math.abs(count.getValue() - before.writeCounts.getOrDefault(count.getKey(), 0L)))
        .sum();
  }

  private Map<Long, Long> readWriteCounts() throws SQLException {
    return getStoredCode().readWriteCounts(holder.getSession().getConnection());
  }

  private StoredCode getStoredCode() throws SQLException {
    return requireNonNull(holder.getSession().getDialect().getStoredCode());
  }
}
