package dev.quorate.coordinator.leader;

import com.google.protobuf.ByteString;
import dev.quorate.coordinator.Counter;
import dev.quorate.coordinator.command.Acquire;
import dev.quorate.coordinator.command.Sync;
import dev.quorate.coordinator.home.SyncResult;
import dev.quorate.coordinator.leader.QueueAdmission.HotKey;
import dev.quorate.coordinator.resource.LockTable;
import dev.quorate.coordinator.resource.Resource;
import dev.quorate.coordinator.resource.ResourceObserver.WaitResult;
import dev.quorate.coordinator.resource.Waiter;
import dev.quorate.protocol.Limits;
import dev.quorate.protocol.wire.AcquireRequest;
import dev.quorate.protocol.wire.CheckLocksRequest;
import dev.quorate.protocol.wire.Status;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.ArrayDeque;
import java.util.List;

/** Serves lock requests: admits or refuses them, appends them, and matches the results to them. */
final class LockService {
  private final LeaderContext context;
  private final WaitMonitor waitMonitor;
  private final PriorityQueries priorityQueries;
  private final ArrayDeque<PendingAcquire> unapplied = new ArrayDeque<>();

  LockService(LeaderContext context, WaitMonitor waitMonitor, PriorityQueries priorityQueries) {
    this.context = context;
    this.waitMonitor = waitMonitor;
    this.priorityQueries = priorityQueries;
  }

  void handleAcquire(ClientSession session, AcquireRequest acquire) {
    Request request = new Request(session, acquire.getRequestId());
    AttachedResource resource = AttachedResources.authorize(request, acquire.getResourceId());
    if (resource == null
        || !checkKeys(request, acquire.getWriteKeysList(), acquire.getReservationKeysList())
        || !checkCapacity(request, resource, acquire.getTransactionId())) {
      return;
    }
    long[] writeKeys = KeyHashes.hashAll(acquire.getWriteKeysList(), LongArrays.EMPTY_ARRAY);
    PendingAcquire pending = new PendingAcquire(request, resource, acquire, context.nowMs);
    if (acquire.getWaitMs() != 0 && isContended(pending, writeKeys)) {
      priorityQueries.findPriority(
          acquire.getTransactionId(), priority -> handlePriority(pending, writeKeys, priority));
    } else {
      submitAcquire(pending, writeKeys);
    }
  }

  private void handlePriority(PendingAcquire pending, long[] writeKeys, int priority) {
    pending.priority = priority;
    if (admitToQueues(pending, writeKeys)) {
      submitAcquire(pending, writeKeys);
    } else {
      context.counters.increment(Counter.LOCK_QUEUE_REFUSALS);
      pending.answer(Status.LOCK_QUEUE_FULL);
    }
  }

  private void submitAcquire(PendingAcquire pending, long[] writeKeys) {
    AcquireRequest acquire = pending.message;
    context.proposals.addAcquire(
        new Acquire(
            acquire.getResourceId(),
            acquire.getTransactionId(),
            acquire.getBranchId(),
            writeKeys,
            KeyHashes.hashAll(acquire.getReservationKeysList(), writeKeys),
            acquire.getWaitMs() != 0,
            pending.priority));
    unapplied.add(pending);
    // The sync leaves after the append and does not wait for the commit. Any outcome that follows
    // its acceptance therefore comes later in this log than the branch does (R1).
    Sync sync =
        new Sync(acquire.getResourceId(), acquire.getTransactionId(), acquire.getBranchId());
    context
        .getHomeChannel(acquire.getTransactionId())
        .sendSync(sync, result -> handleSyncResult(pending, sync, result));
  }

  void handleLockCheck(ClientSession session, CheckLocksRequest check) {
    Request request = new Request(session, check.getRequestId());
    AttachedResource resource = AttachedResources.authorize(request, check.getResourceId());
    if (resource != null && checkKeys(request, check.getKeysList(), List.of())) {
      context.runtime.runAfterReadBarrier(
          () -> {
            boolean isLocked =
                check.getKeysList().stream()
                    .anyMatch(key -> resource.state.getLocks().isLocked(KeyHashes.hash(key)));
            request.reply(isLocked ? Status.LOCK_CONFLICT : Status.OK);
          });
    }
  }

  void onAcquireAnswered(Status status) {
    PendingAcquire pending = unapplied.remove();
    if (status == Status.OK) {
      pending.markGranted();
    } else {
      pending.answer(status);
    }
  }

  void onAcquireQueued(Waiter waiter) {
    PendingAcquire pending = unapplied.remove();
    if (pending.isAnswered()) {
      return; // The home group refused the branch, so a resolve or a discard removes the waiter.
    }
    context.counters.increment(Counter.LOCK_WAITS);
    AttachedResource resource = pending.resource;
    pending.waiter = waiter;
    resource.waiting.put(waiter.id(), pending);
    LockTable locks = resource.state.getLocks();
    if (pending.hotKey == null
        && pending.findBlockedKey(locks, waiter, /* isWrite= */ true) instanceof ByteString key) {
      pending.hotKey =
          resource.admission.join(KeyHashes.hash(key), key, pending.priority, context.nowMs);
    }
    waitMonitor.watch(pending);
  }

  void onWaitEnded(AttachedResource resource, Waiter waiter, WaitResult result) {
    // A waiter of an earlier leader, or one that was answered already, has no request here.
    PendingAcquire pending = resource.waiting.get(waiter.id());
    if (pending == null) {
      return;
    }
    if (result != WaitResult.GRANTED) {
      pending.answer(Status.TRANSACTION_CLOSED);
      return;
    }
    if (pending.hotKey != null) {
      pending.hotKey.recordGrant(context.nowMs);
    }
    pending.markGranted();
  }

  private void handleSyncResult(PendingAcquire pending, Sync sync, SyncResult result) {
    if (result == SyncResult.ACCEPTED) {
      pending.markAccepted();
      waitMonitor.startProbe(pending);
      return;
    }
    pending.answer(Status.TRANSACTION_CLOSED);
    if (result == SyncResult.NOT_MEMBER) {
      context.proposals.add().addDiscardedBranches(sync.toBranch());
    }
  }

  private static boolean checkKeys(Request request, List<ByteString> keys, List<ByteString> more) {
    boolean isValid =
        keys.size() + more.size() <= Limits.MAX_KEY_COUNT
            && KeyHashes.areWithinSizeLimit(keys)
            && KeyHashes.areWithinSizeLimit(more);
    if (!isValid) {
      request.refuse(
          Status.LIMIT_EXCEEDED,
          "A request has at most %d keys of at most %d bytes each; this one has %d keys"
              .formatted(Limits.MAX_KEY_COUNT, Limits.MAX_KEY_BYTES, keys.size() + more.size()));
    }
    return isValid;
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
          state.getName() + " has " + state.getBacklogCount() + " orders that await phase two");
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

  private boolean admitToQueues(PendingAcquire pending, long[] writeKeys) {
    AttachedResource resource = pending.resource;
    for (long key : writeKeys) {
      HotKey hotKey = resource.admission.find(key);
      if (hotKey != null
          && !resource.state.getLocks().isHeldBy(key, pending.message.getTransactionId())) {
        if (!resource.admission.admit(
            hotKey, pending.priority, pending.getDeadlineMs() - context.nowMs, context.nowMs)) {
          return false;
        }
        if (pending.hotKey == null) {
          pending.hotKey =
              resource.admission.join(key, hotKey.key, pending.priority, context.nowMs);
        }
      }
    }
    return true;
  }
}
