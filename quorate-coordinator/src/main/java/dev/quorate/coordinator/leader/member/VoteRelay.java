package dev.quorate.coordinator.leader.member;

import dev.quorate.coordinator.command.BranchVote;
import dev.quorate.coordinator.format.Branch;
import dev.quorate.coordinator.leader.channel.GroupChannel;
import dev.quorate.coordinator.leader.context.LeaderContext;
import dev.quorate.coordinator.leader.lock.AttachedResources;
import dev.quorate.coordinator.leader.session.ClientSession;
import dev.quorate.coordinator.leader.session.Request;
import dev.quorate.protocol.wire.RollbackCause;
import dev.quorate.protocol.wire.Status;
import dev.quorate.protocol.wire.Vote;
import dev.quorate.protocol.wire.VoteRequest;

/**
 * Passes votes on to their home groups. Only the home group logs a vote; the outcome tells this
 * group which branches voted. The client repeats a vote until it is answered, and it is answered
 * only once it is logged (M1), so nothing is lost with either leader.
 */
public final class VoteRelay {

  private final LeaderContext context;
  private final AttachedResources resources;

  public VoteRelay(LeaderContext context, AttachedResources resources) {
    this.context = context;
    this.resources = resources;
  }

  public void handleVote(ClientSession session, VoteRequest vote) {
    Request request = new Request(session, vote.getRequestId());
    if (resources.authorize(request, vote.getResourceId()) == null) {
      return;
    }
    if (vote.getVote() == Vote.VOTE_UNSPECIFIED
        || vote.getVote() == Vote.UNRECOGNIZED
        || !context.isWellFormed(vote.getTransactionId())) {
      request.refuse(Status.INVALID_REQUEST, "The vote or its transaction id is not valid");
      return;
    }
    if (vote.getVote() == Vote.FAILED) {
      context.diagnostics.recordFailure(
          vote.getTransactionId(),
          session.connection.getName(),
          RollbackCause.BRANCH_FAILED,
          vote.getResourceId(),
          /* reason= */ "");
    }
    relayVote(request, vote);
  }

  private void relayVote(Request request, VoteRequest vote) {
    GroupChannel home = context.getHomeChannel(vote.getTransactionId());
    if (home.isFull()) {
      request.reply(Status.OVERLOADED);
      return;
    }
    home.sendVote(
        new BranchVote(vote.getTransactionId(), vote.getBranchId(), vote.getVote()),
        result -> {
          switch (result) {
            case LOGGED -> request.session().addDeferredSuccess(request.id());
            case LATE -> endBranch(request, vote);
          }
        });
  }

  /** The rollback did not know this vote, so it may leave a barrier that is now needless (R3). */
  private void endBranch(Request request, VoteRequest vote) {
    context.proposals.addEndedBranch(
        Branch.newBuilder()
            .setResourceId(vote.getResourceId())
            .setTransactionId(vote.getTransactionId())
            .setBranchId(vote.getBranchId())
            .build(),
        () -> request.session().addDeferredSuccess(request.id()));
  }
}
