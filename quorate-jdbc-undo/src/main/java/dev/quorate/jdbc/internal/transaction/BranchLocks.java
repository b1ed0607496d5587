package dev.quorate.jdbc.internal.transaction;

import dev.quorate.client.AcquireResult;
import dev.quorate.client.Branch;
import dev.quorate.client.BranchVote;
import dev.quorate.client.CheckResult;
import dev.quorate.client.ErrorCode;
import dev.quorate.client.LockRequest;
import dev.quorate.client.QuorateException;
import dev.quorate.client.ReadKey;
import dev.quorate.client.ReadSet;
import dev.quorate.client.Resource;
import dev.quorate.client.TransactionContext;
import dev.quorate.jdbc.internal.capture.BranchEscrow;
import dev.quorate.jdbc.internal.capture.Capture;
import dev.quorate.jdbc.internal.capture.InsertedRows;
import dev.quorate.jdbc.internal.capture.MarginConflictException;
import dev.quorate.jdbc.internal.catalog.EscrowEntry;
import dev.quorate.jdbc.internal.catalog.LockSet;
import dev.quorate.jdbc.internal.catalog.Schema;
import dev.quorate.jdbc.internal.catalog.Table;
import dev.quorate.jdbc.internal.catalog.Tuple;
import dev.quorate.jdbc.internal.collection.CompactSet;
import dev.quorate.jdbc.internal.core.CatalogReader;
import dev.quorate.jdbc.internal.dialect.Column.Trait;
import dev.quorate.jdbc.internal.dialect.CommitPreconditions;
import dev.quorate.jdbc.internal.dialect.Dialect;
import dev.quorate.jdbc.internal.product.FailureKind;
import dev.quorate.jdbc.internal.product.Identifier;
import dev.quorate.jdbc.internal.product.TableName;
import dev.quorate.jdbc.internal.session.Session;
import dev.quorate.jdbc.internal.sql.ParsedStatement.Insert;
import dev.quorate.jdbc.internal.undo.HazardousChanges;
import dev.quorate.jdbc.internal.undo.MigrationKeys;
import dev.quorate.jdbc.internal.undo.RecordedTypes;
import dev.quorate.jdbc.internal.undo.SchemaOwners;
import dev.quorate.jdbc.internal.undo.UndoRecord;
import dev.quorate.jdbc.internal.undo.UndoTable;
import dev.quorate.jdbc.internal.undo.WideRows;
import dev.quorate.jdbc.internal.undo.WriteHashes;
import dev.quorate.jdbc.internal.undo.WrittenRow;
import dev.quorate.protocol.FormatVersions;
import dev.quorate.protocol.LockKey;
import dev.quorate.protocol.TransactionIds;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.SQLTransactionRollbackException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A branch of a global transaction: the locks that it holds and the record that undoes it. */
final class BranchLocks implements GlobalLocks, Capture.BranchState {
  private record TableInsert(Insert insert, Table table) {}

  private final TransactionContext context;
  private final ContextReads contextReads;
  private final Resource resource;
  private final Branch branch;
  private final UndoTable undoTable;
  private final SchemaOwners schemaOwners;
  private final CatalogReader outsideReader;
  private final UndoRecord undoRecord = UndoRecord.createEmpty();
  private final WideRows wideRows = new WideRows();
  private final LockSet held = new LockSet();
  private final BranchEscrow escrow;
  private final List<TableInsert> inserts = new ArrayList<>(0);
  private final Set<TableName> lockedTables = new CompactSet<>();
  private final LockedRows lockedRows = new LockedRows();
  private final Map<LockKey, Long> grantNanosByKey = new HashMap<>(2);
  private final EarlyMarks earlyMarks = new EarlyMarks();

  /** The locks of new rows that no undo can affect; see {@link #recordInsertedRows}. */
  private final LockSet privateLocks = new LockSet();

  private boolean mayBeCovered;
  private boolean isReplayable;
  private @Nullable Runnable waitListener;

  /**
   * Present if this branch has sent no request for locks that earlier branches hold (M5). Its
   * commit locks that branch's undo record instead: the record proves that the locks are still
   * held, and its undo reverts this branch too (R7).
   */
  private OptionalLong coveringBranchId = OptionalLong.empty();

