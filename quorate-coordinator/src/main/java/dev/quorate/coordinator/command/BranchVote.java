package dev.quorate.coordinator.command;

import static dev.quorate.coordinator.home.TransactionTable.ANY_RESOURCE;
import static java.util.Objects.requireNonNull;

import dev.quorate.protocol.wire.Vote;

/**
 * A vote on its way to the home group. The layout is one word per component; a flag in the word of
 * the vote tells whether the resource follows.
 *
 * @param resourceId the resource that the voter has attached, or {@code ANY_RESOURCE}
 */
public record BranchVote(long transactionId, long branchId, Vote vote, long resourceId) {
  private static final long HAS_RESOURCE_FLAG = 1L << Integer.SIZE;

  public static BranchVote readFrom(WordReader input) {
    long transactionId = input.read();
    long branchId = input.read();
    long voteWord = input.read();
    return new BranchVote(
        transactionId,
        branchId,
        requireNonNull(Vote.forNumber((int) voteWord)),
        (voteWord & HAS_RESOURCE_FLAG) == 0 ? ANY_RESOURCE : input.read());
  }

  public void writeTo(WordWriter output) {
    output.write(transactionId);
    output.write(branchId);
    if (resourceId == ANY_RESOURCE) {
      output.write(vote.getNumber());
    } else {
      output.write(vote.getNumber() | HAS_RESOURCE_FLAG);
      output.write(resourceId);
    }
  }
}
