package dev.quorate.coordinator.leader.lock;

import com.google.protobuf.ByteString;
import dev.quorate.coordinator.Counter;
import dev.quorate.coordinator.collection.Prefetchable;
import dev.quorate.coordinator.command.Acquire;
import dev.quorate.coordinator.command.Enlistment;
import dev.quorate.coordinator.home.EnlistmentResult;
import dev.quorate.coordinator.leader.context.EnlistedBranches;
import dev.quorate.coordinator.leader.context.LeaderContext;
import dev.quorate.coordinator.leader.lock.QueueAdmission.HotKey;
import dev.quorate.coordinator.leader.session.ClientSession;
import dev.quorate.coordinator.leader.session.Request;
import dev.quorate.coordinator.resource.AcquireOutcome;
import dev.quorate.coordinator.resource.LockTable;
import dev.quorate.coordinator.resource.LongArraySets;
import dev.quorate.coordinator.resource.Participation;
import dev.quorate.coordinator.resource.Resource;
import dev.quorate.coordinator.resource.ResourceObserver.WaitResult;
import dev.quorate.coordinator.resource.Waiter;
import dev.quorate.protocol.Limits;
import dev.quorate.protocol.MarkHashes;
import dev.quorate.protocol.wire.AcquireRequest;
import dev.quorate.protocol.wire.Status;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Serves lock requests: admits or refuses them, appends them, and matches the results to them. */
public final class LockService {
  private final LeaderContext context;
  private final AttachedResources resources;
  private final WaitMonitor waitMonitor;
  private final PriorityQueries priorityQueries;
  private long nextAcquireId;

  public LockService(
      LeaderContext context,
      AttachedResources resources,
      WaitMonitor waitMonitor,
      PriorityQueries priorityQueries) {
    this.context = context;
    this.resources = resources;
    this.waitMonitor = waitMonitor;
    this.priorityQueries = priorityQueries;
  }

  /** Loads what {@code acquire} will look up, and returns an arbitrary value. */
  public long prefetchAcquire(AcquireRequest acquire) {
    long sum = context.enlistedBranches.prefetchSlot(acquire.getTransactionId());
    if (acquire.getWriteKeysCount() > 0
        && context.state.findResource(acquire.getResourceId()) instanceof Resource resource) {
      LockTable locks = resource.getLocks();
      sum +=
          locks.prefetchSlotIndex(acquire.getTransactionId())
              + locks.prefetchKey(KeyHashes.hash(acquire.getWriteKeys(0)));
    }
    return sum;
  }

  public void handleAcquire(ClientSession session, AcquireRequest acquire) {
    AttachedResource resource = resources.findAttached(session, acquire.getResourceId());
    if (resource == null || resource.backlogAdmission.tryAdmit(session, acquire)) {
      handleAdmittedAcquire(session, acquire);
    }
  }

  void handleAdmittedAcquire(ClientSession session, AcquireRequest acquire) {
    if (!(resources.findAttached(session, acquire.getResourceId())
            instanceof AttachedResource resource
        && (resource.declarations.tryDefer(session, acquire)
            || resource.pauses.tryDefer(session, acquire)))) {
      serveAcquire(session, acquire);
    }
  }

  /** Serves a request that neither a change of the declarations nor a pause defers. */
  public void serveAcquire(ClientSession session, AcquireRequest acquire) {
    Request request = new Request(session, acquire.getRequestId());
    AttachedResource resource = resources.authorize(request, acquire.getResourceId());
    if (resource == null
        || !RequestLimits.checkSize(
            request,
            acquire.getWriteKeysList(),
            acquire.getReservationKeysList(),
            acquire.getMarksCount() + Limits.MARKS_PER_AMOUNT * acquire.getAmountsCount(),
            acquire.getReadsList())
        || !resource.binder.checkServer(request)
        || !resource.declarations.checkVersion(request, acquire)
        || !checkCapacity(request, resource, acquire.getTransactionId())) {
      return;
    }
    Acquire command =
        createCommand(acquire).withAmounts(EscrowAmounts.listLoggedAmounts(context, acquire));
    // A repeated request adds nothing to what its first copy was admitted for.
    AcquireOutcome earlier = resource.state.findEarlierOutcome(command);
    long addedBytes = earlier == null ? Resource.estimateGrantBytes(command) : 0;
    if ((earlier == null && !checkMarkCount(request, resource, acquire))
        || !context.memory.checkAcquire(
            request, resource.state, acquire.getTransactionId(), addedBytes)) {
      return;
    }
    PendingAcquire pending =
        new PendingAcquire(nextAcquireId++, request, resource, acquire, context);
    ReadValidation validation = pending.validation;
    if (validation == null || validation.isValid()) {
      requestKeys(pending, command, earlier);
    } else if (acquire.getWaitMs() == 0 || validation.isAnyReadStale()) {
      context.runtime.runLinearizableRead(() -> pending.setLockStatus(Status.LOCK_CONFLICT));
      enlistBranch(pending);
    } else if (RequestLimits.checkWaitCount(request, resource, validation)
        && pending.tryJoinAmountQueue()) {
      validation.startWait(pending::answerIfComplete);
      waitMonitor.watch(pending);
      validation.reportArrival(request, context.runtime);
      requestKeys(pending, command, earlier);
    }
  }

