package dev.quorate.raft;

/**
 * A leader's statement that its entry at {@code index} is committed once the replica with {@code
 * incarnation} has acknowledged it in {@code term}. That replica knows of the commit a round trip
 * before the leader could report it.
 */
public record CommitCondition(long term, long index, long incarnation) {}