  BranchLocks(Participant participant, TransactionContext context) {
    this.context = context;
    resource = participant.resource();
    branch = resource.openBranch(context);
    escrow = new BranchEscrow(undoRecord, resource.getFormatVersion() >= FormatVersions.V5);
    contextReads = ContextReads.forContext(participant, context);
    undoTable = participant.undoTable();
    schemaOwners = participant.schemaOwners();
    outsideReader = participant.outsideReader();
  }

  TransactionContext getContext() {
    return context;
  }

  /** {@code listener} precedes each wait for other global transactions, in the waiting thread. */
  void setWaitListener(Runnable listener) {
    waitListener = listener;
  }

  boolean hasWaitListener() {
    return waitListener != null;
  }

  void reportWait() {
    if (waitListener != null) {
      waitListener.run();
    }
  }

  long getTransactionId() {
    return branch.getTransactionId();
  }

  long getBranchId() {
    return branch.getBranchId();
  }

  boolean holdsLocksOf(BranchLocks other) {
    return CommitConditions.isEmpty(findMissingLocks(other.held));
  }

  UndoTable.Row createUndoRow(UndoRecord record) {
    // An instance of release 0.3 cannot decode a payload with hashes.
    WriteHashes hashes =
        resource.getFormatVersion() < FormatVersions.V4 ? null : WriteHashes.hashLocks(held);
    return new UndoTable.Row(getTransactionId(), getBranchId(), record, hashes);
  }

  @Override
  public LockSet findMissingLocks(LockSet locks) {
    return locks.subtractLocks(held);
  }

  @Override
  public boolean wasHeld(ReadKey key, Snapshot snapshot) {
    Long grantNanos = key instanceof ReadKey.WriteLock lock ? findGrantNanos(lock.key()) : null;
    return grantNanos != null && grantNanos - snapshot.timeNanos() < 0;
  }

  @Override
  public AcquireResult confirmLocks(
      LockSet missing, List<ReadSet> reads, long declarationsVersion) {
    earlyMarks.recordReads(reads);
    if (reads.isEmpty() && tryCoverLocks(missing)) {
      return new AcquireResult(true, List.of());
    }
    return CommitConditions.isEmpty(missing)
        ? new AcquireResult(true, branch.check(List.of(), reads).readStatuses())
        : awaitLocks(missing, reads, declarationsVersion, Duration.ZERO);
  }

  @Override
  public AcquireResult awaitLocks(
      LockSet missing, List<ReadSet> reads, long declarationsVersion, Duration timeout) {
    return acquireLocks(
        missing, reads, declarationsVersion, request -> branch.acquire(request, timeout));
  }

  /** Requests {@code missing} without queueing, and runs {@code work} during the request. */
  AcquireResult confirmLocksDuring(
      LockSet missing, List<ReadSet> reads, long declarationsVersion, Runnable work) {
    return acquireLocks(
        missing,
        reads,
        declarationsVersion,
        request -> branch.acquire(request, Duration.ZERO, work));
  }

  private AcquireResult acquireLocks(
      LockSet missing,
      List<ReadSet> reads,
      long declarationsVersion,
      Function<LockRequest, AcquireResult> sender) {
    earlyMarks.recordReads(reads);
    AcquireResult result;
    try {
      LockRequest request =
          GlobalLocks.createRequest(missing, reads, OptionalLong.of(declarationsVersion));
      result = sender.apply(isReplayable ? request.toReplayable() : request);
    } catch (QuorateException refusal) {
      if (refusal.getCode() == ErrorCode.DEADLOCK_VICTIM) {
        earlyMarks.recordDeadlock();
      }
      throw refusal;
    }
    if (result.isGranted()) {
      held.addAll(missing);
      earlyMarks.recordGrant();
      Long grantNanos = System.nanoTime();
      missing.getWriteKeys().forEach(key -> grantNanosByKey.put(key, grantNanos));
    }
    return GlobalLocks.recordMargins(missing, result);
  }

  /**
   * Waits for holders of earlier amounts that are opposite to the granted one of {@code conflict},
   * and renews its margin (C3).
   */
  void awaitEarlierAmounts(MarginConflictException conflict, Duration timeout) {
    EscrowEntry entry = conflict.getEntry();
    AcquireResult result;
    try {
      result =
          branch.acquire(
              LockRequest.forEarlierAmounts(entry.getAmount(), conflict.approachesBound()),
              timeout);
    } catch (QuorateException refusal) {
      // The request has only a hash of the counter.
      throw refusal.getCode() == ErrorCode.LOCK_QUEUE_FULL
          ? new QuorateException(
              refusal.getCode(),
              refusal.getMessage() + "; the row is " + entry.getRowKey(),
              refusal)
          : refusal;
    }
    if (result.isGranted()) {
      entry.recordMargin(result.getMargin(0), result.getRange(0));
    }
  }