  private static Acquire createCommand(AcquireRequest acquire) {
    long[] writeKeys = KeyHashes.hashAll(acquire.getWriteKeysList(), LongArrays.EMPTY_ARRAY);
    return new Acquire(
        acquire.getResourceId(),
        acquire.getTransactionId(),
        acquire.getBranchId(),
        writeKeys,
        KeyHashes.hashAll(acquire.getReservationKeysList(), writeKeys),
        // The shared array saves memory for each such participation.
        acquire.getMarksCount() == 1 && acquire.getMarks(0) == MarkHashes.UNDECLARED
            ? Acquire.UNDECLARED_MARKS
            : LongArraySets.copyElements(acquire.getMarksCount(), acquire::getMarks),
        acquire.getWaitMs() != 0,
        /* priority= */ 0);
  }

  private void requestKeys(
      PendingAcquire pending, Acquire command, @Nullable AcquireOutcome earlier) {
    if (earlier instanceof Waiter waiter) {
      pending.priority = waiter.request().priority();
      submitAcquire(pending, command);
    } else if (command.mayWait() && isContended(pending, command.writeKeys())) {
      findPriority(pending, command);
    } else {
      submitAcquire(pending, command);
    }
  }

  private void findPriority(PendingAcquire pending, Acquire command) {
    // A branch that has only tried to get its keys is a member, but keeps nobody waiting.
    boolean holdsKeys =
        pending.resource.state.find(command.transactionId()) instanceof Participation own
            && own.writeKeys().length + own.reservationKeys().length > 0;
    int knownPriority =
        Math.clamp(pending.message.getPreparedBranchCount(), 0, Acquire.MAX_PRIORITY);
    // The query would keep the transaction's earlier locks held for another round trip.
    if (knownPriority > 0
        && !holdsKeys
        && pending.resource.admission.areQueuesShort(command.writeKeys(), knownPriority)) {
      handlePriority(pending, command, knownPriority, Long.MAX_VALUE);
    } else {
      priorityQueries.findPriority(
          command.transactionId(),
          /* ignoredBranchId= */ holdsKeys ? 0 : command.branchId(),
          (priority, remainingMs) -> handlePriority(pending, command, priority, remainingMs));
    }
  }

  private void handlePriority(
      PendingAcquire pending, Acquire command, int priority, long remainingMs) {
    if (pending.isAnswered()) {
      return; // Its wait for dependencies has timed out.
    }
    pending.priority = priority;
    if (!pending.isSessionAttached()) {
      pending.refuse(Status.PERMISSION_DENIED, "The connection was closed or superseded");
    } else if (joinQueues(pending, command.writeKeys(), remainingMs) instanceof String refusal) {
      context.counters.increment(Counter.LOCK_QUEUE_REFUSALS);
      pending.refuse(Status.LOCK_QUEUE_FULL, refusal + pending.formatRemedy());
    } else {
      submitAcquire(pending, command);
    }
  }

  private void submitAcquire(PendingAcquire pending, Acquire command) {
    Acquire prioritized = command.withPriority(pending.priority);
    if (context.state.enlistsLocally(
        command.transactionId(), context.proposals.getFormatVersion())) {
      context.proposals.addAcquire(prioritized, new OutcomeCallback(pending, /* isLocal= */ true));
      return;
    }
    context.proposals.addAcquire(prioritized, new OutcomeCallback(pending, /* isLocal= */ false));
    // The enlistment leaves after the append and does not wait for the commit. Any outcome that
    // follows its acceptance therefore comes later in this log than the branch does (R1).
    enlistBranch(pending);
  }

