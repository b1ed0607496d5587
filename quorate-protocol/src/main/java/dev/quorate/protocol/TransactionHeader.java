package dev.quorate.protocol;

import java.time.Duration;
import java.util.HexFormat;
import java.util.regex.Pattern;

/**
 * What one service sends to another to let it join a transaction.
 *
 * @param signature the message authentication code of {@code transactionId} under its home group's
 *     key. Ids are consecutive, so only this makes the header unguessable.
 * @param remainingTime an upper bound of the time until the transaction expires. It is relative, so
 *     that the clocks of two services need not agree.
 * @param callId the random id that the call's receipt must repeat
 */
public record TransactionHeader(
    long transactionId, long signature, Duration remainingTime, long callId) {
  private static final String VERSION_SUFFIX = "-3";
  private static final String TRANSACTION_SYNTAX = "(\\p{XDigit}{16})-(\\p{XDigit}{16})-(\\d{1,9})";
  private static final int NUMBER_LENGTH = 16;
  private static final int SIGNATURE_INDEX = NUMBER_LENGTH + 1;
  private static final int TIME_INDEX = SIGNATURE_INDEX + NUMBER_LENGTH + 1;
  private static final int MAX_TIME_LENGTH = 9;

  /** Release 0.3 sends it if the call's receipt would not reach the initiator. */
  private static final Pattern SYNTAX_WITHOUT_RECEIPT =
      Pattern.compile(TRANSACTION_SYNTAX + "(-\\p{XDigit}{16}-2(-\\p{XDigit}{16})*+)?");

  /** Creates the header of no call. Only an initiator can commit branches with it. */
  public TransactionHeader(long transactionId, long signature, Duration remainingTime) {
    this(transactionId, signature, remainingTime, /* callId= */ 0);
  }

  /**
   * Parses the result of {@link #formatValue}.
   *
   * @throws IllegalArgumentException if {@code value} has another syntax; the message omits it
   */
  public static TransactionHeader parseValue(String value) {
    int callIndex = value.length() - VERSION_SUFFIX.length() - NUMBER_LENGTH;
    if (!hasCurrentSyntax(value, callIndex)) {
      throw new IllegalArgumentException(
          SYNTAX_WITHOUT_RECEIPT.matcher(value).matches()
              ? "The transaction header belongs to a call without a receipt. In the caller of release 0.3, and in its own callers, replace TransactionContext.getHeaderValue() with beginCall()"
              : "A transaction header has the form ID-SIGNATURE-MILLISECONDS-CALL"
                  + VERSION_SUFFIX);
    }
    return new TransactionHeader(
        TransactionIds.parse(value.substring(0, NUMBER_LENGTH)),
        HexFormat.fromHexDigitsToLong(value, SIGNATURE_INDEX, SIGNATURE_INDEX + NUMBER_LENGTH),
        Duration.ofMillis(Long.parseLong(value, TIME_INDEX, callIndex - 1, /* radix= */ 10)),
        HexFormat.fromHexDigitsToLong(value, callIndex, callIndex + NUMBER_LENGTH));
  }

  /** Every call parses a header, and a regular expression would cost several times as much. */
  private static boolean hasCurrentSyntax(String value, int callIndex) {
    int timeLength = callIndex - 1 - TIME_INDEX;
    if (timeLength < 1 || timeLength > MAX_TIME_LENGTH || !value.endsWith(VERSION_SUFFIX)) {
      return false;
    }
    for (int index = TIME_INDEX; index < callIndex - 1; index++) {
      if (value.charAt(index) < '0' || value.charAt(index) > '9') {
        return false;
      }
    }
    return hasNumber(value, 0)
        && hasNumber(value, SIGNATURE_INDEX)
        && value.charAt(callIndex - 1) == '-'
        && hasNumber(value, callIndex);
  }

  /** Returns whether 16 hexadecimal digits and a hyphen start at {@code index}. */
  private static boolean hasNumber(String value, int index) {
    return TransactionIds.hasHexDigits(value, index, index + NUMBER_LENGTH)
        && value.charAt(index + NUMBER_LENGTH) == '-';
  }

  public String formatValue() {
    return TransactionIds.format(transactionId)
        + '-'
        + HexFormat.of().toHexDigits(signature)
        + '-'
        + remainingTime.toMillis()
        + '-'
        + HexFormat.of().toHexDigits(callId)
        + VERSION_SUFFIX;
  }

  /** Omits the signature. */
  @Override
  public String toString() {
    return TransactionIds.format(transactionId);
  }
}
