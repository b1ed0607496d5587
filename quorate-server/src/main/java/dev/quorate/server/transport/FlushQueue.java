package dev.quorate.server.transport;

import java.util.ArrayDeque;
import java.util.Queue;

/**
 * The channels of one event loop that have output. Every client waits for several exchanges between
 * peers, so a turn writes all peers first and then only some of the clients. That keeps the turns
 * of a busy loop short, and lets the replies to one client share a packet. See journal/pacing.md.
 */
final class FlushQueue {
  private static final int MIN_CLIENTS_PER_TURN = 8;

  /** Bounds the wait of a client to about this many turns, however many clients there are. */
  private static final int TURNS_PER_CLIENT = 4;

  private final Queue<FramedChannel> peerChannels = new ArrayDeque<>();
  private final Queue<FramedChannel> clientChannels = new ArrayDeque<>();

  void addChannel(FramedChannel channel) {
    (channel.isClient() ? clientChannels : peerChannels).add(channel);
  }

  /** Writes this turn's channels, and returns whether any remain. */
  boolean flushChannels() {
    flushPeerChannels();
    flushOldest(
        clientChannels, Math.max(MIN_CLIENTS_PER_TURN, clientChannels.size() / TURNS_PER_CLIENT));
    return !peerChannels.isEmpty() || !clientChannels.isEmpty();
  }

  void flushPeerChannels() {
    flushOldest(peerChannels, peerChannels.size());
  }

  void flushAllChannels() {
    flushOldest(peerChannels, peerChannels.size());
    flushOldest(clientChannels, clientChannels.size());
  }

  private static void flushOldest(Queue<FramedChannel> channels, int maxCount) {
    for (int count = 0; count < maxCount && !channels.isEmpty(); count++) {
      channels.remove().flushOutput();
    }
  }
}
