package dev.quorate.jdbc.internal.phasetwo;

import dev.quorate.client.PhaseTwoBatch.EndedBranch;
import dev.quorate.client.PhaseTwoBatch.Undo;
import dev.quorate.client.PhaseTwoBatch.UndoMode;
import dev.quorate.client.internal.participant.BranchStore;
import dev.quorate.client.internal.participant.BranchStoreException;
import dev.quorate.client.internal.participant.BranchStoreException.Kind;
import dev.quorate.jdbc.internal.catalog.Catalog;
import dev.quorate.jdbc.internal.core.DatabaseGuard;
import dev.quorate.jdbc.internal.core.ResourceTable;
import dev.quorate.jdbc.internal.session.Session;
import dev.quorate.jdbc.internal.session.SessionSource;
import dev.quorate.jdbc.internal.session.StaleSchemaException;
import dev.quorate.jdbc.internal.undo.EventRows;
import dev.quorate.jdbc.internal.undo.UndoRecord;
import dev.quorate.jdbc.internal.undo.UndoTable;
import dev.quorate.protocol.TransactionIds;
import java.sql.SQLException;
import java.sql.SQLTransientException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A database's tables for one batch. Every local transaction share-locks the term row. */
final class JdbcBranchStore implements BranchStore<byte[]> {
  private static final Logger LOGGER = LoggerFactory.getLogger(JdbcBranchStore.class);
  private static final String CREDIT_SAVEPOINT = "SAVEPOINT quorate_credit";
  static final Duration WRITER_TIMEOUT = Duration.ofSeconds(2);

  @FunctionalInterface
  private interface SqlCall<T> {
    T runCall() throws SQLException;
  }

  @FunctionalInterface
  private interface SqlAction {
    void runAction() throws SQLException;
  }

  private final PhaseTwoSession owner;
  private final SessionSource sessions;
  private final DatabaseGuard guard;
  private final BatchCheckpoints checkpoints;
  private final Session session;
  private final Catalog catalog;
  private final UndoTable undoTable;
  private final ResourceTable resourceTable;
  private final StalledBlockers stalledBlockers;
  private final UndoAttempts attempts;
  private final UndoRowLocks rowLocks;
  private final FormerSchemas formerSchemas;
  private final @Nullable BackgroundUndo backgroundUndo;

  /** The transactions whose records become barriers with the commit, in one statement. */
  private final List<Long> appliedIds = new ArrayList<>();

  private long appliedRecordCount;
  private long term;
  private boolean isLastAttempt;
  private @Nullable OrderApplier applier;

  /** Null unless the open transaction combines undos. */
  private @Nullable UndoCombiner combiner;

  /** What {@link #combineUndos} has claimed, by transaction id, until its own claim takes it. */
  private final Map<Long, List<StoredBranch<byte[]>>> claimedBranches = new HashMap<>();

  JdbcBranchStore(
      PhaseTwoSession owner,
      DatabaseGuard guard,
      BatchCheckpoints checkpoints,
      Session session,
      Catalog catalog,
      UndoTable undoTable,
      ResourceTable resourceTable,
      StalledBlockers stalledBlockers,
      UndoAttempts attempts,
      @Nullable BackgroundUndo backgroundUndo) {
    this.stalledBlockers = stalledBlockers;
    this.attempts = attempts;
    rowLocks = new UndoRowLocks(session, attempts);
    this.backgroundUndo = backgroundUndo;
    this.owner = owner;
    sessions = owner.getSessions();
    this.guard = guard;
    this.checkpoints = checkpoints;
    this.session = session;
    this.catalog = catalog;
    this.undoTable = undoTable;
    this.resourceTable = resourceTable;
    formerSchemas = new FormerSchemas(resourceTable);
  }

  @Override
  public long beginTransaction(long term, boolean isLastAttempt) {
    this.term = term;
    this.isLastAttempt = isLastAttempt;
    applier = null;
    combiner = null;
    claimedBranches.clear();
    rowLocks.startTransaction();
    appliedIds.clear();
    appliedRecordCount = 0;
    if (isLastAttempt) {
      catalog.invalidateSchema();
    }
    try {
      checkpoints.prepareTransaction(session);
      long storedTerm = lockTerm(term);
      owner.verifySettings();
      return storedTerm;
    } catch (SQLException failure) {
      sessions.recordFailure(failure);
      throw new BranchStoreException(
          Kind.UNAVAILABLE, String.valueOf(failure.getMessage()), failure);
    }
  }

  @Override
  public void commitTransaction() {
    runUndoAction(
        appliedIds,
        () -> {
          if (combiner != null) {
            for (UndoRecord record : combiner.getMergedRecords()) {
              getApplier().undoMergedRecord(record);
            }
          }
          if (undoTable.replaceRecordsByBarriers(session, appliedIds) > appliedRecordCount) {
            throw new SQLTransientException(
                "A branch committed while its transaction's records were claimed", "40001");
          }
          if (applier != null) {
            applier.verifyDefinitions();
          }
          guard.verifyTransaction(session);
          checkpoints.commitTransaction(session);
        });
  }

