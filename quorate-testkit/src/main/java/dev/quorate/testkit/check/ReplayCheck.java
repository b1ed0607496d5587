package dev.quorate.testkit.check;

import dev.quorate.testkit.history.BranchResult;
import dev.quorate.testkit.history.BranchWrite;
import dev.quorate.testkit.history.Catalog;
import dev.quorate.testkit.history.DatabaseEntry;
import dev.quorate.testkit.history.RowValues;
import dev.quorate.testkit.workload.Table;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Replays the committed branches of one database and compares the result with its rows. */
final class ReplayCheck {
  private record RowReference(int tableIndex, long row) {}

  private final Catalog catalog;
  private final Catalog.Database database;
  private final List<BranchEvidence> branches;
  private final Findings findings;
  private final List<RowValues> actualTables;
  private final List<RowValues> expectedTables;
  private final Set<RowReference> differingRows = new HashSet<>();

  /** {@code branches} are in serial order. */
  ReplayCheck(
      Catalog catalog,
      Catalog.Database database,
      List<BranchEvidence> branches,
      Findings findings) {
    this.catalog = catalog;
    this.database = database;
    this.branches = branches;
    this.findings = findings;
    actualTables = RowValues.createAll(catalog, database);
    expectedTables = RowValues.createAll(catalog, database);
  }

  void addActualRow(DatabaseEntry.Row row) {
    Table table = catalog.getTable(row.tableIndex());
    if (row.row() < 0 || catalog.getDatabaseIndex(table, row.row()) != database.index()) {
      findings.addViolation(
          SafetyCheck.REPLAY, Findings.formatRow(table, row.row()) + " is in the wrong database");
    } else {
      actualTables.get(row.tableIndex()).setValue(row.row(), row.value());
    }
  }

  void compareRows() {
    branches.stream().filter(BranchEvidence::isCommitted).forEach(this::replayBranch);
    for (Table table : catalog.listTables(database)) {
      actualTables.get(table.index()).visitChangedRows((row, _) -> compareRow(table, row));
      expectedTables.get(table.index()).visitChangedRows((row, _) -> compareRow(table, row));
      long firstValue = actualTables.get(table.index()).getValue(0);
      if (database.indexInService() == 0 && firstValue != DatabaseEntry.ABSENT) {
        findings.setFirstRowValue(table, firstValue);
      }
    }
    if (!differingRows.isEmpty()) {
      attributeDifferences();
    }
  }

  private void replayBranch(BranchEvidence branch) {
    BranchWrite write = branch.write();
    Table table = catalog.getTable(write.tableIndex());
    RowValues values = expectedTables.get(write.tableIndex());
    for (int position = 0; position < write.rows().size(); position++) {
      long row = write.rows().getLong(position);
      long value = values.getValue(row);
      BranchResult result = write.checkPrecondition(table, value);
      if (result != BranchResult.SUCCEEDED) {
        findings.addViolation(
            SafetyCheck.REPLAY,
            branch.transactionId(),
            "committed %s on %s, which was %s (%s)"
                .formatted(
                    write.statement(),
                    Findings.formatRow(table, row),
                    Findings.formatValue(value),
                    result));
      }
      if (result != BranchResult.MISSING_ROW) {
        values.setValue(row, write.computeValue(value));
      }
    }
  }

  private void compareRow(Table table, long row) {
    long actual = actualTables.get(table.index()).getValue(row);
    long expected = expectedTables.get(table.index()).getValue(row);
    if (actual != expected && differingRows.add(new RowReference(table.index(), row))) {
      findings.addViolation(
          SafetyCheck.REPLAY,
          "%s is %s, expected %s"
              .formatted(
                  Findings.formatRow(table, row),
                  Findings.formatValue(actual),
                  Findings.formatValue(expected)));
    }
  }

  /** Names the transaction behind a differing row, where only one can explain it. */
  private void attributeDifferences() {
    Map<RowReference, List<BranchEvidence>> writersByRow = new HashMap<>();
    for (BranchEvidence branch : branches) {
      for (long row : branch.write().rows()) {
        RowReference reference = new RowReference(branch.write().tableIndex(), row);
        if (differingRows.contains(reference)) {
          writersByRow.computeIfAbsent(reference, _ -> new ArrayList<>()).add(branch);
        }
      }
    }
    writersByRow.forEach(
        (reference, writers) -> {
          List<BranchEvidence> suspects =
              writers.stream().filter(writer -> explainsDifference(writer, reference)).toList();
          if (suspects.size() == 1) {
            BranchEvidence suspect = suspects.getFirst();
            findings.addViolation(
                SafetyCheck.ATOMICITY,
                suspect.transactionId(),
                "%s, but %s does not match that outcome of branch %d"
                    .formatted(
                        suspect.isCommitted() ? "committed" : "rolled back",
                        Findings.formatRow(
                            catalog.getTable(reference.tableIndex()), reference.row()),
                        suspect.branchIndex()));
          }
        });
  }

  private boolean explainsDifference(BranchEvidence writer, RowReference reference) {
    long actual = actualTables.get(reference.tableIndex()).getValue(reference.row());
    long expected = expectedTables.get(reference.tableIndex()).getValue(reference.row());
    BranchWrite write = writer.write();
    boolean isExtraWrite = write.computeValue(expected) == actual;
    return isExtraWrite || (writer.isCommitted() && write.computeValue(actual) == expected);
  }
}
