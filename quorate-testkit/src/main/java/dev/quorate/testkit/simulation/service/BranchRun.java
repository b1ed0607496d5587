package dev.quorate.testkit.simulation.service;

import dev.quorate.client.Branch;
import dev.quorate.client.BranchVote;
import dev.quorate.client.GlobalTransaction;
import dev.quorate.client.LoggedDeclarations;
import dev.quorate.client.OutgoingCall;
import dev.quorate.client.TransactionContext;
import dev.quorate.client.internal.participant.CallReceipts;
import dev.quorate.protocol.Limits;
import dev.quorate.protocol.LockKey;
import dev.quorate.protocol.TransactionHeader;
import dev.quorate.testkit.simulation.invariant.Change;
import dev.quorate.testkit.simulation.invariant.History;
import dev.quorate.testkit.simulation.invariant.Observation;
import dev.quorate.testkit.simulation.runtime.Scheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One branch in a service instance: acquire, local commit and vote, each of which can fail. */
final class BranchRun {
  /** What the service responds to its caller. */
  record Response(boolean isSucceeded, boolean isRollbackOnly) {}

  private static final int MAX_BARRIER_WAIT_MS = 300;
  private static final Duration CALLEE_TIMEOUT = Duration.ofMillis(Limits.MAX_TIMEOUT_MS);

  private final ServiceInstance.Session session;
  private final Scheduler scheduler;
  private final History history;
  private final TransactionContext context;
  private final Branch branch;
  private final List<Change> changes;
  private final boolean isRequired;
  private final Consumer<Response> responder;

  /** Null if the branch's keys do not depend on declarations. */
  private @Nullable LoggedDeclarations declarations;

  private @Nullable EscrowAcquire escrow;

  /** The branch whose record the local commit locks, if this one is covered. */
  private @Nullable Branch coveringBranch;

  private final List<BranchRun> coveredRuns = new ArrayList<>();
  private boolean isAbandoned;
  private boolean isPrepared;
  private boolean isMember;
  private boolean isReadOnly;

  BranchRun(
      ServiceInstance.Session session,
      Scheduler scheduler,
      History history,
      TransactionContext context,
      List<Change> changes,
      boolean isRequired,
      Consumer<Response> responder) {
    this.session = session;
    this.scheduler = scheduler;
    this.history = history;
    this.changes = changes;
    this.isRequired = isRequired;
    this.responder = responder;
    this.context = context;
    branch = session.resource().openBranch(context);
    long openNanos = scheduler.getTimeNanos();
    context.runWhenBegun(
        id ->
            history
                .getLostTransactions()
                .recordBranch(id, session.database().getName(), openNanos));
  }

  /** The result has the longest timeout, because a context expires by the real clock. */
  static TransactionContext createCalleeContext(OutgoingCall call) {
    TransactionHeader header = TransactionHeader.parseValue(call.getHeaderValue());
    return TransactionContext.fromHeader(
        new TransactionHeader(
            header.transactionId(), header.signature(), CALLEE_TIMEOUT, header.callId()));
  }

  /** Returns the context of a repeated request, whose receipt reaches no caller. */
  static TransactionContext createDuplicateContext(GlobalTransaction transaction) {
    return TransactionContext.fromHeader(
        new TransactionHeader(
            transaction.getId(), transaction.getContext().getSignature(), CALLEE_TIMEOUT));
  }

  /**
   * Returns a receipt that counts this branch unless it has voted READ_ONLY, even before its vote
   * or after its failure. So it is the home group that must wait for the vote and obey it (R2).
   */
  String createOptimisticReceipt() {
    CallReceipts receipts = CallReceipts.forContext(context);
    if (!isReadOnly && !receipts.hasPreparedBranches()) {
      receipts.recordPreparedBranch();
    }
    return receipts.formatReceipt();
  }

  boolean isMember() {
    return isMember;
  }

