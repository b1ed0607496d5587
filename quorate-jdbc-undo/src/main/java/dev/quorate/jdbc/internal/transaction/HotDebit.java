package dev.quorate.jdbc.internal.transaction;

import static java.util.Objects.requireNonNull;

import dev.quorate.client.TransactionContext;
import dev.quorate.client.internal.participant.FutureWaits;
import dev.quorate.jdbc.internal.capture.Capture;
import dev.quorate.jdbc.internal.capture.Debit;
import dev.quorate.jdbc.internal.capture.SummedWrite;
import dev.quorate.jdbc.internal.catalog.Tuple;
import dev.quorate.jdbc.internal.dialect.ConstraintControl;
import dev.quorate.jdbc.internal.product.TableName;
import dev.quorate.jdbc.internal.session.Session;
import dev.quorate.jdbc.internal.session.SqlBuilder;
import dev.quorate.jdbc.internal.sql.SqlErrors;
import dev.quorate.jdbc.internal.undo.RecordBatch;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * A debit that is the first write of its local transaction. On a contended row it is postponed to
 * the commit, where the first of them leads a group: once it has the row's database lock, it
 * applies the debits that arrived meanwhile in its own transaction. Whatever else happens, a debit
 * runs as an ordinary step. See journal/decisions/hot-rows/combined-debits.md.
 */
public final class HotDebit {
  /** What the leader's transaction has done with a follower's debit. */
  enum Outcome {
    /** The leader has ended or waits without the row's lock, so the debit joins another group. */
    NOT_TAKEN,
    NOT_APPLIED,
    COMMITTED,
    UNKNOWN
  }

  /** {@code predicateValues} select the preview, and are null if none may be shared. */
  private record ReservationStep(
      Debit debit, RowPreviews previews, @Nullable List<@Nullable Object> predicateValues)
      implements Step {
    @Override
    public boolean onlyPredictsLocks() {
      return true;
    }

    @Override
    public Access getAccess() {
      return Access.DECLARATION;
    }

    @Override
    public void predictLocks(Capture capture, boolean mayRead) throws SQLException {
      Tuple image =
          predicateValues == null ? null : previews.findImage(predicateValues, System.nanoTime());
      if (image == null) {
        image = debit.previewRow(capture);
        if (predicateValues != null) {
          previews.putImage(predicateValues, image, System.nanoTime());
        }
      }
      debit.predictLocks(capture, image);
    }

    @Override
    public void execute(Capture capture) {
      // The reservation stays held through a replay.
    }

    @Override
    public boolean replay(Capture capture) {
      return true;
    }
  }

  private final Participant participant;
  private final Debit debit;
  private final WriteStep write;
  private final TransactionContext context = requireNonNull(TransactionContext.getCurrent());

  /** Null unless the row is contended. */
  private final @Nullable HotRow row;

  private volatile CompletableFuture<Outcome> outcome = new CompletableFuture<>();
  private @Nullable Step postponedStep;
  private @Nullable BranchLocks branch;
  private @Nullable SessionHolder holder;
  private HotRows.@Nullable Group group;
  private List<HotDebit> followers = List.of();
  private boolean hasReturnedCount;
  private boolean hasSuccessor;
  private boolean hasPermit;

  /** When it stopped waiting for the row's permit, or null while it does. */
  private volatile @Nullable Long startNanos = System.nanoTime();

  private HotDebit(Participant participant, Debit debit, WriteStep write) {
    this.participant = participant;
    this.debit = debit;
    this.write = write;
    row = participant.hotRows().addDebit(debit.getTarget());
  }

  /**
   * Returns whether {@code transaction} has reserved the row, and will run {@code write} before its
   * next step or with its commit. Unless that {@code precedesCommit}, the update count is 1.
   *
   * @param callChecker adds the checks of the statement's calls to a step
   * @param isNamespaceKnown false if only the debit's own connection can verify its table
   */
  public static boolean tryPostponeDebit(
      Participant participant,
      LocalTransaction transaction,
      Debit debit,
      WriteStep write,
      UnaryOperator<Step> callChecker,
      boolean precedesCommit,
      boolean isNamespaceKnown)
      throws SQLException {
    HotDebit hot = new HotDebit(participant, debit, write);
    try {
      HotRow row = hot.row;
      if (row != null && isNamespaceKnown && (precedesCommit || debit.expectsCommit())) {
        transaction.runStep(
            callChecker.apply(
                new ReservationStep(debit, row.getPreviews(), debit.listPredicateValues())),
            false);
        hot.postponedStep = debit.isLikelyToSucceed() ? callChecker.apply(write) : null;
        hot.hasReturnedCount = !precedesCommit;
      }
    } finally {
      transaction.setHotDebit(hot);
    }
    return hot.isPostponed();
  }

