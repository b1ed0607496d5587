package dev.quorate.coordinator.leader;

import dev.quorate.coordinator.command.BranchVote;
import dev.quorate.coordinator.format.Branch;
import dev.quorate.protocol.wire.Status;
import dev.quorate.protocol.wire.Vote;
import dev.quorate.protocol.wire.VoteRequest;

/**
 * Passes votes on to their home groups. Only the home group logs a vote; the outcome tells this
 * group which branches voted. The client repeats a vote until it is answered, so nothing is lost
 * with this leader.
 */
final class VoteRelay {
  private final LeaderContext context;

  VoteRelay(LeaderContext context) {
    this.context = context;
  }

  void handleVote(ClientSession session, VoteRequest vote) {
    Request request = new Request(session, vote.getRequestId());
    if (AttachedResources.authorize(request, vote.getResourceId()) == null) {
      return;
    }
    if (vote.getVote() == Vote.VOTE_UNSPECIFIED
        || vote.getVote() == Vote.UNRECOGNIZED
        || !context.isWellFormed(vote.getTransactionId())) {
      request.refuse(Status.INVALID_REQUEST, "The vote or its transaction id is not valid");
      return;
    }
    GroupChannel home = context.getHomeChannel(vote.getTransactionId());
    if (home.isFull()) {
      request.reply(Status.OVERLOADED);
      return;
    }
    home.sendVote(
        new BranchVote(vote.getTransactionId(), vote.getBranchId(), vote.getVote()),
        isLate -> {
          if (isLate) {
            endBranch(request, vote);
          } else {
            session.addDeferredSuccess(request.id());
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
