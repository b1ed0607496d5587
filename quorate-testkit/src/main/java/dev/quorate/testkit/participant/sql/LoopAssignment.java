package dev.quorate.testkit.participant.sql;

import static java.util.Objects.requireNonNull;

import dev.quorate.testkit.history.Catalog;
import dev.quorate.testkit.workload.Branch;
import dev.quorate.testkit.workload.Phase;
import dev.quorate.testkit.workload.Statement;
import dev.quorate.testkit.workload.Table;
import dev.quorate.testkit.workload.TransactionType;
import dev.quorate.testkit.workload.Workload;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Balances databases over event loops by their offered load, so a busy one shares with few. */
final class LoopAssignment {
  // The relative processor times of branches; see journal/decisions/verification/service-tail.md.
  private static final int INSERT_COST = 5;
  private static final int MODIFICATION_COST = 6;
  private static final int FURTHER_ROW_COST = 1;

  private final List<Catalog.Database> databases;
  private final Map<Catalog.Database, Long> costs;
  private final long[] loopCosts;
  private final Map<Catalog.Database, Integer> loopIndexes = new HashMap<>();

  private LoopAssignment(Workload workload, Collection<Catalog.Database> databases, int loopCount) {
    costs =
        databases.stream()
            .collect(
                Collectors.toMap(
                    database -> database,
                    database -> 1 + Math.round(estimatePeakCost(workload, database))));
    this.databases =
        databases.stream()
            .sorted(
                Comparator.comparingLong(this::getCost)
                    .reversed()
                    .thenComparingInt(Catalog.Database::index))
            .toList();
    loopCosts = new long[loopCount];
  }

  /**
   * Returns each database's loop index. The busiest remaining one takes the least busy loop. Pairs
   * then swap their loops while that makes those more equal, because the busiest loop sets the p99.
   */
  static Map<Catalog.Database, Integer> assignLoops(
      Workload workload, Collection<Catalog.Database> databases, int loopCount) {
    LoopAssignment assignment = new LoopAssignment(workload, databases, loopCount);
    assignment.databases.forEach(assignment::addToLeastBusyLoop);
    boolean hasSwapped = true;
    while (hasSwapped) {
      hasSwapped = assignment.swapDatabases();
    }
    return assignment.loopIndexes;
  }

  /** Returns the processor time that {@code database} needs per second, in relative units. */
  static double estimatePeakCost(Workload workload, Catalog.Database database) {
    double peakCost = 0;
    for (Phase phase : workload.phases()) {
      double cost = 0;
      for (TransactionType type : workload.transactionTypes()) {
        for (Branch branch : type.branches()) {
          cost +=
              phase.ratesPerS().get(type.index())
                  * estimateShare(branch.table(), database)
                  * estimateBranchCost(branch);
        }
      }
      peakCost = Math.max(peakCost, cost);
    }
    return peakCost;
  }

  private void addToLeastBusyLoop(Catalog.Database database) {
    int loopIndex =
        IntStream.range(0, loopCosts.length)
            .boxed()
            .min(Comparator.comparingLong(index -> loopCosts[index]))
            .orElseThrow();
    loopCosts[loopIndex] += getCost(database);
    loopIndexes.put(database, loopIndex);
  }

  /** Returns whether it has swapped any. Each swap lowers the sum of the loops' squared costs. */
  private boolean swapDatabases() {
    boolean hasSwapped = false;
    for (Catalog.Database first : databases) {
      for (Catalog.Database second : databases) {
        int firstLoopIndex = requireNonNull(loopIndexes.get(first));
        int secondLoopIndex = requireNonNull(loopIndexes.get(second));
        long movedCost = getCost(first) - getCost(second);
        if (movedCost > 0 && movedCost < loopCosts[firstLoopIndex] - loopCosts[secondLoopIndex]) {
          loopCosts[firstLoopIndex] -= movedCost;
          loopCosts[secondLoopIndex] += movedCost;
          loopIndexes.put(first, secondLoopIndex);
          loopIndexes.put(second, firstLoopIndex);
          hasSwapped = true;
        }
      }
    }
    return hasSwapped;
  }

  private long getCost(Catalog.Database database) {
    return requireNonNull(costs.get(database));
  }

  private static double estimateBranchCost(Branch branch) {
    double meanRowCount = (branch.rows().minimum() + branch.rows().maximum()) / 2.0;
    return (branch.statement() == Statement.INSERT ? INSERT_COST : MODIFICATION_COST)
        + FURTHER_ROW_COST * (meanRowCount - 1);
  }

  /** Assumes that the rows of {@code table} are equally busy. */
  private static double estimateShare(Table table, Catalog.Database database) {
    if (!table.service().equals(database.service())) {
      return 0;
    }
    return table.rowCount() == 0
        ? 1.0 / table.service().databaseCount()
        : (double) Catalog.countInitialRows(table, database.indexInService()) / table.rowCount();
  }
}
