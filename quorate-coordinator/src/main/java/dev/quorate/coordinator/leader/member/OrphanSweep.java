package dev.quorate.coordinator.leader.member;

import dev.quorate.coordinator.command.Enlistment;
import dev.quorate.coordinator.home.EnlistmentResult;
import dev.quorate.coordinator.leader.channel.GroupChannel;
import dev.quorate.coordinator.leader.context.LeaderContext;
import dev.quorate.coordinator.leader.context.SliceBudget;
import dev.quorate.coordinator.resource.Participation;
import dev.quorate.coordinator.resource.Resource;
import dev.quorate.protocol.Timeouts;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayDeque;
import java.util.List;

/**
 * Enlists open participations again, so that no lock is orphaned (R6): all of them after an
 * election, since the previous leader's enlistments may be lost, and later those that stay open for
 * long.
 */
public final class OrphanSweep {

  private final LeaderContext context;
  private final ArrayDeque<Candidates> due = new ArrayDeque<>();
  private final SliceBudget budget = new SliceBudget();
  private List<Candidates> next;
  private long nextSweepMs;

  private record Candidates(Resource resource, LongArrayList transactionIds) {}

  public OrphanSweep(LeaderContext context) {
    this.context = context;
    this.next = collectCandidates(context);
  }

  /** Sweeps a resource that has just been installed. Its former leader's enlistments are lost. */
  public void addResource(Resource resource) {
    due.add(new Candidates(resource, LongArrayList.wrap(resource.copyOpenIds())));
  }

  public void flush() {
    if (due.isEmpty() && context.nowMs >= nextSweepMs) {
      due.addAll(next);
      next = collectCandidates(context);
      nextSweepMs = context.nowMs + Timeouts.IDLE_MS;
    }
    while (!due.isEmpty() && budget.tryConsume(context.nowMs)) {
      Candidates candidates = due.element();
      Resource resource = candidates.resource();
      if (candidates.transactionIds().isEmpty()
          || !resource.equals(context.state.findResource(resource.getId()))) {
        due.remove();
      } else if (resource.find(candidates.transactionIds().popLong())
          instanceof Participation.Open open) {
        repeatEnlistment(resource, open);
      }
    }
  }

  private static List<Candidates> collectCandidates(LeaderContext context) {
    return context.state.getResources().stream()
        .map(resource -> new Candidates(resource, LongArrayList.wrap(resource.copyOpenIds())))
        .toList();
  }

  private void repeatEnlistment(Resource resource, Participation.Open open) {
    GroupChannel home = context.getHomeChannel(open.transactionId());
    if (home.isFull()) {
      return; // The next sweep tries again.
    }
    Enlistment enlistment =
        new Enlistment(resource.getId(), open.transactionId(), open.firstBranchId());
    home.sendEnlistment(
        enlistment,
        result -> {
          if (result == EnlistmentResult.NOT_MEMBER) {
            context.discardBranches(enlistment);
          }
        });
  }
}
