package dev.quorate.server.core;

/**
 * The state of the automatic repair is one number, which rises with each pause and resumption.
 * Nodes adopt the highest that they hear, so they agree however the updates are lost or reordered.
 */
public final class RepairEpochs {
  private RepairEpochs() {}

  public static boolean isPaused(long epoch) {
    return epoch % 2 == 1;
  }

  /**
   * Returns the epoch of a command that follows {@code knownEpoch}. It also supersedes the next
   * epoch, which an interrupted command may have stored on a node that is unreachable now.
   */
  public static long computeNextEpoch(long knownEpoch, boolean isPaused) {
    return knownEpoch + (isPaused(knownEpoch) == isPaused ? 2 : 1);
  }
}
