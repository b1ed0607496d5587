package dev.quorate.coordinator.home;

import dev.quorate.protocol.wire.Vote;

/** A branch that its home group has accepted, so the decision waits for it and reaches it. */
public record Member(int groupId, long resourceId, long branchId, Vote vote) {
  public boolean hasVoted() {
    return vote != Vote.VOTE_UNSPECIFIED;
  }

  public Member withVote(Vote newVote) {
    return new Member(groupId, resourceId, branchId, newVote);
  }
}
