package dev.quorate.testkit.load;

import dev.quorate.protocol.Limits;
import dev.quorate.testkit.history.BranchWrite;
import dev.quorate.testkit.history.Catalog;
import dev.quorate.testkit.history.Ending;
import dev.quorate.testkit.workload.Branch;
import dev.quorate.testkit.workload.DatabasePartition;
import dev.quorate.testkit.workload.KeySource;
import dev.quorate.testkit.workload.Table;
import dev.quorate.testkit.workload.TransactionType;
import dev.quorate.testkit.workload.Workload;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongImmutableList;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Plans the arrivals of one generator. Apart from the choice of a source transaction, the n-th plan
 * depends only on the seed, the generator's index and the phases, never on what the cluster does.
 *
 * <p>Unique keys count upwards within each database, interleaved among the generators, like the
 * generated keys of an order table.
 */
final class TransactionPlanner {
  /** Default values lie above every plausible counter, so that they are unique within a row. */
  private static final long FIRST_UNIQUE_VALUE = 1L << 40;

  private static final int MAX_DRAWS_PER_ROW = 32;

  private final Catalog catalog;
  private final SourcePool sourcePool;
  private final DatabasePartition partition;
  private final int generatorIndex;
  private final int generatorCount;
  private final RandomGenerator random;
  private final List<@Nullable RowDistribution> distributions = new ArrayList<>();
  private final long[][] uniqueKeyCounts;
  private long planCount;

  TransactionPlanner(
      Catalog catalog,
      SourcePool sourcePool,
      DatabasePartition partition,
      int generatorIndex,
      int generatorCount) {
    this.partition = partition;
    this.catalog = catalog;
    this.sourcePool = sourcePool;
    this.generatorIndex = generatorIndex;
    this.generatorCount = generatorCount;
    Workload workload = catalog.getWorkload();
    random =
        new SplittableRandom(HashCommon.murmurHash3(workload.seed() * 65_537 + generatorIndex));
    uniqueKeyCounts = new long[workload.tables().size()][];
    for (Table table : workload.tables()) {
      distributions.add(RowDistribution.create(table));
      uniqueKeyCounts[table.index()] = new long[table.service().databaseCount()];
    }
  }

  /** Draws the time to this generator's next arrival when all of them offer {@code ratePerS}. */
  double drawGapUs(double ratePerS) {
    return random.nextExponential() * 1e6 * generatorCount / ratePerS;
  }

  TransactionPlan planTransaction(TrafficMix mix, long offsetMs) {
    long serialNumber = planCount++ * generatorCount + generatorIndex;
    TransactionType type = mix.drawType(random);
    List<LongList> sourceRows =
        type.sourceTypeIndex().isPresent() ? sourcePool.selectSource(type) : List.of();
    List<LongList> rowsByEntry = new ArrayList<>(type.branches().size());
    List<TransactionPlan.PlannedBranch> branches = new ArrayList<>(type.branches().size());
    boolean isHot = false;
    for (Branch branch : type.branches()) {
      LongList rows = selectRows(branch, rowsByEntry, sourceRows, offsetMs);
      long uniqueValue =
          FIRST_UNIQUE_VALUE + serialNumber * Limits.MAX_BRANCH_COUNT + rowsByEntry.size();
      rowsByEntry.add(rows);
      boolean hasHotRow = containsHotRow(branch.table(), rows, mix, offsetMs);
      addBranches(branch, rows, uniqueValue, hasHotRow, branches);
      isHot |= hasHotRow;
    }
    Ending ending = drawEnding(type);
    int calledBranchCount =
        ending == Ending.ABANDON
            ? 1 + (int) (random.nextDouble() * branches.size())
            : branches.size();
    int timeoutMs = Math.clamp(type.timeout().drawUs(random) / 1_000, 1, Limits.MAX_TIMEOUT_MS);
    return new TransactionPlan(
        serialNumber,
        type.index(),
        mix.getPhaseIndex(),
        isHot,
        timeoutMs,
        ending,
        calledBranchCount,
        sourceRows == null,
        branches,
        rowsByEntry);
  }

  private Ending drawEnding(TransactionType type) {
    double point = random.nextDouble();
    if (point < type.abandonedShare()) {
      return Ending.ABANDON;
    }
    return point < type.abandonedShare() + type.businessRollbackShare()
        ? Ending.ROLLBACK
        : Ending.COMMIT;
  }

