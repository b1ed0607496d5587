package dev.quorate.server.transport;

import com.sun.management.UnixOperatingSystemMXBean;
import java.lang.management.ManagementFactory;

/**
 * The connections that clients can make a node hold. They leave over an eighth of the free file
 * descriptors to storage, peers and operators, because a node exits if it cannot open a file.
 */
record ConnectionLimits(
    int maxClientCount, int maxHandshakeCount, int maxDiscoveryCount, int maxTunnelCount) {
  private static final int MAX_HANDSHAKE_COUNT = 8_192;
  private static final int MAX_TUNNEL_COUNT = 1_024;

  static ConnectionLimits computeForProcess(int configuredClientCount) {
    long freeCount =
        ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean system
            ? system.getMaxFileDescriptorCount() - system.getOpenFileDescriptorCount()
            : Integer.MAX_VALUE;
    return new ConnectionLimits(
        Math.clamp(freeCount / 8 * 5, 1, configuredClientCount),
        Math.clamp(freeCount / 8, 1, MAX_HANDSHAKE_COUNT),
        Math.clamp(freeCount / 16, 1, MAX_HANDSHAKE_COUNT),
        Math.clamp(freeCount / 64, 1, MAX_TUNNEL_COUNT));
  }
}
