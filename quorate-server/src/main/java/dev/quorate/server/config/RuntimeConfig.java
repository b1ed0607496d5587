package dev.quorate.server.config;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * How one node uses its machine. Nodes of a cluster may differ in all of these.
 *
 * @param listenAddress where the node listens, if not at its address in the cluster's node list
 * @param eventLoopCount 0 derives it from the processor count
 * @param maxConnectionCount the limit for client connections; peers and operators do not count
 * @param maxBufferMib the limit for the partly received frames and unsent replies of all clients
 * @param balanceLeaders whether the node hands over leadership to even out the leader counts, and
 *     replaces slow leaders
 * @param busyPoll whether a lightly loaded thread polls briefly before it sleeps
 * @param repairDelay how long a node must be silent before its replicas are rebuilt on others
 */
public record RuntimeConfig(
    @Nullable Address listenAddress,
    int eventLoopCount,
    int maxConnectionCount,
    int maxBufferMib,
    boolean balanceLeaders,
    boolean busyPoll,
    Duration repairDelay) {
  public static final RuntimeConfig DEFAULTS =
      new RuntimeConfig(null, 0, 20_000, 256, true, true, Duration.ofMinutes(5));

  private static final int GROUPS_PER_EVENT_LOOP = 3;
  private static final int MIN_POLLING_PROCESSOR_COUNT = 8;

  public RuntimeConfig {
    Settings.requireInRange("event_loop_count", eventLoopCount, 0, 256);
    Settings.requireInRange("max_connection_count", maxConnectionCount, 1, 1_000_000);
    Settings.requireInRange("max_buffer_mib", maxBufferMib, 32, 65_536);
    Settings.require(
        repairDelay.compareTo(Duration.ofSeconds(1)) >= 0,
        "repair_delay must be at least 1s, but is %d ms".formatted(repairDelay.toMillis()));
  }

  public RuntimeConfig withEventLoopCount(int count) {
    return new RuntimeConfig(
        listenAddress,
        count,
        maxConnectionCount,
        maxBufferMib,
        balanceLeaders,
        busyPoll,
        repairDelay);
  }

  public RuntimeConfig withoutBusyPoll() {
    return new RuntimeConfig(
        listenAddress,
        eventLoopCount,
        maxConnectionCount,
        maxBufferMib,
        balanceLeaders,
        false,
        repairDelay);
  }

  public RuntimeConfig withRepairDelay(Duration delay) {
    return new RuntimeConfig(
        listenAddress,
        eventLoopCount,
        maxConnectionCount,
        maxBufferMib,
        balanceLeaders,
        busyPoll,
        delay);
  }

  /** With few processors, a polling thread would delay the log writer and the kernel's work. */
  public boolean mayPoll(int processorCount) {
    return busyPoll && processorCount >= MIN_POLLING_PROCESSOR_COUNT;
  }

  /**
   * Computes the number of event loops. The default leaves half of the processors to the kernel,
   * the log writer and the garbage collector, and gives each loop one leader when groups have three
   * replicas.
   */
  public int computeEventLoopCount(int groupCount, int processorCount) {
    return eventLoopCount > 0
        ? Math.min(eventLoopCount, groupCount)
        : Math.clamp(processorCount / 2, 1, Math.ceilDiv(groupCount, GROUPS_PER_EVENT_LOOP));
  }
}