  TableName getTableName() {
    return debit.getTarget().plan().getTable().getName();
  }

  boolean hasConnection() {
    return requireNonNull(holder).findSession() != null;
  }

  boolean isPostponed() {
    return postponedStep != null;
  }

  /** Precedes each step of the transaction, and each use of its physical connection. */
  void prepareOtherCall(LocalTransaction transaction, boolean hasWritten) throws SQLException {
    hasSuccessor |= hasWritten;
    runPostponedStep(transaction, false);
  }

  /** Precedes the commit. Unless another transaction has taken the debit, it has then run. */
  Outcome commitInGroup(
      LocalTransaction transaction, BranchLocks ownBranch, SessionHolder ownHolder)
      throws SQLException {
    branch = ownBranch;
    holder = ownHolder;
    ownBranch.setWaitListener(this::releaseGroupAndPermit);
    Outcome result;
    do {
      outcome = new CompletableFuture<>();
      HotRows.Group joined = participant.hotRows().joinGroup(debit.getTarget(), this);
      group = joined.leader.equals(this) ? joined : null;
      result = group == null ? awaitOutcome(joined) : Outcome.NOT_APPLIED;
    } while (result == Outcome.NOT_TAKEN);
    if (result == Outcome.NOT_APPLIED) {
      runWithPermit(transaction);
    }
    postponedStep = null;
    hasSuccessor = false;
    return result;
  }

  /** A debit that holds a connection must not wait for one that needs a connection. */
  private void runWithPermit(LocalTransaction transaction) throws SQLException {
    startNanos = null;
    hasPermit =
        !hasConnection()
            && requireNonNull(row).acquirePermit(participant.hotRows().getGroupTimeoutMs());
    startNanos = System.nanoTime();
    try {
      runPostponedStep(transaction, true);
    } finally {
      releasePermit();
    }
  }

  /** A transaction that this one awaits may itself await a follower, or a waiter for the permit. */
  private void releaseGroupAndPermit() {
    releaseGroup();
    releasePermit();
  }

  private void releaseGroup() {
    if (group != null) {
      participant
          .hotRows()
          .takeFollowers(debit.getTarget(), group)
          .forEach(follower -> follower.outcome.complete(Outcome.NOT_TAKEN));
      group = null;
    }
  }

  private void releasePermit() {
    if (hasPermit) {
      hasPermit = false;
      requireNonNull(row).releasePermit();
    }
  }

  /** Follows the last confirmation of a leader's own debit, which holds the row's database lock. */
  void applyFollowers(Session session) throws SQLException {
    if (group == null) {
      return;
    }
    BranchLocks ownBranch = requireNonNull(branch);
    followers = participant.hotRows().takeFollowers(debit.getTarget(), group);
    retainFollowers(
        follower ->
            !participant
                    .catalog()
                    .isOutdated(debit.getTarget().plan().getTable().getPolicy().agreement())
                && !follower.getBranch().getContext().getRemainingTime().isZero()
                && follower.debit.hasSameRow(ownBranch.getUndoRecord())
                && follower.getBranch().holdsLocksOf(ownBranch));
    if (followers.isEmpty()) {
      return;
    }
    Set<Long> insertedIds =
        RecordBatch.insertRecords(
            session,
            participant.undoTable(),
            followers.stream()
                .map(each -> each.getBranch().createUndoRow(each.debit.createUndoRecord()))
                .toList());
    retainFollowers(follower -> insertedIds.contains(follower.getBranch().getBranchId()));
    SqlBuilder sum =
        followers.size() < 2
            ? null
            : SummedWrite.composeWrite(debit, followers.stream().map(each -> each.debit).toList());
    if (sum != null && session.executeUpdate(sum) == 1) {
      session.getWriteCounter().addExpectedRows(followers.size() + 1L);
      return;
    }
    List<SqlBuilder> writes = new ArrayList<>();
    for (HotDebit follower : followers) {
      writes.add(follower.debit.composeWrite());
    }
    List<Integer> updateCounts = executeWrites(session, writes);
    Set<HotDebit> unmatched = new HashSet<>();
    for (int index = 0; index < updateCounts.size(); index++) {
      if (updateCounts.get(index) == 0) {
        BranchLocks other = followers.get(index).getBranch();
        participant
            .undoTable()
            .deleteRecord(session, other.getTransactionId(), other.getBranchId());
        unmatched.add(followers.get(index));
        requireNonNull(row).getPreviews().discardImages();
      } else if (updateCounts.get(index) != 1) {
        throw new SQLException(
            "A debit by a unique key has the update count " + updateCounts.get(index));
      }
    }
    // Each has inserted its record, and has either updated the row or deleted that record.
    session.getWriteCounter().addExpectedRows(2L * followers.size());
    retainFollowers(follower -> !unmatched.contains(follower));
  }

