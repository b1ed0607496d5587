package dev.quorate.raft.message;

import com.google.protobuf.ByteString;
import dev.quorate.raft.storage.LogEntry;
import dev.quorate.raft.storage.SnapshotDescriptor;
import java.util.List;

/** The content of a {@link Message}. */
public sealed interface MessageBody {
  /** A payload of this size would delay the messages behind it, by 84 ms at 100 Mbit/s. */
  int MIN_BULK_PAYLOAD_BYTES = 1 << 20;

  /** Returns whether the host should let other messages overtake this one. */
  default boolean isBulk() {
    return this instanceof SnapshotChunk
        || (this instanceof AppendRequest request && isBulkBatch(request.entries()));
  }

  static boolean isBulkBatch(List<LogEntry> entries) {
    return entries.size() == 1 && entries.getFirst().payload().length >= MIN_BULK_PAYLOAD_BYTES;
  }

  /** The phase of an election. */
  enum VoteKind {
    /** Asks whether the recipient would vote in the sender's next term, and changes no state. */
    PRE_VOTE,
    ELECTION
  }

  /**
   * Requests a vote.
   *
   * @param voterIncarnation the incarnation that the candidate's membership lists for the recipient
   */
  record VoteRequest(
      VoteKind kind, LogPosition lastPosition, long voterIncarnation, LocalTime sendTime)
      implements MessageBody {}

  /**
   * Answers a {@link VoteRequest}.
   *
   * @param requestTerm the term of the request
   * @param clockOffset the voter's estimate of the group time for the candidate's clock
   */
  record VoteResponse(VoteKind kind, boolean isGranted, long requestTerm, ClockOffset clockOffset)
      implements MessageBody {}

  /**
   * Replicates entries, or is a heartbeat if it has none.
   *
   * @param round increases with each turn of the leader; responses echo it
   * @param clockOffset the group time for the recipient's clock, once it has responded
   * @param releasableIndex entries up to here can leave memory; a member that lacks them gets a
   *     snapshot
   * @param acknowledgements those of all members about twice a second, and otherwise empty
   */
  record AppendRequest(
      long round,
      ClockOffset clockOffset,
      LogPosition previous,
      List<LogEntry> entries,
      long commitIndex,
      long releasableIndex,
      List<Acknowledgement> acknowledgements)
      implements MessageBody {}

  /**
   * Answers all append requests up to {@code round}.
   *
   * @param matchIndex the last index that matches the leader's log and is durable
   */
  record AppendResponse(long round, long matchIndex, long appliedIndex, LocalTime sendTime)
      implements MessageBody {}

  /**
   * Reports that the follower lacks the previous entry of the request of {@code round}.
   *
   * @param retryIndex the index from which the leader should send again
   */
  record AppendRejection(long round, long retryIndex) implements MessageBody {}

  /**
   * Carries part of a snapshot file.
   *
   * @param transferId increases with each transfer of one term
   */
  record SnapshotChunk(long transferId, SnapshotDescriptor snapshot, long offset, ByteString data)
      implements MessageBody {}

  /**
   * Answers a {@link SnapshotChunk}.
   *
   * @param writtenBytes how much of the file the follower has written
   * @param isAborted whether the leader must start another transfer
   */
  record SnapshotResponse(long transferId, long writtenBytes, boolean isAborted)
      implements MessageBody {}

  /** Tells a voter whose log ends at {@code lastPosition} to start an election at once. */
  record TimeoutNow(LogPosition lastPosition) implements MessageBody {}

  /** Asks, for a replica that hears no leader, whether it is still a member. */
  record MembershipQuery() implements MessageBody {}

  /** States that the recipient is not a member as of the committed {@code position}. */
  record RemovalNotice(LogPosition position) implements MessageBody {}

  /** States that the group has lost committed entries, so that every replica stops. */
  record HaltNotice(String reason) implements MessageBody {}
}
