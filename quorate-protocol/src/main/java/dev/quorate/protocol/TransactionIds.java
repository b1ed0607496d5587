package dev.quorate.protocol;

import java.util.HexFormat;

/**
 * Transaction ids are positive {@code long} values: the home group's id above a sequence number
 * that the group's log assigns. Their text form is 16 hexadecimal digits.
 */
public final class TransactionIds {
  static final int GROUP_BITS = 11;
  private static final int SEQUENCE_BITS = Long.SIZE - 1 - GROUP_BITS;
  private static final long MAX_SEQUENCE = (1L << SEQUENCE_BITS) - 1;
  private static final int TEXT_LENGTH = 16;

  private TransactionIds() {}

  /** Returns the id for a {@code sequence} of at least 1 in the group {@code groupId}. */
  public static long create(int groupId, long sequence) {
    if (groupId < 0
        || groupId >= Limits.MAX_GROUP_COUNT
        || sequence < 1
        || sequence > MAX_SEQUENCE) {
      throw new IllegalArgumentException(
          "groupId " + groupId + " or sequence " + sequence + " is out of range");
    }
    return (long) groupId << SEQUENCE_BITS | sequence;
  }

  /** Returns the home group's id. For a negative {@code transactionId} no such group exists. */
  public static int getGroupId(long transactionId) {
    return (int) (transactionId >>> SEQUENCE_BITS);
  }

  public static long getSequence(long transactionId) {
    return transactionId & MAX_SEQUENCE;
  }

  public static String format(long transactionId) {
    return HexFormat.of().toHexDigits(transactionId);
  }

  /**
   * Parses the result of {@link #format}.
   *
   * @throws IllegalArgumentException if {@code text} is not an id; the message omits the text,
   *     which usually comes from a request header
   */
  public static long parse(String text) {
    if (text.length() == TEXT_LENGTH && hasHexDigits(text, 0, TEXT_LENGTH)) {
      long transactionId = HexFormat.fromHexDigitsToLong(text);
      if (transactionId > 0 && getSequence(transactionId) > 0) {
        return transactionId;
      }
    }
    throw new IllegalArgumentException(
        "A transaction id is " + TEXT_LENGTH + " hexadecimal digits that a coordinator issued");
  }

  /** Returns whether {@code text} has only hexadecimal digits from one index up to another. */
  public static boolean hasHexDigits(String text, int startIndex, int endIndex) {
    for (int index = startIndex; index < endIndex; index++) {
      if (!HexFormat.isHexDigit(text.charAt(index))) {
        return false;
      }
    }
    return true;
  }
}
