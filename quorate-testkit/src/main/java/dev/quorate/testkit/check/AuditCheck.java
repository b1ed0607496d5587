package dev.quorate.testkit.check;

import dev.quorate.protocol.TransactionIds;
import dev.quorate.testkit.history.BranchWrite;
import dev.quorate.testkit.history.Catalog;
import dev.quorate.testkit.history.DatabaseEntry;
import dev.quorate.testkit.history.RowValues;
import dev.quorate.testkit.participant.ParticipantSettings;
import dev.quorate.testkit.workload.Table;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Checks the audit trail of one database: that each branch wrote its rows once or was undone (check
 * 1), that no delta passed its bound (2), that writers of a row did not overlap (3), and that the
 * terms of obeyed orders never decreased (6).
 */
final class AuditCheck {
  /** What the trail has shown so far about one branch. */
  private static final class BranchTrace {
    final BranchEvidence evidence;
    final @Nullable BranchTrace previousOfTransaction;
    int writeCount;
    boolean hasChangedRows;
    boolean hasObeyedOrder;

    BranchTrace(BranchEvidence evidence, @Nullable BranchTrace previousOfTransaction) {
      this.evidence = evidence;
      this.previousOfTransaction = previousOfTransaction;
    }
  }

  /**
   * @param currentValues the rows after the writes so far
   * @param committedValues the rows after those writes that belong to committed transactions
   * @param openWriters by row, the branches whose write may not have ended yet
   */
  private record TableTrace(
      Table table,
      RowValues currentValues,
      RowValues committedValues,
      Long2ObjectOpenHashMap<List<BranchTrace>> openWriters) {}

  private final Catalog catalog;
  private final ParticipantSettings settings;
  private final Findings findings;
  private final List<TableTrace> tables;
  private final Long2ObjectOpenHashMap<BranchTrace> lastBranches;
  private long highestTerm;

  AuditCheck(
      Catalog catalog,
      Catalog.Database database,
      ParticipantSettings settings,
      List<BranchEvidence> branches,
      Findings findings) {
    this.catalog = catalog;
    this.settings = settings;
    this.findings = findings;
    tables =
        catalog.getWorkload().tables().stream()
            .map(
                table ->
                    new TableTrace(
                        table,
                        new RowValues(table, database),
                        new RowValues(table, database),
                        new Long2ObjectOpenHashMap<>()))
            .toList();
    lastBranches = new Long2ObjectOpenHashMap<>(branches.size());
    for (BranchEvidence branch : branches) {
      lastBranches.put(
          branch.transactionId(),
          new BranchTrace(branch, lastBranches.get(branch.transactionId())));
    }
  }

  void addOrder(DatabaseEntry.AuditedOrder order) {
    if (order.term() < highestTerm) {
      findings.addViolation(
          SafetyCheck.FENCING,
          order.transactionId(),
          "was settled by an order of term " + order.term() + " after one of term " + highestTerm);
    }
    highestTerm = Math.max(highestTerm, order.term());
    for (BranchTrace branch = lastBranches.get(order.transactionId());
        branch != null;
        branch = branch.previousOfTransaction) {
      branch.hasObeyedOrder = true;
    }
  }

  void addWrite(DatabaseEntry.AuditedWrite write) {
    TableTrace table = tables.get(write.tableIndex());
    long previousValue = table.currentValues.getValue(write.row());
    if (write.beforeValue() != previousValue) {
      findings.addViolation(
          SafetyCheck.REPLAY,
          "%s changed from %s to %s without an audited write"
              .formatted(
                  formatRow(write),
                  Findings.formatValue(previousValue),
                  Findings.formatValue(write.beforeValue())));
    }
    table.currentValues.setValue(write.row(), write.afterValue());
    if (write.branchIndex() == DatabaseEntry.PHASE_TWO) {
      return;
    }
    BranchTrace writer = lastBranches.get(write.transactionId());
    while (writer != null && !isWriter(writer, write)) {
      writer = writer.previousOfTransaction;
    }
    if (writer == null) {
      findings.addViolation(
          SafetyCheck.ATOMICITY,
          write.transactionId(),
          "wrote "
              + formatRow(write)
              + " in branch "
              + write.branchIndex()
              + ", which no initiator called");
    } else {
      addBranchWrite(write, writer, table);
    }
  }

  private static boolean isWriter(BranchTrace branch, DatabaseEntry.AuditedWrite write) {
    BranchWrite intended = branch.evidence.write();
    return write.branchIndex() != DatabaseEntry.COMBINED_BRANCH
        ? branch.evidence.branchIndex() == write.branchIndex()
        : branch.writeCount == 0
            && intended.isDelta()
            && intended.tableIndex() == write.tableIndex()
            && intended.rows().contains(write.row())
            && intended.operand() == write.afterValue() - write.beforeValue();
  }

  /** Call it after the last entry. */
  void checkBranches() {
    for (BranchTrace lastBranch : lastBranches.values()) {
      for (BranchTrace branch = lastBranch; branch != null; branch = branch.previousOfTransaction) {
        checkBranch(branch);
      }
    }
  }