  void start() {
    if (scheduler.drawChance(0.01)) {
      endBranch(BranchVote.FAILED);
    } else if (scheduler.drawChance(0.3)) {
      // As a JDBC branch with several statements: some keys first, the others without queueing.
      List<Change> first = changes.subList(0, scheduler.getRandom().nextInt(changes.size() + 1));
      acquire(first, this::tryAcquireAll);
    } else if (scheduler.drawChance(0.1)) {
      tryAcquireAll();
    } else {
      acquire(changes, this::runLocalTransaction);
    }
  }

  /**
   * Starts a later branch of the initiator that overwrites this one's rows, if it has prepared any.
   */
  boolean tryStartCoveredBranch(Consumer<Response> nextResponder) {
    List<Change> overwrites =
        changes.stream()
            .filter(Change::isExclusive)
            .map(change -> new Change(change.kind(), change.row(), change.amount() + 1))
            .toList();
    if (!isPrepared || overwrites.isEmpty()) {
      return false;
    }
    BranchRun next =
        new BranchRun(session, scheduler, history, context, overwrites, isRequired, nextResponder);
    if (!next.branch.tryCover()) {
      next.start();
      return true;
    }
    coveredRuns.add(next);
    next.coveringBranch = branch;
    next.declarations = declarations;
    if (scheduler.drawChance(0.1)) {
      next.acquire(overwrites, next::runLocalTransaction);
    } else {
      next.runLocalTransaction();
    }
    return true;
  }

  /** A covered branch votes only after its initiator has ended the transaction (M5). */
  void abandonCoveredBranches() {
    for (BranchRun covered : coveredRuns) {
      covered.isAbandoned = true;
      session.votedBranches().remove(covered.branch);
    }
  }

  /** Starts a branch whose statements are so slow that it outlasts its transaction's undo. */
  void startWithLateStatements() {
    acquire(changes, this::scheduleLateStatement);
  }

  private void scheduleLateStatement() {
    if (scheduler.drawChance(0.5)) {
      acquireAfterBarrier(MAX_BARRIER_WAIT_MS);
    } else {
      session.process().schedule(scheduler.drawDelayNanos(100, 800), this::runLocalTransaction);
    }
  }

  /** Aims at the short time between the undo and the end of the transaction in its home group. */
  private void acquireAfterBarrier(int remainingMs) {
    if (remainingMs == 0
        || session
            .database()
            .hasUncollectedBarrier(branch.getTransactionId(), branch.getBranchId())) {
      session
          .process()
          .schedule(
              scheduler.drawDelayNanos(0.2, 20),
              () -> acquire(List.of(), this::runLocalTransaction));
    } else {
      session
          .process()
          .schedule(Duration.ofMillis(1).toNanos(), () -> acquireAfterBarrier(remainingMs - 1));
    }
  }

  /** Starts a branch that validates a read and declares its marks. */
  void startWithRead() {
    new ReadingAcquire(
            session,
            scheduler,
            history,
            branch,
            changes,
            grantedUnder -> {
              declarations = grantedUnder;
              isMember = grantedUnder != null;
              if (isMember) {
                runLocalTransaction();
              } else {
                endBranch(BranchVote.FAILED);
              }
            })
        .startRead();
  }

  /** Starts a branch whose only change is to the escrow row. */
  void startWithAmount() {
    escrow = new EscrowAcquire(session, scheduler, branch, changes.getFirst());
    escrow.startAcquire(
        isGranted -> {
          isMember = isGranted;
          if (isGranted) {
            runLocalTransaction();
          } else {
            endBranch(BranchVote.FAILED);
          }
        });
  }

  static Duration drawLockWait(Scheduler scheduler) {
    return Duration.ofMillis(scheduler.drawElement(List.of(20, 300, 2_000)));
  }

