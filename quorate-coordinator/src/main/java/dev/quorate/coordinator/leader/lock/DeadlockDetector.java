package dev.quorate.coordinator.leader.lock;

import dev.quorate.coordinator.format.Probe;
import dev.quorate.coordinator.format.ProbeOrBuilder;
import dev.quorate.coordinator.format.WaitStep;
import dev.quorate.coordinator.home.Member;
import dev.quorate.coordinator.home.Transaction;
import dev.quorate.coordinator.leader.context.LeaderContext;
import dev.quorate.coordinator.leader.context.SliceBudget;
import dev.quorate.coordinator.resource.LockTable;
import dev.quorate.coordinator.resource.Participation;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.Long2IntLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;

/**
 * Finds deadlocks across groups by edge chasing. A probe goes from a waiter to the home group of a
 * lock's holder or a read's dependency, which knows where that holder has unfinished branches, and
 * from there to the holder's own waits. A wrong or lost probe costs a rollback or a delay. A probe
 * also tells each waiter that it reaches whom that one blocks, which raises its priority.
 */
public final class DeadlockDetector {
  /** Longer cycles are left to the lock wait timeout. */
  private static final int MAX_PATH_LENGTH = 16;

  /** A probe reaches further blockers through the {@link FanOutQueue}. */
  private static final int MAX_BLOCKER_COUNT = 16;

  private static final int MAX_VICTIM_COUNT = 1_024;

  private static final long AGE_RESOLUTION_MS = 1_000;

  /** Forgetting a visit costs only a repeated message. */
  private static final int MAX_VISIT_COUNT = 8_192;

  private final LeaderContext context;
  private final AttachedResources resources;

  /** Bounds the work when shared holders make probes multiply. */
  private final SliceBudget budget = new SliceBudget();

  /** The shortest path length by hash of a probe's id and a transaction, oldest first. */
  private final Long2IntLinkedOpenHashMap blockerVisits = new Long2IntLinkedOpenHashMap();

  private final Long2IntLinkedOpenHashMap memberVisits = new Long2IntLinkedOpenHashMap();
  private final Long2IntLinkedOpenHashMap forwardedProbes = new Long2IntLinkedOpenHashMap();
  private final LongLinkedOpenHashSet recentVictimIds = new LongLinkedOpenHashSet();
  private final FanOutQueue fanOuts = new FanOutQueue(this::sendToBlocker);
  private long probeCount;

  public DeadlockDetector(LeaderContext context, AttachedResources resources) {
    this.context = context;
    this.resources = resources;
  }

  void startProbe(PendingAcquire waiter) {
    long leaderHash =
        HashCommon.murmurHash3(context.term * context.foundingGroupCount + context.groupId);
    sendToBlockers(
        waiter,
        Probe.newBuilder()
            .setId(leaderHash + ++probeCount)
            .setRaisesPriority(waiter.priority > 0)
            .setOriginTransactionId(waiter.message.getTransactionId()),
        LongSet.of());
  }

  public void handleProbe(Probe probe) {
    if (probe.getTargetTransactionId() == LockTable.NO_TRANSACTION) {
      abortVictim(probe.getPathList());
      return;
    }
    if (!budget.tryConsume(context.nowMs)) {
      return;
    }
    if (!probe.hasTargetResourceId()) {
      sendToMembers(probe);
    } else if (resources.find(probe.getTargetResourceId()) instanceof AttachedResource resource) {
      // Each further wait of the target counts as a probe.
      Iterator<PendingAcquire> waits =
          resource.listWaits(probe.getTargetTransactionId()).iterator();
      for (boolean hasNext = waits.hasNext();
          hasNext;
          hasNext = waits.hasNext() && budget.tryConsume(context.nowMs)) {
        followWait(waits.next(), probe);
      }
    } else {
      int ownerGroupId =
          context.state.getLocations().getRedirectGroupId(probe.getTargetResourceId());
      if (ownerGroupId != context.groupId
          && recordVisit(
              forwardedProbes,
              probe,
              probe.getTargetTransactionId() ^ probe.getTargetResourceId())) {
        context.channels.get(ownerGroupId).getMessage().addProbes(probe);
      }
    }
  }

  public void flush() {
    fanOuts.flush(context.nowMs);
  }

  private void sendToMembers(Probe probe) {
    Transaction target = context.state.getTransactions().find(probe.getTargetTransactionId());
    if (target == null
        || target.isDecided()
        || !recordVisit(memberVisits, probe, probe.getTargetTransactionId())) {
      return;
    }
    LongSet visitedResourceIds = new LongOpenHashSet();
    for (Member member : target.listMembers()) {
      if (!member.hasVoted() && visitedResourceIds.add(member.resourceId())) {
        context
            .channels
            .get(member.groupId())
            .getMessage()
            .addProbes(
                probe.toBuilder()
                    .setTargetResourceId(member.resourceId())
                    .setTargetAgeMs(context.nowMs - target.getBeginMs()));
      }
    }
  }