  private void handleLocalOutcome(PendingAcquire pending, AcquireOutcome outcome) {
    if (!(outcome instanceof AcquireOutcome.NotEnlisted)) {
      AcquireRequest acquire = pending.message;
      context.enlistedBranches.findOrAddBranch(
                  acquire.getResourceId(),
                  acquire.getTransactionId(),
                  acquire.getBranchId(),
                  context.nowMs)
              .isAccepted =
          true;
      handleAcceptance(pending);
    }
    handleOutcome(pending, outcome);
  }

  private void enlistBranch(PendingAcquire pending) {
    AcquireRequest acquire = pending.message;
    EnlistedBranches.Entry branch =
        context.enlistedBranches.findOrAddBranch(
            acquire.getResourceId(),
            acquire.getTransactionId(),
            acquire.getBranchId(),
            context.nowMs);
    if (branch.isAccepted) {
      handleAcceptance(pending);
      return;
    }
    context
        .getHomeChannel(branch.transactionId)
        .sendEnlistment(branch.toEnlistment(), new EnlistmentCallback(pending, branch));
  }

  private void handleOutcome(PendingAcquire pending, AcquireOutcome outcome) {
    switch (outcome) {
      case AcquireOutcome.Answer(Status status) -> handleAnswer(pending, status);
      case AcquireOutcome.NotEnlisted(boolean isOverLimit) -> refuseBranch(pending, isOverLimit);
      case Waiter waiter -> handleQueued(pending, waiter);
    }
  }

  private static void handleAnswer(PendingAcquire pending, Status status) {
    switch (status) {
      case OK, LOCK_CONFLICT -> pending.setLockStatus(status);
      case LOCK_QUEUE_FULL -> pending.refuse(status, RequestLimits.WAITER_LIMIT_DETAIL);
      case LIMIT_EXCEEDED ->
          pending.refuse(status, describeHoldingLimit(Limits.MAX_KEY_COUNT, "keys"));
      default -> pending.refuse(status);
    }
  }

  private void handleQueued(PendingAcquire pending, Waiter waiter) {
    if (pending.isAnswered()) {
      return; // The branch has failed, so a resolve or a discard removes the waiter.
    }
    AttachedResource resource = pending.resource;
    pending.waiter = waiter;
    if (resource.waiting.get(waiter.id()) instanceof PendingAcquire firstCopy) {
      firstCopy.refuse(Status.PERMISSION_DENIED, "The request was repeated on another connection");
    }
    resource.waiting.put(waiter.id(), pending);
    LockTable locks = resource.state.getLocks();
    if (pending.hotKey == null
        && pending.findBlockedKey(locks, waiter, /* isWrite= */ true) instanceof ByteString key) {
      pending.hotKey =
          resource.admission.join(KeyHashes.hash(key), key, pending.priority, context.nowMs);
    }
    waitMonitor.watch(pending);
  }

  public void onWaitEnded(AttachedResource resource, Waiter waiter, WaitResult result) {
    // A waiter of an earlier leader, an answered one, or one that its own command grants is not
    // listed.
    PendingAcquire pending = resource.waiting.get(waiter.id());
    if (pending == null) {
      return;
    }
    if (result != WaitResult.GRANTED) {
      pending.refuse(Status.TRANSACTION_CLOSED);
      return;
    }
    if (pending.hotKey != null) {
      pending.hotKey.recordGrant(context.nowMs);
      long nextHolderId =
          resource.state.getLocks().getQueues().findFirstTransaction(pending.hotKey.hash);
      context.contention.recordGrant(
          waiter.getTransactionId(), nextHolderId, pending.hotKey.waiterCount);
    }
    pending.setLockStatus(Status.OK);
  }

  public void onPriorityRaised(AttachedResource resource, Waiter waiter) {
    if (resource.waiting.get(waiter.id()) instanceof PendingAcquire pending) {
      pending.waiter = waiter;
    }
  }

  private void handleAcceptance(PendingAcquire pending) {
    pending.markAccepted();
    waitMonitor.startProbe(pending);
  }

  private void handleRefusal(
      PendingAcquire pending, Enlistment enlistment, EnlistmentResult result) {
    refuseBranch(pending, result == EnlistmentResult.OVER_LIMIT);
    if (result == EnlistmentResult.OVER_LIMIT) {
      enlistBranch(pending); // Its result says whether the branch must be discarded (R5).
    } else if (result == EnlistmentResult.NOT_MEMBER) {
      context.discardBranches(enlistment);
    }
  }

