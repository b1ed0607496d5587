package dev.quorate.testkit.simulation.service;

import dev.quorate.client.DatabaseIdentity;
import dev.quorate.client.PhaseTwoBatch;
import dev.quorate.client.PhaseTwoReport;
import dev.quorate.client.internal.participant.BatchExecution;
import dev.quorate.client.internal.participant.BranchStoreException;
import dev.quorate.protocol.ResourceName;
import dev.quorate.testkit.participant.InMemoryBranchStore;
import dev.quorate.testkit.simulation.invariant.Change;
import dev.quorate.testkit.simulation.invariant.History;
import dev.quorate.testkit.simulation.invariant.InvariantViolation;
import dev.quorate.testkit.simulation.invariant.Observation;
import dev.quorate.testkit.simulation.invariant.Row;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A database with counter rows, undo records, barriers and a term row. Each method is one local
 * transaction, and it keeps what it committed.
 */
public final class ModelDatabase {
  /** The description of every conflict that a run may park. */
  public static final String INJECTED_FAILURE = "injected failure";

  /** A change with its images. They are equal for a credit, which phase one does not apply. */
  private record UndoEntry(Change change, long before, long after) {
    boolean isCredit() {
      return change.kind() == Change.Kind.CREDIT;
    }
  }

  private record UndoRecord(long branchId, List<UndoEntry> entries) {}

  /** The upper bound of {@link #getEscrowRow}. */
  static final long MAX_ESCROW_VALUE = 2 * Row.INITIAL_VALUE;

  private final ResourceName name;
  private final History history;
  private final long[] values;

  private final InMemoryBranchStore<UndoRecord> store = new InMemoryBranchStore<>(new ModelRows());
  private final Set<PhaseTwoBatch.EndedBranch> endedBranches = new HashSet<>();

  /** Draws the failure, if any, of each order of the current batch. */
  private Supplier<BranchStoreException.@Nullable Kind> orderFaults = () -> null;

  /** The local commits that a failover can lose. A standby that lacks a batch is refused. */
  private final List<Observation.LocallyCommitted> commitsSinceBatch = new ArrayList<>();

  /** By row, the transactions that have changed it since {@link #resetRows}. */
  private final Map<Row, Set<Long>> writerIdsByRow = new HashMap<>();

  private int outageCount;
  private boolean keepsCheckpoints;
  private long checkpoint;
  private String lastRefusal = "";
  private String signedPosition = "";

  public ModelDatabase(ResourceName name, int rowCount, History history) {
    this.name = name;
    this.history = history;
    values = new long[rowCount + 1];
    Arrays.fill(values, Row.INITIAL_VALUE);
  }

  public ResourceName getName() {
    return name;
  }

  /** Returns the row whose debits and credits all hold amounts, and apply in phase one. */
  public Row getEscrowRow() {
    return new Row(name, values.length - 1);
  }

  /** Omits {@link #getEscrowRow}. */
  public List<Row> listRows() {
    return listAllRows().subList(0, values.length - 1);
  }

  public List<Row> listAllRows() {
    return IntStream.range(0, values.length).mapToObj(index -> new Row(name, index)).toList();
  }

  public long getValue(Row row) {
    return values[row.index()];
  }

  public List<Long> listUnsettledTransactionIds() {
    return List.copyOf(store.getUnsettledIds());
  }

  /** Makes the instances claim the database and store checkpoints. Call it before they start. */
  public void enableCheckpoints() {
    keepsCheckpoints = true;
  }

  boolean keepsCheckpoints() {
    return keepsCheckpoints;
  }

  public long getCheckpoint() {
    return checkpoint;
  }

  DatabaseIdentity readIdentity() {
    return new DatabaseIdentity(
        name.value(),
        name.value(),
        checkpoint,
        DatabaseIdentity.Role.PRIMARY,
        signedPosition,
        getTerm());
  }

  /** Returns false during an outage. */
  boolean tryStoreCheckpoint(PhaseTwoBatch.Binding binding) {
    if (outageCount == 0 && binding.newCheckpoint() > checkpoint) {
      checkpoint = binding.newCheckpoint();
      signedPosition = binding.signedPosition();
    }
    return outageCount == 0;
  }

  /** Returns the failure of the latest claim, or an empty string if that was accepted. */
  public String getLastRefusal() {
    return lastRefusal;
  }

