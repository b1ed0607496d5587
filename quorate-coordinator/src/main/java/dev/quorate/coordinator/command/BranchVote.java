package dev.quorate.coordinator.command;

import static java.util.Objects.requireNonNull;

import dev.quorate.protocol.wire.Vote;

/** A vote on its way to the home group. The layout is one word per component. */
public record BranchVote(long transactionId, long branchId, Vote vote) {
  public static BranchVote readFrom(WordReader input) {
    return new BranchVote(
        input.read(), input.read(), requireNonNull(Vote.forNumber((int) input.read())));
  }

  public void writeTo(WordWriter output) {
    output.write(transactionId);
    output.write(branchId);
    output.write(vote.getNumber());
  }
}