  @Override
  public void rollBackTransaction() {
    runAction(session::rollback);
  }

  @Override
  public void insertBarrier(long transactionId, long branchId) {
    runAction(() -> undoTable.insertBarrier(session, transactionId, branchId));
  }

  @Override
  public boolean canCombineUndos() {
    return true;
  }

  @Override
  public void combineUndos(List<Long> transactionIds) {
    if (backgroundUndo != null && transactionIds.stream().anyMatch(backgroundUndo::isRunning)) {
      throw createDeferral();
    }
    claimedBranches.putAll(runCall(() -> undoTable.claimSmallBranches(session, transactionIds)));
    combiner = new UndoCombiner();
  }

  @Override
  public List<StoredBranch<byte[]>> claimBranches(long transactionId) {
    List<StoredBranch<byte[]>> claimed = claimedBranches.remove(transactionId);
    if (claimed != null) {
      return claimed;
    }
    if (backgroundUndo != null && backgroundUndo.isRunning(transactionId)) {
      throw createDeferral();
    }
    if (isLastAttempt) {
      // A claim that waits for a committing branch misses that branch's record.
      runCall(() -> undoTable.claimRows(session, transactionId));
    }
    return runCall(() -> undoTable.claimBranches(session, transactionId));
  }

  @Override
  public void undoRecords(Undo undo, List<byte[]> payloads) {
    List<UndoRecord> records = runCall(() -> decodeRecords(payloads));
    if (!tryCombineUndo(undo, payloads, records)) {
      undoSeparately(undo, records);
    }
    appliedIds.add(undo.transactionId());
    appliedRecordCount += payloads.size();
  }

  private boolean tryCombineUndo(Undo undo, List<byte[]> payloads, List<UndoRecord> records) {
    UndoCombiner current = combiner;
    return current != null
        && undo.mode() == UndoMode.VERIFY
        && attempts.findSlowUndo(undo.transactionId()) == null
        && payloads.stream()
            .allMatch(payload -> payload.length <= UndoTable.MAX_SMALL_PAYLOAD_BYTES)
        && runCall(() -> getApplier().tryCombineUndo(current, records));
  }

  private void undoSeparately(Undo undo, List<UndoRecord> records) {
    int changeCount = records.stream().mapToInt(UndoRecord::countChanges).sum();
    UndoAttempts.SlowUndo slowUndo = attempts.findSlowUndo(undo.transactionId());
    if (backgroundUndo != null
        && (changeCount >= BackgroundUndo.MIN_CHANGE_COUNT
            || (slowUndo != null && slowUndo.isCause()))
        && backgroundUndo.tryDeferUndo(undo, term)) {
      throw createDeferral();
    }
    if (slowUndo != null) {
      runAction(() -> owner.extendNetworkTimeout(slowUndo.timeout()));
    }
    runUndoAction(
        List.of(undo.transactionId()),
        () ->
            stalledBlockers.runUndo(
                session,
                undo.transactionId(),
                () -> {
                  lockRows(undo.transactionId(), records);
                  getApplier()
                      .undoChanges(
                          undo.transactionId(),
                          records,
                          undo.mode() == UndoMode.RESTORE,
                          undo.conflictFingerprint());
                }));
  }

  private void lockRows(long transactionId, List<UndoRecord> records) throws SQLException {
    if (session.getDialect().getSingleWriter().isPresent()) {
      return;
    }
    UndoRowLocks.Result result =
        rowLocks.lockRows(
            transactionId, UndoRecord.combineRecords(records), getApplier().createBindings());
    if (result != UndoRowLocks.Result.READY) {
      throw new BranchStoreException(
          result == UndoRowLocks.Result.POSTPONED ? Kind.POSTPONED : Kind.BLOCKED,
          "Another session holds a row of the undo",
          null);
    }
  }

  /** Gives {@code transactionIds} a longer timeout if {@code action} exceeds the current one. */
  private void runUndoAction(List<Long> transactionIds, SqlAction action) {
    long startNanos = System.nanoTime();
    try {
      runAction(action);
    } catch (BranchStoreException failure) {
      if (failure.getKind() == Kind.UNAVAILABLE && owner.hasNetworkTimeoutElapsed(startNanos)) {
        transactionIds.forEach(
            id -> attempts.recordNetworkTimeout(id, /* isCause= */ transactionIds.size() == 1));
      }
      throw failure;
    }
  }

  @Override
  public void confirmRecords(long transactionId, List<byte[]> payloads) {
    runAction(() -> getApplier().applyCredits(decodeRecords(payloads)));
    appliedIds.add(transactionId);
    appliedRecordCount += payloads.size();
  }