  private void followWait(PendingAcquire waiter, Probe probe) {
    Probe.Builder extended =
        probe.toBuilder()
            .clearTargetResourceId()
            .addPath(
                WaitStep.newBuilder()
                    .setTransactionId(probe.getTargetTransactionId())
                    .setAgeMs(probe.getTargetAgeMs())
                    .setGroupId(context.groupId)
                    .setResourceId(waiter.resource.id)
                    .setWaiterId(waiter.id)
                    .setIsPreferredVictim(waiter.message.getIsPreferredVictim()));
    LongSet passedIds = waiter.passWaitersOfFreeKeys();
    if (probe.getTargetTransactionId() == probe.getOriginTransactionId()) {
      if (passedIds.contains(extended.getPath(0).getTransactionId())) {
        return;
      }
      long lowestId =
          extended.getPathList().stream().mapToLong(WaitStep::getTransactionId).min().orElseThrow();
      context.getHomeChannel(lowestId).getMessage().addProbes(extended.clearTargetTransactionId());
      return;
    }
    if (probe.getRaisesPriority()) {
      waiter.recordBlockedTransaction(probe.getOriginTransactionId());
    }
    if (extended.getPathCount() < MAX_PATH_LENGTH) {
      sendToBlockers(waiter, extended, passedIds);
    }
  }

  /** Every probe of a cycle ends at this leader, so their different ages cause no second victim. */
  private void abortVictim(List<WaitStep> cycle) {
    WaitStep victim =
        cycle.stream()
            .filter(step -> recentVictimIds.contains(step.getTransactionId()))
            .findFirst()
            .or(
                () ->
                    cycle.stream()
                        .filter(WaitStep::getIsPreferredVictim)
                        .min(Comparator.comparingLong(WaitStep::getTransactionId)))
            .orElseGet(() -> selectVictim(cycle));
    if (recentVictimIds.add(victim.getTransactionId())
        && recentVictimIds.size() > MAX_VICTIM_COUNT) {
      recentVictimIds.removeFirstLong();
    }
    context.channels.get(victim.getGroupId()).getMessage().addDeadlockVictims(victim);
  }

  /**
   * Selects among the youngest transactions by hash, because ages are measured at different times.
   */
  private static WaitStep selectVictim(List<WaitStep> cycle) {
    long minAgeMs = cycle.stream().mapToLong(WaitStep::getAgeMs).min().orElseThrow();
    return cycle.stream()
        .filter(step -> step.getAgeMs() - minAgeMs < AGE_RESOLUTION_MS)
        .min(Comparator.comparingLong(step -> HashCommon.murmurHash3(step.getTransactionId())))
        .orElseThrow();
  }

  /** Returns false if the probe has reached the transaction before, along a path no longer. */
  private static boolean recordVisit(
      Long2IntLinkedOpenHashMap visits, ProbeOrBuilder probe, long transactionId) {
    if (visits.size() > MAX_VISIT_COUNT) {
      visits.removeFirstInt();
    }
    long visitHash = HashCommon.murmurHash3(probe.getId()) ^ transactionId;
    if (visits.getOrDefault(visitHash, Integer.MAX_VALUE) <= probe.getPathCount()) {
      return false;
    }
    visits.put(visitHash, probe.getPathCount());
    return true;
  }

  private void sendToBlockers(PendingAcquire waiter, Probe.Builder probe, LongSet passedIds) {
    long[] blockers = waiter.findProbeTargets(MAX_BLOCKER_COUNT);
    for (long blocker : blockers) {
      if (!passedIds.contains(blocker)) {
        sendToBlocker(waiter, probe, blocker);
      }
    }
    // The waiter's own transaction can have been one of the first holders.
    if (blockers.length >= MAX_BLOCKER_COUNT - 1) {
      fanOuts.addProbe(waiter, probe, context.nowMs);
    }
  }

  private void sendToBlocker(PendingAcquire waiter, Probe.Builder probe, long blocker) {
    if (waiter.resource.state.find(blocker) instanceof Participation.Pending) {
      waiter.resource.dispatcher.expedite(blocker);
    } else if (probe.getPathList().stream().noneMatch(step -> step.getTransactionId() == blocker)
        && recordVisit(blockerVisits, probe, blocker)) {
      context
          .getHomeChannel(blocker)
          .getMessage()
          .addProbes(probe.setTargetTransactionId(blocker).build());
    }
  }
}
