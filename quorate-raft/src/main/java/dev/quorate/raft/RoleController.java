package dev.quorate.raft;

import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Holds the objects of the current role, and performs every transition between roles. */
final class RoleController {
  private static final Logger LOGGER = LoggerFactory.getLogger(RoleController.class);

  private final ReplicaContext context;
  private final HardState hardState;
  private final Applier applier;
  private final StateMachine stateMachine;
  private final Election election;
  private final CommitStallDetector stallDetector;
  private @Nullable Leader leader;
  private @Nullable Follower follower;
  private boolean isObsolete;
  private boolean isSuperseded;

  RoleController(ReplicaContext context, Applier applier, StateMachine stateMachine) {
    this.context = context;
    this.hardState = context.hardState();
    this.applier = applier;
    this.stateMachine = stateMachine;
    this.election = new Election(context, applier);
    this.stallDetector = new CommitStallDetector(context);
  }

  CommitStallDetector getStallDetector() {
    return stallDetector;
  }

  Election getElection() {
    return election;
  }

  @Nullable Leader getLeader() {
    return leader;
  }

  /** Returns null until the leader of this term has been heard. */
  @Nullable Follower getFollower() {
    return follower;
  }

  boolean isObsolete() {
    return isObsolete;
  }

  boolean isSuperseded() {
    return isSuperseded;
  }

  Role getRole() {
    if (isObsolete) {
      return Role.OBSOLETE;
    } else if (hardState.isHalted()) {
      return Role.HALTED;
    } else if (leader != null) {
      return Role.LEADER;
    } else if (context.isVoter()) {
      return election.hasTimedOut() ? Role.CANDIDATE : Role.FOLLOWER;
    }
    return context
        .log()
        .getMembership()
        .findMember(context.getNodeId())
        .map(member -> member.isVoter() ? Role.RECOVERING : Role.LEARNER)
        .orElse(Role.RECOVERING);
  }

  int getLeaderNodeId() {
    if (leader != null) {
      return context.getNodeId();
    }
    return follower == null || election.hasTimedOut() ? 0 : follower.getLeaderNodeId();
  }

  /** Returns whether a node other than {@code nodeId} is known to lead the current term. */
  boolean hasOtherLeader(int nodeId) {
    return leader != null || (follower != null && follower.getLeaderNodeId() != nodeId);
  }

  /** Accepts {@code leaderNodeId} as the leader of the current term, which has no other. */
  Follower followLeader(int leaderNodeId) {
    if (follower == null) {
      follower = new Follower(context, applier, leaderNodeId);
    }
    election.recordLeaderContact(leaderNodeId);
    return follower;
  }

  void advanceTerm(long term) {
    leaveRole("term " + term + " has begun");
    hardState.advanceTerm(term);
  }

  void startElection() {
    advanceTerm(context.getTerm() + 1);
    election.startElection();
  }

  /** Moves from pre-vote to election, or from election to leadership, if a quorum has agreed. */
  void advanceCampaign() {
    if (election.hasWonElection()) {
      election.cancelCampaign();
      leader = new Leader(context, applier, stateMachine, stallDetector);
      LOGGER.info(
          "Group {} is led by this node in term {}", context.getGroupId(), context.getTerm());
    } else if (election.hasWonPreVote()) {
      startElection();
    }
  }

  /** Stops leading, following or campaigning, without changing the term. */
  void leaveRole(String cause) {
    election.cancelCampaign();
    if (follower != null) {
      follower.close();
      follower = null;
    }
    Leader formerLeader = leader;
    if (formerLeader != null) {
      LOGGER.info("Group {} is no longer led by this node: {}", context.getGroupId(), cause);
      leader = null;
      election.recordStepDown();
      formerLeader.close();
    }
  }

  /** Gives up the right to vote, because this replica has lost state that it had confirmed. */
  void startNewIncarnation(int witnessNodeId) {
    LOGGER.warn(
        "Group {} has older state than node {} remembers; it does not vote until it has caught up",
        context.getGroupId(),
        witnessNodeId);
    leaveRole("its disk is outdated");
    hardState.startNewIncarnation(context.random());
  }

  /** Halts in at least {@code evidenceTerm}, so that the next forced recovery exceeds it. */
  void haltGroup(long evidenceTerm, String reason) {
    LOGGER.error(
        "Group {} has lost committed entries and is halted until a forced recovery: {}",
        context.getGroupId(),
        reason);
    leaveRole("the group is halted");
    if (evidenceTerm > context.getTerm()) {
      hardState.advanceTerm(evidenceTerm);
    }
    hardState.recordHalt(reason);
  }

  /**
   * Like {@link #markObsolete}, for a log whose entries may exist nowhere else. It has no effect
   * while a snapshot is loading, because the state cannot be archived then.
   */
  void markSuperseded(String cause) {
    if (!isObsolete && !applier.isLoadingSnapshot()) {
      isSuperseded = context.log().getLastIndex() > 0;
      markObsolete(cause);
    }
  }

  void markObsolete(String cause) {
    if (!isObsolete) {
      LOGGER.info("Group {} no longer needs this replica: {}", context.getGroupId(), cause);
      leaveRole(cause);
      isObsolete = true;
    }
  }
}
