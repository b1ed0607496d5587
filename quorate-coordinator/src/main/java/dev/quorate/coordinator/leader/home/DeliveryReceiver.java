package dev.quorate.coordinator.leader.home;

import dev.quorate.coordinator.command.BranchVote;
import dev.quorate.coordinator.command.Enlistment;
import dev.quorate.coordinator.command.WordReader;
import dev.quorate.coordinator.command.WordWriter;
import dev.quorate.coordinator.format.Acknowledgement;
import dev.quorate.coordinator.format.Delivery;
import dev.quorate.coordinator.home.EnlistmentResult;
import dev.quorate.coordinator.leader.channel.GroupChannel;
import dev.quorate.coordinator.leader.context.LeaderContext;
import dev.quorate.coordinator.state.DeliveryObserver;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayDeque;

/**
 * Answers other groups' deliveries. What {@code UnloggedMembers} accepts is answered at once. The
 * other commands are appended and answered as they are applied, so refusals come from the log (M1).
 */
public final class DeliveryReceiver implements DeliveryObserver {
  private final LeaderContext context;
  private final WordWriter loggedEnlistments = new WordWriter();
  private final WordWriter loggedVotes = new WordWriter();

  /** In log order. */
  private final ArrayDeque<Answer> unappliedAnswers = new ArrayDeque<>();

  /** The lists have the index in the received delivery of each command that is appended. */
  private record Answer(
      Acknowledgement.Builder acknowledgement, IntList enlistmentIndexes, IntList voteIndexes) {}

  public DeliveryReceiver(LeaderContext context) {
    this.context = context;
  }

  public void handleDelivery(Delivery delivery) {
    GroupChannel channel = context.channels.get(delivery.getSourceGroupId());
    if (!channel.receiveDelivery(delivery)) {
      return;
    }
    Acknowledgement.Builder acknowledgement =
        Acknowledgement.newBuilder()
            .setDeliveryTerm(delivery.getSourceTerm())
            .setDeliverySequence(delivery.getSequence());
    Answer answer = new Answer(acknowledgement, new IntArrayList(), new IntArrayList());
    acceptEnlistments(delivery, answer);
    acceptVotes(delivery, answer);
    if (answer.enlistmentIndexes().isEmpty()
        && answer.voteIndexes().isEmpty()
        && delivery.getResolves().isEmpty()) {
      channel.sendAcknowledgement(delivery, acknowledgement.build());
      return;
    }
    Delivery remainder =
        delivery.toBuilder()
            .setEnlistments(loggedEnlistments.takeWords())
            .setVotes(loggedVotes.takeWords())
            .build();
    context.proposals.addDelivery(remainder);
    unappliedAnswers.add(answer);
    if (remainder.getEnlistments().size() < delivery.getEnlistments().size()) {
      channel.sendAcknowledgement(
          delivery,
          acknowledgement
              .clone()
              .setIsPartial(true)
              .addAllPendingEnlistmentIndexes(answer.enlistmentIndexes())
              .build());
    }
  }

  @Override
  public void onEnlistmentNotAccepted(int enlistmentIndex, EnlistmentResult result) {
    Answer answer = unappliedAnswers.element();
    int receivedIndex = answer.enlistmentIndexes().getInt(enlistmentIndex);
    if (result == EnlistmentResult.NOT_MEMBER) {
      answer.acknowledgement().addNonMemberEnlistmentIndexes(receivedIndex);
    } else if (result == EnlistmentResult.OVER_LIMIT) {
      answer.acknowledgement().addOverLimitEnlistmentIndexes(receivedIndex);
    } else {
      answer.acknowledgement().addRefusedEnlistmentIndexes(receivedIndex);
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

  private void acceptEnlistments(Delivery delivery, Answer answer) {
    WordReader enlistments = new WordReader(delivery.getEnlistments());
    for (int index = 0; enlistments.hasNext(); index++) {
      Enlistment enlistment = Enlistment.readFrom(enlistments);
      if (!context.members.tryAcceptEnlistment(
          delivery.getSourceGroupId(), enlistment, context.nowMs)) {
        enlistment.writeTo(loggedEnlistments);
        answer.enlistmentIndexes().add(index);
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