  @Override
  public int getFormatVersion() {
    return resource.getFormatVersion();
  }

  @Override
  public BranchEscrow getEscrow() {
    return escrow;
  }

  @Override
  public CheckResult checkLocks(Collection<LockKey> keys, List<ReadSet> reads) {
    return branch.check(keys, reads);
  }

  /** Precedes the requests of {@code step}. */
  void beginStep(Step step, boolean isReplayable) {
    this.isReplayable = isReplayable;
    earlyMarks.beginStep(step);
  }

  /** Precedes a request of a query of this branch. */
  void recordReads(List<ReadSet> reads) {
    earlyMarks.recordReads(reads);
  }

  void recordDeadlock() {
    earlyMarks.recordDeadlock();
  }

  /** Returns whether the current step's request for {@code locks} also carries the marks. */
  boolean sendsMarksWith(LockSet locks) {
    return earlyMarks.areDue() && !areExclusive(locks);
  }

  /** Notes the locks of the new rows of {@code capture} whose request may wait for the commit. */
  void recordInsertedRows(Capture capture) {
    for (InsertedRows rows : capture.getInsertedRows()) {
      for (Tuple image : rows.images()) {
        rows.table()
            .getLockKeyFormat()
            .addPrivateLocks(image, rows.counterIndex(), this::isExclusive, privateLocks);
      }
    }
  }

  /** Returns whether no other undecided transaction can have written under {@code locks}. */
  boolean areExclusive(LockSet locks) {
    for (LockKey key : locks.getReservationKeys()) {
      if (!privateLocks.getReservationKeys().contains(key)
          && !privateLocks.getWriteKeys().contains(key)) {
        return false;
      }
    }
    return areExclusive(locks.getWriteKeys());
  }

  /** Returns whether the transaction holds each write lock, or has it in a new row. */
  boolean areExclusive(Collection<LockKey> writeKeys) {
    for (LockKey key : writeKeys) {
      if (!isExclusive(key)) {
        return false;
      }
    }
    return true;
  }

  private boolean isExclusive(LockKey writeKey) {
    return privateLocks.getWriteKeys().contains(writeKey) || findGrantNanos(writeKey) != null;
  }

  /** Permits a {@link #coveringBranchId}, for which the commit must see the latest undo records. */
  void allowCoverage() {
    mayBeCovered = true;
  }

  /** A request without marks precedes a result, and not the commit. */
  private boolean tryCoverLocks(LockSet missing) {
    if (!mayBeCovered || !CommitConditions.isEmpty(held) || missing.getMarks().isEmpty()) {
      return false;
    }
    OptionalLong earlierBranchId = contextReads.getEarlierBranches().findCoveringBranch(missing);
    if (earlierBranchId.isEmpty() || !branch.tryCover()) {
      return false;
    }
    coveringBranchId = earlierBranchId;
    held.addAll(missing);
    return true;
  }

  private @Nullable Long findGrantNanos(LockKey key) {
    Long earlierNanos = contextReads.getEarlierBranches().findGrantNanos(key);
    return earlierNanos != null ? earlierNanos : grantNanosByKey.get(key);
  }

  /** Returns the vote for after the commit. */
  BranchVote getCommitVote() {
    return undoRecord.statements().isEmpty() ? BranchVote.READ_ONLY : BranchVote.PREPARED;
  }

  @SuppressWarnings("ReferenceEquality") // It only saves memory.
  void recordInsert(Insert insert, Table table) {
    TableInsert last = inserts.isEmpty() ? null : inserts.get(inserts.size() - 1);
    if (last == null || last.insert != insert || last.table != table) {
      inserts.add(new TableInsert(insert, table));
    }
  }

  /** Returns the tables in which an insert may have supplied an auto-increment value. */
  private Set<TableName> listAssignedKeyTables() {
    Set<TableName> names = new CompactSet<>();
    for (TableInsert each : inserts) {
      boolean maySupplyKey = each.insert.columns().isEmpty();
      for (Identifier name : each.insert.columns()) {
        int index = each.table.findColumn(name);
        maySupplyKey |= index >= 0 && each.table.getColumn(index).hasTrait(Trait.AUTO_INCREMENT);
      }
      if (maySupplyKey) {
        names.add(each.table.getName());
      }
    }
    return names;
  }

