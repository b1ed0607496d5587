package dev.quorate.client.internal.netty;

import dev.quorate.protocol.Timeouts;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Limits the TLS handshakes that the clients of a runtime run with one node at a time. Thousands at
 * once would share the processors, and all time out. Thread-safe. See
 * journal/decisions/runtime/reconnection.md.
 */
final class HandshakeGate {
  static final int MAX_RUNNING_COUNT = 32;

  /** A handshake that has stalled for this long no longer counts toward the limit. */
  private static final long PERMIT_NANOS = TimeUnit.MILLISECONDS.toNanos(Timeouts.OUTAGE_MS);

  private static final long PROGRESS_NANOS = TimeUnit.MILLISECONDS.toNanos(Timeouts.FAILOVER_MS);

  private final LongSupplier nanoClock;
  private final Set<Handshake> running = new LinkedHashSet<>();
  private final Set<Handshake> waiting = new LinkedHashSet<>();

  /** The last success, or the start of the current burst. */
  private long progressNanos;

  /** One connection, from its request until its Welcome or its end. */
  final class Handshake {
    private final Runnable starter;
    private long startNanos;

    private Handshake(Runnable starter) {
      this.starter = starter;
    }

    /** Frees the permit, or leaves the queue. */
    void endHandshake(boolean hasSucceeded) {
      synchronized (HandshakeGate.this) {
        waiting.remove(this);
        running.remove(this);
        if (hasSucceeded) {
          progressNanos = nanoClock.getAsLong();
        }
      }
      startDueHandshakes();
    }

    /** Returns whether this is unfinished only because the node works through a queue. */
    boolean isDelayedByOthers() {
      startDueHandshakes();
      synchronized (HandshakeGate.this) {
        return !waiting.isEmpty()
            && nanoClock.getAsLong() - progressNanos < PROGRESS_NANOS
            && (waiting.contains(this) || running.contains(this));
      }
    }
  }

  HandshakeGate(LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
  }

  /** Runs {@code starter}, which must not block, now or on the thread that frees a permit. */
  Handshake requestHandshake(Runnable starter) {
    Handshake handshake = new Handshake(starter);
    synchronized (this) {
      if (running.isEmpty() && waiting.isEmpty()) {
        progressNanos = nanoClock.getAsLong();
      }
      waiting.add(handshake);
    }
    startDueHandshakes();
    return handshake;
  }

  private void startDueHandshakes() {
    takeDueHandshakes().forEach(handshake -> handshake.starter.run());
  }

  private synchronized List<Handshake> takeDueHandshakes() {
    long nowNanos = nanoClock.getAsLong();
    for (Iterator<Handshake> oldest = running.iterator();
        oldest.hasNext() && nowNanos - oldest.next().startNanos >= PERMIT_NANOS; ) {
      oldest.remove();
    }
    List<Handshake> due = new ArrayList<>(0);
    for (Iterator<Handshake> queue = waiting.iterator();
        queue.hasNext() && running.size() < MAX_RUNNING_COUNT; ) {
      Handshake next = queue.next();
      queue.remove();
      next.startNanos = nowNanos;
      running.add(next);
      due.add(next);
    }
    return due;
  }
}
