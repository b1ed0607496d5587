package dev.quorate.coordinator.leader.lock;

import dev.quorate.coordinator.command.Acquire;
import dev.quorate.coordinator.format.GroupMessage;
import dev.quorate.coordinator.format.ProgressQuery;
import dev.quorate.coordinator.format.ProgressReport;
import dev.quorate.coordinator.home.Transaction;
import dev.quorate.coordinator.leader.context.LeaderContext;
import dev.quorate.protocol.Timeouts;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.function.IntConsumer;

/**
 * Finds the priority of a request that is about to queue: the number of branches that its
 * transaction has already, which only the home group knows. Such a transaction keeps others waiting
 * while it waits, so serving it first keeps wait chains short. Nothing is logged, and a lost or
 * stale answer only changes the order of a queue.
 */
public final class PriorityQueries {
  /**
   * Only a lost message makes this a delay: the enlistment would wait for a slow home group too.
   */
  private static final long TIMEOUT_MS = Timeouts.SILENCE_MS;

  private final LeaderContext context;

  /** In the order of their deadlines. */
  private final Long2ObjectLinkedOpenHashMap<Query> queries = new Long2ObjectLinkedOpenHashMap<>();

  private long nextQueryId;

  private record Query(IntConsumer onPriority, long deadlineMs) {}

  public PriorityQueries(LeaderContext context) {
    this.context = context;
  }

  /** Calls {@code onPriority} once, with 0 if the home group does not answer in time. */
  void findPriority(long transactionId, long ignoredBranchId, IntConsumer onPriority) {
    queries.put(nextQueryId, new Query(onPriority, context.nowMs + TIMEOUT_MS));
    context
        .getHomeChannel(transactionId)
        .getMessage()
        .addProgressQueries(
            ProgressQuery.newBuilder()
                .setQueryId(nextQueryId++)
                .setTransactionId(transactionId)
                .setIgnoredBranchId(ignoredBranchId));
  }

  /** Answers the queries in {@code message} as the home group, and handles its reports. */
  public void handleMessage(GroupMessage message) {
    for (ProgressQuery query : message.getProgressQueriesList()) {
      context
          .channels
          .get(message.getSourceGroupId())
          .getMessage()
          .addProgressReports(
              ProgressReport.newBuilder()
                  .setQueryId(query.getQueryId())
                  .setBranchCount(countBranches(query)));
    }
    for (ProgressReport report : message.getProgressReportsList()) {
      if (queries.remove(report.getQueryId()) instanceof Query query) {
        query.onPriority().accept(Math.clamp(report.getBranchCount(), 0, Acquire.MAX_PRIORITY));
      }
    }
  }

  private int countBranches(ProgressQuery query) {
    return context.state.getTransactions().find(query.getTransactionId())
            instanceof Transaction transaction
        ? (int)
            transaction.listMembers().stream()
                .filter(member -> member.branchId() != query.getIgnoredBranchId())
                .count()
        : 0;
  }

  public void flush() {
    while (!queries.isEmpty()
        && queries.get(queries.firstLongKey()).deadlineMs() <= context.nowMs) {
      queries.removeFirst().onPriority().accept(0);
    }
  }
}
