package dev.quorate.coordinator.leader.home;

import dev.quorate.coordinator.command.Resolve;
import dev.quorate.coordinator.home.Transaction;
import dev.quorate.coordinator.leader.context.LeaderContext;
import dev.quorate.protocol.FormatVersions;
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
    sendAndForget(decided, /* isResolvedLocally= */ false);
  }

  /** Sends a decision of the entry that is being applied, which resolves a commit here (M3). */
  void sendNewDecision(Transaction decided) {
    sendAndForget(
        decided,
        decided.getPhase() == Transaction.Phase.COMMITTED
            && context.state.getTransactions().getEntryFormatVersion() >= FormatVersions.V4);
  }

  /** Sends the outcome to the members in some groups, and does not forget the transaction. */
  void sendToGroups(Transaction decided, IntPredicate groupFilter) {
    for (int index = 0; index < decided.getMemberCount(); index++) {
      if (groupFilter.test(decided.getMemberGroupId(index)) && decided.isFirstInResource(index)) {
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

  private void sendAndForget(Transaction decided, boolean isResolvedLocally) {
    Countdown countdown = new Countdown(decided.getId());
    for (int index = 0; index < decided.getMemberCount(); index++) {
      if (!decided.isFirstInResource(index)) {
        continue;
      }
      if (isResolvedLocally
          && decided.getMemberGroupId(index) == context.groupId
          && !context.state.getLocations().hasLeft(decided.getMember(index).resourceId())) {
        context.enlistedBranches.removeCommittedBranches(
            decided.getMember(index).resourceId(), decided.getId());
      } else {
        countdown.remainingCount++;
        send(decided, index, countdown);
      }
    }
    countdown.run();
  }

  private void send(Transaction decided, int firstMemberIndex, Runnable onLogged) {
    context
        .channels
        .get(decided.getMemberGroupId(firstMemberIndex))
        .sendResolve(Resolve.createOutcome(decided, firstMemberIndex), onLogged);
  }
}
