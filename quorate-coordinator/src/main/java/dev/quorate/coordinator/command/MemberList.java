package dev.quorate.coordinator.command;

import static java.util.Objects.requireNonNull;

import dev.quorate.coordinator.home.Member;
import dev.quorate.protocol.wire.Vote;
import java.util.ArrayList;
import java.util.List;

/**
 * Members of a transaction that were accepted without the log. The layout is the id, the member
 * count shifted left by one bit with {@code isComplete} in the low bit, and three words per member.
 *
 * @param isComplete whether the log now has all members, so that later ones join only through it
 */
public record MemberList(long transactionId, boolean isComplete, List<Member> members) {
  private static final int HEADER_BYTES = 2 * Long.BYTES;
  private static final int MEMBER_BYTES = 3 * Long.BYTES;

  public static MemberList readFrom(WordReader input) {
    long transactionId = input.read();
    long countAndFlag = input.read();
    List<Member> members = new ArrayList<>();
    for (long index = 0; index < countAndFlag >>> 1; index++) {
      long groupIdAndVote = input.read();
      members.add(
          new Member(
              (int) (groupIdAndVote >>> Integer.SIZE),
              input.read(),
              input.read(),
              requireNonNull(Vote.forNumber((int) groupIdAndVote))));
    }
    return new MemberList(transactionId, (countAndFlag & 1) != 0, members);
  }

  public void writeTo(WordWriter output) {
    output.write(transactionId);
    output.write(((long) members.size() << 1) | (isComplete ? 1 : 0));
    for (Member member : members) {
      output.write(((long) member.groupId() << Integer.SIZE) | member.vote().getNumber());
      output.write(member.resourceId());
      output.write(member.branchId());
    }
  }

  public int computeSizeBytes() {
    return HEADER_BYTES + members.size() * MEMBER_BYTES;
  }
}
