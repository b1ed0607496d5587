package dev.quorate.coordinator.home;

import dev.quorate.protocol.wire.RollbackCause;
import java.util.Arrays;

/**
 * A transaction from its begin until every resource group has logged its outcome. It is immutable,
 * {@code members} included, so a snapshot only copies references.
 */
@SuppressWarnings("ArrayRecordComponent") // A list would cost two more objects per update.
public record Transaction(
    long id,
    long beginMs,
    long deadlineMs,
    Phase phase,
    RollbackCause rollbackCause,
    Member[] members) {
  private static final Member[] NO_MEMBERS = {};

  public enum Phase {
    OPEN,
    /** Commit was requested. No branch can join, and some vote is still missing. */
    CLOSING,
    COMMITTED,
    ROLLED_BACK
  }

  static Transaction begin(long id, long beginMs, long deadlineMs) {
    return new Transaction(
        id, beginMs, deadlineMs, Phase.OPEN, RollbackCause.CAUSE_UNKNOWN, NO_MEMBERS);
  }

  public boolean isDecided() {
    return phase == Phase.COMMITTED || phase == Phase.ROLLED_BACK;
  }

  /** Returns the index in {@code members}, or -1. */
  int findMember(long branchId) {
    for (int index = 0; index < members.length; index++) {
      if (members[index].branchId() == branchId) {
        return index;
      }
    }
    return -1;
  }

  /** Returns the index of the first member in the resource, or -1. */
  public int findFirstMemberIn(long resourceId) {
    for (int index = 0; index < members.length; index++) {
      if (members[index].resourceId() == resourceId) {
        return index;
      }
    }
    return -1;
  }

  boolean hasAllVotes() {
    for (Member member : members) {
      if (!member.hasVoted()) {
        return false;
      }
    }
    return true;
  }

  /** Replaces the member at {@code index}, or appends one if it equals the member count. */
  Transaction withMember(int index, Member member) {
    Member[] newMembers = Arrays.copyOf(members, Math.max(members.length, index + 1));
    newMembers[index] = member;
    return new Transaction(id, beginMs, deadlineMs, phase, rollbackCause, newMembers);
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
