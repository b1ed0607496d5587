package dev.quorate.coordinator.leader;

import dev.quorate.coordinator.command.BranchVote;
import dev.quorate.coordinator.command.Sync;
import dev.quorate.coordinator.command.WordReader;
import dev.quorate.coordinator.command.WordWriter;
import dev.quorate.coordinator.format.Acknowledgement;
import dev.quorate.coordinator.format.Delivery;
import dev.quorate.coordinator.home.SyncResult;
import dev.quorate.coordinator.state.DeliveryObserver;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayDeque;

/**
 * Answers other groups' deliveries. What {@link UnloggedMembers} accepts is answered at once. The
 * other commands are appended and answered as they are applied, so refusals come from the log (M1).
 */
final class DeliveryReceiver implements DeliveryObserver {
  private final LeaderContext context;
  private final WordWriter loggedSyncs = new WordWriter();
  private final WordWriter loggedVotes = new WordWriter();

  /** In log order. */
  private final ArrayDeque<Answer> unappliedAnswers = new ArrayDeque<>();

  /** The lists have the index in the received delivery of each command that is appended. */
  private record Answer(
      Acknowledgement.Builder acknowledgement, IntList syncIndexes, IntList voteIndexes) {}

  DeliveryReceiver(LeaderContext context) {
    this.context = context;
  }

  void handleDelivery(Delivery delivery) {
    GroupChannel channel = context.channels.get(delivery.getSourceGroupId());
    if (!channel.receiveDelivery(delivery)) {
      return;
    }
    Acknowledgement.Builder acknowledgement =
        Acknowledgement.newBuilder()
            .setDeliveryTerm(delivery.getSourceTerm())
            .setDeliverySequence(delivery.getSequence());
    Answer answer = new Answer(acknowledgement, new IntArrayList(), new IntArrayList());
    acceptSyncs(delivery, answer);
    acceptVotes(delivery, answer);
    if (answer.syncIndexes().isEmpty()
        && answer.voteIndexes().isEmpty()
        && delivery.getResolves().isEmpty()) {
      channel.sendAcknowledgement(delivery, acknowledgement.build());
      return;
    }
    Delivery remainder =
        delivery.toBuilder()
            .setSyncs(loggedSyncs.takeWords())
            .setVotes(loggedVotes.takeWords())
            .build();
    context.proposals.addDelivery(remainder);
    unappliedAnswers.add(answer);
    if (remainder.getSyncs().size() < delivery.getSyncs().size()) {
      channel.sendAcknowledgement(
          delivery,
          acknowledgement
              .clone()
              .setIsPartial(true)
              .addAllPendingSyncIndexes(answer.syncIndexes())
              .build());
    }
  }

  @Override
  public void onSyncNotAccepted(int syncIndex, SyncResult result) {
    Answer answer = unappliedAnswers.element();
    int receivedIndex = answer.syncIndexes().getInt(syncIndex);
    if (result == SyncResult.NOT_MEMBER) {
      answer.acknowledgement().addNonMemberSyncIndexes(receivedIndex);
    } else if (result == SyncResult.OVER_LIMIT) {
      answer.acknowledgement().addOverLimitSyncIndexes(receivedIndex);
    } else {
      answer.acknowledgement().addRefusedSyncIndexes(receivedIndex);
    }
  }

  @Override
  public void onLateVote(int voteIndex) {
    Answer answer = unappliedAnswers.element();
    answer.acknowledgement().addLateVoteIndexes(answer.voteIndexes().getInt(voteIndex));
  }

  @Override
  public void onDeliveryApplied(Delivery delivery) {
    context
        .channels
        .get(delivery.getSourceGroupId())
        .sendAcknowledgement(delivery, unappliedAnswers.remove().acknowledgement().build());
  }

  private void acceptSyncs(Delivery delivery, Answer answer) {
    WordReader syncs = new WordReader(delivery.getSyncs());
    for (int index = 0; syncs.hasNext(); index++) {
      Sync sync = Sync.readFrom(syncs);
      if (!context.members.tryAcceptSync(delivery.getSourceGroupId(), sync, context.nowMs)) {
        sync.writeTo(loggedSyncs);
        answer.syncIndexes().add(index);
      }
    }
  }

  private void acceptVotes(Delivery delivery, Answer answer) {
    WordReader votes = new WordReader(delivery.getVotes());
    for (int index = 0; votes.hasNext(); index++) {
      BranchVote vote = BranchVote.readFrom(votes);
      if (context.members.tryAcceptVote(vote, context.nowMs)) {
        answer.acknowledgement().addUnloggedVoteIndexes(index);
      } else {
        vote.writeTo(loggedVotes);
        answer.voteIndexes().add(index);
      }
    }
  }
}
