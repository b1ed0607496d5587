package dev.quorate.server.transport;

import java.util.ArrayDeque;
import java.util.Queue;

/**
 * The channels of one event loop that have output. Every client waits for several exchanges between
 * peers, so a turn writes all peers first, and then the clients that it has not written recently.
 */
final class FlushQueue {
  private final Queue<FramedChannel> peerChannels = new ArrayDeque<>();
  private final Queue<FramedChannel> clientChannels = new ArrayDeque<>();

  void addChannel(FramedChannel channel) {
    (channel.isClient() ? clientChannels : peerChannels).add(channel);
  }

  /**
   * Writes all peers, and the clients whose last write is at least {@code intervalNanos} old.
   *
   * @return the time until the next client is due, or {@link Long#MAX_VALUE} if none has output
   */
  long flushChannels(long intervalNanos, long nowNanos) {
    flushPeerChannels();
    long minWaitNanos = Long.MAX_VALUE;
    for (int count = clientChannels.size(); count > 0; count--) {
      FramedChannel channel = clientChannels.remove();
      long waitNanos = channel.flushOutputIfDue(intervalNanos, nowNanos);
      if (waitNanos > 0) {
        clientChannels.add(channel);
        minWaitNanos = Math.min(minWaitNanos, waitNanos);
      }
    }
    return minWaitNanos;
  }

  void flushPeerChannels() {
    while (!peerChannels.isEmpty()) {
      peerChannels.remove().flushOutput();
    }
  }
}
