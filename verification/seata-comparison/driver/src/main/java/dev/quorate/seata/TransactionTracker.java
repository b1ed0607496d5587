package dev.quorate.seata;

import dev.quorate.testkit.load.TransactionPlan;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/**
 * Follows each transaction from its begin to its last phase-two order. Seata forgets outcomes, so a
 * transaction counts as committed if its reply or any of its orders said so.
 */
public final class TransactionTracker {
  private final Map<String, TrackedTransaction> unsettledByXid = new ConcurrentHashMap<>();
  private final Queue<TrackedTransaction> settledCommits = new ConcurrentLinkedQueue<>();
  private final LongAdder settledCommitCount = new LongAdder();
  private final AtomicLong nextCommitOrder = new AtomicLong();

  public void recordBegin(String xid, TrackedTransaction transaction) {
    unsettledByXid.put(xid, transaction);
  }

  /** Returns null once the transaction has settled. */
  public @Nullable TrackedTransaction findTransaction(String xid) {
    return unsettledByXid.get(xid);
  }

  /** Call it before the request: every lock is held then, so these calls are in serial order. */
  public void recordCommitRequest(TrackedTransaction transaction) {
    transaction.setCommitOrder(nextCommitOrder.incrementAndGet());
  }

  public void recordInitiatorEnd(String xid, TrackedTransaction transaction, boolean isCommitted) {
    if (isCommitted) {
      transaction.markCommitted();
    }
    transaction.markInitiatorFinished();
    removeIfSettled(xid, transaction);
  }

  /** Records that a participant has completed the order for {@code branchId}. */
  public void recordPhaseTwo(String xid, long branchId, boolean isCommit) {
    if (findTransaction(xid) instanceof TrackedTransaction transaction) {
      if (isCommit) {
        transaction.markCommitted();
      }
      transaction.completeBranch(branchId);
      removeIfSettled(xid, transaction);
    }
  }

  int getUnsettledCount() {
    return unsettledByXid.size();
  }

  long getSettledCommitCount() {
    return settledCommitCount.sum();
  }

  /** Lists the plans of the settled commits in serial order. */
  List<TransactionPlan> listCommittedPlans() {
    return settledCommits.stream()
        .sorted(Comparator.comparingLong(TrackedTransaction::getCommitOrder))
        .map(TrackedTransaction::getPlan)
        .toList();
  }

  private void removeIfSettled(String xid, TrackedTransaction transaction) {
    if (transaction.isSettled()
        && unsettledByXid.remove(xid) != null
        && transaction.isCommitted()) {
      settledCommits.add(transaction);
      settledCommitCount.increment();
    }
  }
}
