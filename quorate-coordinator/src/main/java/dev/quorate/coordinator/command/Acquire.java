package dev.quorate.coordinator.command;

import dev.quorate.protocol.MarkHashes;
import java.util.Arrays;
import java.util.List;

/**
 * Keys that a branch needs all at once. The layout is the three ids, a {@link Header} whose flags
 * are {@code mayWait}, {@code priority} and whether marks are declared, the two arrays of keys, and
 * for declared marks their count and the marks. Any amounts follow in the same way.
 *
 * @param writeKeys distinct hashes of lock keys, none of which is in {@code reservationKeys}
 * @param marks as {@link MarkHashes} defines them, or {@link #UNDECLARED_MARKS}
 * @param priority up to {@link #MAX_PRIORITY}; a higher value queues further ahead
 * @param amounts empty before format version 4
 */
@SuppressWarnings("ArrayRecordComponent") // The arrays are never modified.
public record Acquire(
    long resourceId,
    long transactionId,
    long branchId,
    long[] writeKeys,
    long[] reservationKeys,
    long[] marks,
    boolean mayWait,
    int priority,
    List<Amount> amounts) {
  public static final int MAX_PRIORITY = 7;

  /** The marks of a branch that declares none, as no branch of format version 1 does. */
  @SuppressWarnings("MutablePublicArray") // Shared by all such participations, and never modified.
  public static final long[] UNDECLARED_MARKS = {MarkHashes.UNDECLARED};

  private static final int MAY_WAIT = 1;
  private static final int DECLARES_MARKS = 1 << 4;
  private static final int HAS_AMOUNTS = 1 << 8;
  private static final int HAS_RANGES = 1 << 12;

  /** Creates a request without amounts. */
  public Acquire(
      long resourceId,
      long transactionId,
      long branchId,
      long[] writeKeys,
      long[] reservationKeys,
      long[] marks,
      boolean mayWait,
      int priority) {
    this(
        resourceId,
        transactionId,
        branchId,
        writeKeys,
        reservationKeys,
        marks,
        mayWait,
        priority,
        List.of());
  }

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
        header.hasFlag(DECLARES_MARKS) ? input.readArray((int) input.read()) : UNDECLARED_MARKS,
        header.hasFlag(MAY_WAIT),
        (header.flags() >> 1) & MAX_PRIORITY,
        header.hasFlag(HAS_AMOUNTS)
            ? Amount.readList(input, header.hasFlag(HAS_RANGES))
            : List.of());
  }

  public Acquire withPriority(int newPriority) {
    if (newPriority == priority) {
      return this;
    }
    return new Acquire(
        resourceId,
        transactionId,
        branchId,
        writeKeys,
        reservationKeys,
        marks,
        mayWait,
        newPriority,
        amounts);
  }

  public Acquire withAmounts(List<Amount> newAmounts) {
    if (newAmounts.isEmpty() && amounts.isEmpty()) {
      return this;
    }
    return new Acquire(
        resourceId,
        transactionId,
        branchId,
        writeKeys,
        reservationKeys,
        marks,
        mayWait,
        priority,
        newAmounts);
  }

  public void writeTo(WordWriter output) {
    output.write(resourceId);
    output.write(transactionId);
    output.write(branchId);
    boolean declaresMarks = !Arrays.equals(marks, UNDECLARED_MARKS);
    int flags = (declaresMarks ? DECLARES_MARKS : 0) | (priority << 1) | (mayWait ? MAY_WAIT : 0);
    flags |= amounts.isEmpty() ? 0 : HAS_AMOUNTS;
    for (Amount amount : amounts) {
      flags |= amount.hasRange() ? HAS_RANGES : 0;
    }
    Header.writeWithArrays(output, flags, writeKeys, reservationKeys);
    if (declaresMarks) {
      output.write(marks.length);
      output.writeAll(marks);
    }
    if (!amounts.isEmpty()) {
      Amount.writeList(output, amounts, (flags & HAS_RANGES) != 0);
    }
  }
}
