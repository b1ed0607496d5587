package dev.quorate.coordinator.leader.home;

import dev.quorate.coordinator.home.Member;
import dev.quorate.coordinator.home.Transaction;
import dev.quorate.coordinator.leader.context.LeaderContext;
import dev.quorate.coordinator.leader.context.SliceBudget;
import dev.quorate.protocol.Timeouts;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayDeque;
import java.util.BitSet;

/**
 * Asks the members' groups for the votes that they hold, while a commit waits for them (M4). A
 * request may be lost or precede its vote, so it is repeated.
 */
final class VoteRequests {
  /** Nearly all closing transactions get their last vote before the first request. */
  private static final long INTERVAL_MS = Timeouts.SILENCE_MS;

  private final LeaderContext context;

  /** In the order in which their requests are due. */
  private final ArrayDeque<DueRequest> requests = new ArrayDeque<>();

  private final LongSet transactionIds = new LongOpenHashSet();
  private final SliceBudget budget = new SliceBudget();

  private record DueRequest(long transactionId, long dueMs) {}

  VoteRequests(LeaderContext context) {
    this.context = context;
  }

  void addClosingTransaction(long transactionId) {
    if (transactionIds.add(transactionId)) {
      requests.add(new DueRequest(transactionId, context.nowMs + INTERVAL_MS));
    }
  }

  void flush() {
    while (requests.peek() instanceof DueRequest request
        && request.dueMs() <= context.nowMs
        && budget.tryConsume(context.nowMs)) {
      requests.remove();
      transactionIds.remove(request.transactionId());
      if (context.state.getTransactions().find(request.transactionId())
              instanceof Transaction transaction
          && transaction.getPhase() == Transaction.Phase.CLOSING) {
        sendRequests(transaction);
        addClosingTransaction(transaction.getId());
      }
    }
  }

  private void sendRequests(Transaction closing) {
    BitSet groupIds = new BitSet();
    for (Member member : closing.listMembers()) {
      if (!member.hasVoted()) {
        groupIds.set(member.groupId());
      }
    }
    groupIds.stream()
        .mapToObj(context.channels::get)
        .forEach(channel -> channel.getMessage().addClosingTransactionIds(closing.getId()));
  }
}
