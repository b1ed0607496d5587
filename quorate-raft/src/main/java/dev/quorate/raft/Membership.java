package dev.quorate.raft;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.quorate.raft.format.StoredMember;
import dev.quorate.raft.format.StoredMembership;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/**
 * The members of a group, sorted by node id.
 *
 * <p>A voter is a node id <em>and</em> an incarnation. A replica that loses state takes a new
 * incarnation, so to Raft the old voter has crashed permanently and an unrelated server has
 * appeared. Ordinary membership changes then replace one with the other.
 */
public record Membership(List<Member> members) {
  /** What a replica knows before it has received a log. */
  public static final Membership EMPTY = new Membership(List.of());

  public static final int MAX_MEMBER_COUNT = 16;

  private static final int FORMAT_VERSION = 1;

  public Membership {
    members = members.stream().sorted(Comparator.comparingInt(Member::nodeId)).toList();
    List<Integer> nodeIds = members.stream().map(Member::nodeId).toList();
    if (nodeIds.size() > MAX_MEMBER_COUNT || nodeIds.stream().distinct().count() < nodeIds.size()) {
      throw new IllegalArgumentException(
          "expected at most %d distinct node ids, got %s".formatted(MAX_MEMBER_COUNT, nodeIds));
    }
  }

  public Optional<Member> findMember(int nodeId) {
    for (Member member : members) {
      if (member.nodeId() == nodeId) {
        return Optional.of(member);
      }
    }
    return Optional.empty();
  }

  public List<Member> getVoters() {
    return members.stream().filter(Member::isVoter).toList();
  }

  /** Returns whether this incarnation of the replica on {@code nodeId} counts toward a quorum. */
  public boolean isVoter(int nodeId, long incarnation) {
    for (Member member : members) {
      if (member.nodeId() == nodeId) {
        return member.isVoter() && member.voterIncarnation() == incarnation;
      }
    }
    return false;
  }

  public int getQuorumSize() {
    int voterCount = 0;
    for (Member member : members) {
      voterCount += member.isVoter() ? 1 : 0;
    }
    return voterCount / 2 + 1;
  }

  /** Returns a copy in which {@code member} is added, or replaces the one with its node id. */
  Membership withMember(Member member) {
    List<Member> result = new ArrayList<>(withoutMember(member.nodeId()).members);
    result.add(member);
    return new Membership(result);
  }

  Membership withoutMember(int nodeId) {
    return new Membership(members.stream().filter(member -> member.nodeId() != nodeId).toList());
  }

  ByteString encode() {
    StoredMembership.Builder stored = StoredMembership.newBuilder().setVersion(FORMAT_VERSION);
    for (Member member : members) {
      stored.addMembers(
          StoredMember.newBuilder()
              .setNodeId(member.nodeId())
              .setVoterIncarnation(member.voterIncarnation())
              .setMetadata(member.metadata()));
    }
    return stored.build().toByteString();
  }

  /** Reverses {@link #encode}, and throws {@link IllegalArgumentException} for other input. */
  static Membership decode(ByteString bytes) {
    StoredMembership stored;
    try {
      stored = StoredMembership.parseFrom(bytes);
    } catch (InvalidProtocolBufferException exception) {
      throw new IllegalArgumentException("membership is malformed", exception);
    }
    if (stored.getVersion() != FORMAT_VERSION) {
      throw new IllegalArgumentException(
          "membership has format version %d, expected %d"
              .formatted(stored.getVersion(), FORMAT_VERSION));
    }
    return new Membership(
        stored.getMembersList().stream()
            .map(
                each ->
                    new Member(each.getNodeId(), each.getVoterIncarnation(), each.getMetadata()))
            .toList());
  }
}
