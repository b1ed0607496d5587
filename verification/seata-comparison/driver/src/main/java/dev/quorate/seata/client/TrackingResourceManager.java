package dev.quorate.seata.client;

import dev.quorate.seata.TrackedTransaction;
import dev.quorate.seata.TransactionTracker;
import io.seata.core.exception.TransactionException;
import io.seata.core.model.BranchStatus;
import io.seata.core.model.BranchType;
import io.seata.rm.datasource.DataSourceManager;
import org.jspecify.annotations.Nullable;

/** Seata's own AT resource manager, which also reports registrations and orders to the tracker. */
class TrackingResourceManager extends DataSourceManager {
  final TransactionTracker tracker;

  TrackingResourceManager(TransactionTracker tracker) {
    this.tracker = tracker;
  }

  @Override
  public Long branchRegister(
      BranchType type,
      String resourceId,
      @Nullable String clientId,
      String xid,
      @Nullable String applicationData,
      String lockKeys)
      throws TransactionException {
    Long branchId =
        super.branchRegister(type, resourceId, clientId, xid, applicationData, lockKeys);
    if (tracker.findTransaction(xid) instanceof TrackedTransaction transaction) {
      transaction.addBranch(branchId);
    }
    return branchId;
  }

  /** The server sends no order to a branch that reports a failed local commit. */
  @Override
  public void branchReport(
      BranchType type, String xid, long branchId, BranchStatus status, String applicationData)
      throws TransactionException {
    super.branchReport(type, xid, branchId, status, applicationData);
    if (status == BranchStatus.PhaseOne_Failed) {
      tracker.recordPhaseTwo(xid, branchId, false);
    }
  }

  @Override
  public BranchStatus branchCommit(
      BranchType type, String xid, long branchId, String resourceId, String applicationData)
      throws TransactionException {
    BranchStatus status = super.branchCommit(type, xid, branchId, resourceId, applicationData);
    tracker.recordPhaseTwo(xid, branchId, true);
    return status;
  }

  @Override
  public BranchStatus branchRollback(
      BranchType type, String xid, long branchId, String resourceId, String applicationData)
      throws TransactionException {
    BranchStatus status = super.branchRollback(type, xid, branchId, resourceId, applicationData);
    if (status != BranchStatus.PhaseTwo_RollbackFailed_Retryable) {
      tracker.recordPhaseTwo(xid, branchId, false);
    }
    return status;
  }
}