  /** Must follow each end of the database transaction in which {@link #applyFollowers} ran. */
  void releaseFollowers(Outcome result) {
    followers.forEach(follower -> follower.outcome.complete(result));
  }

  void recordTransactionEnd() {
    releaseFollowers(Outcome.NOT_APPLIED);
    releaseGroup();
    postponedStep = null;
    debit.recordSuccessor(!hasSuccessor);
    participant.hotRows().removeDebit(debit.getTarget());
  }

  /** The drivers of MariaDB and MySQL may report no counts for a batch. */
  private static List<Integer> executeWrites(Session session, List<SqlBuilder> writes)
      throws SQLException {
    boolean isBatched = session.getDialect().getConstraintControl() == ConstraintControl.POSTGRESQL;
    List<Integer> updateCounts = new ArrayList<>();
    while (updateCounts.size() < writes.size()) {
      List<SqlBuilder> remaining = writes.subList(updateCounts.size(), writes.size());
      String text = remaining.get(0).getText();
      if (isBatched) {
        // Only a write with a margin has that guard.
        updateCounts.addAll(
            session
                .executeBatch(
                    remaining.stream().takeWhile(each -> each.getText().equals(text)).toList(),
                    null)
                .updateCounts());
      } else {
        updateCounts.add((int) session.executeUpdate(remaining.get(0)));
      }
    }
    return updateCounts;
  }

  private BranchLocks getBranch() {
    return requireNonNull(branch);
  }

  private void retainFollowers(Predicate<HotDebit> isRetained) {
    followers.removeIf(
        follower -> !isRetained.test(follower) && follower.outcome.complete(Outcome.NOT_APPLIED));
  }

  /** Once the leader has taken the debit, only its outcome ends the wait. */
  private Outcome awaitOutcome(HotRows.Group joined) {
    do {
      try {
        return FutureWaits.getResult(
            outcome, participant.hotRows().getGroupTimeoutMs(), TimeUnit.MILLISECONDS);
      } catch (InterruptedException interruption) {
        Thread.currentThread().interrupt();
      } catch (ExecutionException | TimeoutException ignored) {
        // The leader's progress decides.
      }
    } while (!Thread.currentThread().isInterrupted() && !joined.leader.isStalled());
    return participant.hotRows().leaveGroup(joined, this)
        ? Outcome.NOT_APPLIED
        : FutureWaits.joinResult(outcome);
  }

  /** The wait for the permit has a timeout of its own. */
  private boolean isStalled() {
    Long start = startNanos;
    return start != null
        && System.nanoTime() - start
            >= TimeUnit.MILLISECONDS.toNanos(participant.hotRows().getGroupTimeoutMs());
  }

  private void runPostponedStep(LocalTransaction transaction, boolean precedesCommit)
      throws SQLException {
    Step step = postponedStep;
    if (step == null) {
      return;
    }
    postponedStep = null;
    SQLException failure = null;
    // The reservation has verified the binding, so the debit may run inside a dependent stage.
    try (TransactionContext.Scope ignored = context.bind()) {
      transaction.runStep(step, precedesCommit);
      if (!hasReturnedCount || write.getResults().get(0).updateCount() == 1) {
        return;
      }
    } catch (SQLException stepFailure) {
      failure = stepFailure;
    }
    requireNonNull(row).getPreviews().discardImages();
    if (failure == null
        || (hasReturnedCount
            && FailedStep.dependsOnRows(failure, participant.sessions().getDialect()))) {
      failure =
          SqlErrors.createSerializationFailure(
              "its debit of a contended row was postponed, and then had another result", failure);
    }
    transaction.abort(failure);
    throw failure;
  }
}
