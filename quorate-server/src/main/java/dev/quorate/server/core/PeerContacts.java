package dev.quorate.server.core;

import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * How long a node has not heard from each peer. Gossip visits one peer per round, so each peer is
 * heard once in a cycle of rounds. Time is counted in this node's own rounds, and so excludes its
 * pauses. It is thread-safe.
 */
final class PeerContacts {
  /** The cycles without a message after which a peer is absent. */
  private static final int ABSENCE_CYCLE_COUNT = 2;

  private final Map<Integer, Contact> contactsByNodeId = new HashMap<>();
  private long absenceMs;

  private static final class Contact {
    long silenceMs;

    /** The time since the first message after the last absence, or -1 during an absence. */
    long presenceMs = -1;
  }

  synchronized void recordMessage(int peerId) {
    if (contactsByNodeId.get(peerId) instanceof Contact contact) {
      contact.silenceMs = 0;
      contact.presenceMs = Math.max(contact.presenceMs, 0);
    }
  }

  synchronized void recordRound(List<Integer> peerIds, int intervalMs) {
    absenceMs = (long) ABSENCE_CYCLE_COUNT * intervalMs * (peerIds.size() + 1);
    contactsByNodeId.keySet().retainAll(peerIds);
    for (int peerId : peerIds) {
      Contact contact = contactsByNodeId.computeIfAbsent(peerId, _ -> new Contact());
      contact.silenceMs += intervalMs;
      boolean isAbsent = contact.presenceMs < 0 || contact.silenceMs >= absenceMs;
      contact.presenceMs = isAbsent ? -1 : contact.presenceMs + intervalMs;
    }
  }

  /** Returns whether the peer is absent, and has been silent for {@code durationMs}. */
  synchronized boolean isSilent(int peerId, long durationMs) {
    return contactsByNodeId.get(peerId) instanceof Contact contact
        && contact.silenceMs >= Math.max(durationMs, absenceMs);
  }

  /** Returns whether the peer has not been absent for {@code durationMs}. */
  synchronized boolean isPresent(int peerId, long durationMs) {
    return contactsByNodeId.get(peerId) instanceof Contact contact
        && contact.presenceMs >= durationMs;
  }
}
