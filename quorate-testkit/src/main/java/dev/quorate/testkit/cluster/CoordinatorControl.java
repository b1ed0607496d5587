package dev.quorate.testkit.cluster;

import dev.quorate.testkit.fault.inprocess.NetworkFault;
import java.util.Set;

/** What a coordinator process does for its parent. The fault methods need the matching wrapper. */
public interface CoordinatorControl {

  /** Which parts of the node's environment are wrapped. Unwrapped parts cost nothing. */
  record Wrappers(boolean wrapsDisk, boolean wrapsNetwork) {
    public static final Wrappers NONE = new Wrappers(false, false);
  }

  /** Starts the node of {@code configFile}, formatting it as a founding member first if asked. */
  void startNode(String configFile, boolean isFounding, Wrappers wrappers);

  void setNetworkFault(NetworkFault fault);

  /**
   * Resets a random {@code share} of the connections of {@code clientNames} or, if that is empty,
   * of all clients. Returns their number.
   */
  int resetClientConnections(double share, Set<String> clientNames, long seed);

  void setFsyncDelayMs(long delayMs);

  void setUplinkDelayMs(long delayMs);

  /** Blocks all traffic and discards unsynced writes. The parent must then kill the process. */
  void losePower();

  /** Needs the JVM options of {@link dev.quorate.testkit.fault.inprocess.ClockStepAgent}. */
  void stepClock(long offsetMs);
}
