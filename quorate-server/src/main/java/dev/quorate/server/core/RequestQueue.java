package dev.quorate.server.core;

import dev.quorate.protocol.wire.RequestBatch;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;

/**
 * The client frames that one loop has read and not yet served. Serving them apart from reading lets
 * Raft messages overtake them, bounds a turn, and makes their wait measurable.
 */
final class RequestQueue {
  private static final int MAX_QUEUED_BYTES = 4 << 20;

  @SuppressWarnings("ArrayRecordComponent") // Nobody modifies or compares frames.
  private record QueuedFrame(ClientSession session, byte[] frame, long arrivalMs) {
    /** Includes the objects, so that tiny frames are bounded too. */
    int getSizeBytes() {
      return frame.length + 6 * Long.BYTES;
    }
  }

  private final LoopRuntime runtime;
  private final TickDelayGauge tickDelay;
  private final Queue<QueuedFrame> frames = new ArrayDeque<>();
  private final List<ClientSession> pausedSessions = new ArrayList<>();
  private long queuedBytes;
  private long previousTurnMs;

  RequestQueue(LoopRuntime runtime, TickDelayGauge tickDelay) {
    this.tickDelay = tickDelay;
    this.runtime = runtime;
  }

  /** Queues {@code frame}. If it does not fit, older ones are served and its session is paused. */
  void addFrame(ClientSession session, byte[] frame) {
    QueuedFrame queued = new QueuedFrame(session, frame, runtime.getMonotonicTimeMs());
    frames.add(queued);
    queuedBytes += queued.getSizeBytes();
    if (queuedBytes > MAX_QUEUED_BYTES) {
      session.setReadingPaused(true);
      pausedSessions.add(session);
    }
    while (queuedBytes > MAX_QUEUED_BYTES) {
      serveOldestFrame(queued.arrivalMs());
    }
  }

  /** Serves frames for about {@code budgetMs}, and returns whether any remain. */
  boolean serveFrames(int budgetMs) {
    long startMs = runtime.getMonotonicTimeMs();
    for (long nowMs = startMs;
        !frames.isEmpty() && nowMs - startMs < budgetMs;
        nowMs = runtime.getMonotonicTimeMs()) {
      serveOldestFrame(nowMs);
    }
    if (queuedBytes < MAX_QUEUED_BYTES / 2) {
      pausedSessions.forEach(session -> session.setReadingPaused(false));
      pausedSessions.clear();
    }
    return !frames.isEmpty();
  }

  /** Records how long the loop did not read its sockets, which is part of the next frames' wait. */
  void recordTurnDuration(long durationMs) {
    previousTurnMs = durationMs;
  }

  void extendTurnDuration(long durationMs) {
    previousTurnMs += durationMs;
  }

  void recordRequests(RequestBatch batch) {
    runtime.recordAwaitedRequests(
        batch.getBeginsCount()
            + batch.getAcquiresCount()
            + batch.getDecidesCount()
            + batch.getLockChecksCount());
  }

  private void serveOldestFrame(long nowMs) {
    QueuedFrame queued = frames.remove();
    queuedBytes -= queued.getSizeBytes();
    long delayMs =
        Math.max(previousTurnMs + nowMs - queued.arrivalMs(), tickDelay.getDelayMs(nowMs));
    queued.session().serveFrame(queued.frame(), delayMs);
  }
}
