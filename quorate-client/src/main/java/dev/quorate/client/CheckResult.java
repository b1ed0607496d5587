package dev.quorate.client;

import dev.quorate.protocol.LockKey;
import java.util.List;
import java.util.Set;

/**
 * The answer to an unlogged check.
 *
 * @param lockedKeys the checked keys that another transaction holds or reserves
 * @param readStatuses one for each of the checked reads, in order
 */
public record CheckResult(Set<LockKey> lockedKeys, List<ReadStatus> readStatuses) {
  /** Returns the most severe of {@link #readStatuses}. */
  public ReadStatus getReadStatus() {
    return ReadStatus.findMostSevere(readStatuses);
  }
}
