package dev.quorate.testkit.load;

import dev.quorate.testkit.history.Catalog;
import dev.quorate.testkit.workload.KeyDistribution;
import dev.quorate.testkit.workload.Table;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Draws the rows of a table whose rows exist initially. It is immutable. */
sealed interface RowDistribution {
  /** Draws any row, for an arrival {@code offsetMs} after the start of the load. */
  long drawRow(RandomGenerator random, long offsetMs);

  /** Draws a row on the condition that it lies in the service's database {@code databaseIndex}. */
  long drawRow(RandomGenerator random, long offsetMs, int databaseIndex);

  double getProbability(long row, long offsetMs);

  /** Returns null for a table of unique keys. */
  static @Nullable RowDistribution create(Table table) {
    return switch (table.distribution()) {
      case KeyDistribution.Unique _ -> null;
      case KeyDistribution.Uniform _ -> new Uniform(table);
      case KeyDistribution.Zipf zipf -> Zipf.create(table, zipf.exponent());
      case KeyDistribution.HotSet set ->
          HotSet.create(table, set.hotShare(), set.hotRowCount(), Long.MAX_VALUE);
      case KeyDistribution.MovingHotSet set ->
          HotSet.create(table, set.hotShare(), set.hotRowCount(), set.moveIntervalMs());
    };
  }

  record Uniform(Table table) implements RowDistribution {
    @Override
    public long drawRow(RandomGenerator random, long offsetMs) {
      return random.nextLong(table.rowCount());
    }

    @Override
    public long drawRow(RandomGenerator random, long offsetMs, int databaseIndex) {
      long position = random.nextLong(Catalog.countInitialRows(table, databaseIndex));
      return position * table.service().databaseCount() + databaseIndex;
    }

    @Override
    public double getProbability(long row, long offsetMs) {
      return 1.0 / table.rowCount();
    }
  }

  /** Row {@code d + j * n} has a weight proportional to {@code (j + (d + 1) / n) ^ -exponent}. */
  record Zipf(
      ZipfSampler allRows, double totalWeight, int databaseCount, List<ZipfSampler> rowsByDatabase)
      implements RowDistribution {
    static Zipf create(Table table, double exponent) {
      int databaseCount = table.service().databaseCount();
      List<ZipfSampler> rowsByDatabase =
          IntStream.range(0, (int) Math.min(databaseCount, table.rowCount()))
              .mapToObj(
                  index ->
                      new ZipfSampler(
                          Catalog.countInitialRows(table, index),
                          exponent,
                          (index + 1.0) / databaseCount))
              .toList();
      ZipfSampler allRows = new ZipfSampler(table.rowCount(), exponent, 1);
      return new Zipf(allRows, allRows.computeTotalWeight(), databaseCount, rowsByDatabase);
    }

    @Override
    public long drawRow(RandomGenerator random, long offsetMs) {
      return allRows.drawRank(random);
    }

    @Override
    public long drawRow(RandomGenerator random, long offsetMs, int databaseIndex) {
      return rowsByDatabase.get(databaseIndex).drawRank(random) * databaseCount + databaseIndex;
    }

    @Override
    public double getProbability(long row, long offsetMs) {
      return allRows.computeWeight(row) / totalWeight;
    }
  }

  /** The hot rows are consecutive, and wrap around at the end of the table. */
  record HotSet(Table table, double hotShare, long hotRowCount, long moveIntervalMs)
      implements RowDistribution {
    private static final int ATTEMPTS_PER_DATABASE = 16;

    static RowDistribution create(
        Table table, double hotShare, long hotRowCount, long moveIntervalMs) {
      return hotRowCount >= table.rowCount()
          ? new Uniform(table)
          : new HotSet(table, hotShare, hotRowCount, moveIntervalMs);
    }

    @Override
    public long drawRow(RandomGenerator random, long offsetMs) {
      long rank =
          random.nextDouble() < hotShare
              ? random.nextLong(hotRowCount)
              : random.nextLong(hotRowCount, table.rowCount());
      return (getFirstHotRow(offsetMs) + rank) % table.rowCount();
    }

    /** Rejection sampling, with a uniform draw for a database that is almost never hit. */
    @Override
    public long drawRow(RandomGenerator random, long offsetMs, int databaseIndex) {
      int databaseCount = table.service().databaseCount();
      for (int attempt = 0; attempt < ATTEMPTS_PER_DATABASE * databaseCount; attempt++) {
        long row = drawRow(random, offsetMs);
        if (row % databaseCount == databaseIndex) {
          return row;
        }
      }
      return new Uniform(table).drawRow(random, offsetMs, databaseIndex);
    }

    @Override
    public double getProbability(long row, long offsetMs) {
      return Math.floorMod(row - getFirstHotRow(offsetMs), table.rowCount()) < hotRowCount
          ? hotShare / hotRowCount
          : (1 - hotShare) / (table.rowCount() - hotRowCount);
    }

    private long getFirstHotRow(long offsetMs) {
      return offsetMs / moveIntervalMs * hotRowCount % table.rowCount();
    }
  }
}
