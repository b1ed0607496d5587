package dev.quorate.coordinator.leader.home;

import dev.quorate.coordinator.command.Resolve;
import dev.quorate.coordinator.command.WordReader;
import dev.quorate.coordinator.command.WordWriter;
import dev.quorate.coordinator.format.Acknowledgement;
import dev.quorate.coordinator.format.Delivery;
import dev.quorate.coordinator.format.RedirectedResolve;
import dev.quorate.coordinator.home.EnlistmentResult;
import dev.quorate.coordinator.leader.context.LeaderContext;
import dev.quorate.coordinator.leader.session.Request;
import dev.quorate.coordinator.state.DeliveryObserver;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalInt;
import java.util.function.LongFunction;

/** Appends other groups' deliveries, and answers each when it is applied (M1). */
public final class DeliveryReceiver implements DeliveryObserver {
  private final LeaderContext context;
  private final EarlyAcceptances earlyAcceptances;
  private final LongFunction<OptionalInt> redirectFinder;

  /** The answer to the delivery that is being applied. */
  private final Acknowledgement.Builder acknowledgement = Acknowledgement.newBuilder();

  /** Its first 64 enlistments that are not accepted. */
  private long refusedMask;

  /** {@code redirectFinder} maps a resource id to the group that may also need its outcomes. */
  public DeliveryReceiver(LeaderContext context, LongFunction<OptionalInt> redirectFinder) {
    this.context = context;
    this.redirectFinder = redirectFinder;
    earlyAcceptances = new EarlyAcceptances(context);
  }

  public void handleDelivery(Delivery delivery) {
    if (!context.channels.get(delivery.getSourceGroupId()).receiveDelivery(delivery)) {
      return;
    }
    if (delivery.getResolves().isEmpty()) {
      proposeDelivery(delivery);
      return;
    }
    List<Resolve> outcomes = new ArrayList<>();
    for (WordReader resolves = new WordReader(delivery.getResolves()); resolves.hasNext(); ) {
      outcomes.add(Resolve.readFrom(resolves));
    }
    prefetchBranches(outcomes);
    List<Request> includedVotes = new ArrayList<>(0);
    for (int index = 0; index < outcomes.size(); index++) {
      Resolve outcome = outcomes.get(index);
      if (outcome.isCommitted()) {
        context.enlistedBranches.removeCommittedBranches(
            outcome.resourceId(), outcome.transactionId());
      } else {
        outcomes.set(
            index, context.enlistedBranches.removeRolledBackBranches(outcome, includedVotes));
      }
    }
    if (includedVotes.isEmpty()) {
      proposeDelivery(delivery);
      return;
    }
    WordWriter resolves = new WordWriter();
    outcomes.forEach(outcome -> outcome.writeTo(resolves));
    proposeDelivery(delivery.toBuilder().setResolves(resolves.takeWords()).build());
    context.proposals.runAfterApply(
        () -> includedVotes.forEach(vote -> vote.session().addDeferredSuccess(vote.id())));
  }

  /** Follows the append of the turn's entry. */
  public void flush() {
    earlyAcceptances.flush();
  }

  @Override
  public void onEnlistmentNotAccepted(int enlistmentIndex, EnlistmentResult result) {
    refusedMask |= enlistmentIndex < Long.SIZE ? 1L << enlistmentIndex : 0;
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
  public void onResolveRedirected(int resolveIndex, int groupId) {
    acknowledgement.addRedirectedResolves(
        RedirectedResolve.newBuilder().setIndex(resolveIndex).setGroupId(groupId));
  }

  @Override
  public void onResolveAppliedAfterRecovery(int resolveIndex, long resourceId) {
    OptionalInt groupId = redirectFinder.apply(resourceId);
    if (groupId.isPresent()) {
      onResolveRedirected(resolveIndex, groupId.getAsInt());
    }
  }

  @Override
  public void onDeliveryApplied(Delivery delivery) {
    earlyAcceptances.checkRefusedEnlistments(delivery, refusedMask);
    refusedMask = 0;
    acknowledgement
        .setDeliveryTerm(delivery.getSourceTerm())
        .setDeliverySequence(delivery.getSequence());
    context
        .channels
        .get(delivery.getSourceGroupId())
        .sendAcknowledgement(delivery, acknowledgement.build());
    acknowledgement.clear();
  }

  private void proposeDelivery(Delivery delivery) {
    context.proposals.addDelivery(delivery);
    earlyAcceptances.addDelivery(delivery);
  }

  private void prefetchBranches(List<Resolve> outcomes) {
    long sum = 0;
    for (int index = 0; index < outcomes.size(); index++) {
      sum += context.enlistedBranches.prefetchSlot(outcomes.get(index).transactionId());
    }
    for (int index = 0; index < outcomes.size(); index++) {
      sum += context.enlistedBranches.prefetchEntry(outcomes.get(index).transactionId());
    }
    context.prefetchChecksum = sum;
  }
}
