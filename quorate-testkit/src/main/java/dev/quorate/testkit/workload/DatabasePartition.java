package dev.quorate.testkit.workload;

import java.util.List;

/**
 * One of {@code count} disjoint sets of databases: of each service, those whose index is {@code
 * index} modulo {@code count}. With memory participants, each load machine holds one and confines
 * its transactions to it.
 */
public record DatabasePartition(int index, int count) {
  public static final DatabasePartition ALL = new DatabasePartition(0, 1);

  /** A steeper distribution puts most of its draws in the first partition. */
  private static final double MAX_ZIPF_EXPONENT = 1;

  public DatabasePartition {
    if (index < 0 || index >= count) {
      throw new IllegalArgumentException(
          "Expected 0 <= index < count, found " + index + " and " + count);
    }
  }

  public boolean containsDatabase(int indexInService) {
    return indexInService % count == index;
  }

  public boolean containsRow(Table table, long row) {
    return count == 1 || containsDatabase((int) (row % table.service().databaseCount()));
  }

  /**
   * Throws {@link IllegalArgumentException} unless every transaction of {@code workload} can stay
   * in one of {@code count} partitions that get equal rates.
   */
  public static void checkWorkload(Workload workload, int count) {
    if (count == 1) {
      return;
    }
    for (Table table : workload.tables()) {
      if (table.service().databaseCount() < count) {
        throw createError(count, "service " + table.service().name() + " has fewer databases");
      }
      if (!isSpreadEvenly(table)) {
        throw createError(count, "the draws of table " + table.name() + " favor few databases");
      }
    }
    for (TransactionType type : workload.transactionTypes()) {
      for (Branch branch : type.branches()) {
        if (!staysInPartition(branch, type, workload.transactionTypes())) {
          throw createError(count, "a key of transaction " + type.name() + " spans databases");
        }
      }
    }
  }

  private static boolean isSpreadEvenly(Table table) {
    boolean fillsAllDatabases = table.rowCount() >= table.service().databaseCount();
    return switch (table.distribution()) {
      case KeyDistribution.Unique _ -> true;
      case KeyDistribution.Uniform _ -> fillsAllDatabases;
      case KeyDistribution.Zipf zipf -> fillsAllDatabases && zipf.exponent() <= MAX_ZIPF_EXPONENT;
      case KeyDistribution.HotSet _, KeyDistribution.MovingHotSet _ -> false;
    };
  }

  private static boolean staysInPartition(
      Branch branch, TransactionType type, List<TransactionType> types) {
    return switch (branch.keySource()) {
      case KeySource.Draw _ -> true;
      case KeySource.Pair _ -> false;
      case KeySource.Same same ->
          hasSameDatabaseCount(branch, type.branches().get(same.branchIndex()));
      case KeySource.Source source ->
          hasSameDatabaseCount(
              branch,
              types.get(type.sourceTypeIndex().orElseThrow()).branches().get(source.branchIndex()));
    };
  }

  private static boolean hasSameDatabaseCount(Branch first, Branch second) {
    return first.table().service().databaseCount() == second.table().service().databaseCount();
  }

  private static IllegalArgumentException createError(int count, String reason) {
    return new IllegalArgumentException(
        "--participants memory cannot split this workload over %d load hosts: %s"
            .formatted(count, reason));
  }
}
