package dev.quorate.coordinator.leader.session;

import dev.quorate.coordinator.ClientConnection;
import dev.quorate.coordinator.GroupRuntime;
import dev.quorate.protocol.Batching;
import dev.quorate.protocol.wire.LogPosition;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** The sessions of one leader, and which of them have replies to send. */
public final class ClientSessions {
  /** How long a reply that nobody waits for may wait for a frame to share. */
  private static final long MAX_DEFERRAL_MS = 25;

  private final IdentityHashMap<ClientConnection, ClientSession> sessions = new IdentityHashMap<>();
  private final List<ClientSession> ready = new ArrayList<>();
  private final ArrayDeque<Deferral> deferrals = new ArrayDeque<>();
  private final ArrayDeque<BatchTimeout> batchTimeouts = new ArrayDeque<>();
  private final GroupRuntime runtime;
  private final LongSupplier clockMs;
  private final long term;
  private long appliedIndex;

  private record Deferral(ClientSession session, long dueMs) {}

  private record BatchTimeout(ClientSession session, AwaitedReplies awaited, long dueMs) {}

  public ClientSessions(GroupRuntime runtime, LongSupplier clockMs, long term, long appliedIndex) {
    this.runtime = runtime;
    this.clockMs = clockMs;
    this.term = term;
    this.appliedIndex = appliedIndex;
  }

  public ClientSession getOrCreate(ClientConnection connection) {
    ClientSession session = sessions.get(connection);
    if (session == null) {
      session = new ClientSession(connection, this);
      sessions.put(connection, session);
    }
    return session;
  }

  public @Nullable ClientSession remove(ClientConnection connection) {
    return sessions.remove(connection);
  }

  public void setAppliedIndex(long appliedIndex) {
    this.appliedIndex = appliedIndex;
  }

  LogPosition getPosition() {
    return LogPosition.newBuilder().setTerm(term).setIndex(appliedIndex).build();
  }

  int getRoundTripUs() {
    return runtime.getRoundTripUs();
  }

  /**
   * A healthy request takes two round trips, so one that is three times as slow does not hold the
   * others.
   */
  void scheduleBatchTimeout(ClientSession session, AwaitedReplies awaited) {
    long timeoutMs =
        TimeUnit.NANOSECONDS.toMillis(2 * Batching.computeFrameIntervalNanos(getRoundTripUs()));
    batchTimeouts.add(new BatchTimeout(session, awaited, clockMs.getAsLong() + timeoutMs));
  }

  void scheduleSend(ClientSession session) {
    ready.add(session);
  }

  void scheduleDeferredSend(ClientSession session) {
    deferrals.add(new Deferral(session, clockMs.getAsLong() + MAX_DEFERRAL_MS));
  }

  /** Sends one frame to each session that is due. */
  public void flush() {
    while (!deferrals.isEmpty() && deferrals.element().dueMs() <= clockMs.getAsLong()) {
      deferrals.remove().session().endDeferral();
    }
    while (!batchTimeouts.isEmpty() && batchTimeouts.element().dueMs() <= clockMs.getAsLong()) {
      BatchTimeout timeout = batchTimeouts.remove();
      timeout.session().endRequestBatch(timeout.awaited());
    }
    if (!ready.isEmpty()) {
      LogPosition position = getPosition();
      for (ClientSession session : ready) {
        session.flush(position);
      }
      ready.clear();
    }
  }
}
