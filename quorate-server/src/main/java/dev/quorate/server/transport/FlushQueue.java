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

  private static final int ROUND_TRIPS_PER_PEER_WRITE = 3;
  private static final int ROUND_TRIPS_PER_CLIENT_WRITE = 4;
  private static final long MAX_ROUND_TRIP_NANOS = 1_500_000;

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

  /**
   * Replaces {@link #flushChannels} between machines, where packets are the limit: it leaves a few
   * round trips between the writes of each channel whose output is not urgent. Returns whether any
   * channels remain. See journal/network-batching.md.
   */
  boolean flushDueChannels(long roundTripNanos, long nowNanos) {
    long cappedNanos = Math.min(roundTripNanos, MAX_ROUND_TRIP_NANOS);
    flushDue(peerChannels, ROUND_TRIPS_PER_PEER_WRITE * cappedNanos, nowNanos);
    flushDue(clientChannels, ROUND_TRIPS_PER_CLIENT_WRITE * cappedNanos, nowNanos);
    return !peerChannels.isEmpty() || !clientChannels.isEmpty();
  }

  private static void flushDue(Queue<FramedChannel> channels, long intervalNanos, long nowNanos) {
    for (int count = channels.size(); count > 0; count--) {
      FramedChannel channel = channels.remove();
      if (!channel.flushOutputIfDue(intervalNanos, nowNanos)) {
        channels.add(channel);
      }
    }
  }

  private static void flushOldest(Queue<FramedChannel> channels, int maxCount) {
    for (int count = 0; count < maxCount && !channels.isEmpty(); count++) {
      channels.remove().flushOutput();
    }
  }
}
