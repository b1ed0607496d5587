package dev.quorate.coordinator.leader.home;

import dev.quorate.coordinator.command.Resolve;
import dev.quorate.coordinator.command.WordReader;
import dev.quorate.coordinator.format.Acknowledgement;
import dev.quorate.coordinator.format.Delivery;
import dev.quorate.coordinator.home.EnlistmentResult;
import dev.quorate.coordinator.leader.context.LeaderContext;
import dev.quorate.coordinator.state.DeliveryObserver;

/** Appends other groups' deliveries, and answers each when it is applied (M1). */
public final class DeliveryReceiver implements DeliveryObserver {
  private final LeaderContext context;

  /** The answer to the delivery that is being applied. */
  private final Acknowledgement.Builder acknowledgement = Acknowledgement.newBuilder();

  public DeliveryReceiver(LeaderContext context) {
    this.context = context;
  }

  public void handleDelivery(Delivery delivery) {
    if (context.channels.get(delivery.getSourceGroupId()).receiveDelivery(delivery)) {
      for (WordReader resolves = new WordReader(delivery.getResolves()); resolves.hasNext(); ) {
        Resolve outcome = Resolve.readFrom(resolves);
        context.enlistedBranches.removeBranches(outcome.resourceId(), outcome.transactionId());
      }
      context.proposals.addDelivery(delivery);
    }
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