  /** Without a source, row 0 stands in; such a plan's branches are recorded and never called. */
  private LongList selectRows(
      Branch branch,
      List<LongList> earlierRows,
      @Nullable List<LongList> sourceRows,
      long offsetMs) {
    return switch (branch.keySource()) {
      case KeySource.Draw _ -> drawRows(branch.table(), branch.rows().drawCount(random), offsetMs);
      case KeySource.Same same -> earlierRows.get(same.branchIndex());
      case KeySource.Pair pair ->
          LongArrayList.toList(
              earlierRows.get(pair.branchIndex()).longStream().map(row -> row ^ 1));
      case KeySource.Source source ->
          sourceRows == null ? LongList.of(0) : sourceRows.get(source.branchIndex());
    };
  }

  private LongList drawRows(Table table, int rowCount, long offsetMs) {
    RowDistribution distribution = distributions.get(table.index());
    if (distribution == null) {
      return createUniqueRows(table, rowCount);
    }
    long firstRow;
    do {
      firstRow = distribution.drawRow(random, offsetMs);
    } while (!partition.containsRow(table, firstRow));
    if (rowCount == 1) {
      return new LongImmutableList(new long[] {firstRow});
    }
    int databaseCount = table.service().databaseCount();
    int databaseIndex = (int) (firstRow % databaseCount);
    long[] rows =
        new long[(int) Math.min(rowCount, Catalog.countInitialRows(table, databaseIndex))];
    LongSet drawnRows = new LongOpenHashSet(rows.length);
    rows[0] = firstRow;
    drawnRows.add(firstRow);
    for (int position = 1; position < rows.length; position++) {
      long row = distribution.drawRow(random, offsetMs, databaseIndex);
      for (int drawCount = 1; !drawnRows.add(row); drawCount++) {
        // A steep distribution rarely leaves its first rows, so take the next one in the end.
        long nextRow = row + databaseCount < table.rowCount() ? row + databaseCount : databaseIndex;
        row =
            drawCount < MAX_DRAWS_PER_ROW
                ? distribution.drawRow(random, offsetMs, databaseIndex)
                : nextRow;
      }
      rows[position] = row;
    }
    return new LongImmutableList(rows);
  }

  private LongList createUniqueRows(Table table, int rowCount) {
    long[] keyCounts = uniqueKeyCounts[table.index()];
    int databaseIndex;
    do {
      databaseIndex = random.nextInt(keyCounts.length);
    } while (!partition.containsDatabase(databaseIndex));
    long[] rows = new long[rowCount];
    for (int position = 0; position < rowCount; position++) {
      rows[position] =
          (keyCounts[databaseIndex]++ * generatorCount + generatorIndex) * keyCounts.length
              + databaseIndex;
    }
    return new LongImmutableList(rows);
  }

  /** Rows from a key reference can span databases, and then take one branch in each. */
  private void addBranches(
      Branch branch,
      LongList rows,
      long uniqueValue,
      boolean isHot,
      List<TransactionPlan.PlannedBranch> branches) {
    Table table = branch.table();
    long operand =
        switch (branch.statement()) {
          case INSERT, ABSOLUTE_UPDATE -> branch.value().orElse(uniqueValue);
          case COUNTER_DELTA -> branch.delta();
          case DELETE -> 0;
        };
    long thinkTimeUs = branch.thinkTime().drawUs(random);
    long commitDelayUs = branch.localCommitDelay().drawUs(random);
    for (LongList databaseRows :
        branch.keySource() instanceof KeySource.Draw
            ? List.of(rows)
            : splitByDatabase(table, rows)) {
      int databaseIndex = catalog.getDatabaseIndex(table, databaseRows.getLong(0));
      BranchWrite write =
          new BranchWrite(databaseIndex, table.index(), branch.statement(), operand, databaseRows);
      branches.add(
          new TransactionPlan.PlannedBranch(
              write, thinkTimeUs, commitDelayUs, branch.isConcurrent(), isHot));
      thinkTimeUs = 0;
      commitDelayUs = 0;
    }
  }

  private Collection<LongList> splitByDatabase(Table table, LongList rows) {
    Map<Integer, LongList> rowsByDatabase = new LinkedHashMap<>();
    rows.forEach(
        row ->
            rowsByDatabase
                .computeIfAbsent(catalog.getDatabaseIndex(table, row), _ -> new LongArrayList())
                .add(row));
    return rowsByDatabase.values();
  }

  private boolean containsHotRow(Table table, LongList rows, TrafficMix mix, long offsetMs) {
    RowDistribution distribution = distributions.get(table.index());
    for (int position = 0; distribution != null && position < rows.size(); position++) {
      if (mix.isHot(table, distribution.getProbability(rows.getLong(position), offsetMs))) {
        return true;
      }
    }
    return false;
  }
}
