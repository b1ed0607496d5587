package dev.quorate.client;

import dev.quorate.protocol.LockKey;
import java.util.List;
import java.util.Set;

/**
 * The answer to an unlogged check.
 *
 * @param lockedKeys the checked keys that another transaction holds or reserves
 * @param readStatuses one for each of the checked reads, in order
 * @param logIndex at least the index of each grant that was answered before the check began, or 0
 *     if it is unknown
 */
public record CheckResult(Set<LockKey> lockedKeys, List<ReadStatus> readStatuses, long logIndex) {
  /** Describes an answer whose log index is unknown. */
  public CheckResult(Set<LockKey> lockedKeys, List<ReadStatus> readStatuses) {
    this(lockedKeys, readStatuses, /* logIndex= */ 0);
  }

  /** Returns the most severe of {@link #readStatuses}. */
  public ReadStatus getReadStatus() {
    return ReadStatus.findMostSevere(readStatuses);
  }
}
