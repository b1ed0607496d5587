package dev.quorate.server.transport;

import java.util.ArrayDeque;
import java.util.Queue;

/**
 * The channels of one event loop that have output. Every client waits for several exchanges between
 * peers, so a turn writes all peers first, and then the clients.
 */
final class FlushQueue {
  private final Queue<FramedChannel> peerChannels = new ArrayDeque<>();
  private final Queue<FramedChannel> clientChannels = new ArrayDeque<>();

  void addChannel(FramedChannel channel) {
    (channel.isClient() ? clientChannels : peerChannels).add(channel);
  }

  void flushChannels() {
    flushPeerChannels();
    flushClientChannels();
  }

  void flushClientChannels() {
    flushAll(clientChannels);
  }

  void flushPeerChannels() {
    flushAll(peerChannels);
  }

  private static void flushAll(Queue<FramedChannel> channels) {
    while (!channels.isEmpty()) {
      channels.remove().flushOutput();
    }
  }
}