  private static void refuseBranch(PendingAcquire pending, boolean isOverLimit) {
    if (isOverLimit) {
      pending.refuse(
          Status.LIMIT_EXCEEDED,
          "A transaction has at most " + Limits.MAX_BRANCH_COUNT + " branches");
    } else {
      pending.refuse(Status.TRANSACTION_CLOSED);
    }
  }

  private static boolean checkMarkCount(
      Request request, AttachedResource resource, AcquireRequest acquire) {
    if (acquire.getMarksCount() + acquire.getAmountsCount() > 0
        && resource.state.hasMaxMarkCount(acquire.getTransactionId())) {
      request.refuse(Status.LIMIT_EXCEEDED, describeHoldingLimit(Limits.MAX_MARK_COUNT, "marks"));
      return false;
    }
    return true;
  }

  private static String describeHoldingLimit(int limit, String unit) {
    return "The transaction has reached the limit of " + limit + " " + unit + " in one resource";
  }

  private boolean checkCapacity(Request request, AttachedResource resource, long transactionId) {
    if (!context.isWellFormed(transactionId)) {
      request.refuse(Status.INVALID_REQUEST, "This cluster did not issue the transaction id");
      return false;
    }
    if (context.proposals.isFull() || context.getHomeChannel(transactionId).isFull()) {
      context.counters.increment(Counter.OVERLOAD_REFUSALS);
      request.reply(Status.OVERLOADED);
      return false;
    }
    Resource state = resource.state;
    if (state.getBacklogCount() >= context.settings.maxBacklogCount()
        && state.find(transactionId) == null) {
      context.counters.increment(Counter.BACKLOG_REFUSALS);
      request.refuse(
          Status.BACKLOG_FULL,
          state.getName() + " has " + state.getBacklogCount() + " pending phase-two commands");
      return false;
    }
    return true;
  }

  /** Returns whether the request would probably queue, as far as the log is applied. */
  private static boolean isContended(PendingAcquire pending, long[] writeKeys) {
    LockTable locks = pending.resource.state.getLocks();
    for (long key : writeKeys) {
      if ((locks.isLocked(key) || pending.resource.admission.find(key) != null)
          && !locks.isHeldBy(key, pending.message.getTransactionId())) {
        return true;
      }
    }
    return false;
  }

  /** Returns why a queue refuses the request, or null. Its transaction has {@code remainingMs}. */
  private @Nullable String joinQueues(PendingAcquire pending, long[] writeKeys, long remainingMs) {
    AttachedResource resource = pending.resource;
    for (long key : writeKeys) {
      HotKey hotKey = resource.admission.find(key);
      if (hotKey != null
          && !resource.state.getLocks().isHeldBy(key, pending.message.getTransactionId())) {
        if (hotKey.findRefusal(
                pending.priority,
                pending.getDeadlineMs() - context.nowMs,
                remainingMs,
                context.nowMs)
            instanceof String refusal) {
          pending.recordQueueRefusal(hotKey);
          return refusal;
        }
        if (pending.hotKey == null) {
          pending.hotKey =
              resource.admission.join(key, hotKey.key, pending.priority, context.nowMs);
        }
      }
    }
    return null;
  }

  private final class OutcomeCallback implements Consumer<AcquireOutcome>, Prefetchable {
    private final PendingAcquire pending;
    private final boolean isLocal;

    OutcomeCallback(PendingAcquire pending, boolean isLocal) {
      this.pending = pending;
      this.isLocal = isLocal;
    }

    @Override
    public long prefetchFields() {
      return pending.prefetchFields()
          + (isLocal
              ? context.enlistedBranches.prefetchSlot(pending.message.getTransactionId())
              : 0);
    }

    @Override
    public void accept(AcquireOutcome outcome) {
      if (isLocal) {
        handleLocalOutcome(pending, outcome);
      } else {
        handleOutcome(pending, outcome);
      }
    }
  }

  private final class EnlistmentCallback implements Consumer<EnlistmentResult>, Prefetchable {
    private final PendingAcquire pending;
    private final EnlistedBranches.Entry branch;

    EnlistmentCallback(PendingAcquire pending, EnlistedBranches.Entry branch) {
      this.pending = pending;
      this.branch = branch;
    }

    @Override
    public long prefetchFields() {
      return pending.prefetchFields() + branch.branchId;
    }

    @Override
    public void accept(EnlistmentResult result) {
      if (result == EnlistmentResult.ACCEPTED) {
        branch.isAccepted = true;
        handleAcceptance(pending);
      } else {
        context.enlistedBranches.removeRefusedBranch(branch);
        handleRefusal(pending, branch.toEnlistment(), result);
      }
    }
  }
}
