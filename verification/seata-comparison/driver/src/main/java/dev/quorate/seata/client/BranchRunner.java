package dev.quorate.seata.client;

import dev.quorate.seata.TrackedTransaction;
import dev.quorate.testkit.history.BranchResult;
import dev.quorate.testkit.load.TransactionPlan.PlannedBranch;
import io.seata.core.exception.TransactionException;
import java.sql.SQLException;

/** Runs branches in the global transaction that is bound to the calling thread. */
interface BranchRunner {
  BranchResult runBranch(TrackedTransaction transaction, PlannedBranch branch)
      throws SQLException, TransactionException, InterruptedException;
}