  void recordClaim(int hostId, DatabaseIdentity identity, @Nullable Throwable failure) {
    lastRefusal = failure == null ? "" : String.valueOf(failure.getMessage());
    history.recordNote("claim of %s by host %d: %s".formatted(identity, hostId, lastRefusal));
  }

  /** Returns whether a transaction that a forced recovery may have lost has changed the row. */
  boolean hasLostWriter(Row row) {
    return writerIdsByRow.getOrDefault(row, Set.of()).stream()
        .anyMatch(history.getLostTransactions()::mayLackEntry);
  }

  /** Does what {@code quorate recover resolve ... discard} does, for each lost transaction. */
  void discardOrphanedRecords() {
    for (long transactionId : listUnsettledTransactionIds()) {
      if (history.getLostTransactions().mayLackEntry(transactionId)) {
        store.deleteRecords(List.of(transactionId));
        history.recordObservation(new Observation.Settled(transactionId, name));
      }
    }
  }

  /** Gives every row its initial value. The database must have no undo record. */
  void resetRows() {
    Arrays.fill(values, Row.INITIAL_VALUE);
    writerIdsByRow.clear();
  }

  public void startOutage() {
    outageCount++;
  }

  /** Fails over to an asynchronous standby that lacks up to {@code maxCount} local commits. */
  public void loseLatestCommits(int maxCount) {
    for (int count = 0; count < maxCount && !commitsSinceBatch.isEmpty(); count++) {
      Observation.LocallyCommitted commit = commitsSinceBatch.removeLast();
      for (UndoEntry entry : store.removeLastRecord(commit.transactionId()).entries()) {
        values[entry.change().row().index()] = entry.before();
      }
      history.recordObservation(new Observation.LocalCommitLost(name, commit));
    }
  }

  public void endOutage() {
    outageCount--;
  }

  /** Returns the unsettled transactions that have written one of {@code rows} under its lock. */
  List<Long> listWriterIds(List<Row> rows) {
    List<Long> writerIds = new ArrayList<>();
    store
        .getUnsettledIds()
        .forEach(
            transactionId -> {
              if (store.getRecords(transactionId).stream()
                  .flatMap(record -> record.entries().stream())
                  .map(UndoEntry::change)
                  .anyMatch(change -> change.isExclusive() && rows.contains(change.row()))) {
                writerIds.add(transactionId);
              }
            });
    return writerIds;
  }

  long getTerm() {
    return store.getTerm();
  }

  boolean hasRecord(long transactionId, long branchId) {
    return store.getRecords(transactionId).stream()
        .anyMatch(record -> record.branchId() == branchId);
  }

  /** Returns whether the branch has a barrier that no order has tried to delete. */
  boolean hasUncollectedBarrier(long transactionId, long branchId) {

    // A paused instance can write a barrier again after its deletion.
    return store.hasBarrier(transactionId, branchId)
        && !endedBranches.contains(new PhaseTwoBatch.EndedBranch(transactionId, branchId));
  }

  /** Commits a branch, whose changes are to distinct rows. False if it certainly did not commit. */
  boolean commitBranch(long transactionId, long branchId, List<Change> changes) {
    if (outageCount > 0
        || store.hasBarrier(transactionId, branchId)
        || changes.stream().anyMatch(change -> change.applyTo(getValue(change.row())) < 0)) {
      return false;
    }
    List<UndoRecord> records = store.getRecords(transactionId);
    List<UndoEntry> entries = new ArrayList<>();
    boolean hasChangedEarlierRecord = false;
    for (Change change : changes) {
      Row row = change.row();
      long before = getValue(row);
      writerIdsByRow.computeIfAbsent(row, _ -> new HashSet<>()).add(transactionId);
      if (change.isExclusive()) {
        // The write lock applies the transaction's own credits first, and this overwrites them.
        for (UndoRecord earlier : records) {
          hasChangedEarlierRecord |=
              earlier
                  .entries()
                  .removeIf(entry -> entry.isCredit() && entry.change().row().equals(row));
        }
        history.recordObservation(new Observation.CreditsApplied(transactionId, row));
      }
      if (change.kind() != Change.Kind.CREDIT) {
        values[row.index()] = change.applyTo(before);
      }
      entries.add(new UndoEntry(change, before, getValue(row)));
    }
    store.addRecord(transactionId, new UndoRecord(branchId, entries));
    commitsSinceBatch.add(new Observation.LocallyCommitted(transactionId, changes));
    history.recordObservation(commitsSinceBatch.getLast());
    if (hasChangedEarlierRecord) {
      commitsSinceBatch.clear(); // The model cannot revert that.
    }
    return true;
  }