  @Override
  public void confirmRecordsSkippingConflicts(long transactionId, List<byte[]> payloads) {
    List<UndoRecord> records = new ArrayList<>();
    for (byte[] payload : payloads) {
      runSkippingConflict(transactionId, () -> records.addAll(decodeRecords(List.of(payload))));
    }
    for (UndoRecord credits : UndoRecord.combineRecords(records).splitCreditsByCounter()) {
      runSkippingConflict(transactionId, () -> getApplier().applyCredits(List.of(credits)));
    }
    appliedIds.add(transactionId);
    appliedRecordCount += payloads.size();
  }

  @Override
  public List<Long> listRecords(List<Long> transactionIds) {
    return runCall(() -> undoTable.listRecords(session, transactionIds));
  }

  @Override
  public void deleteRecords(List<Long> transactionIds) {
    runAction(() -> undoTable.deleteRecords(session, transactionIds));
  }

  @Override
  public int discardRecords(long transactionId) {
    List<UndoTable.ClaimedRow> records =
        runCall(() -> undoTable.claimRows(session, transactionId)).stream()
            .filter(UndoTable.ClaimedRow::isRecord)
            .toList();
    List<byte[]> payloads = new ArrayList<>();
    // An empty payload is unreadable, so a large record counts as one that may have events.
    records.forEach(row -> payloads.add(Objects.requireNonNullElse(row.payload(), new byte[0])));
    runAction(() -> EventRows.discardEvents(session, transactionId, payloads));
    deleteRecords(List.of(transactionId));
    return records.size();
  }

  @Override
  public void deleteBarriers(List<EndedBranch> branches) {
    runAction(() -> undoTable.deleteBarriers(session, branches));
  }

  private static BranchStoreException createDeferral() {
    return new BranchStoreException(Kind.BLOCKED, "The undo runs on a second connection", null);
  }

  private long lockTerm(long term) throws SQLException {
    session.beginWrite(WRITER_TIMEOUT);
    long storedTerm = resourceTable.lockTerm(session);
    if (storedTerm >= term) {
      return storedTerm;
    }
    // Two holders of the shared lock would deadlock if both upgraded it.
    session.rollback();
    checkpoints.writeDeferredBinding(session);
    session.beginWrite(WRITER_TIMEOUT);
    stalledBlockers.runUndo(
        session, StalledBlockers.TERM_ID, () -> resourceTable.raiseTerm(session, term));
    session.commit();
    return lockTerm(term);
  }

  private OrderApplier getApplier() throws SQLException {
    if (applier == null) {
      applier =
          new OrderApplier(session, catalog.getVerifiedSchema(session), undoTable, isLastAttempt);
    }
    return applier;
  }

  private void runSkippingConflict(long transactionId, SqlAction action) {
    runAction(() -> session.executeSql(CREDIT_SAVEPOINT));
    try {
      runAction(action);
    } catch (BranchStoreException failure) {
      if (failure.getKind() != Kind.CONFLICT) {
        throw failure;
      }
      LOGGER.warn(
          "Dropping a credit of transaction {}, by an operator's choice",
          TransactionIds.format(transactionId),
          failure);
      runAction(() -> session.executeSql("ROLLBACK TO " + CREDIT_SAVEPOINT));
    }
    runAction(() -> session.executeSql("RELEASE " + CREDIT_SAVEPOINT));
  }

  private void runAction(SqlAction action) {
    runCall(
        () -> {
          action.runAction();
          return true;
        });
  }

  private <T> T runCall(SqlCall<T> call) {
    try {
      return call.runCall();
    } catch (BranchStoreException classified) {
      throw classified;
    } catch (SQLException | RuntimeException failure) {
      if (failure instanceof StaleSchemaException) {
        catalog.invalidateSchema();
      }
      Kind kind = classifyFailure(failure);
      if (kind == Kind.BLOCKED) {
        rowLocks.recordLockTimeout();
      }
      throw new BranchStoreException(
          kind,
          ConflictReport.describeFailure(failure),
          failure,
          failure instanceof UndoConflictException conflict ? conflict.getFingerprint() : 0);
    }
  }

  /** Only a failure that the data causes needs an operator; a full disk or a deadlock passes. */
  private Kind classifyFailure(Exception failure) {
    if (failure instanceof UndoConflictException || !(failure instanceof SQLException sqlFailure)) {
      return Kind.CONFLICT;
    } else if (guard.isReadOnlyFailure(sqlFailure)) {
      return Kind.UNAVAILABLE;
    }
    return switch (sessions.recordFailure(sqlFailure)) {
      case CONNECTION -> Kind.UNAVAILABLE;
      case LOCK_TIMEOUT -> Kind.BLOCKED;
      case CONSTRAINT, DUPLICATE_KEY -> Kind.CONFLICT;
      default -> PermanentFailures.isPermanent(sqlFailure) ? Kind.CONFLICT : Kind.RETRYABLE;
    };
  }

  private List<UndoRecord> decodeRecords(List<byte[]> payloads) throws SQLException {
    return formerSchemas.decodeCheckedRecords(session, payloads);
  }
}
