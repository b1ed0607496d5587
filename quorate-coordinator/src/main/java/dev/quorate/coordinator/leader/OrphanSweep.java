package dev.quorate.coordinator.leader;

import dev.quorate.coordinator.command.Sync;
import dev.quorate.coordinator.home.SyncResult;
import dev.quorate.coordinator.resource.Participation;
import dev.quorate.coordinator.resource.Resource;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayDeque;
import java.util.List;

/**
 * Syncs open participations again, so that no lock is orphaned (R6): all of them after an election,
 * since the previous leader's syncs may be lost, and later those that stay open for long.
 */
final class OrphanSweep {
  private static final long OVERDUE_MS = 30_000;

  private final LeaderContext context;
  private final ArrayDeque<Candidates> due = new ArrayDeque<>();
  private final SliceBudget budget = new SliceBudget();
  private List<Candidates> next;
  private long nextSweepMs;

  private record Candidates(Resource resource, LongArrayList transactionIds) {}

  OrphanSweep(LeaderContext context) {
    this.context = context;
    this.next = collectCandidates(context);
  }

  void flush() {
    if (due.isEmpty() && context.nowMs >= nextSweepMs) {
      due.addAll(next);
      next = collectCandidates(context);
      nextSweepMs = context.nowMs + OVERDUE_MS;
    }
    while (!due.isEmpty() && budget.tryConsume(context.nowMs)) {
      Candidates candidates = due.element();
      Resource resource = candidates.resource();
      if (candidates.transactionIds().isEmpty()) {
        due.remove();
      } else if (resource.find(candidates.transactionIds().popLong())
          instanceof Participation.Open open) {
        sync(resource, open);
      }
    }
  }

  private static List<Candidates> collectCandidates(LeaderContext context) {
    return context.state.getResources().stream()
        .map(resource -> new Candidates(resource, LongArrayList.wrap(resource.copyOpenIds())))
        .toList();
  }

  private void sync(Resource resource, Participation.Open open) {
    GroupChannel home = context.getHomeChannel(open.transactionId());
    if (home.isFull()) {
      return; // The next sweep tries again.
    }
    Sync sync = new Sync(resource.getId(), open.transactionId(), open.firstBranchId());
    home.sendSync(
        sync,
        result -> {
          if (result == SyncResult.NOT_MEMBER) {
            context.proposals.add().addDiscardedBranches(sync.toBranch());
          }
        });
  }
}
