package dev.quorate.jdbc.internal.transaction;

import dev.quorate.client.BranchVote;
import dev.quorate.client.QuorateException;
import dev.quorate.client.ReadValidator;
import dev.quorate.client.TransactionContext;
import dev.quorate.jdbc.internal.catalog.LockSet;
import dev.quorate.jdbc.internal.core.CoordinatorErrors;
import dev.quorate.jdbc.internal.product.TableName;
import java.sql.SQLException;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArraySet;
import org.jspecify.annotations.Nullable;

/**
 * The reads of one transaction context in one database. Those that outlive their local transaction
 * go with the next request of any branch there, or else precede the response or the commit request.
 * Thread-safe.
 */
public final class ContextReads implements ReadValidator {

  private final Participant participant;
  private final TransactionContext context;
  private final PendingReads endedReads = new PendingReads();
  private final Set<PendingReads> openTransactions = new CopyOnWriteArraySet<>();
  private final EarlierBranches earlierBranches = new EarlierBranches();
  private final Set<TableName> assignedTables = ConcurrentHashMap.newKeySet();

  /** Those of the branches that may have committed a write. */
  private final LockSet writtenLocks = new LockSet();

  private @Nullable Thread rollbackInitiator;
  private @Nullable PendingUndo undo;

  private ContextReads(Participant participant, TransactionContext context) {
    this.participant = participant;
    this.context = context;
  }

  static ContextReads forContext(Participant participant, TransactionContext context) {
    return (ContextReads)
        context.getReadValidator(
            participant.resource(), () -> new ContextReads(participant, context));
  }

  @Override
  public void recordCommit(Thread initiator) {
    if (earlierBranches.hasSeveralBranches()) {
      participant.pendingReleases().addCommit(context.getTransactionId(), initiator);
    }
  }

  @Override
  public synchronized void recordRollback(Thread initiator) {
    rollbackInitiator = initiator;
    if (writtenLocks.isEmpty()) {
      return;
    } else if (undo == null) {
      undo =
          participant
              .pendingUndos()
              .startTracking(
                  participant.resource(),
                  context.getTransactionId(),
                  context.toString(),
                  writtenLocks);
    }
    participant.pendingUndos().addInitiator(undo, initiator);
  }

  /** Follows the local commit of a branch with {@code locks}, even if its result is unknown. */
  synchronized void recordWrites(LockSet locks) {
    writtenLocks.addAll(locks);
    if (undo != null) {
      undo.addLocks(locks);
    }
    if (rollbackInitiator != null) {
      recordRollback(rollbackInitiator);
    }
  }

  TransactionContext getContext() {
    return context;
  }

  EarlierBranches getEarlierBranches() {
    return earlierBranches;
  }

  PendingReads getEndedReads() {
    return endedReads;
  }

  /** Returns the tables in which a branch has assigned a reservable column. */
  Set<TableName> getAssignedTables() {
    return assignedTables;
  }

  void addTransaction(PendingReads reads) {
    openTransactions.add(reads);
  }

  void endTransaction(PendingReads reads) {
    for (RecordedRead read : reads.listReads()) {
      read.limitMemory();
      endedReads.addRead(read);
    }
    openTransactions.remove(reads);
  }

  @Override
  public boolean hasPendingReads() {
    return openTransactions.stream().anyMatch(reads -> !reads.listReads().isEmpty())
        || !endedReads.listReads().isEmpty();
  }

  /** Validates in a branch that writes nothing, and becomes a member only if it has to wait. */
  @Override
  public void validateReads() throws SQLException {
    for (PendingReads reads : openTransactions) {
      reads.listReads().forEach(endedReads::addRead);
    }
    validateEndedReads();
  }

  void validateEndedReads() throws SQLException {
    List<RecordedRead> reads = endedReads.listReads();
    if (reads.isEmpty() || context.isRollbackOnly()) {
      return;
    }
    reads.forEach(RecordedRead::skipRows);
    SessionHolder holder = new SessionHolder(participant);
    BranchLocks branch = new BranchLocks(participant, context);
    ReadTracker tracker = new ReadTracker(participant, holder);
    tracker.joinContext(context);
    BranchVote vote = BranchVote.FAILED;
    try {
      CommitConditions conditions = new CommitConditions(participant.catalog(), branch, tracker);
      new StepRunner(
              participant,
              holder,
              new ReplayLog(),
              conditions,
              new EmptyStep(Step.Access.READ),
              true)
          .confirmConditions();
      vote = BranchVote.READ_ONLY;
    } catch (QuorateException refusal) {
      throw CoordinatorErrors.translateRefusal(refusal);
    } finally {
      branch.reportEnd(vote);
      tracker.endTransaction();
      holder.releaseSession();
    }
  }
}
