package dev.quorate.coordinator.home;

import static java.util.Objects.requireNonNull;

import dev.quorate.protocol.wire.Vote;
import java.util.Arrays;

/**
 * Operations on an immutable list of members that is stored in one {@code long} array. Every
 * command searches such a list, and an object per member would cost a cache miss each.
 */
public final class Members {
  static final long[] NONE = {};

  private static final int BRANCH_ID = 0;
  private static final int RESOURCE_ID = 1;
  private static final int GROUP_ID_AND_VOTE = 2;
  private static final int WORDS_PER_MEMBER = 3;

  private Members() {}

  public static long[] encode(Iterable<Member> members) {
    long[] words = NONE;
    for (Member member : members) {
      words = with(words, count(words), member);
    }
    return words;
  }

  static int count(long[] words) {
    return words.length / WORDS_PER_MEMBER;
  }

  static Member get(long[] words, int index) {
    int offset = index * WORDS_PER_MEMBER;
    long groupIdAndVote = words[offset + GROUP_ID_AND_VOTE];
    return new Member(
        (int) (groupIdAndVote >>> Integer.SIZE),
        words[offset + RESOURCE_ID],
        words[offset + BRANCH_ID],
        requireNonNull(Vote.forNumber((int) groupIdAndVote)));
  }

  /** Replaces the member at {@code index}, or appends one if that equals the count. */
  static long[] with(long[] words, int index, Member member) {
    int offset = index * WORDS_PER_MEMBER;
    long[] copy = Arrays.copyOf(words, Math.max(words.length, offset + WORDS_PER_MEMBER));
    copy[offset + BRANCH_ID] = member.branchId();
    copy[offset + RESOURCE_ID] = member.resourceId();
    copy[offset + GROUP_ID_AND_VOTE] =
        ((long) member.groupId() << Integer.SIZE) | member.vote().getNumber();
    return copy;
  }

  static int findBranch(long[] words, long branchId) {
    return find(words, BRANCH_ID, branchId);
  }

  static int findFirstInResource(long[] words, long resourceId) {
    return find(words, RESOURCE_ID, resourceId);
  }

  private static int find(long[] words, int field, long value) {
    for (int offset = field; offset < words.length; offset += WORDS_PER_MEMBER) {
      if (words[offset] == value) {
        return offset / WORDS_PER_MEMBER;
      }
    }
    return -1;
  }
}