  /** See {@link UndoRecord#completeRecord}. */
  boolean completeUndoRecord(Session session, Schema schema, List<WrittenRow> rows)
      throws SQLException {
    return undoRecord.completeRecord(
        session, schema, rows, this::listAssignedKeyTables, outsideReader);
  }

  @Override
  public void recordLockedTable(TableName table) {
    lockedTables.add(table);
  }

  @Override
  public void recordLockedRow(Table table, Tuple image) {
    lockedRows.addRow(table, image);
  }

  /** See {@link LockedRows#createComparison}. */
  Step createRowComparison() {
    return lockedRows.createComparison(this::holdsWriteLock);
  }

  /**
   * Returns the tables in which the branch holds row locks, and that neither its undo record nor
   * that of an earlier branch names.
   */
  List<TableName> listUnrecordedTables() {
    if (lockedTables.isEmpty() || held.getWriteKeys().isEmpty()) {
      return List.of();
    }
    List<TableName> tables = new ArrayList<>(lockedTables);
    tables.removeAll(undoRecord.listTables());
    tables.removeIf(contextReads.getEarlierBranches()::hasTable);
    return List.copyOf(tables);
  }

  /**
   * Adds {@link #listUnrecordedTables} to the undo record, because a migration sees no global lock.
   * See journal/decisions/migrations/lock-records.md.
   */
  void addLockMarks() {
    List<TableName> tables = listUnrecordedTables();
    if (!tables.isEmpty()) {
      undoRecord.statements().add(tables.stream().map(RecordedTypes::createLockMark).toList());
    }
  }

  /** Learns the tables of the records that other calls and instances have for the transaction. */
  void loadEarlierTables(Connection connection) throws SQLException {
    undoTable.visitRecords(
        connection, getTransactionId(), contextReads.getEarlierBranches()::addRecord);
  }

  /** Returns the keys that must be free when this branch commits an undo of {@code tables}. */
  MigrationKeys createMigrationKeys(Dialect dialect, Set<TableName> tables) {
    return contextReads.getEarlierBranches().createMigrationKeys(dialect, tables);
  }

  /** Adds the keys of the seeds that would not wait for the earlier branches, but for this one. */
  void addSeedKeys(MigrationKeys keys, Session session) {
    HazardousChanges.addSeedKeys(
        keys, session, undoRecord, contextReads.getEarlierBranches().listUpdatedTables());
  }

  void writeUndoRecord(Session session, CommitPreconditions preconditions) throws SQLException {
    try {
      undoTable.getMemoryBudget().addWideRows(getTransactionId(), wideRows);
      undoTable.insertRecord(session, createUndoRow(undoRecord), preconditions, coveringBranchId);
    } catch (SQLException failure) {
      FailureKind kind = session.getDialect().classifyFailure(failure);
      if (!UndoTable.isMissingRecord(failure)
          && (kind != FailureKind.DUPLICATE_KEY || isDeferredViolation(failure))) {
        throw failure;
      }
      throw new SQLTransactionRollbackException(
          "Global transaction "
              + TransactionIds.format(getTransactionId())
              + " rolled back before this branch committed",
          "40000",
          failure);
    }
  }

  @Override
  public void reportEnd(BranchVote vote) {
    if (vote == BranchVote.PREPARED) {
      earlyMarks.recordCommit();
      contextReads
          .getEarlierBranches()
          .addBranch(branch.getBranchId(), grantNanosByKey, held.getMarks());
      contextReads.getEarlierBranches().addRecord(undoRecord);
      contextReads.recordWrites(held);
    }
    branch.vote(vote);
  }

  @Override
  public void reportUnknownCommit() {
    contextReads.recordWrites(held);
    branch.reportUnknownCommit();
  }

  @Override
  public UndoRecord getUndoRecord() {
    return undoRecord;
  }

  @Override
  public WideRows getWideRows() {
    return wideRows;
  }

  @Override
  public void claimSchema(TableName table) throws SQLException {
    schemaOwners.claimSchema(table, outsideReader);
  }

  @Override
  public boolean holdsWriteLock(LockKey key) {
    return held.getWriteKeys().contains(key);
  }

  /** The undo insert may include the commit, at which PostgreSQL checks deferred unique keys. */
  private static boolean isDeferredViolation(SQLException failure) {
    return "23505".equals(failure.getSQLState())
        && !String.valueOf(failure.getMessage()).contains(UndoTable.NAME);
  }
}
