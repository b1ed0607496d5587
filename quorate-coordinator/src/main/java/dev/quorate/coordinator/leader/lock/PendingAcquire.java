package dev.quorate.coordinator.leader.lock;

import com.google.protobuf.ByteString;
import dev.quorate.coordinator.Counter;
import dev.quorate.coordinator.command.Acquire;
import dev.quorate.coordinator.command.Amount;
import dev.quorate.coordinator.diagnosis.Blocker;
import dev.quorate.coordinator.format.RaisePriority;
import dev.quorate.coordinator.leader.context.LeaderContext;
import dev.quorate.coordinator.leader.lock.QueueAdmission.HotKey;
import dev.quorate.coordinator.leader.session.Request;
import dev.quorate.coordinator.resource.KeyMode;
import dev.quorate.coordinator.resource.LockTable;
import dev.quorate.coordinator.resource.LongArraySets;
import dev.quorate.coordinator.resource.Waiter;
import dev.quorate.protocol.FormatVersions;
import dev.quorate.protocol.LockKey;
import dev.quorate.protocol.wire.AcquireRequest;
import dev.quorate.protocol.wire.Reply;
import dev.quorate.protocol.wire.RollbackCause;
import dev.quorate.protocol.wire.Status;
import it.unimi.dsi.fastutil.longs.LongArraySet;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An acquire request between its arrival and its reply. Any result but a failure waits for three
 * events, in any order: this group has granted or declined the keys, the home group has accepted
 * the branch, and the awaited dependencies have ended. A declined request needs the acceptance too,
 * or the branch's vote could overtake its enlistment and be dropped.
 */
public final class PendingAcquire {
  /** The rate at which deadlock probes may scan the keys and dependencies of one request. */
  private static final int PROBED_KEYS_PER_MS = 100;

  /**
   * Each costs a deadlock probe. A client whose margin is still too large afterwards asks again.
   */
  private static final int MAX_AWAITED_HOLDER_COUNT = 4;

  private static final int MAX_COLUMN_NAME_LENGTH = 256;

  /** Unique within the leader's term. */
  final long id;

  public final AttachedResource resource;
  public final AcquireRequest message;
  public final long arrivalMs;

  /** Empty before format version 4. */
  final List<Amount> amounts;

  /** Null if the request has no reads, and awaits no amounts. */
  final @Nullable ReadValidation validation;

  /**
   * See {@link PriorityQueries}. It is final before the request joins a queue, and omits raises.
   */
  int priority;

  /** Set once the request is queued in the lock table. */
  @Nullable Waiter waiter;

  /** The queue in which {@link QueueAdmission} counts this request. */
  @Nullable HotKey hotKey;

  /** What was in the way when the request started to wait, or was refused a queue. */
  private @Nullable Blocker blocker;

  private final LeaderContext context;
  private final Request request;
  private @Nullable Status lockStatus;
  private int proposedPriority;
  private long[] probeTargets = LongArraySets.EMPTY;
  private long[] blockedTransactionIds = LongArraySets.EMPTY;
  private long probeTargetsExpiryMs = Long.MIN_VALUE;
  private boolean isAccepted;
  private boolean isWatched;
  private boolean isInAmountQueue;
  private boolean isAnswered;

  PendingAcquire(
      long id,
      Request request,
      AttachedResource resource,
      AcquireRequest message,
      LeaderContext context) {
    this.id = id;
    this.context = context;
    this.request = request;
    this.resource = resource;
    this.message = message;
    arrivalMs = context.nowMs;
    amounts = EscrowAmounts.listLoggedAmounts(context, message);
    boolean awaitsAmounts = message.getAwaitsEarlierAmounts() && !amounts.isEmpty();
    validation =
        message.getReadsCount() == 0 && !awaitsAmounts
            ? null
            : new ReadValidation(
                context.state,
                resource,
                message.getTransactionId(),
                message.getBranchId(),
                message.getFirstArrivalIndex(),
                message.getReadsList());
    if (validation != null && awaitsAmounts) {
      validation.addEarlierAmounts(amounts.getFirst().key(), MAX_AWAITED_HOLDER_COUNT);
    }
  }

  /** Precedes the wait for dependencies. Returns false if it has refused the request. */
  boolean tryJoinAmountQueue() {
    if (!message.getAwaitsEarlierAmounts() || amounts.isEmpty()) {
      return true;
    }
    long key = amounts.getFirst().key();
    if (resource.amountQueues.findRefusal(key, message.getApproachesBound())
        instanceof String refusal) {
      context.counters.increment(Counter.LOCK_QUEUE_REFUSALS);
      request.refuse(Status.LOCK_QUEUE_FULL, refusal);
      return false;
    }
    resource.amountQueues.addWaiter(key, message.getApproachesBound());
    isInAmountQueue = true;
    return true;
  }

