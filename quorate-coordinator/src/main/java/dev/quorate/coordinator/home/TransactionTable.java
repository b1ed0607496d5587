package dev.quorate.coordinator.home;

import dev.quorate.coordinator.home.Transaction.Phase;
import dev.quorate.protocol.FormatVersions;
import dev.quorate.protocol.Limits;
import dev.quorate.protocol.Timeouts;
import dev.quorate.protocol.TransactionIds;
import dev.quorate.protocol.wire.RollbackCause;
import dev.quorate.protocol.wire.Status;
import dev.quorate.protocol.wire.Vote;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The transactions of one home group. The first decision in the log is final.
 *
 * <p>This is a deterministic state machine: time arrives through {@link #advance}, and every other
 * mutator applies one command.
 */
public final class TransactionTable {
  /** How long a commit request waits for votes. It covers a failover of a resource group (R2). */
  private static final long VOTE_TIMEOUT_MS = 3_000;

  /** Sequence numbers skipped per term, before the first {@link #skipSequences}. */
  private static final long SEQUENCE_GAP_PER_TERM = 1L << 24;

  /**
   * A forced recovery sets the term to the Unix time in milliseconds. No log of release 0.1 or 0.2
   * has a transaction in such a term: its sequence would have overflowed.
   */
  public static final long MIN_RECOVERY_TERM = 1L << 28;

  /** Exceeds a group's begins per millisecond, so a recovery starts above every id that it lost. */
  private static final long SEQUENCES_PER_RECOVERY_TERM = 1L << 10;

  /** Also exceeds that rate, and is lower, so that a fast clock does not overtake a recovery. */
  private static final long SEQUENCES_PER_WALL_TIME_MS = 1L << 8;

  /** A time in the year 2100. A later one could exhaust the sequence numbers. */
  private static final long MAX_WALL_TIME_MS = 15L << 38;

  private static final int MAX_SKIPPED_RANGE_COUNT = 256;

  /** A step of group time this large means that no replica knew the time, not that it passed. */
  public static final long MIN_TIME_JUMP_MS = 1L << 31;

  /** While a group retains outcomes, its leader appends a command at least this often. */
  public static final long MAX_COMMAND_INTERVAL_MS = 5_000;

  /** The resource of a vote before format version 5. */
  public static final long ANY_RESOURCE = 0;

  /** From this format version on, a commit takes two entries, and retention follows R9. */
  private static final int SAVED_COMMIT_FORMAT_VERSION = 3;

  private final int groupId;
  private final TransactionIndex transactions = new TransactionIndex();
  private final OutcomeHistory outcomes = new OutcomeHistory();
  private final BusinessKeyTable businessKeys = new BusinessKeyTable();
  private final NavigableMap<Long, Long> skippedEndsByStart = new TreeMap<>();
  private HomeObserver observer = HomeObserver.NONE;
  private long term;
  private long timeMs;
  private long lastCommandTimeMs;
  private int formatVersion;
  private long nextSequence;
  private int undecidedCount;
  private long transactionBytes;
  private int snapshotCount;

  public TransactionTable(int groupId, long term, long timeMs, long nextSequence) {
    this.groupId = groupId;
    this.term = term;
    this.timeMs = timeMs;
    this.nextSequence = nextSequence;
  }

  public void setObserver(HomeObserver observer) {
    this.observer = observer;
  }

  /** Adds all transactions that were read from a snapshot. */
  public void restoreTransactions(List<Transaction> restored) {
    transactions.ensureCapacity(restored.size());
    for (Transaction transaction : restored) {
      addTransaction(transaction);
      undecidedCount += transaction.isDecided() ? 0 : 1;
    }
  }

  /** Moves to the term and the time of the next log entry. */
  public void advance(long entryTerm, long entryTimeMs) {
    if (entryTimeMs - timeMs >= MIN_TIME_JUMP_MS) {
      outcomes.extendRetention(entryTimeMs - timeMs);
      lastCommandTimeMs += lastCommandTimeMs == 0 ? 0 : entryTimeMs - timeMs;
    }
    timeMs = Math.max(timeMs, entryTimeMs);
    if (entryTerm > term) {
      if (entryTerm >= MIN_RECOVERY_TERM) {
        nextSequence = Math.max(nextSequence, entryTerm * SEQUENCES_PER_RECOVERY_TERM);
      } else if (skippedEndsByStart.isEmpty()) {
        nextSequence += (entryTerm - term) * SEQUENCE_GAP_PER_TERM;
      }
      term = entryTerm;
    }
  }

  /**
   * Skips the sequence numbers that any leader can have issued before {@code wallTimeMs}. After a
   * block-level restore, the log does not show those leaders.
   */
  public void skipSequences(long wallTimeMs) {
    boolean isUnused =
        skippedEndsByStart.isEmpty() && nextSequence == 1 + term * SEQUENCE_GAP_PER_TERM;
    long start = isUnused ? 1 : nextSequence;
    long recoveryTimeMs = term < MIN_RECOVERY_TERM ? 0 : term;
    if (wallTimeMs > recoveryTimeMs && wallTimeMs < MAX_WALL_TIME_MS) {
      nextSequence =
          Math.max(
              nextSequence,
              recoveryTimeMs * SEQUENCES_PER_RECOVERY_TERM
                  + (wallTimeMs - recoveryTimeMs) * SEQUENCES_PER_WALL_TIME_MS);
    }
    addSkippedSequences(start, nextSequence);
  }

  /**
   * Follows {@link #advance}. Outcomes cannot be queried during an outage, so a gap between
   * commands does not count toward their retention.
   */
  public void startCommands(int entryFormatVersion) {
    formatVersion = entryFormatVersion;
    if (formatVersion >= SAVED_COMMIT_FORMAT_VERSION) {
      long gapMs = timeMs - lastCommandTimeMs;
      if (lastCommandTimeMs != 0 && gapMs > MAX_COMMAND_INTERVAL_MS + Timeouts.OUTAGE_MS) {
        outcomes.extendRetention(gapMs);
      }
      lastCommandTimeMs = timeMs;
    }
  }

  public Transaction begin(int timeoutMs, long initiatorToken, boolean allowsUnloggedMembers) {
    long sequence = nextSequence++;
    Transaction transaction =
        new Transaction(
            TransactionIds.create(groupId, sequence),
            initiatorToken,
            timeMs,
            timeMs + timeoutMs,
            Phase.OPEN,
            RollbackCause.CAUSE_UNKNOWN);
    if (!allowsUnloggedMembers) {
      transaction.markMembersComplete();
    }
    addTransaction(transaction);
    undecidedCount++;
    outcomes.recordBegin(
        sequence,
        timeMs,
        formatVersion >= FormatVersions.V5 ? timeMs : transaction.getDeadlineMs());
    outcomes.setAcknowledged(sequence, formatVersion < SAVED_COMMIT_FORMAT_VERSION);
    return transaction;
  }

  /**
   * Adds members that a leader accepted without the log, or may have. They can have written, so
   * they join in any phase and past the deadline.
   */
  public void addMembers(long transactionId, List<Member> members, boolean isComplete) {
    Transaction transaction = findForUpdate(transactionId);
    if (transaction == null || transaction.hasAllMembers()) {
      return;
    }
    transactionBytes -= transaction.estimateSizeBytes();
    for (Member member : members) {
      if (transaction.findMember(member.branchId()) < 0) {
        transaction.addMember(member);
      }
    }
    transactionBytes += transaction.estimateSizeBytes();
    if (isComplete) {
      transaction.markMembersComplete();
      observer.onMembersComplete(transaction);
      if (transaction.getPhase() == Phase.CLOSING) {
        decide(transactionId, null);
      }
    }
  }

  /** Makes a branch of the group {@code resourceGroupId} a member, if it still can be one. */
  public EnlistmentResult enlistBranch(
      long transactionId, int resourceGroupId, long resourceId, long branchId) {
    Transaction transaction = enforceDeadline(transactionId);
    if (transaction == null) {
      return EnlistmentResult.NOT_MEMBER;
    }
    int index = transaction.findMember(branchId);
    if (transaction.isAwaitingDecision() && index >= 0) {
      if (transaction.getMemberResourceId(index) == resourceId
          || formatVersion < FormatVersions.V5) {
        return EnlistmentResult.ACCEPTED;
      }
      // An id names one branch, so this one can never be a member.
      rollBack(transaction, RollbackCause.BRANCH_FAILED);
    }
    if (transaction.getPhase() == Phase.OPEN) {
      if (transaction.getMemberCount() < Limits.MAX_BRANCH_COUNT) {
        transactionBytes -= transaction.estimateSizeBytes();
        transaction.addMember(resourceGroupId, resourceId, branchId);
        transactionBytes += transaction.estimateSizeBytes();
        observer.onMemberChanged(transaction, transaction.getMemberCount() - 1);
        return EnlistmentResult.ACCEPTED;
      }
      rollBack(transaction, RollbackCause.BRANCH_FAILED);
      return EnlistmentResult.OVER_LIMIT;
    }
    if (transaction.findFirstMemberIn(resourceId) < 0) {
      return EnlistmentResult.NOT_MEMBER;
    }
    if (transaction.isDecided()) {
      observer.onEnlistmentAfterDecision(transaction, resourceId);
    }
    return EnlistmentResult.REFUSED;
  }

  /**
   * Returns a time before which {@link #enlistBranch} accepts the new branch, or 0. That assumes
   * that its transaction changes only by fewer than {@code addedCount} members of other ids.
   */
  public long findAcceptanceDeadlineMs(long transactionId, long branchId, int addedCount) {
    return transactions.find(transactionId) instanceof Transaction transaction
            && transaction.getPhase() == Phase.OPEN
            && transaction.hasAllMembers()
            && transaction.getMemberCount() + addedCount <= Limits.MAX_BRANCH_COUNT
            && transaction.findMember(branchId) < 0
        ? transaction.getDeadlineMs()
        : 0;
  }

  /**
   * Counts a vote. Returns true if it is late: a rollback may have been decided without it, so the
   * branch may have a barrier that can now be deleted (R3).
   */
  public boolean vote(long transactionId, long branchId, Vote vote, long resourceId) {
    Transaction transaction = enforceDeadline(transactionId);
    if (transaction == null) {
      return getOutcome(transactionId) != Status.COMMITTED;
    }
    int index = transaction.findMember(branchId);
    if (index >= 0
        && resourceId != ANY_RESOURCE
        && resourceId != transaction.getMemberResourceId(index)) {
      index = -1;
    }
    if (!transaction.isAwaitingDecision()) {
      // A later scan can still make the branch a member without a vote.
      return index < 0 ? !transaction.hasAllMembers() : !transaction.hasVoted(index);
    }
    if (index < 0) {
      // The branch failed before it became a member (R2).
      if (vote != Vote.READ_ONLY) {
        rollBack(transaction, RollbackCause.BRANCH_FAILED);
        return !transaction.hasAllMembers();
      }
    } else if (!transaction.hasVoted(index)) {
      transaction.recordVote(index, vote);
      observer.onMemberChanged(transaction, index);
      if (vote == Vote.FAILED) {
        rollBack(transaction, RollbackCause.BRANCH_FAILED);
      } else if (transaction.getPhase() == Phase.CLOSING && transaction.hasAllVotes()) {
        commit(transaction);
      }
    }
    return false;
  }

  /**
   * Precedes the {@link #decide} of a request that names a covered branch, which becomes a prepared
   * member (M5). Only a branch of the initiator shows that it may use the resource.
   */
  public void addCoveredBranch(long transactionId, long resourceId, long branchId) {
    Transaction transaction = findForUpdate(transactionId);
    if (transaction == null
        || transaction.getPhase() != Phase.OPEN
        || transaction.findMember(branchId) >= 0) {
      return;
    }
    int coveringIndex = transaction.findInitiatorMemberIn(resourceId);
    if (coveringIndex < 0) {
      rollBack(transaction, RollbackCause.BRANCH_FAILED);
      return;
    }
    transactionBytes -= transaction.estimateSizeBytes();
    transaction.addMember(
        new Member(
            transaction.getMemberGroupId(coveringIndex), resourceId, branchId, Vote.PREPARED));
    transactionBytes += transaction.estimateSizeBytes();
  }

  /** Precedes the {@link #decide} of a commit request that has a {@code receiptedBranchCount}. */
  public void recordReceipts(
      long transactionId,
      int receiptedBranchCount,
      long impliedIdSum,
      @Nullable List<Long> executionKeys) {
    Transaction transaction = findForUpdate(transactionId);
    if (transaction != null && transaction.getPhase() == Phase.OPEN) {
      transaction.setReceipts(receiptedBranchCount, impliedIdSum);
      transactionBytes -= transaction.estimateSizeBytes();
      transaction.setReceiptedExecutionKeys(executionKeys);
      transactionBytes += transaction.estimateSizeBytes();
    }
  }

  /**
   * Applies a request to roll back for {@code rollbackCause}, or to commit if that is null, and
   * returns the outcome. That is UNDECIDED while a commit awaits votes or {@link #finishCommit}.
   */
  public Status decide(long transactionId, @Nullable RollbackCause rollbackCause) {
    Transaction transaction = enforceDeadline(transactionId);
    if (transaction != null && transaction.isAwaitingDecision()) {
      if (rollbackCause != null) {
        rollBack(transaction, rollbackCause);
      } else if (transaction.hasAllVotes()) {
        commit(transaction);
      } else {
        transaction.markClosing(timeMs + VOTE_TIMEOUT_MS);
      }
    }
    return getOutcome(transactionId);
  }

  /**
   * Applies a command that a leader appended after it had applied the decision to commit. If that
   * was before the deadline, a majority had saved the decision in time (R12).
   *
   * @return the transaction if this command has committed it
   */
  public @Nullable Transaction finishCommit(long transactionId) {
    if (enforceDeadline(transactionId) instanceof Transaction transaction
        && transaction.getPhase() == Phase.COMMITTING) {
      markCommitted(transaction);
      return transaction;
    }
    return null;
  }

  /**
   * Rolls the transaction back if its deadline has passed, and returns its current state. Every
   * command starts here, so both entries of a commit are stamped before the deadline (R12).
   */
  public @Nullable Transaction enforceDeadline(long transactionId) {
    Transaction transaction = findForUpdate(transactionId);
    if (transaction != null && !transaction.isDecided() && timeMs >= transaction.getDeadlineMs()) {
      boolean isClosing = transaction.getPhase() == Phase.CLOSING;
      rollBack(transaction, isClosing ? RollbackCause.VOTE_MISSING : RollbackCause.TIMED_OUT);
    }
    return transaction;
  }

  /** Keeps only the outcome of a decided transaction. */
  public void forget(long transactionId) {
    Transaction transaction = removeTransaction(transactionId);
    if (transaction != null && !transaction.isDecided()) {
      throw new IllegalStateException(
          "The log forgets the undecided transaction " + TransactionIds.format(transactionId));
    }
  }

  /** Lets an outcome that its initiator has learned expire with its retention. */
  public void acknowledgeOutcome(long transactionId) {
    outcomes.setAcknowledged(TransactionIds.getSequence(transactionId), true);
  }

  public void dropOutcomes(long retentionMs) {
    long retainedSequence = Long.MAX_VALUE;
    if (formatVersion >= FormatVersions.V5
        && outcomes.hasDecisionsOnlyBefore(timeMs - retentionMs)) {
      retainedSequence =
          streamTransactions()
              .filter(transaction -> !transaction.isDecided())
              .mapToLong(transaction -> TransactionIds.getSequence(transaction.getId()))
              .min()
              .orElse(retainedSequence);
    }
    outcomes.dropDecisionsBefore(
        timeMs - retentionMs,
        retainedSequence,
        sequence ->
            find(TransactionIds.create(groupId, sequence)) instanceof Transaction transaction
                && !transaction.isDecided());
    businessKeys.removeExpiredKeys(sequence -> !outcomes.hasSegmentBefore(sequence + 1));
  }

  public BusinessKeyTable getBusinessKeys() {
    return businessKeys;
  }

  /** Returns the latest transaction of the business key with this hash, or 0. */
  public long findKeyTransactionId(long high, long low) {
    long sequence = businessKeys.findSequence(high, low);
    return sequence == BusinessKeyTable.NO_SEQUENCE ? 0 : TransactionIds.create(groupId, sequence);
  }

  /** Returns COMMITTED, ROLLED_BACK, UNDECIDED or EXPIRED. */
  public Status getOutcome(long transactionId) {
    Transaction transaction = transactions.find(transactionId);
    if (transaction == null) {
      return outcomes.getOutcome(TransactionIds.getSequence(transactionId));
    }
    return switch (transaction.getPhase()) {
      case OPEN, CLOSING, COMMITTING -> Status.UNDECIDED;
      case COMMITTED -> Status.COMMITTED;
      case ROLLED_BACK -> Status.ROLLED_BACK;
    };
  }

  /** Returns whether an id without an outcome can have been issued. Lower ids expire first. */
  public boolean mayHaveExpired(long transactionId) {
    long sequence = TransactionIds.getSequence(transactionId);
    Map.Entry<Long, Long> skipped = skippedEndsByStart.floorEntry(sequence);
    return (skipped == null || sequence >= skipped.getValue())
        && sequence < nextSequence
        && !outcomes.hasSegmentBefore(sequence);
  }

  public @Nullable Transaction find(long transactionId) {
    return transactions.find(transactionId);
  }

  /** Loads the cache lines of a recent transaction, and returns an arbitrary value. */
  public long prefetchTransaction(long transactionId) {
    return transactions.prefetchTransaction(transactionId);
  }

  /** Returns the transactions in no particular order. Later commands change them. */
  public Stream<Transaction> streamTransactions() {
    return transactions.streamTransactions();
  }

  /** Returns the transactions for a snapshot. Later commands change copies of them instead. */
  public List<Transaction> captureTransactions() {
    snapshotCount++;
    return streamTransactions().toList();
  }

  public int getTransactionCount() {
    return transactions.getSize();
  }

  public OutcomeHistory getOutcomes() {
    return outcomes;
  }

  public long estimateSizeBytes() {
    return transactionBytes + outcomes.estimateSizeBytes() + businessKeys.estimateSizeBytes();
  }

  public long getTransactionBytes() {
    return transactionBytes;
  }

  public int getUndecidedCount() {
    return undecidedCount;
  }

  public int getGroupId() {
    return groupId;
  }

  /** Returns the format version of the entry that is being applied. */
  public int getEntryFormatVersion() {
    return formatVersion;
  }

  public long getTerm() {
    return term;
  }

  public long getTimeMs() {
    return timeMs;
  }

  /** Returns the exclusive end of each skipped range by its start. */
  public Map<Long, Long> getSkippedSequences() {
    return Collections.unmodifiableMap(skippedEndsByStart);
  }

  public void addSkippedSequences(long start, long end) {
    skippedEndsByStart.put(start, end);
    if (skippedEndsByStart.size() > MAX_SKIPPED_RANGE_COUNT) {
      skippedEndsByStart.pollFirstEntry();
    }
  }

  /** Returns the time of the last entry of format version 3 or later, or 0. */
  public long getLastCommandTimeMs() {
    return lastCommandTimeMs;
  }

  public void setLastCommandTimeMs(long lastCommandTimeMs) {
    this.lastCommandTimeMs = lastCommandTimeMs;
  }

  public long getNextSequence() {
    return nextSequence;
  }

  private void addTransaction(Transaction transaction) {
    transaction.snapshotCount = snapshotCount;
    transactions.add(transaction);
    transactionBytes += transaction.estimateSizeBytes();
  }

  private @Nullable Transaction removeTransaction(long transactionId) {
    Transaction transaction = transactions.remove(transactionId);
    transactionBytes -= transaction == null ? 0 : transaction.estimateSizeBytes();
    return transaction;
  }

  /** Returns the transaction, or replaces it with a copy if a snapshot may be reading it. */
  private @Nullable Transaction findForUpdate(long transactionId) {
    Transaction transaction = transactions.find(transactionId);
    if (transaction == null || transaction.snapshotCount == snapshotCount) {
      return transaction;
    }
    Transaction copy = transaction.copy();
    removeTransaction(transactionId);
    addTransaction(copy);
    return copy;
  }

  private void commit(Transaction transaction) {
    if (!transaction.matchesReceipts()) {
      rollBack(transaction, RollbackCause.RECEIPT_MISMATCH);
    } else if (formatVersion < SAVED_COMMIT_FORMAT_VERSION) {
      markCommitted(transaction);
    } else {
      for (int index = 0; index < transaction.getMemberCount(); index++) {
        if (!transaction.hasVoted(index)) {
          transaction.recordVote(index, Vote.PREPARED_IMPLIED);
        }
      }
      transaction.markCommitting();
      observer.onCommitSaved(transaction);
    }
  }

  private void markCommitted(Transaction transaction) {
    transaction.markCommitted();
    if (formatVersion >= FormatVersions.V5) {
      outcomes.recordCommit(TransactionIds.getSequence(transaction.getId()), timeMs);
    }
    undecidedCount--;
    observer.onDecision(transaction);
  }

  private void rollBack(Transaction transaction, RollbackCause cause) {
    transaction.markRolledBack(cause);
    undecidedCount--;
    outcomes.recordRollback(TransactionIds.getSequence(transaction.getId()), timeMs);
    observer.onDecision(transaction);
  }
}
