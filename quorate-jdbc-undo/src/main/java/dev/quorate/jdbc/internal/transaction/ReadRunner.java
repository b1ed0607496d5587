package dev.quorate.jdbc.internal.transaction;

import dev.quorate.jdbc.internal.capture.Capture;
import dev.quorate.jdbc.internal.product.FailureKind;
import dev.quorate.jdbc.internal.reads.ReadPlan;
import dev.quorate.jdbc.internal.session.NewCodeException;
import dev.quorate.jdbc.internal.session.ReplanException;
import dev.quorate.jdbc.internal.session.Session;
import dev.quorate.jdbc.internal.sql.SqlErrors;
import java.sql.SQLException;
import java.util.function.Supplier;

/** Runs a step that neither locks nor writes. */
public final class ReadRunner {
  /** Each connection of the pool can have a stale plan, and fails once for it. */
  private static final int MAX_STALE_PLAN_COUNT = 64;

  private ReadRunner() {}

  /** Makes the next step replay {@code transaction} if its snapshot is too old for {@code plan}. */
  public static void renewOutdatedSnapshot(
      LocalTransaction transaction, SessionHolder holder, ReadPlan plan) throws SQLException {
    if (holder.isInTransaction() && plan.needsLaterSnapshot(holder.getSnapshot().position())) {
      try {
        transaction.suspendForReplay();
      } catch (SQLException failure) {
        transaction.abort(failure);
        throw failure;
      }
    }
  }

  /**
   * Repeats a transaction's first statement if DDL has changed the result type of its prepared
   * plan, as the driver does in autocommit mode.
   */
  static void runRead(
      Step step, SessionHolder holder, ReadTracker reads, Supplier<Capture> captureFactory)
      throws SQLException {
    for (int attemptCount = 1; ; attemptCount++) {
      Session session = holder.prepareSnapshot();
      boolean isFirstStatement = !session.isInTransaction();
      session.beginRead();
      try {
        step.execute(captureFactory.get());
        RecordedRead read = step.getRead();
        if (read != null && read.hasSnapshotBeforeDeclarations()) {
          throw SqlErrors.createSerializationFailure(
              "the resource's declarations have changed since its snapshot", null);
        }
        return;
      } catch (NewCodeException failure) {
        throw new ReplanException(failure);
      } catch (SQLException failure) {
        boolean isStalePlan =
            "0A000".equals(failure.getSQLState())
                && session.getDialect().classifyFailure(failure) == FailureKind.SCHEMA;
        if (!isFirstStatement || !isStalePlan || attemptCount > MAX_STALE_PLAN_COUNT) {
          throw failure;
        }
        holder.rollBackForRetry();
      } finally {
        reads.addRead(step);
      }
    }
  }
}