  /** See {@link dev.quorate.coordinator.collection.Prefetchable}. */
  long prefetchFields() {
    return id
        + (isAnswered ? 1 : 0)
        + (waiter == null ? 0 : 1)
        + request.session().prefetchReplies();
  }

  long getDeadlineMs() {
    return arrivalMs + Integer.toUnsignedLong(message.getWaitMs());
  }

  boolean isSessionAttached() {
    return resource.attachments.hasSession(request.session());
  }

  /** Lets the replies to the rest of its request batch leave without this one. */
  void releaseOtherReplies() {
    request.session().reportWait(request.id());
  }

  boolean isAnswered() {
    return isAnswered;
  }

  /** Returns whether the request waits, and its home group could route a probe to it. */
  boolean isWaitingMember() {
    return isAccepted && isWaiting();
  }

  public boolean isWaiting() {
    return waiter != null || isAwaitingDependencies();
  }

  /** Lists the request among its transaction's waits. Returns false if it is listed already. */
  boolean markWatched() {
    if (isWatched) {
      return false;
    }
    isWatched = true;
    return resource
        .waitsByTransaction
        .computeIfAbsent(message.getTransactionId(), _ -> new ArrayList<>(1))
        .add(this);
  }

  void markUnwatched() {
    if (isWatched) {
      isWatched = false;
      List<PendingAcquire> waits = resource.waitsByTransaction.get(message.getTransactionId());
      waits.remove(this);
      if (waits.isEmpty()) {
        resource.waitsByTransaction.remove(message.getTransactionId());
      }
    }
  }

  /** Records OK or LOCK_CONFLICT, once a log entry or a quorum round has confirmed the leader. */
  void setLockStatus(Status status) {
    lockStatus = status;
    leaveQueue();
    answerIfComplete();
  }

  void markAccepted() {
    isAccepted = true;
    answerIfComplete();
  }

  void answerIfComplete() {
    if (lockStatus instanceof Status status
        && isAccepted
        && !isAwaitingDependencies()
        && markAnswered(Status.OK)) {
      LongList margins =
          status != Status.OK || amounts.isEmpty()
              ? LongList.of()
              : resource
                  .state
                  .getLocks()
                  .getEscrow()
                  .computeMargins(
                      message.getTransactionId(), amounts, message.getAwaitsEarlierAmounts());
      if (margins.isEmpty() && (validation == null || validation.isValid())) {
        request.reply(status);
      } else {
        Reply.Builder reply = validation == null ? Reply.newBuilder() : validation.buildReply();
        EscrowAmounts.addMargins(
            context,
            reply,
            resource.state.getLocks().getEscrow(),
            message.getTransactionId(),
            amounts,
            message.getAwaitsEarlierAmounts(),
            margins);
        request.reply(reply.setStatus(status));
      }
    }
  }

  /** Replies with a failure, unless the request was answered before. */
  void refuse(Status status, String detail) {
    if (markAnswered(status)) {
      request.refuse(status, detail);
    }
  }

  public void refuse(Status status) {
    refuse(status, "");
  }

  /** Returns about {@code maxCount} at most of the transactions that the request waits for. */
  public LongSet findBlockers(int maxCount) {
    LongSet blockers =
        waiter == null
            ? new LongLinkedOpenHashSet()
            : resource.state.getLocks().findBlockers(waiter, maxCount);
    if (validation != null) {
      validation.addBlockers(blockers, maxCount);
    }
    return blockers;
  }

  /** Returns {@link #findBlockers}, which is cached for a time that grows with the key count. */
  long[] findProbeTargets(int maxCount) {
    if (context.nowMs >= probeTargetsExpiryMs) {
      probeTargets = findBlockers(maxCount).toLongArray();
      probeTargetsExpiryMs = context.nowMs + computeScanIntervalMs();
    }
    return probeTargets;
  }

  /**
   * Raises the priority in the lock table by one for each transaction that holds locks and waits
   * for this one, directly or not. A grant to the waiter that blocks the most ends the most waits.
   * See journal/decisions/hot-rows/convoys.md.
   */
  void recordBlockedTransaction(long transactionId) {
    if (waiter instanceof Waiter queued
        && context.proposals.getFormatVersion() >= FormatVersions.V5
        && priority + blockedTransactionIds.length < Acquire.MAX_PRIORITY
        && !LongArraySets.contains(blockedTransactionIds, transactionId)) {
      blockedTransactionIds = LongArraySets.add(blockedTransactionIds, transactionId);
      raisePriority(queued, priority + blockedTransactionIds.length);
    }
  }

