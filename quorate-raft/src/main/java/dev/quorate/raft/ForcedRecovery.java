package dev.quorate.raft;

import com.google.protobuf.ByteString;
import dev.quorate.raft.storage.GroupStorage;
import dev.quorate.raft.storage.RecoveredState;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * Restarts a group from one surviving replica after a majority is lost or the group has halted.
 * Committed entries that the survivor lacks are lost, so only an operator may decide this.
 */
public final class ForcedRecovery {
  /**
   * Exceeds the number of terms that the survivor can have missed, so fencing tokens still grow.
   */
  private static final long TERM_JUMP = 1 << 16;

  /**
   * The state from which the group continues.
   *
   * @param lastIndex the survivor's last entry, up to which all entries will be committed
   * @param commitIndex the last entry that it knew to be committed
   */
  public record Result(long term, long lastIndex, long commitIndex) {}

  private ForcedRecovery() {}

  /**
   * Makes the replica in {@code storage} the only voter of a new epoch. The other members become
   * learners: when reached, they discard their logs, catch up and vote again. Group time jumps at
   * the next start, so every deadline has passed.
   *
   * <p>The node must not be running. The caller then flushes the storage's channel and waits for
   * {@link GroupStorage#runWhenDurable}.
   *
   * @param storage just opened, with its recovered state not yet taken
   * @param metadata the survivor's {@link Member#metadata}
   */
  public static Result makeOnlyVoter(GroupStorage storage, int nodeId, ByteString metadata) {
    return makeOnlyVoter(storage, nodeId, metadata, RandomGenerator.getDefault());
  }

  /** The same with {@code random} as the source of the survivor's new incarnation. */
  public static Result makeOnlyVoter(
      GroupStorage storage, int nodeId, ByteString metadata, RandomGenerator random) {
    RecoveredState state = storage.takeRecoveredState();
    RaftLog log = new RaftLog(storage, state);
    HardState hardState = new HardState(storage, state, log);
    // With the node id in the epoch, one recovery supersedes the other if two survivors are used.
    long term = (Math.ceilDiv(hardState.getTerm(), TERM_JUMP) + 1) * TERM_JUMP + nodeId % TERM_JUMP;
    Result result = new Result(term, log.getLastIndex(), log.getCommitIndex());

    hardState.advanceTerm(term);
    hardState.startEpoch(term);
    hardState.startNewIncarnation(random);
    List<Member> learners =
        log.getMembership().members().stream()
            .map(member -> member.withVoterIncarnation(Member.NO_INCARNATION))
            .toList();
    Member survivor = new Member(nodeId, hardState.getIncarnation(), metadata);
    log.appendMembership(
        term, log.getTimeMs(log.getLastIndex()), new Membership(learners).withMember(survivor));
    return result;
  }
}
