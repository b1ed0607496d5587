package dev.quorate.coordinator.leader.context;

import dev.quorate.coordinator.command.BranchVote;
import dev.quorate.coordinator.command.Enlistment;
import dev.quorate.coordinator.command.MemberList;
import dev.quorate.coordinator.home.Member;
import dev.quorate.coordinator.home.Transaction;
import dev.quorate.protocol.wire.Vote;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Accepts the enlistments and votes of the transactions that this leader began, without the log
 * (M1). {@link #appendMembers} must precede every other command of such a transaction, and ends
 * that. See journal/unlogged-members.md.
 */
public final class UnloggedMembers {
  /** The members of an older transaction are logged, so it does not depend on a scan (M2). */
  public static final long MAX_AGE_MS = 500;

  /** With {@link #MAX_MEMBER_COUNT}, bounds this leader's memory and the size of a scan report. */
  private static final int MAX_TRANSACTION_COUNT = 4_096;

  private static final int MAX_MEMBER_COUNT = 16;

  private final Proposals proposals;
  private final Long2ObjectMap<MemberBuffer> buffers = new Long2ObjectOpenHashMap<>(256);

  private static final class MemberBuffer {
    final long deadlineMs;
    final List<Member> members = new ArrayList<>();
    boolean isAppended;

    MemberBuffer(long deadlineMs) {
      this.deadlineMs = deadlineMs;
    }

    /** Returns the index of the member, or -1. */
    int findMember(long branchId) {
      int index = members.size() - 1;
      while (index >= 0 && members.get(index).branchId() != branchId) {
        index--;
      }
      return index;
    }
  }

  UnloggedMembers(Proposals proposals) {
    this.proposals = proposals;
  }

  public void addTransaction(Transaction begun) {
    buffers.put(begun.getId(), new MemberBuffer(begun.getDeadlineMs()));
    if (buffers.size() > MAX_TRANSACTION_COUNT) {
      appendMembers(begun.getId());
    }
  }

  /** Frees the members of a transaction, once the replicated state has them. */
  public void removeTransaction(long transactionId) {
    buffers.remove(transactionId);
  }

  /** Returns false if the caller must append {@code enlistment}, so that the log answers it. */
  public boolean tryAcceptEnlistment(int groupId, Enlistment enlistment, long nowMs) {
    if (findAcceptingBuffer(enlistment.transactionId(), nowMs) instanceof MemberBuffer buffer
        && buffer.members.size() < MAX_MEMBER_COUNT) {
      if (buffer.findMember(enlistment.branchId()) < 0) {
        buffer.members.add(
            new Member(
                groupId, enlistment.resourceId(), enlistment.branchId(), Vote.VOTE_UNSPECIFIED));
      }
      return true;
    }
    appendMembers(enlistment.transactionId());
    return false;
  }

  /** Returns false if the caller must append {@code vote}, which may decide the transaction. */
  public boolean tryAcceptVote(BranchVote vote, long nowMs) {
    if (findAcceptingBuffer(vote.transactionId(), nowMs) instanceof MemberBuffer buffer
        && vote.vote() != Vote.FAILED) {
      int index = buffer.findMember(vote.branchId());
      if (index >= 0 && !buffer.members.get(index).hasVoted()) {
        buffer.members.set(index, buffer.members.get(index).withVote(vote.vote()));
        return true;
      }
    }
    appendMembers(vote.transactionId());
    return false;
  }

  /** Appends the members, unless that was done before or another leader began the transaction. */
  public void appendMembers(long transactionId) {
    if (buffers.get(transactionId) instanceof MemberBuffer buffer && !buffer.isAppended) {
      buffer.isAppended = true;
      proposals.addMemberList(
          new MemberList(transactionId, /* isComplete= */ true, buffer.members));
    }
  }

  /** Returns the members that this leader knows, logged or not. */
  public List<Member> listMembers(Transaction transaction) {
    return buffers.get(transaction.getId()) instanceof MemberBuffer buffer
        ? List.copyOf(buffer.members)
        : transaction.listMembers();
  }

  private @Nullable MemberBuffer findAcceptingBuffer(long transactionId, long nowMs) {
    MemberBuffer buffer = buffers.get(transactionId);
    return buffer == null || buffer.isAppended || nowMs >= buffer.deadlineMs ? null : buffer;
  }
}
