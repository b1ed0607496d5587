package dev.quorate.coordinator.command;

import dev.quorate.coordinator.home.Member;
import dev.quorate.coordinator.home.Transaction;
import dev.quorate.protocol.wire.Vote;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;

/**
 * The outcome of a transaction for all its member branches in one resource. The layout is the two
 * ids, a {@link Header} and the two arrays.
 */
@SuppressWarnings("ArrayRecordComponent") // The arrays are never modified.
public record Resolve(
    long resourceId,
    long transactionId,
    boolean isCommitted,
    boolean hasDeferredWork,
    long[] preparedBranchIds,
    long[] unvotedBranchIds) {
  private static final int COMMITTED = 1;
  private static final int DEFERRED_WORK = 2;

  /** Returns the outcome of {@code decided} for the resource of its member {@code firstIndex}. */
  public static Resolve createOutcome(Transaction decided, int firstIndex) {
    long resourceId = decided.getMember(firstIndex).resourceId();
    long[] preparedIds = LongArrays.EMPTY_ARRAY;
    long[] unvotedIds = LongArrays.EMPTY_ARRAY;
    boolean hasDeferredWork = false;
    for (int index = firstIndex; index < decided.getMemberCount(); index++) {
      Member member = decided.getMember(index);
      if (member.resourceId() == resourceId) {
        hasDeferredWork |= member.vote() == Vote.PREPARED_DEFERRED;
        switch (member.vote()) {
          case PREPARED, PREPARED_DEFERRED, PREPARED_IMPLIED ->
              preparedIds = appendId(preparedIds, member.branchId());
          case VOTE_UNSPECIFIED, COVERED, UNRECOGNIZED ->
              unvotedIds = appendId(unvotedIds, member.branchId());
          case READ_ONLY, FAILED -> {} // The branch left nothing in the database.
        }
      }
    }
    boolean isCommitted = decided.getPhase() == Transaction.Phase.COMMITTED;
    return new Resolve(
        resourceId, decided.getId(), isCommitted, hasDeferredWork, preparedIds, unvotedIds);
  }

  public static Resolve readFrom(WordReader input) {
    long resourceId = input.read();
    long transactionId = input.read();
    Header header = Header.readFrom(input);
    return new Resolve(
        resourceId,
        transactionId,
        header.hasFlag(COMMITTED),
        header.hasFlag(DEFERRED_WORK),
        input.readArray(header.firstLength()),
        input.readArray(header.secondLength()));
  }

  /** Returns this outcome with {@code branchId} as prepared, if it is listed as unvoted. */
  public Resolve withPreparedBranch(long branchId) {
    long[] otherIds = Arrays.stream(unvotedBranchIds).filter(id -> id != branchId).toArray();
    return otherIds.length == unvotedBranchIds.length
        ? this
        : new Resolve(
            resourceId,
            transactionId,
            isCommitted,
            hasDeferredWork,
            appendId(preparedBranchIds, branchId),
            otherIds);
  }

  public void writeTo(WordWriter output) {
    output.write(resourceId);
    output.write(transactionId);
    int flags = (isCommitted ? COMMITTED : 0) | (hasDeferredWork ? DEFERRED_WORK : 0);
    Header.writeWithArrays(output, flags, preparedBranchIds, unvotedBranchIds);
  }

  private static long[] appendId(long[] ids, long id) {
    long[] extended = Arrays.copyOf(ids, ids.length + 1);
    extended[ids.length] = id;
    return extended;
  }
}
