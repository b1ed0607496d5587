package dev.quorate.coordinator.leader.lock;

import dev.quorate.coordinator.format.Probe;
import dev.quorate.coordinator.format.WaitStep;
import dev.quorate.coordinator.home.Member;
import dev.quorate.coordinator.home.Transaction;
import dev.quorate.coordinator.leader.context.LeaderContext;
import dev.quorate.coordinator.leader.context.SliceBudget;
import dev.quorate.coordinator.resource.Participation;
import dev.quorate.coordinator.resource.Resource;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;

/**
 * Finds deadlocks across groups by edge chasing. A probe goes from a waiter to the home group of a
 * lock's holder or a read's dependency, which knows where that holder has unfinished branches, and
 * from there to the holder's own waits. Nothing is logged: a wrong or lost probe costs a rollback
 * or a delay.
 */
public final class DeadlockDetector {
  /** Longer cycles, and holders beyond the first few, are left to the lock wait timeout. */
  private static final int MAX_PATH_LENGTH = 16;

  private static final int MAX_BLOCKER_COUNT = 16;

  private static final long AGE_RESOLUTION_MS = 1_000;

  /** Forgetting a visit costs only a repeated message. */
  private static final int MAX_VISIT_COUNT = 8_192;

  private final LeaderContext context;
  private final AttachedResources resources;

  /** Bounds the work when shared holders make probes multiply. */
  private final SliceBudget budget = new SliceBudget();

  /** Hashes of a probe's id and a transaction that it was sent to, oldest first. */
  private final LongLinkedOpenHashSet blockerVisits = new LongLinkedOpenHashSet();

  private final LongLinkedOpenHashSet memberVisits = new LongLinkedOpenHashSet();
  private long probeCount;

  public DeadlockDetector(LeaderContext context, AttachedResources resources) {
    this.context = context;
    this.resources = resources;
  }

  void startProbe(PendingAcquire waiter) {
    long leaderHash = HashCommon.murmurHash3(context.term * context.groupCount + context.groupId);
    sendToBlockers(
        waiter,
        Probe.newBuilder()
            .setId(leaderHash + ++probeCount)
            .setOriginTransactionId(waiter.message.getTransactionId()));
  }

  public void handleProbe(Probe probe) {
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
    }
  }

  private void sendToMembers(Probe probe) {
    Transaction target = context.state.getTransactions().find(probe.getTargetTransactionId());
    if (target == null
        || target.isDecided()
        || !recordVisit(memberVisits, probe.getId(), probe.getTargetTransactionId())) {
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
                    .setWaiterId(waiter.id));
    if (probe.getTargetTransactionId() == probe.getOriginTransactionId()) {
      WaitStep victim = selectVictim(extended.getPathList());
      context.channels.get(victim.getGroupId()).getMessage().addDeadlockVictims(victim);
    } else if (extended.getPathCount() < MAX_PATH_LENGTH) {
      sendToBlockers(waiter, extended);
    }
  }

  /**
   * Selects among the youngest transactions by hash. Probes measure ages at different moments, so
   * small differences are ignored; every probe of one cycle then picks the same victim.
   */
  private static WaitStep selectVictim(List<WaitStep> cycle) {
    long minAgeMs = cycle.stream().mapToLong(WaitStep::getAgeMs).min().orElseThrow();
    return cycle.stream()
        .filter(step -> step.getAgeMs() - minAgeMs < AGE_RESOLUTION_MS)
        .min(Comparator.comparingLong(step -> HashCommon.murmurHash3(step.getTransactionId())))
        .orElseThrow();
  }

  /** Returns false if the probe has reached the transaction before, along another path. */
  private static boolean recordVisit(
      LongLinkedOpenHashSet visits, long probeId, long transactionId) {
    if (visits.size() > MAX_VISIT_COUNT) {
      visits.removeFirstLong();
    }
    return visits.add(HashCommon.murmurHash3(probeId) ^ transactionId);
  }

  private void sendToBlockers(PendingAcquire waiter, Probe.Builder probe) {
    AttachedResource resource = waiter.resource;
    Resource state = resource.state;
    List<WaitStep> path = probe.getPathList();
    for (long blocker : waiter.findProbeTargets(MAX_BLOCKER_COUNT)) {
      if (state.find(blocker) instanceof Participation.Pending) {
        resource.dispatcher.expedite(blocker);
      } else if (path.stream().noneMatch(step -> step.getTransactionId() == blocker)
          && recordVisit(blockerVisits, probe.getId(), blocker)) {
        context
            .getHomeChannel(blocker)
            .getMessage()
            .addProbes(probe.setTargetTransactionId(blocker).build());
      }
    }
  }
}
