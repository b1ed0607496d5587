package dev.quorate.coordinator.leader;

import dev.quorate.coordinator.format.Probe;
import dev.quorate.coordinator.format.WaitStep;
import dev.quorate.coordinator.home.Transaction;
import dev.quorate.coordinator.resource.Participation;
import dev.quorate.coordinator.resource.Waiter;

/**
 * Prevents deadlocks by wait-die: a waiter that is younger than an undecided holder is refused. A
 * probe visits the waiter's home group and then the holder's, for the two begin times.
 */
final class DeadlockDetector {
  private static final int MAX_BLOCKER_COUNT = 16;

  private final LeaderContext context;

  DeadlockDetector(LeaderContext context) {
    this.context = context;
  }

  void startProbe(AttachedResource resource, Waiter waiter) {
    WaitStep origin =
        WaitStep.newBuilder()
            .setTransactionId(waiter.getTransactionId())
            .setGroupId(context.groupId)
            .setResourceId(resource.id)
            .setWaiterId(waiter.id())
            .build();
    for (long blocker :
        resource.state.getLocks().findBlockers(waiter, MAX_BLOCKER_COUNT).toLongArray()) {
      if (resource.state.find(blocker) instanceof Participation.Pending) {
        resource.dispatcher.expedite(blocker);
      } else {
        context
            .getHomeChannel(waiter.getTransactionId())
            .getMessage()
            .addProbes(Probe.newBuilder().setOrigin(origin).setTargetTransactionId(blocker));
      }
    }
  }

  void handleProbe(Probe probe) {
    WaitStep origin = probe.getOrigin();
    long holderId = probe.getTargetTransactionId();
    if (!probe.hasOriginBeginMs()) {
      if (context.state.getTransactions().find(origin.getTransactionId())
          instanceof Transaction waiter) {
        context
            .getHomeChannel(holderId)
            .getMessage()
            .addProbes(probe.toBuilder().setOriginBeginMs(waiter.beginMs()));
      }
    } else if (context.state.getTransactions().find(holderId) instanceof Transaction holder
        && holder.phase() == Transaction.Phase.OPEN) {
      boolean isWaiterYounger =
          probe.getOriginBeginMs() == holder.beginMs()
              ? origin.getTransactionId() > holderId
              : probe.getOriginBeginMs() > holder.beginMs();
      if (isWaiterYounger) {
        context.channels.get(origin.getGroupId()).getMessage().addDeadlockVictims(origin);
      }
    }
  }
}
