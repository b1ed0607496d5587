package dev.quorate.coordinator.leader;

import dev.quorate.coordinator.resource.Resource;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;

/** What a leader keeps beside the state of a resource that a client attached during its term. */
final class AttachedResource {
  final Resource state;
  final long id;
  final QueueAdmission admission = new QueueAdmission();
  final PhaseTwoDispatcher dispatcher;

  /** The unanswered requests that are queued in the lock table, by waiter id. */
  final Long2ObjectMap<PendingAcquire> waiting = new Long2ObjectLinkedOpenHashMap<>();

  AttachedResource(LeaderContext context, Resource state) {
    this.state = state;
    this.id = state.getId();
    this.dispatcher = new PhaseTwoDispatcher(context, state);
  }
}