  void recordBatchStart(int hostId) {
    history.recordObservation(new Observation.BatchStarted(hostId));
  }

  /** Applies the orders, except those for which {@code faults} draws a failure. */
  PhaseTwoReport applyBatch(
      PhaseTwoBatch batch, Supplier<BranchStoreException.@Nullable Kind> faults) {
    if (outageCount > 0) {
      return new PhaseTwoReport.Failed("The database is unreachable");
    }
    commitsSinceBatch.clear();
    orderFaults = faults;
    PhaseTwoReport report = BatchExecution.applyBatch(store, batch, () -> 0);
    if (report instanceof PhaseTwoReport.Applied applied) {
      recordResults(batch, applied);
    }
    return report;
  }

  private void recordResults(PhaseTwoBatch batch, PhaseTwoReport.Applied report) {
    report
        .missingRecordTransactionIds()
        .forEach(id -> history.recordObservation(new Observation.LossReported(id, name)));
    Set<Long> unappliedIds = new HashSet<>(report.blockedTransactionIds());
    report.conflicts().forEach(conflict -> unappliedIds.add(conflict.transactionId()));
    List<Long> committedIds = new ArrayList<>(batch.cleanupTransactionIds());
    committedIds.addAll(batch.confirmTransactionIds());
    committedIds.stream()
        .filter(id -> !unappliedIds.contains(id))
        .forEach(id -> recordOrder(id, true));
    batch.undos().stream()
        .map(PhaseTwoBatch.Undo::transactionId)
        .filter(id -> !unappliedIds.contains(id))
        .forEach(id -> recordOrder(id, false));
    endedBranches.addAll(batch.endedBranches());
  }

  private void recordOrder(long transactionId, boolean isCommitted) {
    history.recordObservation(
        new Observation.OutcomeShown(
            transactionId, isCommitted, Observation.OutcomeShown.ORDER_SOURCE));
    history.recordObservation(new Observation.Settled(transactionId, name));
  }

  private final class ModelRows implements InMemoryBranchStore.Rows<UndoRecord> {
    @Override
    public long getBranchId(UndoRecord record) {
      return record.branchId();
    }

    @Override
    public void undoRecords(PhaseTwoBatch.Undo undo, List<UndoRecord> records) {
      injectFault();
      recordOrder(undo.transactionId(), false);
      for (UndoRecord record : records.reversed()) {
        for (UndoEntry entry : record.entries()) {
          Row row = entry.change().row();
          if (entry.change().isExclusive()
              && getValue(row) != entry.after()
              && !hasLostWriter(row)) {
            throw new InvariantViolation(
                "UndoFindsAfterImage",
                "the undo of %d finds %d for %s"
                    .formatted(undo.transactionId(), getValue(row), entry));
          }
          values[row.index()] += entry.before() - entry.after();
        }
      }
      long value = getValue(getEscrowRow());
      if ((value < 0 || value > MAX_ESCROW_VALUE) && !hasLostWriter(getEscrowRow())) {
        throw new InvariantViolation(
            "UndoStaysWithinBounds",
            "the undo of %d takes %s to %d".formatted(undo.transactionId(), getEscrowRow(), value));
      }
    }

    @Override
    public void confirmRecords(long transactionId, List<UndoRecord> records) {
      injectFault();
      for (UndoRecord record : records) {
        for (UndoEntry entry : record.entries()) {
          if (entry.isCredit()) {
            values[entry.change().row().index()] += entry.change().amount();
          }
        }
      }
    }

    @Override
    public void onRecordsDeleted(long transactionId, List<UndoRecord> records) {
      for (UndoRecord record : records) {
        if (record.entries().stream().anyMatch(UndoEntry::isCredit)
            && !history.getLostTransactions().mayLackEntry(transactionId)) {
          throw new InvariantViolation(
              "CreditsAreApplied", "the cleanup of " + transactionId + " deletes " + record);
        }
      }
    }

    private void injectFault() {
      if (orderFaults.get() instanceof BranchStoreException.Kind kind) {
        throw new BranchStoreException(kind, INJECTED_FAILURE, null);
      }
    }
  }
}
