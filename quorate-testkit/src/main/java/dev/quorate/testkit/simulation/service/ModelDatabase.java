package dev.quorate.testkit.simulation.service;

import dev.quorate.client.PhaseTwoBatch;
import dev.quorate.client.PhaseTwoReport;
import dev.quorate.protocol.ResourceName;
import dev.quorate.testkit.simulation.invariant.Change;
import dev.quorate.testkit.simulation.invariant.History;
import dev.quorate.testkit.simulation.invariant.InvariantViolation;
import dev.quorate.testkit.simulation.invariant.Observation;
import dev.quorate.testkit.simulation.invariant.Row;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;

/**
 * A database with counter rows, undo records, barriers and a term row. Each method is one local
 * transaction, and it keeps what it committed.
 */
public final class ModelDatabase {
  private record BranchKey(long transactionId, long branchId) {}

  /** A change with its images. They are equal for a credit, which phase one does not apply. */
  private record UndoEntry(Change change, long before, long after) {
    boolean isCredit() {
      return change.kind() == Change.Kind.CREDIT;
    }
  }

  private record UndoRecord(long branchId, List<UndoEntry> entries) {}

  private final ResourceName name;
  private final History history;
  private final long[] values;

  /** In the order of their local commits. */
  private final Map<Long, List<UndoRecord>> recordsByTransactionId = new LinkedHashMap<>();

  private final Set<BranchKey> barriers = new LinkedHashSet<>();
  private final Set<BranchKey> endedBranches = new HashSet<>();
  private long term;
  private int outageCount;

  public ModelDatabase(ResourceName name, int rowCount, History history) {
    this.name = name;
    this.history = history;
    values = new long[rowCount];
    Arrays.fill(values, Row.INITIAL_VALUE);
  }

  public ResourceName getName() {
    return name;
  }

  public List<Row> listRows() {
    return IntStream.range(0, values.length).mapToObj(index -> new Row(name, index)).toList();
  }

  public long getValue(Row row) {
    return values[row.index()];
  }

  public List<Long> listUnsettledTransactionIds() {
    return List.copyOf(recordsByTransactionId.keySet());
  }

  public void startOutage() {
    outageCount++;
  }

  public void endOutage() {
    outageCount--;
  }

  /** Returns the unsettled transactions that have written one of {@code rows} under its lock. */
  List<Long> listWriterIds(List<Row> rows) {
    List<Long> writerIds = new ArrayList<>();
    recordsByTransactionId.forEach(
        (transactionId, records) -> {
          if (records.stream()
              .flatMap(record -> record.entries().stream())
              .map(UndoEntry::change)
              .anyMatch(change -> change.isExclusive() && rows.contains(change.row()))) {
            writerIds.add(transactionId);
          }
        });
    return writerIds;
  }

  long getTerm() {
    return term;
  }

  /** Returns whether the branch has a barrier that no order has tried to delete. */
  boolean hasUncollectedBarrier(long transactionId, long branchId) {
    BranchKey branch = new BranchKey(transactionId, branchId);
    // A paused instance can write a barrier again after its deletion.
    return barriers.contains(branch) && !endedBranches.contains(branch);
  }

  /** Commits a branch, whose changes are to distinct rows. False if it certainly did not commit. */
  boolean commitBranch(long transactionId, long branchId, List<Change> changes) {
    if (outageCount > 0
        || barriers.contains(new BranchKey(transactionId, branchId))
        || changes.stream().anyMatch(change -> change.applyTo(getValue(change.row())) < 0)) {
      return false;
    }
    List<UndoRecord> records =
        recordsByTransactionId.computeIfAbsent(transactionId, absent -> new ArrayList<>());
    List<UndoEntry> entries = new ArrayList<>();
    for (Change change : changes) {
      Row row = change.row();
      long before = getValue(row);
      if (change.isExclusive()) {
        // The write lock applies the transaction's own credits first, and this overwrites them.
        for (UndoRecord earlier : records) {
          earlier.entries().removeIf(entry -> entry.isCredit() && entry.change().row().equals(row));
        }
        history.recordObservation(new Observation.CreditsApplied(transactionId, row));
      }
      if (change.kind() != Change.Kind.CREDIT) {
        values[row.index()] = change.applyTo(before);
      }
      entries.add(new UndoEntry(change, before, getValue(row)));
    }
    records.add(new UndoRecord(branchId, entries));
    history.recordObservation(new Observation.LocallyCommitted(transactionId, changes));
    return true;
  }

