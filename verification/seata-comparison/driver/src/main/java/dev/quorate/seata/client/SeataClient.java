package dev.quorate.seata.client;

import dev.quorate.seata.Databases;
import dev.quorate.seata.MariadbDatabases;
import dev.quorate.seata.MemoryDatabases;
import dev.quorate.seata.TrackedTransaction;
import dev.quorate.seata.TransactionClient;
import dev.quorate.seata.TransactionTracker;
import dev.quorate.testkit.history.BranchResult;
import dev.quorate.testkit.history.Ending;
import dev.quorate.testkit.load.TransactionPlan;
import io.seata.core.context.RootContext;
import io.seata.core.exception.TransactionException;
import io.seata.core.model.BranchType;
import io.seata.core.model.GlobalStatus;
import io.seata.core.model.ResourceManager;
import io.seata.core.model.TransactionManager;
import io.seata.rm.DefaultResourceManager;
import io.seata.rm.RMClient;
import io.seata.tm.TMClient;
import io.seata.tm.TransactionManagerHolder;
import java.sql.SQLException;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A transaction manager and a resource manager for all databases; one per class loader. */
public final class SeataClient implements TransactionClient {
  private static final Logger LOGGER = LoggerFactory.getLogger(SeataClient.class);
  private static final String APPLICATION_ID = "bench";
  private static final String SERVICE_GROUP = "default_tx_group";

  private final TransactionTracker tracker;
  private final BranchRunner branchRunner;
  private final TransactionManager manager;

  public SeataClient(Databases databases, TransactionTracker tracker) {
    this.tracker = tracker;
    TMClient.init(APPLICATION_ID, SERVICE_GROUP);
    RMClient.init(APPLICATION_ID, SERVICE_GROUP);
    manager = TransactionManagerHolder.get();
    branchRunner =
        switch (databases) {
          case MemoryDatabases memory -> {
            MemoryResourceManager resources = new MemoryResourceManager(memory, tracker);
            installResourceManager(resources);
            resources.registerDatabases();
            yield resources;
          }
          case MariadbDatabases mariadb -> {
            installResourceManager(new TrackingResourceManager(tracker));
            yield new JdbcBranchRunner(mariadb);
          }
        };
  }

  @Override
  public boolean runTransaction(TrackedTransaction transaction) {
    String xid;
    try {
      xid = manager.begin(null, null, APPLICATION_ID, transaction.getPlan().timeoutMs());
    } catch (TransactionException | RuntimeException e) {
      LOGGER.info("A begin failed", e);
      return false;
    }
    tracker.recordBegin(xid, transaction);
    boolean isCommitted = false;
    try {
      switch (runBranches(xid, transaction)) {
        case COMMIT -> {
          tracker.recordCommitRequest(transaction);
          isCommitted = manager.commit(xid) == GlobalStatus.Committed;
        }
        case ROLLBACK -> manager.rollback(xid);
        case ABANDON -> {}
      }
    } catch (TransactionException | RuntimeException e) {
      LOGGER.info("The decision request of {} failed", xid, e);
    }
    tracker.recordInitiatorEnd(xid, transaction, isCommitted);
    return isCommitted;
  }

  /** Returns the plan's ending, or a rollback if a branch did not succeed. */
  private Ending runBranches(String xid, TrackedTransaction transaction) {
    TransactionPlan plan = transaction.getPlan();
    if (plan.lacksSource()) {
      return Ending.ROLLBACK;
    }
    RootContext.bind(xid);
    try {
      for (var branch : plan.branches().subList(0, plan.calledBranchCount())) {
        TimeUnit.MICROSECONDS.sleep(branch.thinkTimeUs());
        if (branchRunner.runBranch(transaction, branch) != BranchResult.SUCCEEDED) {
          return Ending.ROLLBACK;
        }
      }
      return plan.ending();
    } catch (SQLException | TransactionException | InterruptedException | RuntimeException e) {
      LOGGER.info("A branch of {} failed", xid, e);
      return Ending.ROLLBACK;
    } finally {
      RootContext.unbind();
    }
  }

  private static void installResourceManager(ResourceManager resourceManager) {
    DefaultResourceManager.mockResourceManager(BranchType.AT, resourceManager);
  }
}
