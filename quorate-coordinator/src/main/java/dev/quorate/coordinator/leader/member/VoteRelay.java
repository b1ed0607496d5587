package dev.quorate.coordinator.leader.member;

import dev.quorate.coordinator.command.BranchVote;
import dev.quorate.coordinator.diagnosis.DiagnosticLog;
import dev.quorate.coordinator.format.Branch;
import dev.quorate.coordinator.home.TransactionTable;
import dev.quorate.coordinator.leader.channel.GroupChannel;
import dev.quorate.coordinator.leader.context.EnlistedBranches;
import dev.quorate.coordinator.leader.context.LeaderContext;
import dev.quorate.coordinator.leader.lock.AttachedResource;
import dev.quorate.coordinator.leader.lock.AttachedResources;
import dev.quorate.coordinator.leader.session.ClientSession;
import dev.quorate.coordinator.leader.session.Request;
import dev.quorate.protocol.FormatVersions;
import dev.quorate.protocol.Timeouts;
import dev.quorate.protocol.wire.RollbackCause;
import dev.quorate.protocol.wire.Status;
import dev.quorate.protocol.wire.Vote;
import dev.quorate.protocol.wire.VoteRequest;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * Passes votes on to their home groups. Only the home group logs a vote; the outcome tells this
 * group which branches voted. The client repeats a vote until it is answered, and it is answered
 * only once it is logged (M1), so nothing is lost with either leader.
 *
 * <p>A vote that the commit request implies is held instead, until the outcome arrives (M4).
 */
public final class VoteRelay {
  /** A vote that is held this long is relayed, so that a failover has few to repeat. */
  private static final long HOLD_MS = Timeouts.SILENCE_MS;

  /**
   * In an overload every transaction is slow, and relaying all votes would add to the load. This is
   * below the time for which a closing client waits for its votes. See
   * journal/decisions/runtime/many-groups.md.
   */
  private static final long OVERLOAD_HOLD_MS = 1_500;

  private final LeaderContext context;
  private final AttachedResources resources;

  /** In the order of their votes. */
  private final ArrayDeque<EnlistedBranches.Entry> holdingBranches = new ArrayDeque<>();

  public VoteRelay(LeaderContext context, AttachedResources resources) {
    this.context = context;
    this.resources = resources;
  }

  public void handleVote(ClientSession session, VoteRequest vote) {
    Request request = new Request(session, vote.getRequestId());
    AttachedResource resource = resources.authorize(request, vote.getResourceId());
    if (resource == null) {
      return;
    }
    if (vote.getVote() == Vote.VOTE_UNSPECIFIED
        || vote.getVote() == Vote.UNRECOGNIZED
        || !context.isWellFormed(vote.getTransactionId())) {
      request.refuse(Status.INVALID_REQUEST, "The vote or its transaction id is not valid");
      return;
    }
    EnlistedBranches.Entry branch =
        context.enlistedBranches.findBranch(
            vote.getResourceId(), vote.getTransactionId(), vote.getBranchId());
    if (vote.getVote() == Vote.FAILED) {
      context.diagnostics.recordFailure(
          vote.getTransactionId(),
          session.connection.getName(),
          RollbackCause.BRANCH_FAILED,
          vote.getResourceId(),
          /* reason= */ "");
    } else if (vote.getVote() == Vote.PREPARED_IMPLIED
        && (branch == null || context.nowMs - branch.firstSeenMs >= DiagnosticLog.LATE_STEP_MS)) {
      context.diagnostics.recordImpliedVote(
          vote.getResourceId(),
          vote.getTransactionId(),
          resource.state.findFirstGrantMs(vote.getTransactionId()),
          context.nowMs);
    }
    BranchVote relayed =
        createVote(
            vote.getResourceId(),
            vote.getTransactionId(),
            vote.getBranchId(),
            convertVote(vote.getVote()));
    if (relayed.vote() == Vote.COVERED && context.proposals.isFull()) {
      request.reply(Status.OVERLOADED);
    } else if (relayed.vote() == Vote.COVERED) {
      endBranch(request, vote.getResourceId(), relayed);
    } else if (relayed.vote() != Vote.PREPARED_IMPLIED || !tryHoldVote(request, branch)) {
      relayVote(request, vote.getResourceId(), relayed);
    }
  }

  /** A vote names its resource only once every group can read that. */
  private BranchVote createVote(long resourceId, long transactionId, long branchId, Vote vote) {
    boolean namesResource = context.runtime.getClusterFormatVersion() >= FormatVersions.V5;
    return new BranchVote(
        transactionId, branchId, vote, namesResource ? resourceId : TransactionTable.ANY_RESOURCE);
  }

  /** A forced recovery can leave a cluster at version 3, while its clients remember version 4. */
  private Vote convertVote(Vote vote) {
    return vote == Vote.PREPARED_IMPLIED && context.proposals.getFormatVersion() < FormatVersions.V4
        ? Vote.PREPARED
        : vote;
  }

  /** Relays the held votes that no outcome has ended in time. */
  public void flush() {
    long holdMs = context.runtime.getLoopAdmission().isOverloaded() ? OVERLOAD_HOLD_MS : HOLD_MS;
    while (holdingBranches.peek() instanceof EnlistedBranches.Entry branch
        && (!branch.hasHeldVote() || context.nowMs - branch.voteMs >= holdMs)) {
      holdingBranches.remove();
      relayHeldVote(branch);
    }
  }

  /** Relays the held votes of a transaction whose commit request does not imply them. */
  public void handleClosingTransaction(long transactionId) {
    context.enlistedBranches.listBranches(transactionId).forEach(this::relayHeldVote);
  }

  private void relayHeldVote(EnlistedBranches.Entry branch) {
    if (branch.takeHeldVote() instanceof Request request) {
      relayVote(
          request,
          branch.resourceId,
          createVote(
              branch.resourceId, branch.transactionId, branch.branchId, Vote.PREPARED_IMPLIED));
    }
  }

  /** Holds a vote only if this leader will append the first outcome of its branch. */
  private boolean tryHoldVote(Request request, EnlistedBranches.@Nullable Entry branch) {
    if (branch == null || !branch.isAccepted || branch.hasHeldVote()) {
      return false;
    }
    branch.holdVote(request);
    branch.voteMs = context.nowMs;
    holdingBranches.add(branch);
    return true;
  }

  private void relayVote(Request request, long resourceId, BranchVote vote) {
    GroupChannel home = context.getHomeChannel(vote.transactionId());
    if (home.isFull()) {
      request.reply(Status.OVERLOADED);
      return;
    }
    home.sendVote(
        vote,
        result -> {
          switch (result) {
            case LOGGED -> request.session().addDeferredSuccess(request.id());
            case LATE -> endBranch(request, resourceId, vote);
          }
        });
  }

  /** The rollback did not know this vote, so it may leave a barrier that is now needless (R3). */
  private void endBranch(Request request, long resourceId, BranchVote vote) {
    context.proposals.addEndedBranch(
        Branch.newBuilder()
            .setResourceId(resourceId)
            .setTransactionId(vote.transactionId())
            .setBranchId(vote.branchId())
            .build(),
        () -> request.session().addDeferredSuccess(request.id()));
  }
}
