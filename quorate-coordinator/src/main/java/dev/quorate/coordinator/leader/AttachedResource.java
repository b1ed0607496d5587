package dev.quorate.coordinator.leader;

import dev.quorate.coordinator.resource.Resource;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import java.util.List;

/** What a leader keeps beside the state of a resource. */
final class AttachedResource {
  final Resource state;
  final long id;
  final QueueAdmission admission = new QueueAdmission();
  final DependencyWaits dependencies;
  final Attachments attachments = new Attachments();
  final DatabaseBinder binder;
  final PhaseTwoDispatcher dispatcher;

  /** The unanswered requests that are queued in the lock table, by waiter id. */
  final Long2ObjectMap<PendingAcquire> waiting = new Long2ObjectLinkedOpenHashMap<>();

  /** The unanswered requests that have had to wait, for keys or for dependencies. */
  final Long2ObjectMap<List<PendingAcquire>> waitsByTransaction =
      new Long2ObjectLinkedOpenHashMap<>();

  AttachedResource(LeaderContext context, Resource state) {
    this.state = state;
    this.id = state.getId();
    this.dependencies = new DependencyWaits(state.getLocks());
    this.binder = new DatabaseBinder(context, state, attachments);
    this.dispatcher = new PhaseTwoDispatcher(context, state, binder);
  }

  int countDependencyWaits() {
    long queuedCount =
        waiting.values().stream().filter(PendingAcquire::isAwaitingDependencies).count();
    return dependencies.getWaitCount() - (int) queuedCount;
  }

  /** Returns a copy of the transaction's requests that wait now. */
  List<PendingAcquire> listWaits(long transactionId) {
    return waitsByTransaction.getOrDefault(transactionId, List.of()).stream()
        .filter(PendingAcquire::isWaiting)
        .toList();
  }
}
