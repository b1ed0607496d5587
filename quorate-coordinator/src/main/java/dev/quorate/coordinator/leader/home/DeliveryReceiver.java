package dev.quorate.coordinator.leader.home;

import dev.quorate.coordinator.command.Resolve;
import dev.quorate.coordinator.command.WordReader;
import dev.quorate.coordinator.command.WordWriter;
import dev.quorate.coordinator.format.Acknowledgement;
import dev.quorate.coordinator.format.Delivery;
import dev.quorate.coordinator.home.EnlistmentResult;
import dev.quorate.coordinator.leader.context.LeaderContext;
import dev.quorate.coordinator.leader.session.Request;
import dev.quorate.coordinator.state.DeliveryObserver;
import java.util.ArrayList;
import java.util.List;

/** Appends other groups' deliveries, and answers each when it is applied (M1). */
public final class DeliveryReceiver implements DeliveryObserver {
  private final LeaderContext context;

  /** The answer to the delivery that is being applied. */
  private final Acknowledgement.Builder acknowledgement = Acknowledgement.newBuilder();

  public DeliveryReceiver(LeaderContext context) {
    this.context = context;
  }

  public void handleDelivery(Delivery delivery) {
    if (!context.channels.get(delivery.getSourceGroupId()).receiveDelivery(delivery)) {
      return;
    }
    List<Resolve> outcomes = new ArrayList<>(0);
    List<Request> includedVotes = new ArrayList<>(0);
    for (WordReader resolves = new WordReader(delivery.getResolves()); resolves.hasNext(); ) {
      Resolve outcome = Resolve.readFrom(resolves);
      if (outcome.isCommitted()) {
        context.enlistedBranches.removeCommittedBranches(
            outcome.resourceId(), outcome.transactionId());
        outcomes.add(outcome);
      } else {
        outcomes.add(context.enlistedBranches.removeRolledBackBranches(outcome, includedVotes));
      }
    }
    if (includedVotes.isEmpty()) {
      context.proposals.addDelivery(delivery);
      return;
    }
    WordWriter resolves = new WordWriter();
    outcomes.forEach(outcome -> outcome.writeTo(resolves));
    context.proposals.addDelivery(delivery.toBuilder().setResolves(resolves.takeWords()).build());
    context.proposals.runAfterApply(
        () -> includedVotes.forEach(vote -> vote.session().addDeferredSuccess(vote.id())));
  }

  @Override
  public void onEnlistmentNotAccepted(int enlistmentIndex, EnlistmentResult result) {
    if (result == EnlistmentResult.NOT_MEMBER) {
      acknowledgement.addNonMemberEnlistmentIndexes(enlistmentIndex);
    } else if (result == EnlistmentResult.OVER_LIMIT) {
      acknowledgement.addOverLimitEnlistmentIndexes(enlistmentIndex);
    } else {
      acknowledgement.addRefusedEnlistmentIndexes(enlistmentIndex);
    }
  }

  @Override
  public void onLateVote(int voteIndex) {
    acknowledgement.addLateVoteIndexes(voteIndex);
  }

  @Override
  public void onDeliveryApplied(Delivery delivery) {
    acknowledgement
        .setDeliveryTerm(delivery.getSourceTerm())
        .setDeliverySequence(delivery.getSequence());
    context
        .channels
        .get(delivery.getSourceGroupId())
        .sendAcknowledgement(delivery, acknowledgement.build());
    acknowledgement.clear();
  }
}
