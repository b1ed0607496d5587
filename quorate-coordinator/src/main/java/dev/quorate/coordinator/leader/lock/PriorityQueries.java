package dev.quorate.coordinator.leader.lock;

import dev.quorate.coordinator.command.Acquire;
import dev.quorate.coordinator.format.GroupMessage;
import dev.quorate.coordinator.format.ProgressQuery;
import dev.quorate.coordinator.format.ProgressReport;
import dev.quorate.coordinator.home.Transaction;
import dev.quorate.coordinator.leader.context.LeaderContext;
import dev.quorate.protocol.Timeouts;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;

/**
 * Finds the priority of a request that is about to queue: the number of branches that its
 * transaction has already, which only the home group knows. Such a transaction keeps others waiting
 * while it waits, so serving it first keeps wait chains short. Nothing is logged, and a lost or
 * stale answer only changes the order of a queue, or what {@link QueueAdmission} admits to it.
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

  /** Receives the answer to one query. */
  @FunctionalInterface
  interface Listener {
    /** {@code remainingMs} is the time until the timeout, or {@code Long.MAX_VALUE} if unknown. */
    void handlePriority(int priority, long remainingMs);
  }

  private record Query(Listener listener, long deadlineMs) {}

  public PriorityQueries(LeaderContext context) {
    this.context = context;
  }

  /** Calls {@code listener} once, with the priority 0 if the home group does not answer in time. */
  void findPriority(long transactionId, long ignoredBranchId, Listener listener) {
    queries.put(nextQueryId, new Query(listener, context.nowMs + TIMEOUT_MS));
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
          .addProgressReports(createReport(query));
    }
    for (ProgressReport report : message.getProgressReportsList()) {
      if (queries.remove(report.getQueryId()) instanceof Query query) {
        query
            .listener()
            .handlePriority(
                Math.clamp(report.getBranchCount(), 0, Acquire.MAX_PRIORITY),
                report.getRemainingMs() > 0 ? report.getRemainingMs() : Long.MAX_VALUE);
      }
    }
  }

  private ProgressReport.Builder createReport(ProgressQuery query) {
    ProgressReport.Builder report = ProgressReport.newBuilder().setQueryId(query.getQueryId());
    if (context.state.getTransactions().find(query.getTransactionId())
        instanceof Transaction transaction) {
      long branchCount =
          transaction.listMembers().stream()
              .filter(member -> member.branchId() != query.getIgnoredBranchId())
              .count();
      report
          .setBranchCount((int) branchCount)
          .setRemainingMs(
              Math.clamp(transaction.getDeadlineMs() - context.nowMs, 1, Integer.MAX_VALUE));
    }
    return report;
  }

  public void flush() {
    while (!queries.isEmpty()
        && queries.get(queries.firstLongKey()).deadlineMs() <= context.nowMs) {
      queries.removeFirst().listener().handlePriority(0, Long.MAX_VALUE);
    }
  }
}
