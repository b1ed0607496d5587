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
   * Exceeds the terms that a survivor can have missed. Every epoch is at least this, except those
   * of releases 0.1 and 0.2.
   */
  private static final long TERM_JUMP = 1L << 30;

  /** A time in the year 2100. Transaction ids have space for terms below 2^42. */
  private static final long MAX_WALL_TIME_MS = 15L << 38;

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
   * learners: when reached, they archive their logs, catch up and vote again. Group time jumps at
   * the next start, so every deadline has passed.
   *
   * <p>The node must not be running. The caller then flushes the storage's channel and waits for
   * {@link GroupStorage#runWhenDurable}.
   *
   * @param storage just opened, with its recovered state not yet taken
   * @param metadata the survivor's {@link Member#metadata}
   * @param peerTerm the highest term of the group that another node knows, or 0
   * @param wallTimeMs the Unix time. It becomes the term, so that this recovery also follows those
   *     of which the survivor knows nothing.
   */
  public static Result makeOnlyVoter(
      GroupStorage storage,
      int nodeId,
      ByteString metadata,
      long peerTerm,
      long wallTimeMs,
      RandomGenerator random) {
    RecoveredState state = storage.takeRecoveredState();
    RaftLog log = new RaftLog(storage, state);
    HardState hardState = new HardState(storage, state, log);
    long knownTerm = Math.max(TERM_JUMP, Math.max(hardState.getTerm(), peerTerm));
    boolean isClockPlausible = wallTimeMs > knownTerm && wallTimeMs < MAX_WALL_TIME_MS;
    long term =
        isClockPlausible ? wallTimeMs : knownTerm + random.nextLong(TERM_JUMP, 2 * TERM_JUMP);
    // A halted replica has the highest term of the conflicting logs, and the operator chose it.
    long confirmedEpoch =
        hardState.isHalted() ? hardState.getTerm() : hardState.getConfirmedEpoch();
    Result result = new Result(term, log.getLastIndex(), log.getCommitIndex());

    hardState.advanceTerm(term);
    hardState.startEpoch(term, confirmedEpoch);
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
