package dev.quorate.seata.client;

import static java.util.Objects.requireNonNull;

import dev.quorate.seata.MemoryDatabases;
import dev.quorate.seata.TrackedTransaction;
import dev.quorate.seata.TransactionTracker;
import dev.quorate.testkit.history.BranchResult;
import dev.quorate.testkit.history.BranchWrite;
import dev.quorate.testkit.history.Catalog;
import dev.quorate.testkit.load.TransactionPlan.PlannedBranch;
import io.seata.core.context.RootContext;
import io.seata.core.exception.TransactionException;
import io.seata.core.exception.TransactionExceptionCode;
import io.seata.core.model.BranchStatus;
import io.seata.core.model.BranchType;
import io.seata.core.model.Resource;
import io.seata.core.rpc.netty.RmNettyRemotingClient;
import io.seata.rm.datasource.exec.LockRetryController;
import java.sql.SQLException;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;

/** AT branches without SQL: the servers see the same registrations, lock keys and phase two. */
final class MemoryResourceManager extends TrackingResourceManager implements BranchRunner {
  private record MemoryResource(String resourceId) implements Resource {
    @Override
    public String getResourceGroupId() {
      return "DEFAULT";
    }

    @Override
    public String getResourceId() {
      return resourceId;
    }

    @Override
    public BranchType getBranchType() {
      return BranchType.AT;
    }
  }

  private final MemoryDatabases databases;
  private final Catalog catalog;

  MemoryResourceManager(MemoryDatabases databases, TransactionTracker tracker) {
    super(tracker);
    this.databases = databases;
    catalog = databases.getCatalog();
  }

  /** Announces every database to the servers. Call it once the client is initialized. */
  void registerDatabases() {
    for (Catalog.Database database : catalog.listDatabases()) {
      Resource resource = new MemoryResource(database.name().value());
      getManagedResources().put(resource.getResourceId(), resource);
      RmNettyRemotingClient.getInstance()
          .registerResource(resource.getResourceGroupId(), resource.getResourceId());
    }
  }

  @Override
  public BranchResult runBranch(TrackedTransaction transaction, PlannedBranch branch)
      throws SQLException, TransactionException, InterruptedException {
    registerBranch(branch.write());
    TimeUnit.MICROSECONDS.sleep(branch.localCommitDelayUs());
    return databases.applyWrite(transaction, branch.write());
  }

  @Override
  public BranchStatus branchCommit(
      BranchType type, String xid, long branchId, String resourceId, String applicationData) {
    if (tracker.findTransaction(xid) instanceof TrackedTransaction transaction) {
      databases.commitWrites(transaction);
    }
    tracker.recordPhaseTwo(xid, branchId, true);
    return BranchStatus.PhaseTwo_Committed;
  }

  @Override
  public BranchStatus branchRollback(
      BranchType type, String xid, long branchId, String resourceId, String applicationData) {
    if (tracker.findTransaction(xid) instanceof TrackedTransaction transaction) {
      databases.undoWrites(transaction);
    }
    tracker.recordPhaseTwo(xid, branchId, false);
    return BranchStatus.PhaseTwo_Rollbacked;
  }

  /** Retries a lock conflict with the controller that Seata's JDBC proxy uses. */
  private void registerBranch(BranchWrite write) throws SQLException, TransactionException {
    String resourceId = catalog.getDatabase(write.databaseIndex()).name().value();
    String lockKeys =
        write
            .rows()
            .longStream()
            .mapToObj(Long::toString)
            .collect(
                Collectors.joining(",", catalog.getTable(write.tableIndex()).name() + ":", ""));
    String xid = requireNonNull(RootContext.getXID());
    LockRetryController retries = new LockRetryController();
    while (true) {
      try {
        branchRegister(BranchType.AT, resourceId, null, xid, null, lockKeys);
        return;
      } catch (TransactionException e) {
        if (e.getCode() != TransactionExceptionCode.LockKeyConflict) {
          throw e;
        }
        retries.sleep(e);
      }
    }
  }
}
