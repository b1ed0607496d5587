package dev.quorate.coordinator.leader.lock;

import dev.quorate.coordinator.leader.binding.Attachments;
import dev.quorate.coordinator.leader.binding.DatabaseBinder;
import dev.quorate.coordinator.leader.context.LeaderContext;
import dev.quorate.coordinator.leader.phasetwo.PhaseTwoDispatcher;
import dev.quorate.coordinator.leader.session.ClientSession;
import dev.quorate.coordinator.resource.Resource;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import java.util.List;

/** What a leader keeps beside the state of a resource. */
public final class AttachedResource {
  public final Resource state;
  final long id;

  /** The number of the resource's moves. */
  public final int epoch;

  public final QueueAdmission admission = new QueueAdmission();
  final AmountQueues amountQueues = new AmountQueues();
  public final DependencyWaits dependencies;
  final Attachments attachments = new Attachments();
  public final DatabaseBinder binder;
  public final DeclarationChanger declarations;
  public final WriterPauses pauses;
  public final PhaseTwoDispatcher dispatcher;
  public final BacklogAdmission backlogAdmission;

  /** The unanswered requests that are queued in the lock table, by waiter id. */
  public final Long2ObjectMap<PendingAcquire> waiting = new Long2ObjectLinkedOpenHashMap<>();

  /** The unanswered requests that have had to wait, for keys or for dependencies. */
  public final Long2ObjectMap<List<PendingAcquire>> waitsByTransaction =
      new Long2ObjectLinkedOpenHashMap<>();

  /** When a connection of the resource last closed, which an election does to all of them. */
  long lastDisconnectMs;

  /** See {@link AttachedResources#markActive}. */
  boolean isActive;

  /** The requests that this leader has authorized, which measure the resource's load. */
  public long requestCount;

  AttachedResource(LeaderContext context, Resource state) {
    this.lastDisconnectMs = context.nowMs;
    this.state = state;
    this.id = state.getId();
    this.epoch = context.state.getLocations().getEpoch(id);
    this.dependencies = new DependencyWaits(state, context.memory);
    this.binder = new DatabaseBinder(context, state, attachments);
    this.declarations = new DeclarationChanger(context, state, attachments);
    this.pauses = new WriterPauses(context, state, attachments);
    this.dispatcher = new PhaseTwoDispatcher(context, state, binder);
    this.backlogAdmission = new BacklogAdmission(context, state, dispatcher);
  }

  public List<ClientSession> listSessions() {
    return attachments.listSessions();
  }

  public int countDependencyWaits() {
    long queuedCount =
        waiting.values().stream().filter(PendingAcquire::isAwaitingDependencies).count();
    return dependencies.getWaitCount() - (int) queuedCount + pauses.countWaits();
  }

  /** Returns a copy of the transaction's requests that wait now. */
  public List<PendingAcquire> listWaits(long transactionId) {
    List<PendingAcquire> waits =
        waitsByTransaction.isEmpty() ? null : waitsByTransaction.get(transactionId);
    return waits == null ? List.of() : waits.stream().filter(PendingAcquire::isWaiting).toList();
  }
}