  private void addBranchWrite(
      DatabaseEntry.AuditedWrite write, BranchTrace writer, TableTrace table) {
    writer.writeCount++;
    writer.hasChangedRows |= write.beforeValue() != write.afterValue();
    if (writer.evidence.write().isDelta()
        && write.afterValue()
            < Math.min(write.beforeValue(), table.table.lowerBound().orElse(Long.MIN_VALUE))) {
      findings.addViolation(
          SafetyCheck.REPLAY,
          write.transactionId(),
          "took " + formatRow(write) + " to " + write.afterValue() + ", below its lower bound");
    }
    if (writer.hasObeyedOrder) {
      findings.addViolation(
          SafetyCheck.ATOMICITY,
          write.transactionId(),
          "wrote " + formatRow(write) + " after its phase two");
    }
    List<BranchTrace> openWriters =
        table.openWriters.computeIfAbsent(write.row(), _ -> new ArrayList<>(1));
    openWriters.removeIf(other -> hasEnded(other, write.timeUs()));
    checkOverlaps(write, writer, openWriters);
    checkSpentCredits(write, writer, table, openWriters);
    // Phase two changes reservable rows without a trace of its transaction; the replay covers them.
    boolean isExclusive = !settings.reservable() || !catalog.takesDeltas(write.tableIndex());
    long committedValue = table.committedValues.getValue(write.row());
    if (isExclusive && openWriters.isEmpty() && write.beforeValue() != committedValue) {
      findings.addViolation(
          SafetyCheck.ATOMICITY,
          write.transactionId(),
          "found %s to be %s, but its last committed value is %s"
              .formatted(
                  formatRow(write),
                  Findings.formatValue(write.beforeValue()),
                  Findings.formatValue(committedValue)));
    }
    if (writer.evidence.isCommitted()) {
      table.committedValues.setValue(write.row(), write.afterValue());
    }
    if (writer.evidence.isCommitted() || write.beforeValue() != write.afterValue()) {
      openWriters.add(writer);
    }
  }

  private static boolean hasEnded(BranchTrace writer, long timeUs) {
    return writer.evidence.isCommitted()
        ? writer.evidence.requestTimeUs() <= timeUs
        : writer.hasObeyedOrder;
  }

  /** A debit must leave room for the undo of every other transaction's undecided credit. */
  private void checkSpentCredits(
      DatabaseEntry.AuditedWrite write,
      BranchTrace writer,
      TableTrace table,
      List<BranchTrace> openWriters) {
    if (!settings.takesReservations(writer.evidence.write())
        || write.afterValue() >= write.beforeValue()
        || table.table.lowerBound().isEmpty()) {
      return;
    }
    Map<Long, Long> sumsByTransaction = new HashMap<>();
    for (BranchTrace other : openWriters) {
      if (other.evidence.transactionId() != write.transactionId()
          && other.evidence.write().isDelta()) {
        sumsByTransaction.merge(
            other.evidence.transactionId(), other.evidence.write().operand(), Long::sum);
      }
    }
    long creditSum = sumsByTransaction.values().stream().mapToLong(sum -> Math.max(0, sum)).sum();
    if (creditSum > 0 && write.afterValue() - creditSum < table.table.lowerBound().getAsLong()) {
      findings.addViolation(
          SafetyCheck.ISOLATION,
          write.transactionId(),
          "took %s to %d, which includes undecided credits of %d"
              .formatted(formatRow(write), write.afterValue(), creditSum));
    }
  }

  private void checkOverlaps(
      DatabaseEntry.AuditedWrite write, BranchTrace writer, List<BranchTrace> openWriters) {
    boolean overlapsDelta = false;
    for (BranchTrace other : openWriters) {
      if (other.evidence.transactionId() == write.transactionId()) {
        continue;
      }
      if (settings.takesReservations(writer.evidence.write())
          && settings.takesReservations(other.evidence.write())) {
        overlapsDelta = true;
      } else {
        findings.addViolation(
            SafetyCheck.ISOLATION,
            write.transactionId(),
            "wrote %s before the %s of transaction %s"
                .formatted(
                    formatRow(write),
                    other.evidence.isCommitted() ? "commit request" : "undo",
                    TransactionIds.format(other.evidence.transactionId())));
      }
    }
    if (overlapsDelta) {
      findings.addOverlappingDelta();
    }
  }

  private void checkBranch(BranchTrace branch) {
    BranchEvidence evidence = branch.evidence;
    int rowCount = evidence.write().rows().size();
    boolean isApplied = branch.writeCount == rowCount;
    boolean isPlausible =
        switch (evidence.result()) {
          case SUCCEEDED -> isApplied;
          case NO_RESPONSE, FAILED -> isApplied || branch.writeCount == 0;
          default -> branch.writeCount == 0;
        };
    if (!isPlausible) {
      findings.addViolation(
          SafetyCheck.ATOMICITY,
          evidence.transactionId(),
          "has %d audited writes for the %d rows of branch %d, which ended as %s"
              .formatted(branch.writeCount, rowCount, evidence.branchIndex(), evidence.result()));
    }
    if (!evidence.isCommitted() && branch.hasChangedRows && !branch.hasObeyedOrder) {
      findings.addViolation(
          SafetyCheck.ATOMICITY,
          evidence.transactionId(),
          "rolled back, but branch " + evidence.branchIndex() + " was not undone");
    }
  }

  private String formatRow(DatabaseEntry.AuditedWrite write) {
    return Findings.formatRow(catalog.getTable(write.tableIndex()), write.row());
  }
}
