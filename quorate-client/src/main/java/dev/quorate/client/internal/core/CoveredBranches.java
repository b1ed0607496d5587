package dev.quorate.client.internal.core;

import dev.quorate.client.TransactionContext;
import dev.quorate.protocol.Limits;
import java.util.ArrayList;
import java.util.List;

/**
 * The branches of an initiator that have sent no acquire, because earlier ones hold their keys. Its
 * commit or rollback request names the prepared ones (M5). Thread-safe.
 */
final class CoveredBranches {
  /** That of every participant's context. */
  private static final CoveredBranches CLOSED = new CoveredBranches(/* isOpen= */ false);

  private final List<BranchHandle> preparedBranches = new ArrayList<>(0);
  private boolean isOpen;
  private int unfinishedCount;

  private CoveredBranches(boolean isOpen) {
    this.isOpen = isOpen;
  }

  /** Precedes any other use of the initiator's {@code context}. */
  static CoveredBranches attachToInitiator(TransactionContext context) {
    return context.getAttachment(
        CoveredBranches.class, () -> new CoveredBranches(/* isOpen= */ true));
  }

  static CoveredBranches forContext(TransactionContext context) {
    return context.getAttachment(CoveredBranches.class, () -> CLOSED);
  }

  /** Returns false if no request could name another branch. */
  synchronized boolean tryStartBranch() {
    boolean hasCapacity =
        isOpen && preparedBranches.size() + unfinishedCount < Limits.MAX_COVERED_BRANCH_COUNT;
    unfinishedCount += hasCapacity ? 1 : 0;
    return hasCapacity;
  }

  /** Ends a started branch, and returns whether a request will name it. */
  synchronized boolean endBranch(BranchHandle branch, boolean isPrepared) {
    if (!isOpen) {
      return false; // It stays unfinished, so that a repeated commit rolls back too.
    }
    unfinishedCount--;
    return isPrepared && preparedBranches.add(branch);
  }

  /** Refuses further branches, and returns the prepared ones. The list no longer changes. */
  synchronized List<BranchHandle> closeForDecision() {
    isOpen = false;
    return preparedBranches;
  }

  /** Closes like {@link #closeForDecision}, and returns whether every branch had ended. */
  synchronized boolean closeForCommit() {
    isOpen = false;
    return unfinishedCount == 0;
  }
}
