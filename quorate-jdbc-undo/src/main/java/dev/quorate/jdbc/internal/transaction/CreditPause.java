package dev.quorate.jdbc.internal.transaction;

import dev.quorate.client.Branch;
import dev.quorate.client.BranchVote;
import dev.quorate.client.GlobalTransaction;
import dev.quorate.client.LockRequest;
import dev.quorate.client.QuorateException;
import dev.quorate.client.ReadKey;
import dev.quorate.client.TransactionContext;
import dev.quorate.jdbc.internal.catalog.CreditMarks;
import dev.quorate.protocol.Limits;
import dev.quorate.protocol.LockKey;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * Holds back the new credits of some rows for one run of a local query, whose earlier runs have
 * each met a credit that was undone (C4). Debits continue. The run is validated as usual, so a
 * pause only makes it succeed. See journal/decisions/hot-rows/escrow.md.
 */
public final class CreditPause implements AutoCloseable {
  /** Bounds a pause whose query is slow, or whose instance stops. */
  private static final Duration MAX_HOLD_TIME = Duration.ofSeconds(1);

  private final CreditPauseBudget budget;
  private @Nullable GlobalTransaction transaction;
  private @Nullable Branch branch;
  private long startNanos;
  private boolean isGranted;
  private boolean isClosed;

  private CreditPause(CreditPauseBudget budget) {
    this.budget = budget;
  }

  /**
   * Returns once the rows of {@code keys} have no undecided credit. Returns null if they name no
   * such row, or if the budget permits no pause or no longer wait.
   */
  public static @Nullable CreditPause tryStartPause(
      Participant participant, Collection<ReadKey> keys) {
    List<LockKey> pauseKeys = CreditMarks.listPauseKeys(keys);
    CreditPauseBudget budget = participant.hotRows().getPauseBudget();
    Duration maxWait =
        pauseKeys.isEmpty() || pauseKeys.size() > Limits.MAX_KEY_COUNT
            ? null
            : budget.tryBeginPause(System.nanoTime());
    if (maxWait == null) {
      return null;
    }
    CreditPause pause = new CreditPause(budget);
    pause.startNanos = System.nanoTime();
    try {

      pause.acquireKeys(participant, pauseKeys, maxWait);
    } catch (QuorateException refusal) {
      // The query continues without a pause, and reports its own errors.
    } finally {
      if (!pause.isGranted) {
        pause.close();
      }
    }
    return pause.isGranted ? pause : null;
  }

  private void acquireKeys(Participant participant, List<LockKey> keys, Duration maxWait) {
    GlobalTransaction begun;
    // The outer scope ends the binding that begin gives the application's thread.
    try (TransactionContext.Scope ignored = TransactionContext.join(null)) {
      begun = participant.client().begin(maxWait.plus(MAX_HOLD_TIME));
    }
    transaction = begun;
    Branch opened = participant.resource().openBranch(begun.getContext());
    branch = opened;
    startNanos = System.nanoTime();
    LockRequest request =
        new LockRequest(
            keys,
            List.of(),
            List.of(),
            List.of(),
            OptionalLong.empty(),
            List.of(),
            LockRequest.WaitKind.PREFERRED_VICTIM,
            /* additionColumn= */ "");
    isGranted = opened.acquire(request, maxWait).isGranted();
  }

  @Override
  public void close() {
    if (isClosed) {
      return;
    }
    isClosed = true;
    budget.endPause(startNanos, System.nanoTime(), isGranted);
    if (transaction != null) {
      if (branch != null) {
        branch.vote(
            transaction.getContext().isRollbackOnly() ? BranchVote.FAILED : BranchVote.READ_ONLY);
      }
      transaction.close();
    }
  }
}
