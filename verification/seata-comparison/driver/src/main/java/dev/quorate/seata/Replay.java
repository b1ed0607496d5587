package dev.quorate.seata;

import dev.quorate.testkit.history.BranchWrite;
import dev.quorate.testkit.history.Catalog;
import dev.quorate.testkit.history.RowValues;
import dev.quorate.testkit.load.TransactionPlan;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.List;
import java.util.function.Function;

/** Compares the final rows with a replay of the committed transactions. */
final class Replay {
  private Replay() {}

  /** {@code committedPlans} are in serial order; {@code rowReader} returns rows by table index. */
  static long countDifferingRows(
      Catalog catalog,
      List<TransactionPlan> committedPlans,
      Function<Catalog.Database, List<RowValues>> rowReader) {
    List<List<RowValues>> expected =
        catalog.listDatabases().stream()
            .map(database -> RowValues.createAll(catalog, database))
            .toList();
    for (TransactionPlan plan : committedPlans) {
      for (TransactionPlan.PlannedBranch branch : plan.branches()) {
        BranchWrite write = branch.write();
        RowValues table = expected.get(write.databaseIndex()).get(write.tableIndex());
        write.rows().forEach(row -> table.setValue(row, write.computeValue(table.getValue(row))));
      }
    }
    return catalog.listDatabases().parallelStream()
        .mapToLong(
            database -> countDifferences(expected.get(database.index()), rowReader.apply(database)))
        .sum();
  }

  private static long countDifferences(List<RowValues> expected, List<RowValues> actual) {
    long differenceCount = 0;
    for (int tableIndex = 0; tableIndex < expected.size(); tableIndex++) {
      RowValues expectedTable = expected.get(tableIndex);
      RowValues actualTable = actual.get(tableIndex);
      LongSet rows = new LongOpenHashSet();
      expectedTable.visitChangedRows((row, _) -> rows.add(row));
      actualTable.visitChangedRows((row, _) -> rows.add(row));
      differenceCount +=
          rows.longStream()
              .filter(row -> expectedTable.getValue(row) != actualTable.getValue(row))
              .count();
    }
    return differenceCount;
  }
}
