package dev.quorate.coordinator.command;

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

  public void writeTo(WordWriter output) {
    output.write(resourceId);
    output.write(transactionId);
    int flags = (isCommitted ? COMMITTED : 0) | (hasDeferredWork ? DEFERRED_WORK : 0);
    Header.writeWithArrays(output, flags, preparedBranchIds, unvotedBranchIds);
  }
}
