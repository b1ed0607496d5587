package dev.quorate.coordinator.leader.home;

import dev.quorate.coordinator.command.Resolve;
import dev.quorate.coordinator.home.Member;
import dev.quorate.coordinator.home.Transaction;
import dev.quorate.coordinator.leader.context.LeaderContext;
import dev.quorate.coordinator.resource.LongArraySets;
import dev.quorate.protocol.wire.Vote;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.function.IntPredicate;

/** Gets each decision logged by every member's resource group, then forgets the transaction. */
final class OutcomeSender {
  /** Nobody waits for a transaction to be forgotten, so that rarely gets an entry of its own. */
  private static final long MAX_FORGET_DELAY_MS = 100;

  private final LeaderContext context;
  private final LongArrayList forgettableIds = new LongArrayList();
  private long forgetDueMs;

  /** Counts down the resources that have not logged one transaction's outcome. */
  private final class Countdown implements Runnable {
    private final long transactionId;
    private int remainingCount = 1;

    Countdown(long transactionId) {
      this.transactionId = transactionId;
    }

    @Override
    public void run() {
      if (--remainingCount == 0) {
        forgettableIds.add(transactionId);
      }
    }
  }

  OutcomeSender(LeaderContext context) {
    this.context = context;
  }

  void sendToAllMembers(Transaction decided) {
    Countdown countdown = new Countdown(decided.getId());
    for (int index = 0; index < decided.getMemberCount(); index++) {
      if (isFirstInResource(decided, index)) {
        countdown.remainingCount++;
        send(decided, index, countdown);
      }
    }
    countdown.run();
  }

  /** Sends the outcome to the members in some groups, and does not forget the transaction. */
  void sendToGroups(Transaction decided, IntPredicate groupFilter) {
    for (int index = 0; index < decided.getMemberCount(); index++) {
      if (groupFilter.test(decided.getMember(index).groupId())
          && isFirstInResource(decided, index)) {
        send(decided, index, () -> {});
      }
    }
  }

  /** Repeats the outcome for a resource that registered a branch after it had logged it. */
  void sendAgain(Transaction decided, long resourceId) {
    send(decided, decided.findFirstMemberIn(resourceId), () -> {});
  }

  void flush() {
    if (forgettableIds.isEmpty()) {
      forgetDueMs = context.nowMs + MAX_FORGET_DELAY_MS;
    } else if (!context.proposals.isEmpty() || context.nowMs >= forgetDueMs) {
      for (int index = 0; index < forgettableIds.size(); index++) {
        context
            .proposals
            .addDeferrable(Long.BYTES)
            .addForgottenTransactionIds(forgettableIds.getLong(index));
      }
      forgettableIds.clear();
    }
  }

  private static boolean isFirstInResource(Transaction transaction, int memberIndex) {
    return transaction.findFirstMemberIn(transaction.getMember(memberIndex).resourceId())
        == memberIndex;
  }

  private void send(Transaction decided, int firstMemberIndex, Runnable onLogged) {
    Member first = decided.getMember(firstMemberIndex);
    long[] preparedIds = LongArraySets.EMPTY;
    long[] unvotedIds = LongArraySets.EMPTY;
    boolean hasDeferredWork = false;
    for (int index = firstMemberIndex; index < decided.getMemberCount(); index++) {
      Member member = decided.getMember(index);
      if (member.resourceId() == first.resourceId()) {
        hasDeferredWork |= member.vote() == Vote.PREPARED_DEFERRED;
        switch (member.vote()) {
          case PREPARED, PREPARED_DEFERRED ->
              preparedIds = LongArraySets.add(preparedIds, member.branchId());
          case VOTE_UNSPECIFIED, UNRECOGNIZED ->
              unvotedIds = LongArraySets.add(unvotedIds, member.branchId());
          case READ_ONLY, FAILED -> {} // The branch left nothing in the database.
        }
      }
    }
    boolean isCommitted = decided.getPhase() == Transaction.Phase.COMMITTED;
    Resolve outcome =
        new Resolve(
            first.resourceId(),
            decided.getId(),
            isCommitted,
            hasDeferredWork,
            preparedIds,
            unvotedIds);
    context.channels.get(first.groupId()).sendResolve(outcome, onLogged);
  }
}