  private void acquire(List<Change> subset, Runnable nextStep) {
    Duration lockWait = drawLockWait(scheduler);
    session
        .process()
        .runOnCompletion(
            branch.acquireAsync(listKeys(subset, true), listKeys(subset, false), lockWait),
            (ignored, failure) -> {
              if (failure != null) {
                endBranch(BranchVote.FAILED);
              } else {
                isMember = true;
                nextStep.run();
              }
            });
  }

  private void tryAcquireAll() {
    session
        .process()
        .runOnCompletion(
            branch.tryAcquireAsync(listKeys(changes, true), listKeys(changes, false)),
            (isGranted, failure) -> {
              if (failure != null) {
                endBranch(BranchVote.FAILED);
              } else if (isGranted) {
                isMember = true;
                runLocalTransaction();
              } else {
                acquire(changes, this::runLocalTransaction);
              }
            });
  }

  private void runLocalTransaction() {
    if (scheduler.drawChance(
        0.05)) { // The caller proceeds, so its commit request has to wait for the vote.
      responder.accept(new Response(true, false));
    }
    long delayNanos = scheduler.drawDelayNanos(0.1, scheduler.drawChance(0.05) ? 3_000 : 5);
    if (scheduler.drawChance(0.02)) {
      // The database may execute the commit after the connection to it has failed.
      if (scheduler.drawChance(0.7)) {
        scheduler.schedule(scheduler.drawDelayNanos(0.1, 500), this::commitIfExpected);
      }
      session.process().schedule(delayNanos, this::reportUnknownCommit);
    } else {
      session.process().schedule(delayNanos, this::verifyAndVote);
    }
  }

  private void commitIfExpected() {
    if (session.guard().isExpected(session.resource().getMinCheckpoint())) {
      var _ = commitLocally();
    }
  }

  private void verifyAndVote() {
    session
        .guard()
        .verifyCheckpoint(
            session.resource().getMinCheckpoint(),
            isVerified -> endBranch(isVerified ? decideVote() : BranchVote.FAILED));
  }

  private BranchVote decideVote() {
    if (scheduler.drawChance(0.04)) {
      recordSuccess();
      return BranchVote.READ_ONLY;
    }
    if (scheduler.drawChance(0.02) || !commitLocally()) {
      return BranchVote.FAILED;
    }
    return changes.stream().anyMatch(change -> change.kind() == Change.Kind.CREDIT)
        ? BranchVote.PREPARED_DEFERRED
        : BranchVote.PREPARED;
  }

  private boolean commitLocally() {
    if (coveringBranch != null
        && !session.database().hasRecord(branch.getTransactionId(), coveringBranch.getBranchId())) {
      return false;
    }
    boolean isCommitted =
        (escrow == null || escrow.mayApply())
            && session
                .database()
                .commitBranch(branch.getTransactionId(), branch.getBranchId(), changes);
    if (isCommitted) {
      if (declarations != null) {
        history.recordObservation(
            new Observation.DeclarationsUsed(
                branch.getTransactionId(), session.database().getName(), declarations.content()));
      }
      recordSuccess();
    }
    return isCommitted;
  }

  private void recordSuccess() {
    if (isRequired) {
      history.recordObservation(new Observation.RequiredBranchSucceeded(branch.getTransactionId()));
    }
  }

  private void reportUnknownCommit() {
    branch.reportUnknownCommit();
    responder.accept(new Response(false, context.isRollbackOnly()));
  }

  private void endBranch(BranchVote vote) {
    isReadOnly = vote == BranchVote.READ_ONLY;
    isPrepared = vote == BranchVote.PREPARED || vote == BranchVote.PREPARED_DEFERRED;
    branch.vote(vote);
    if (context.hasId() && !isAbandoned) {
      session.votedBranches().add(branch);
    }
    responder.accept(new Response(vote != BranchVote.FAILED, context.isRollbackOnly()));
  }

  static List<LockKey> listKeys(List<Change> subset, boolean isExclusive) {
    return subset.stream()
        .filter(change -> change.isExclusive() == isExclusive)
        .map(change -> change.row().toLockKey())
        .toList();
  }
}
