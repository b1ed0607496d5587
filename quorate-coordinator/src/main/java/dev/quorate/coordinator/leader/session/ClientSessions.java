package dev.quorate.coordinator.leader.session;

import dev.quorate.coordinator.ClientConnection;
import dev.quorate.protocol.Timeouts;
import dev.quorate.protocol.wire.LogPosition;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** The sessions of one leader, and which of them have replies to send. */
public final class ClientSessions {

  private final IdentityHashMap<ClientConnection, ClientSession> sessions = new IdentityHashMap<>();
  private final List<ClientSession> ready = new ArrayList<>();
  private final ArrayDeque<BatchTimeout> batchTimeouts = new ArrayDeque<>();
  private final Iterable<Long> urgentTransactionIds;
  private final LongSupplier clockMs;
  private final IntSupplier clusterFormatVersion;
  private final IntSupplier batchLevel;
  private final PositionSigner signer;
  private long appliedIndex;
  private int slowLogLatencyMs;

  private record BatchTimeout(ClientSession session, AwaitedReplies awaited, long dueMs) {}

  /** {@code urgentTransactionIds} is a live view, which every frame carries. */
  public ClientSessions(
      Iterable<Long> urgentTransactionIds,
      LongSupplier clockMs,
      IntSupplier clusterFormatVersion,
      IntSupplier batchLevel,
      PositionSigner signer,
      long appliedIndex) {
    this.urgentTransactionIds = urgentTransactionIds;
    this.clockMs = clockMs;
    this.clusterFormatVersion = clusterFormatVersion;
    this.batchLevel = batchLevel;
    this.signer = signer;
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

  public void setSlowLogLatencyMs(long latencyMs) {
    slowLogLatencyMs = (int) Math.min(latencyMs, Timeouts.FAILOVER_MS);
  }

  int getClusterFormatVersion() {
    return clusterFormatVersion.getAsInt();
  }

  int getBatchLevel() {
    return batchLevel.getAsInt();
  }

  int getSlowLogLatencyMs() {
    return slowLogLatencyMs;
  }

  public void setAppliedIndex(long appliedIndex) {
    this.appliedIndex = appliedIndex;
  }

  LogPosition getPosition() {
    return signer.createPosition(appliedIndex);
  }

  Iterable<Long> getUrgentTransactionIds() {
    return urgentTransactionIds;
  }

  /** Bounds how long one slow request holds back the other replies of its batch. */
  void scheduleBatchTimeout(ClientSession session, AwaitedReplies awaited, long timeoutMs) {
    batchTimeouts.add(new BatchTimeout(session, awaited, clockMs.getAsLong() + timeoutMs));
  }

  void scheduleSend(ClientSession session) {
    ready.add(session);
  }

  /** Sends one frame to each session that is due. */
  public void flush() {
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
