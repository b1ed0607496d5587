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
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Collections;
import java.util.Comparator;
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

  /**
   * The youngest transaction comes first. Probes measure ages at different moments, so only large
   * differences count; every probe of one cycle then picks the same victim.
   */
  private static final Comparator<WaitStep> VICTIM_COMPARATOR =
      Comparator.comparingInt(
              (WaitStep step) -> -Long.numberOfLeadingZeros(step.getAgeMs() / AGE_RESOLUTION_MS))
          .thenComparingLong(step -> HashCommon.murmurHash3(step.getTransactionId()));

  private final LeaderContext context;
  private final AttachedResources resources;

  /** Bounds the work when shared holders make probes multiply. */
  private final SliceBudget budget = new SliceBudget();

  public DeadlockDetector(LeaderContext context, AttachedResources resources) {
    this.context = context;
    this.resources = resources;
  }

  void startProbe(PendingAcquire waiter) {
    sendToBlockers(
        waiter, Probe.newBuilder().setOriginTransactionId(waiter.message.getTransactionId()));
  }

  public void handleProbe(Probe probe) {
    if (!budget.tryConsume(context.nowMs)) {
      return;
    }
    if (!probe.hasTargetResourceId()) {
      sendToMembers(probe);
    } else if (resources.find(probe.getTargetResourceId()) instanceof AttachedResource resource) {
      resource.listWaits(probe.getTargetTransactionId()).forEach(each -> followWait(each, probe));
    }
  }

  private void sendToMembers(Probe probe) {
    Transaction target = context.state.getTransactions().find(probe.getTargetTransactionId());
    if (target == null || target.isDecided()) {
      return;
    }
    LongSet visitedResourceIds = new LongOpenHashSet();
    for (Member member : context.members.listMembers(target)) {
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
      WaitStep victim = Collections.min(extended.getPathList(), VICTIM_COMPARATOR);
      context.channels.get(victim.getGroupId()).getMessage().addDeadlockVictims(victim);
    } else if (extended.getPathCount() < MAX_PATH_LENGTH) {
      sendToBlockers(waiter, extended);
    }
  }

  private void sendToBlockers(PendingAcquire waiter, Probe.Builder probe) {
    AttachedResource resource = waiter.resource;
    Resource state = resource.state;
    List<WaitStep> path = probe.getPathList();
    for (long blocker : waiter.findBlockers(MAX_BLOCKER_COUNT).toLongArray()) {
      if (state.find(blocker) instanceof Participation.Pending) {
        resource.dispatcher.expedite(blocker);
      } else if (path.stream().noneMatch(step -> step.getTransactionId() == blocker)) {
        context
            .getHomeChannel(blocker)
            .getMessage()
            .addProbes(probe.setTargetTransactionId(blocker).build());
      }
    }
  }
}
