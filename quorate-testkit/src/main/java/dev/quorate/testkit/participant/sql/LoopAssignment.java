package dev.quorate.testkit.participant.sql;

import dev.quorate.testkit.history.Catalog;
import dev.quorate.testkit.workload.Branch;
import dev.quorate.testkit.workload.Phase;
import dev.quorate.testkit.workload.Table;
import dev.quorate.testkit.workload.TransactionType;
import dev.quorate.testkit.workload.Workload;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Balances databases over event loops by their offered load, so a busy one shares with few. */
final class LoopAssignment {
  private LoopAssignment() {}

  /**
   * Returns each database's loop index. The busiest remaining one takes the least busy loop.
   * Equally busy ones follow in the order of their indexes, so that each loop gets a similar mix of
   * services, whose branches differ in cost.
   */
  static Map<Catalog.Database, Integer> assignLoops(
      Workload workload, Collection<Catalog.Database> databases, int loopCount) {
    Map<Catalog.Database, Long> ratesPerS =
        databases.stream()
            .collect(
                Collectors.toMap(
                    database -> database,
                    database -> 1 + Math.round(estimatePeakRatePerS(workload, database))));
    long[] loopRatesPerS = new long[loopCount];
    Map<Catalog.Database, Integer> loopIndexes = new HashMap<>();
    ratesPerS.entrySet().stream()
        .sorted(
            Map.Entry.<Catalog.Database, Long>comparingByValue(Comparator.reverseOrder())
                .thenComparingInt(entry -> entry.getKey().index()))
        .forEachOrdered(
            entry -> {
              int loopIndex =
                  IntStream.range(0, loopCount)
                      .boxed()
                      .min(Comparator.comparingLong(index -> loopRatesPerS[index]))
                      .orElseThrow();
              loopRatesPerS[loopIndex] += entry.getValue();
              loopIndexes.put(entry.getKey(), loopIndex);
            });
    return loopIndexes;
  }

  private static double estimatePeakRatePerS(Workload workload, Catalog.Database database) {
    double peakRatePerS = 0;
    for (Phase phase : workload.phases()) {
      double ratePerS = 0;
      for (TransactionType type : workload.transactionTypes()) {
        for (Branch branch : type.branches()) {
          ratePerS += phase.ratesPerS().get(type.index()) * estimateShare(branch.table(), database);
        }
      }
      peakRatePerS = Math.max(peakRatePerS, ratePerS);
    }
    return peakRatePerS;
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
