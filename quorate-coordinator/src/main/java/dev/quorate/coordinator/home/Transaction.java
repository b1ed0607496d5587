package dev.quorate.coordinator.home;

import dev.quorate.protocol.wire.RollbackCause;
import java.util.List;
import java.util.stream.IntStream;

/**
 * A transaction from its begin until every resource group has logged its outcome. It is immutable,
 * {@code members} included, so a snapshot only copies references.
 */
@SuppressWarnings("ArrayRecordComponent") // See Members.
public record Transaction(
    long id,
    long beginMs,
    long deadlineMs,
    Phase phase,
    RollbackCause rollbackCause,
    long[] members) {
  public enum Phase {
    OPEN,
    /** Commit was requested. No branch can join, and some vote is still missing. */
    CLOSING,
    COMMITTED,
    ROLLED_BACK
  }

  static Transaction begin(long id, long beginMs, long deadlineMs) {
    return new Transaction(
        id, beginMs, deadlineMs, Phase.OPEN, RollbackCause.CAUSE_UNKNOWN, Members.NONE);
  }

  public boolean isDecided() {
    return phase == Phase.COMMITTED || phase == Phase.ROLLED_BACK;
  }

  public int getMemberCount() {
    return Members.count(members);
  }

  public Member getMember(int index) {
    return Members.get(members, index);
  }

  public List<Member> listMembers() {
    return IntStream.range(0, getMemberCount()).mapToObj(this::getMember).toList();
  }

  /** Returns the index of the member, or -1. */
  int findMember(long branchId) {
    return Members.findBranch(members, branchId);
  }

  /** Returns the index of the first member in the resource, or -1. */
  public int findFirstMemberIn(long resourceId) {
    return Members.findFirstInResource(members, resourceId);
  }

  boolean hasAllVotes() {
    for (int index = 0; index < getMemberCount(); index++) {
      if (!getMember(index).hasVoted()) {
        return false;
      }
    }
    return true;
  }

  /** Replaces the member at {@code index}, or appends one if it equals the member count. */
  Transaction withMember(int index, Member member) {
    return new Transaction(
        id, beginMs, deadlineMs, phase, rollbackCause, Members.with(members, index, member));
  }

  Transaction toClosing(long voteDeadlineMs) {
    return new Transaction(
        id, beginMs, Math.min(deadlineMs, voteDeadlineMs), Phase.CLOSING, rollbackCause, members);
  }

  Transaction toCommitted() {
    return new Transaction(id, beginMs, deadlineMs, Phase.COMMITTED, rollbackCause, members);
  }

  Transaction toRolledBack(RollbackCause cause) {
    return new Transaction(id, beginMs, deadlineMs, Phase.ROLLED_BACK, cause, members);
  }
}
