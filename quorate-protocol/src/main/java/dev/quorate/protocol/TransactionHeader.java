package dev.quorate.protocol;

import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * What one service sends to another to let it join a transaction.
 *
 * @param signature the message authentication code of {@code transactionId} under its home group's
 *     key. Ids are consecutive, so only this makes the header unguessable.
 * @param remainingTime an upper bound of the time until the transaction expires. It is relative, so
 *     that the clocks of two services need not agree.
 * @param callId the random id that the call's receipt must repeat, or 0 if the caller expects none
 * @param isReceipted whether the receipt reaches the initiator through every caller in between
 * @param callerExecutionIds the executions, as in {@link BranchIds}, of the direct and indirect
 *     callers, from the last one that is receipted. Empty if {@code isReceipted}.
 */
public record TransactionHeader(
    long transactionId,
    long signature,
    Duration remainingTime,
    long callId,
    boolean isReceipted,
    List<Long> callerExecutionIds) {
  private static final Pattern SYNTAX =
      Pattern.compile(
          "(\\p{XDigit}{16})-(\\p{XDigit}{16})-(\\d{1,9})(?:-(\\p{XDigit}{16})-([0-3])((?:-\\p{XDigit}{16})*+))?");

  /** Creates a header that asks for no receipt. */
  public TransactionHeader(long transactionId, long signature, Duration remainingTime) {
    this(transactionId, signature, remainingTime, 0, false, List.of());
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
          "A transaction header has the form ID-SIGNATURE-MILLISECONDS[-CALL-FLAG[-CALLER]...]");
    }
    return new TransactionHeader(
        TransactionIds.parse(parts.group(1)),
        HexFormat.fromHexDigitsToLong(parts.group(2)),
        Duration.ofMillis(Long.parseLong(parts.group(3))),
        parts.group(4) == null ? 0 : HexFormat.fromHexDigitsToLong(parts.group(4)),
        parts.group(5) != null && Integer.parseInt(parts.group(5)) % 2 == 1,
        Stream.of(Objects.requireNonNullElse(parts.group(6), "").split("-", -1))
            .skip(1)
            .map(HexFormat::fromHexDigitsToLong)
            .toList());
  }

  /**
   * The flag is 2 or 3, so that a callee which accepts only 0 or 1 cannot join. Its markers do not
   * identify its branches, and would be ignored.
   */
  public String formatValue() {
    return TransactionIds.format(transactionId)
        + '-'
        + HexFormat.of().toHexDigits(signature)
        + '-'
        + remainingTime.toMillis()
        + (callId == 0
            ? ""
            : '-' + HexFormat.of().toHexDigits(callId) + (isReceipted ? "-3" : "-2"))
        + callerExecutionIds.stream()
            .map(executionId -> '-' + HexFormat.of().toHexDigits(executionId))
            .collect(Collectors.joining());
  }

  /** Omits the signature. */
  @Override
  public String toString() {
    return TransactionIds.format(transactionId);
  }
}
