package dev.quorate.seata;

import dev.quorate.testkit.load.TransactionPlan;
import it.unimi.dsi.fastutil.longs.LongArraySet;
import it.unimi.dsi.fastutil.longs.LongSet;

/** What the initiator and the participants have observed of one transaction. It is thread-safe. */
public final class TrackedTransaction {
  private final TransactionPlan plan;
  private final LongSet registeredBranchIds = new LongArraySet();
  private final LongSet completedBranchIds = new LongArraySet();
  private volatile long commitOrder;
  private volatile boolean isCommitted;
  private volatile boolean isUndone;
  private volatile boolean hasInitiatorFinished;

  TrackedTransaction(TransactionPlan plan) {
    this.plan = plan;
  }

  public TransactionPlan getPlan() {
    return plan;
  }

  public synchronized void addBranch(long branchId) {
    registeredBranchIds.add(branchId);
  }

  synchronized void completeBranch(long branchId) {
    completedBranchIds.add(branchId);
  }

  synchronized boolean isSettled() {
    return hasInitiatorFinished && completedBranchIds.containsAll(registeredBranchIds);
  }

  long getCommitOrder() {
    return commitOrder;
  }

  void setCommitOrder(long commitOrder) {
    this.commitOrder = commitOrder;
  }

  boolean isCommitted() {
    return isCommitted;
  }

  void markCommitted() {
    isCommitted = true;
  }

  boolean isUndone() {
    return isUndone;
  }

  void markUndone() {
    isUndone = true;
  }

  void markInitiatorFinished() {
    hasInitiatorFinished = true;
  }
}
