package dev.quorate.client;

import java.util.List;

/**
 * The answer to a {@link LockRequest}.
 *
 * @param isGranted whether the branch holds all requested keys and marks
 * @param readStatuses one for each of the request's reads, in order, whether or not it is granted
 * @param margins one for each of the request's amounts, or none if all are 0
 */
public record AcquireResult(boolean isGranted, List<ReadStatus> readStatuses, List<Long> margins) {
  public AcquireResult(boolean isGranted, List<ReadStatus> readStatuses) {
    this(isGranted, readStatuses, List.of());
  }

  /** Returns the {@link EscrowAmount margin} of a granted request's amount {@code index}. */
  public long getMargin(int index) {
    return margins.isEmpty() ? 0 : margins.get(index);
  }

  /** Returns the most severe of {@link #readStatuses}. */
  public ReadStatus getReadStatus() {
    return ReadStatus.findMostSevere(readStatuses);
  }
}
