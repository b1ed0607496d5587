package dev.quorate.coordinator.leader.member;

import dev.quorate.coordinator.command.BranchVote;
import dev.quorate.coordinator.format.Branch;
import dev.quorate.coordinator.leader.channel.GroupChannel;
import dev.quorate.coordinator.leader.context.LeaderContext;
import dev.quorate.coordinator.leader.context.UnloggedMembers;
import dev.quorate.coordinator.leader.lock.AttachedResources;
import dev.quorate.coordinator.leader.session.ClientSession;
import dev.quorate.coordinator.leader.session.Request;
import dev.quorate.protocol.Timeouts;
import dev.quorate.protocol.TransactionIds;
import dev.quorate.protocol.wire.RollbackCause;
import dev.quorate.protocol.wire.Status;
import dev.quorate.protocol.wire.Vote;
import dev.quorate.protocol.wire.VoteRequest;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.ArrayList;
import java.util.List;

/**
 * Passes votes on to their home groups. Only the home group logs a vote; the outcome tells this
 * group which branches voted. The client repeats a vote until it is answered, and it is answered
 * only once it is logged (M4), so nothing is lost with either leader.
 */
public final class VoteRelay {
  /** By then the home leader has appended the vote, so a repetition is answered from its log. */
  private static final long REPEAT_DELAY_MS = UnloggedMembers.MAX_AGE_MS + Timeouts.PROBE_MS;

  private final LeaderContext context;
  private final AttachedResources resources;

  /** By transaction id, in the order of {@link UnloggedVotes#repeatMs}. */
  private final Long2ObjectLinkedOpenHashMap<UnloggedVotes> unloggedVotes =
      new Long2ObjectLinkedOpenHashMap<>(256);

  private record PendingVote(Request request, VoteRequest message) {}

  private record UnloggedVotes(long repeatMs, List<PendingVote> votes) {}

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

  /**
   * Answers the votes of a transaction whose outcome has arrived. Their home leader logged them
   * before it: the scan of a later leader would have had them repeated.
   */
  public void confirmUnloggedVotes(long transactionId) {
    if (unloggedVotes.remove(transactionId) instanceof UnloggedVotes confirmed) {
      for (PendingVote vote : confirmed.votes()) {
        vote.request().session().addDeferredSuccess(vote.request().id());
      }
    }
  }

  /** Repeats the votes that a replaced leader of {@code homeGroupId} may have lost. */
  void repeatUnloggedVotes(int homeGroupId) {
    for (long transactionId : unloggedVotes.keySet().toLongArray()) {
      if (TransactionIds.getGroupId(transactionId) == homeGroupId) {
        repeatVotes(unloggedVotes.remove(transactionId));
      }
    }
  }

  public void flush() {
    while (!unloggedVotes.isEmpty()
        && unloggedVotes.get(unloggedVotes.firstLongKey()).repeatMs() <= context.nowMs) {
      repeatVotes(unloggedVotes.removeFirst());
    }
  }

  private void repeatVotes(UnloggedVotes unlogged) {
    unlogged.votes().forEach(vote -> relayVote(vote.request(), vote.message()));
  }

  private void retainVote(Request request, VoteRequest vote) {
    unloggedVotes
        .computeIfAbsent(
            vote.getTransactionId(),
            _ -> new UnloggedVotes(context.nowMs + REPEAT_DELAY_MS, new ArrayList<>(1)))
        .votes()
        .add(new PendingVote(request, vote));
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
            case UNLOGGED -> retainVote(request, vote);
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
