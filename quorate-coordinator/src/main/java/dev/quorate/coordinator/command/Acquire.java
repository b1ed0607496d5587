package dev.quorate.coordinator.command;

/**
 * Keys that a branch needs all at once. The layout is the three ids, a {@link Header} whose flags
 * are {@code mayWait} below {@code priority}, and the two arrays.
 *
 * @param writeKeys distinct hashes of lock keys, none of which is in {@code reservationKeys}
 * @param priority up to {@link #MAX_PRIORITY}; a higher value queues further ahead
 */
@SuppressWarnings("ArrayRecordComponent") // The arrays are never modified.
public record Acquire(
    long resourceId,
    long transactionId,
    long branchId,
    long[] writeKeys,
    long[] reservationKeys,
    boolean mayWait,
    int priority) {
  public static final int MAX_PRIORITY = 7;
  private static final int MAY_WAIT = 1;

  public static Acquire readFrom(WordReader input) {
    long resourceId = input.read();
    long transactionId = input.read();
    long branchId = input.read();
    Header header = Header.readFrom(input);
    return new Acquire(
        resourceId,
        transactionId,
        branchId,
        input.readArray(header.firstLength()),
        input.readArray(header.secondLength()),
        header.hasFlag(MAY_WAIT),
        header.flags() >> 1);
  }

  public void writeTo(WordWriter output) {
    output.write(resourceId);
    output.write(transactionId);
    output.write(branchId);
    Header.writeWithArrays(
        output, (priority << 1) | (mayWait ? MAY_WAIT : 0), writeKeys, reservationKeys);
  }
}
