package dev.quorate.coordinator.leader.home;

import dev.quorate.coordinator.command.BranchVote;
import dev.quorate.coordinator.command.Enlistment;
import dev.quorate.coordinator.command.WordReader;
import dev.quorate.coordinator.format.Delivery;
import dev.quorate.coordinator.format.EarlyAcceptance;
import dev.quorate.coordinator.format.GroupMessage;
import dev.quorate.coordinator.home.TransactionTable;
import dev.quorate.coordinator.leader.context.LeaderContext;
import dev.quorate.coordinator.leader.context.UnappliedTransactions;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;

/**
 * Accepts enlistments when their entry commits, which saves an acquire the round trip until this
 * leader has applied it (M6). That needs their result in advance, so it covers only those that
 * nothing but a lost entry can refuse. See journal/decisions/coordinator/early-acceptance.md.
 */
final class EarlyAcceptances {
  /** The enlistments in {@code mask} are accepted if their entry precedes {@code deadlineMs}. */
  private record Prediction(Delivery delivery, long mask, long deadlineMs) {}

  private final LeaderContext context;
  private final List<Prediction> unsent = new ArrayList<>();

  /** In the order of the log, until their deliveries are applied. */
  private final ArrayDeque<Prediction> sent = new ArrayDeque<>();

  EarlyAcceptances(LeaderContext context) {
    this.context = context;
  }

  /** Directly follows the addition of {@code delivery} to the next entry. */
  void addDelivery(Delivery delivery) {
    TransactionTable table = context.state.getTransactions();
    UnappliedTransactions unapplied = context.proposals.unappliedTransactions;
    long mask = 0;
    long minDeadlineMs = Long.MAX_VALUE;
    WordReader enlistments = new WordReader(delivery.getEnlistments());
    // The bit is 0 from the 65th enlistment on.
    for (long bit = 1; enlistments.hasNext(); bit <<= 1) {
      Enlistment enlistment = Enlistment.readFrom(enlistments);
      long transactionId = enlistment.transactionId();
      long deadlineMs =
          table.findAcceptanceDeadlineMs(
              transactionId, enlistment.branchId(), UnappliedTransactions.MAX_MEMBER_COUNT);
      if (deadlineMs > context.nowMs
          && unapplied.tryAddMember(transactionId, enlistment.branchId())) {
        mask |= bit;
        minDeadlineMs = Math.min(minDeadlineMs, deadlineMs);
      } else {
        unapplied.addCommand(transactionId);
      }
    }
    for (WordReader votes = new WordReader(delivery.getVotes()); votes.hasNext(); ) {
      unapplied.addCommand(BranchVote.readFrom(votes).transactionId());
    }
    if (mask != 0 && context.runtime.canSendAtCommit(delivery.getSourceGroupId())) {
      unsent.add(new Prediction(delivery, mask, minDeadlineMs));
    }
  }

  /**
   * Waits until all commands are appended, so no entry of a prediction has a later index or time.
   */
  void flush() {
    if (unsent.isEmpty() || !context.proposals.isEmpty()) {
      return;
    }
    long nowMs = context.runtime.getTimeMs();
    for (Prediction prediction : unsent) {
      if (nowMs < prediction.deadlineMs()) {
        sendAcceptance(prediction);
      }
    }
    unsent.clear();
  }

  /** Stops the node, because a branch that is no member may have been granted. */
  void checkRefusedEnlistments(Delivery applied, long refusedMask) {
    unsent.removeIf(prediction -> isSameObject(prediction.delivery(), applied));
    if (sent.peek() instanceof Prediction prediction
        && isSameObject(prediction.delivery(), applied)
        && (sent.remove().mask() & refusedMask) != 0) {
      throw new IllegalStateException(
          "Group %d has refused an enlistment of delivery %d from group %d that it accepted early"
              .formatted(context.groupId, applied.getSequence(), applied.getSourceGroupId()));
    }
  }

  private void sendAcceptance(Prediction prediction) {
    Delivery delivery = prediction.delivery();
    GroupMessage.Builder message =
        GroupMessage.newBuilder()
            .setSourceGroupId(context.groupId)
            .setEarlyAcceptance(
                EarlyAcceptance.newBuilder()
                    .setDeliveryTerm(delivery.getSourceTerm())
                    .setDeliverySequence(delivery.getSequence())
                    .setEnlistmentMask(prediction.mask()));
    context.runtime.sendToGroupAtCommit(
        delivery.getSourceGroupId(),
        context.proposals.getLastIndex(),
        message.build().toByteArray());
    sent.add(prediction);
  }

  /** A repeated delivery is equal to its first copy, but has its own result. */
  @SuppressWarnings("ReferenceEquality")
  private static boolean isSameObject(Delivery first, Delivery second) {
    return first == second;
  }
}
