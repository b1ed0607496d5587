package dev.quorate.protocol;

import java.time.Duration;
import java.util.HexFormat;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * What one service sends to another to let it join a transaction.
 *
 * @param signature the message authentication code of {@code transactionId} under its home group's
 *     key. Ids are consecutive, so only this makes the header unguessable.
 * @param remainingTime an upper bound of the time until the transaction expires. It is relative, so
 *     that the clocks of two services need not agree.
 * @param callId the random id that the call's receipt must repeat, or 0 if the caller expects none
 * @param isReceipted whether the receipt reaches the initiator through every caller in between
 */
public record TransactionHeader(
    long transactionId, long signature, Duration remainingTime, long callId, boolean isReceipted) {
  private static final Pattern SYNTAX =
      Pattern.compile(
          "(\\p{XDigit}{16})-(\\p{XDigit}{16})-(\\d{1,9})(?:-(\\p{XDigit}{16})-([01]))?");

  /** Creates a header that asks for no receipt. */
  public TransactionHeader(long transactionId, long signature, Duration remainingTime) {
    this(transactionId, signature, remainingTime, 0, false);
  }

  /**
   * Parses the result of {@link #formatValue}.
   *
   * @throws IllegalArgumentException if {@code value} has another syntax; the message omits it
   */
  public static TransactionHeader parseValue(String value) {
    Matcher parts = SYNTAX.matcher(value);
    if (!parts.matches()) {
      throw new IllegalArgumentException(
          "A transaction header has the form ID-SIGNATURE-MILLISECONDS[-CALL-FLAG]");
    }
    return new TransactionHeader(
        TransactionIds.parse(parts.group(1)),
        HexFormat.fromHexDigitsToLong(parts.group(2)),
        Duration.ofMillis(Long.parseLong(parts.group(3))),
        parts.group(4) == null ? 0 : HexFormat.fromHexDigitsToLong(parts.group(4)),
        Objects.equals(parts.group(5), "1"));
  }

  public String formatValue() {
    return TransactionIds.format(transactionId)
        + '-'
        + HexFormat.of().toHexDigits(signature)
        + '-'
        + remainingTime.toMillis()
        + (callId == 0
            ? ""
            : '-' + HexFormat.of().toHexDigits(callId) + (isReceipted ? "-1" : "-0"));
  }

  /** Omits the signature. */
  @Override
  public String toString() {
    return TransactionIds.format(transactionId);
  }
}