  /** Applies the orders, except those for which a supplier draws a lock timeout or a conflict. */
  PhaseTwoReport applyBatch(
      PhaseTwoBatch batch, BooleanSupplier isBlocked, BooleanSupplier isConflicting) {
    if (outageCount > 0) {
      return new PhaseTwoReport.Failed("The database is unreachable");
    }
    if (batch.term() < term) {
      return new PhaseTwoReport.Fenced(term);
    }
    term = batch.term();
    Set<Long> blockedIds = new LinkedHashSet<>();
    LongPredicate isApplicable =
        id -> {
          if (isBlocked.getAsBoolean()) {
            blockedIds.add(id);
          }
          return !blockedIds.contains(id);
        };
    List<PhaseTwoReport.Conflict> conflicts = new ArrayList<>();
    LongPredicate passesVerification =
        id -> {
          boolean hasConflict =
              recordsByTransactionId.containsKey(id) && isConflicting.getAsBoolean();
          if (hasConflict) {
            conflicts.add(new PhaseTwoReport.Conflict(id, "injected conflict"));
          }
          return !hasConflict;
        };
    LongPredicate isVerified = isApplicable.and(passesVerification);
    List<Long> missingRecordIds = new ArrayList<>();
    batch.cleanupTransactionIds().stream().filter(isApplicable::test).forEach(this::cleanUp);
    batch.confirmTransactionIds().stream().filter(isVerified::test).forEach(this::confirm);
    for (PhaseTwoBatch.Undo undo : batch.undos()) {
      if (isVerified.test(undo.transactionId())
          && undo(undo) < undo.preparedBranchCount()
          && batch.isFirstDelivery()) {
        missingRecordIds.add(undo.transactionId());
      }
    }
    for (PhaseTwoBatch.EndedBranch ended : batch.endedBranches()) {
      if (isApplicable.test(ended.transactionId())) {
        BranchKey branch = new BranchKey(ended.transactionId(), ended.branchId());
        barriers.remove(branch);
        endedBranches.add(branch);
      }
    }
    return new PhaseTwoReport.Applied(List.copyOf(blockedIds), conflicts, missingRecordIds);
  }

  private void cleanUp(long transactionId) {
    for (UndoRecord record : removeRecords(transactionId, true, "a cleanup order")) {
      if (record.entries().stream().anyMatch(UndoEntry::isCredit)) {
        throw new InvariantViolation(
            "CreditsAreApplied", "the cleanup of " + transactionId + " deletes " + record);
      }
    }
  }

  private void confirm(long transactionId) {
    for (UndoRecord record : removeRecords(transactionId, true, "a confirm order")) {
      for (UndoEntry entry : record.entries()) {
        if (entry.isCredit()) {
          values[entry.change().row().index()] += entry.change().amount();
        }
      }
    }
  }

  /** Returns the number of records that were undone. */
  private int undo(PhaseTwoBatch.Undo order) {
    long transactionId = order.transactionId();
    List<UndoRecord> records = removeRecords(transactionId, false, "an undo order");
    for (long branchId : order.unvotedBranchIds()) {
      if (records.stream().noneMatch(record -> record.branchId() == branchId)) {
        barriers.add(new BranchKey(transactionId, branchId));
      }
    }
    for (UndoRecord record : records.reversed()) {
      for (UndoEntry entry : record.entries()) {
        Row row = entry.change().row();
        if (entry.change().isExclusive() && getValue(row) != entry.after()) {
          throw new InvariantViolation(
              "UndoFindsAfterImage",
              "the undo of %d finds %d for %s".formatted(transactionId, getValue(row), entry));
        }
        values[row.index()] += entry.before() - entry.after();
      }
    }
    return records.size();
  }

  private List<UndoRecord> removeRecords(long transactionId, boolean isCommitted, String source) {
    history.recordObservation(new Observation.OutcomeShown(transactionId, isCommitted, source));
    history.recordObservation(new Observation.Settled(transactionId, name));
    List<UndoRecord> records = recordsByTransactionId.remove(transactionId);
    return records == null ? List.of() : records;
  }
}
