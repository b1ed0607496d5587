package dev.quorate.protocol;

import java.time.Duration;
import java.util.HexFormat;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * What one service sends to another to let it join a transaction.
 *
 * @param signature the message authentication code of {@code transactionId} under the cluster's
 *     header key. Ids are consecutive, so only this makes the header unguessable.
 * @param remainingTime an upper bound of the time until the transaction expires. It is relative, so
 *     that the clocks of two services need not agree.
 */
public record TransactionHeader(long transactionId, long signature, Duration remainingTime) {
  private static final Pattern SYNTAX =
      Pattern.compile("(\\p{XDigit}{16})-(\\p{XDigit}{16})-(\\d{1,9})");

  /**
   * Parses the result of {@link #formatValue}.
   *
   * @throws IllegalArgumentException if {@code value} has another syntax; the message omits it
   */
  public static TransactionHeader parseValue(String value) {
    Matcher parts = SYNTAX.matcher(value);
    if (!parts.matches()) {
      throw new IllegalArgumentException(
          "A transaction header has the form ID-SIGNATURE-MILLISECONDS. A caller that sends only"
              + " the id runs Quorate 0.1 and must be upgraded; see CHANGELOG.md");
    }
    return new TransactionHeader(
        TransactionIds.parse(parts.group(1)),
        HexFormat.fromHexDigitsToLong(parts.group(2)),
        Duration.ofMillis(Long.parseLong(parts.group(3))));
  }

  public String formatValue() {
    return TransactionIds.format(transactionId)
        + '-'
        + HexFormat.of().toHexDigits(signature)
        + '-'
        + remainingTime.toMillis();
  }

  /** Omits the signature. */
  @Override
  public String toString() {
    return TransactionIds.format(transactionId);
  }
}
