package dev.quorate.testkit.fault;

import dev.quorate.testkit.history.Catalog;
import dev.quorate.testkit.workload.Branch;
import dev.quorate.testkit.workload.Phase;
import dev.quorate.testkit.workload.TransactionType;
import dev.quorate.testkit.workload.Workload;
import java.util.List;

/** Coordinators count pending branches, whereas {@code backlog_count} is in transactions. */
final class BacklogEstimate {
  private BacklogEstimate() {}

  /**
   * Returns the mean number of branches in {@code databases} of a transaction that has any there,
   * assuming that each branch selects a database of its service uniformly.
   */
  static double computeBranchesPerTransaction(
      Workload workload, Phase phase, List<Catalog.Database> databases) {
    double branchesPerS = 0;
    double transactionsPerS = 0;
    for (TransactionType type : workload.transactionTypes()) {
      double ratePerS = phase.ratesPerS().get(type.index());
      double unaffectedShare = 1;
      for (Branch branch : type.branches()) {
        double share =
            (double)
                    databases.stream()
                        .filter(database -> database.service().equals(branch.table().service()))
                        .count()
                / branch.table().service().databaseCount();
        branchesPerS += ratePerS * share;
        unaffectedShare *= 1 - share;
      }
      transactionsPerS += ratePerS * (1 - unaffectedShare);
    }
    return transactionsPerS == 0 ? 1 : branchesPerS / transactionsPerS;
  }
}