  /**
   * Follows a probe that waits for this request's transaction. The request passes the waiters that
   * precede it on free keys, because a cycle through such a queue needs no victim. See
   * journal/bugs/coordinator/ordered-locks-deadlock.md.
   *
   * @return the transactions that it passes, to which the probe must not continue
   */
  LongSet passWaitersOfFreeKeys() {
    if (!(waiter instanceof Waiter queued)
        || computeScanIntervalMs() > 0
        || (validation != null && validation.hasDependencies())
        || context.proposals.getFormatVersion() < FormatVersions.V5) {
      return LongSet.of();
    }
    LongSet passedIds = new LongArraySet();
    int passingPriority = 0;
    for (Waiter ahead : resource.state.getLocks().findWaitersAheadOnFreeKeys(queued)) {
      if (ahead.request().priority() < Acquire.MAX_PRIORITY) {
        passedIds.add(ahead.getTransactionId());
        passingPriority = Math.max(passingPriority, ahead.request().priority() + 1);
      }
    }
    raisePriority(queued, passingPriority);
    return passedIds;
  }

  private void raisePriority(Waiter queued, int newPriority) {
    if (newPriority > proposedPriority) {
      proposedPriority = newPriority;
      context
          .proposals
          .add()
          .addRaisedPriorities(
              RaisePriority.newBuilder()
                  .setResourceId(resource.id)
                  .setWaiterId(queued.id())
                  .setPriority(newPriority));
    }
  }

  /** Returns the time that must follow a {@link #findBlockers} for a probe. */
  int computeScanIntervalMs() {
    int stepCount =
        message.getWriteKeysCount()
            + message.getReservationKeysCount()
            + (validation == null ? 0 : validation.countScanSteps());
    return stepCount / PROBED_KEYS_PER_MS;
  }

  void recordWaitStart() {
    probeTargetsExpiryMs = Long.MIN_VALUE;
    blocker = findCurrentBlocker();
  }

  Blocker findCurrentBlocker() {
    return Blocker.describeBlocker(findAwaitedKey(), findBlockers(1));
  }

  void recordQueueRefusal(HotKey full) {
    blocker =
        Blocker.describeBlocker(
            full.key, resource.state.getLocks().getHolders(KeyMode.WRITE, full.hash));
  }

  /** Returns the column that would spare the request its queue if it were reservable, or null. */
  public @Nullable String findReservableColumn() {
    String column = message.getAdditionColumn();
    return column.isEmpty() || (waiter == null && blocker == null)
        ? null
        : column
            .substring(0, Math.min(column.length(), MAX_COLUMN_NAME_LENGTH))
            .replaceAll("\\p{Cntrl}", " ");
  }

  String formatRemedy() {
    return findReservableColumn() instanceof String column
        ? "; the statement only adds to " + column + ", so declare that column reservable"
        : "";
  }

  public String describeAwaitedKey() {
    if (waiter == null) {
      return message.getAwaitsEarlierAmounts()
          ? "(opposite additions to a counter near its bound)"
          : "(rows that it read)";
    }
    ByteString key = findAwaitedKey();
    return key == null ? "" : new LockKey(key).toString();
  }

  /** Returns the first key of that mode which {@code queued} cannot have now. */
  @Nullable ByteString findBlockedKey(LockTable locks, Waiter queued, boolean isWrite) {
    List<ByteString> keys = isWrite ? message.getWriteKeysList() : message.getReservationKeysList();
    for (ByteString key : keys) {
      if (locks.isBlockedOn(queued, KeyHashes.hash(key), isWrite)) {
        return key;
      }
    }
    return null;
  }

  boolean isAwaitingDependencies() {
    return validation != null && validation.isWaiting();
  }

  private @Nullable ByteString findAwaitedKey() {
    if (!(waiter instanceof Waiter queued)) {
      return null;
    }
    LockTable locks = resource.state.getLocks();
    ByteString key = findBlockedKey(locks, queued, /* isWrite= */ true);
    return key == null ? findBlockedKey(locks, queued, /* isWrite= */ false) : key;
  }

  private boolean markAnswered(Status waitResult) {
    if (isAnswered) {
      return false;
    }
    isAnswered = true;
    if (blocker != null) {
      context.diagnostics.recordLockWait(
          message.getTransactionId(), resource.id, blocker, context.nowMs - arrivalMs, waitResult);
    }
    if (waitResult == Status.TRANSACTION_CLOSED) {
      // A client reports every other failure itself, with its rollback request.
      context.diagnostics.recordFailure(
          message.getTransactionId(),
          request.session().connection.getName(),
          RollbackCause.BRANCH_FAILED,
          resource.id,
          waitResult.name());
    }
    leaveQueue();
    if (validation != null) {
      validation.endWait();
    }
    if (isInAmountQueue) {
      resource.amountQueues.removeWaiter(amounts.getFirst().key(), message.getApproachesBound());
    }
    markUnwatched();
    return true;
  }

  private void leaveQueue() {
    if (waiter != null) {
      resource.waiting.remove(waiter.id());
      waiter = null;
    }
    if (hotKey != null) {
      resource.admission.leave(hotKey, priority);
      hotKey = null;
    }
  }
}
