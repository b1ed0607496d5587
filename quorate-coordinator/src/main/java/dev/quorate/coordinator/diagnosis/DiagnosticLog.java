package dev.quorate.coordinator.diagnosis;

import dev.quorate.coordinator.diagnosis.DiagnosticRecord.BranchStep;
import dev.quorate.coordinator.diagnosis.DiagnosticRecord.Decision;
import dev.quorate.coordinator.diagnosis.DiagnosticRecord.Failure;
import dev.quorate.coordinator.diagnosis.DiagnosticRecord.LockWait;
import dev.quorate.coordinator.home.Member;
import dev.quorate.coordinator.home.Transaction;
import dev.quorate.protocol.wire.RollbackCause;
import dev.quorate.protocol.wire.Status;
import dev.quorate.protocol.wire.Vote;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.time.InstantSource;
import java.util.List;
import java.util.stream.Stream;

/**
 * The unusual events that the leaders of one node have seen. Nothing here is replicated or decides
 * a result, and a transaction that commits quickly adds no record. It is thread-safe. See
 * journal/decisions/operations/transaction-diagnosis.md.
 */
public final class DiagnosticLog {
  /** A transaction is slow from this time between its begin and its decision. */
  public static final long SLOW_TRANSACTION_MS = 1_000;

  /** Each branch of a slow transaction starts this long after its begin, or before its end. */
  public static final long LATE_STEP_MS = SLOW_TRANSACTION_MS / 2;

  private static final long MIN_GRANTED_WAIT_MS = SLOW_TRANSACTION_MS / 10;
  private static final int MAX_TEXT_LENGTH = 128;

  /** The records of all rings per unit of capacity, with texts of the maximum length. */
  private static final int MAX_BYTES_PER_TRANSACTION = 1_536;

  /** Of each type, which keeps an answer below the frame limit. */
  private static final int MAX_FOUND_RECORD_COUNT = 8_000;

  private final InstantSource clock;
  private final RecordRing<Decision> rollbacks;
  private final RecordRing<Decision> slowDecisions;
  private final RecordRing<Failure> failures;
  private final RecordRing<LockWait> lockWaits;
  private final RecordRing<BranchStep> branchSteps;

  /** The lists of decisions. A storm of quick rollbacks evicts no slow transaction. */
  public enum Category {
    ROLLED_BACK,
    SLOW
  }

  public DiagnosticLog(long maxBytes, InstantSource clock) {
    this.clock = clock;
    int capacity = Math.clamp(maxBytes / MAX_BYTES_PER_TRANSACTION, 1, 1 << 20);
    rollbacks = new RecordRing<>(capacity);
    slowDecisions = new RecordRing<>(capacity);
    failures = new RecordRing<>(2 * capacity);
    lockWaits = new RecordRing<>(capacity);
    branchSteps = new RecordRing<>(4 * capacity);
  }

  public void recordDecision(Transaction transaction, long groupTimeMs) {
    long durationMs = groupTimeMs - transaction.getBeginMs();
    boolean isRolledBack = transaction.getPhase() == Transaction.Phase.ROLLED_BACK;
    if (!isRolledBack && durationMs < SLOW_TRANSACTION_MS) {
      return;
    }
    Decision decision =
        new Decision(
            transaction.getId(),
            clock.millis(),
            durationMs,
            isRolledBack ? transaction.getRollbackCause() : null,
            // A quick rollback precedes the relay of the held votes (M4).
            durationMs < LATE_STEP_MS && groupTimeMs < transaction.getDeadlineMs()
                ? 0
                : findUnvotedResourceId(transaction));
    if (isRolledBack) {
      rollbacks.addRecord(decision);
    }
    if (durationMs >= SLOW_TRANSACTION_MS) {
      slowDecisions.addRecord(decision);
    }
  }

  /** Records that the member at {@code index} has joined or voted, if that is late. */
  public void recordMemberChange(Transaction transaction, int index, long groupTimeMs) {
    if (groupTimeMs - transaction.getBeginMs() >= LATE_STEP_MS) {
      Member member = transaction.getMember(index);
      if (member.vote() != Vote.PREPARED_IMPLIED) {
        BranchStep.Kind kind = member.hasVoted() ? BranchStep.Kind.VOTED : BranchStep.Kind.JOINED;
        branchSteps.addRecord(
            new BranchStep(transaction.getId(), clock.millis(), member.resourceId(), kind, 0));
      }
    }
  }

  /** Records a vote that the home group gets later or never (M4), if it is late. */
  public void recordImpliedVote(
      long resourceId, long transactionId, long firstGrantMs, long groupTimeMs) {
    if (firstGrantMs != 0 && groupTimeMs - firstGrantMs >= LATE_STEP_MS) {
      branchSteps.addRecord(
          new BranchStep(transactionId, clock.millis(), resourceId, BranchStep.Kind.VOTED, 0));
    }
  }

  /** Records the release of a transaction's locks, if it follows an undo or is late. */
  public void recordRelease(
      long resourceId, long transactionId, long firstGrantMs, boolean isUndone, long groupTimeMs) {
    long heldMs = groupTimeMs - firstGrantMs;
    if ((isUndone || heldMs >= LATE_STEP_MS) && firstGrantMs != 0) {
      BranchStep.Kind kind = isUndone ? BranchStep.Kind.UNDONE : BranchStep.Kind.RELEASED;
      branchSteps.addRecord(
          new BranchStep(transactionId, clock.millis(), resourceId, kind, heldMs));
    }
  }

  public void recordFailure(
      long transactionId, String clientName, RollbackCause cause, long resourceId, String reason) {
    failures.addRecord(
        new Failure(
            transactionId, clock.millis(), clientName, cause, resourceId, truncateText(reason)));
  }

  /** Records the end of a wait, if it failed or was long. */
  public void recordLockWait(
      long transactionId, long resourceId, Blocker blocker, long durationMs, Status result) {
    if (result != Status.OK || durationMs >= MIN_GRANTED_WAIT_MS) {
      lockWaits.addRecord(
          new LockWait(
              transactionId,
              clock.millis(),
              durationMs,
              resourceId,
              truncateText(blocker.key()),
              blocker.transactionId(),
              result));
    }
  }

  /** Returns up to {@code maxCount} decisions, the latest first. */
  public List<Decision> listDecisions(Category category, int maxCount) {
    return (category == Category.SLOW ? slowDecisions : rollbacks).listLatest(_ -> true, maxCount);
  }

  /** Reads every record, so it must not run on an event loop. */
  public DiagnosticRecords findRecords(List<Long> transactionIds) {
    LongSet ids = new LongOpenHashSet(transactionIds);
    return new DiagnosticRecords(
        Stream.of(rollbacks, slowDecisions)
            .flatMap(ring -> ring.findRecords(ids, ids.size()).stream())
            .distinct()
            .toList(),
        failures.findRecords(ids, MAX_FOUND_RECORD_COUNT).reversed(),
        lockWaits.findRecords(ids, MAX_FOUND_RECORD_COUNT).reversed(),
        branchSteps.findRecords(ids, MAX_FOUND_RECORD_COUNT).reversed());
  }

  /** Prefers the latest member, because an overloaded leader holds the votes of earlier ones. */
  private static long findUnvotedResourceId(Transaction transaction) {
    for (int index = transaction.getMemberCount() - 1; index >= 0; index--) {
      Member member = transaction.getMember(index);
      if (!member.hasVoted()) {
        return member.resourceId();
      }
    }
    return 0;
  }

  private static String truncateText(String text) {
    return text.substring(0, Math.min(text.length(), MAX_TEXT_LENGTH));
  }
}
