package dev.quorate.client;

import java.util.List;

/**
 * The answer to a {@link LockRequest}.
 *
 * @param isGranted whether the branch holds all requested keys and marks
 * @param readStatuses one for each of the request's reads, in order, whether or not it is granted
 * @param margins one for each of the request's amounts, or none if all are 0
 * @param ranges one for each margin, or none if all are {@link EscrowRange#ALL}
 */
public record AcquireResult(
    boolean isGranted,
    List<ReadStatus> readStatuses,
    List<Long> margins,
    List<EscrowRange> ranges) {
  public AcquireResult(boolean isGranted, List<ReadStatus> readStatuses) {
    this(isGranted, readStatuses, List.of(), List.of());
  }

  /** Returns the {@link EscrowAmount margin} of a granted request's amount {@code index}. */
  public long getMargin(int index) {
    return margins.isEmpty() ? 0 : margins.get(index);
  }

  /** Returns the intersection of the ranges of the amounts in the margin {@code index}. */
  public EscrowRange getRange(int index) {
    return ranges.isEmpty() ? EscrowRange.ALL : ranges.get(index);
  }

  /** Returns the most severe of {@link #readStatuses}. */
  public ReadStatus getReadStatus() {
    return ReadStatus.findMostSevere(readStatuses);
  }
}
