package dev.quorate.client;

import java.util.List;

/**
 * The answer to a {@link LockRequest}.
 *
 * @param isGranted whether the branch holds all requested keys and marks
 * @param readStatuses one for each of the request's reads, in order, whether or not it is granted
 */
public record AcquireResult(boolean isGranted, List<ReadStatus> readStatuses) {
  /** Returns the most severe of {@link #readStatuses}. */
  public ReadStatus getReadStatus() {
    return ReadStatus.findMostSevere(readStatuses);
  }
}
