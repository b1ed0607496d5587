package dev.quorate.testkit.load;

import dev.quorate.testkit.workload.Branch;
import dev.quorate.testkit.workload.KeySource;
import dev.quorate.testkit.workload.Phase;
import dev.quorate.testkit.workload.Table;
import dev.quorate.testkit.workload.TransactionType;
import dev.quorate.testkit.workload.Workload;
import java.util.Arrays;
import java.util.List;
import java.util.random.RandomGenerator;

/** The arrival rates of one phase, and the write rate that they offer to each table. */
final class TrafficMix {
  private static final double HOT_WRITES_PER_S = 20;

  private final List<TransactionType> types;
  private final int phaseIndex;
  private final double[] cumulativeRatesPerS;
  private final double[] writesPerSByTable;

  TrafficMix(Workload workload, Phase phase, int phaseIndex) {
    this.phaseIndex = phaseIndex;
    types = workload.transactionTypes();
    cumulativeRatesPerS = phase.ratesPerS().stream().mapToDouble(Double::doubleValue).toArray();
    Arrays.parallelPrefix(cumulativeRatesPerS, Double::sum);
    writesPerSByTable = new double[workload.tables().size()];
    for (TransactionType type : types) {
      for (Branch branch : type.branches()) {
        writesPerSByTable[branch.table().index()] +=
            phase.ratesPerS().get(type.index()) * computeMeanRowCount(type, branch, types.size());
      }
    }
  }

  int getPhaseIndex() {
    return phaseIndex;
  }

  TransactionType drawType(RandomGenerator random) {
    double point = random.nextDouble(cumulativeRatesPerS[types.size() - 1]);
    int index = 0;
    while (point >= cumulativeRatesPerS[index]) {
      index++;
    }
    return types.get(index);
  }

  /** Returns whether a row that receives {@code rowShare} of the table's writes is hot. */
  boolean isHot(Table table, double rowShare) {
    return writesPerSByTable[table.index()] * rowShare > HOT_WRITES_PER_S;
  }

  /** {@code maxDepth} ends a cycle of types that are each other's source and so never commit. */
  private double computeMeanRowCount(TransactionType type, Branch branch, int maxDepth) {
    return switch (branch.keySource()) {
      case KeySource.Draw _ -> (branch.rows().minimum() + branch.rows().maximum()) / 2.0;
      case KeySource.Same same ->
          computeMeanRowCount(type, type.branches().get(same.branchIndex()), maxDepth);
      case KeySource.Pair pair ->
          computeMeanRowCount(type, type.branches().get(pair.branchIndex()), maxDepth);
      case KeySource.Source source -> {
        TransactionType sourceType = types.get(type.sourceTypeIndex().orElseThrow());
        yield maxDepth == 0
            ? 0
            : computeMeanRowCount(
                sourceType, sourceType.branches().get(source.branchIndex()), maxDepth - 1);
      }
    };
  }
}
