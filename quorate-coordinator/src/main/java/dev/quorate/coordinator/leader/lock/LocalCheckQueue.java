package dev.quorate.coordinator.leader.lock;

import dev.quorate.coordinator.leader.session.ClientSession;
import dev.quorate.protocol.Timeouts;
import dev.quorate.protocol.wire.CheckLocksRequest;
import java.util.ArrayDeque;
import java.util.function.BiConsumer;

/**
 * Serves the checks of local queries after the requests of admitted transactions, while requests
 * queue for the event loop. A client whose check is late validates its queries in the database
 * instead, which sheds that load.
 */
final class LocalCheckQueue {
  /** A frame that waited this long shows congestion, which is then assumed to last as long. */
  private static final long CONGESTION_DELAY_MS = 10;

  private static final int MAX_CHECKS_PER_CONGESTED_TURN = 16;
  private static final int MAX_CHECKS_PER_TURN = 1_024;

  /** Beyond either limit, the oldest checks are served regardless of congestion. */
  private static final long MAX_DELAY_MS = Timeouts.SILENCE_MS;

  private static final long MAX_QUEUED_BYTES = 4 << 20;

  private static final long OBJECT_BYTES = 64;

  private record QueuedCheck(
      ClientSession session, CheckLocksRequest message, long deadlineMs, long sizeBytes) {}

  private final BiConsumer<ClientSession, CheckLocksRequest> handler;
  private final ArrayDeque<QueuedCheck> checks = new ArrayDeque<>();
  private long queuedBytes;
  private long congestionEndMs = Long.MIN_VALUE;

  LocalCheckQueue(BiConsumer<ClientSession, CheckLocksRequest> handler) {
    this.handler = handler;
  }

  /** Passes {@code message} to the handler, now or in a later {@link #serveChecks}. */
  void addCheck(ClientSession session, CheckLocksRequest message, long nowMs) {
    if (session.getQueueDelayMs() >= CONGESTION_DELAY_MS) {
      congestionEndMs = nowMs + CONGESTION_DELAY_MS;
    }
    if (!isLocalQuery(message) || (nowMs >= congestionEndMs && checks.isEmpty())) {
      handler.accept(session, message);
      return;
    }
    long sizeBytes = estimateSizeBytes(message);
    checks.add(new QueuedCheck(session, message, nowMs + MAX_DELAY_MS, sizeBytes));
    queuedBytes += sizeBytes;
    // Otherwise the client would hold back its next frame for the reply.
    session.reportWait(message.getRequestId());
    while (queuedBytes > MAX_QUEUED_BYTES) {
      serveOldestCheck();
    }
  }

  /** Follows the other requests of a turn. */
  void serveChecks(long nowMs) {
    int maxCount = nowMs < congestionEndMs ? MAX_CHECKS_PER_CONGESTED_TURN : MAX_CHECKS_PER_TURN;
    for (int count = 0;
        !checks.isEmpty() && (count < maxCount || checks.element().deadlineMs <= nowMs);
        count++) {
      serveOldestCheck();
    }
  }

  private void serveOldestCheck() {
    QueuedCheck check = checks.remove();
    queuedBytes -= check.sizeBytes;
    if (!check.session.isClosed()) {
      handler.accept(check.session, check.message);
    }
  }

  /** The check of a local write has keys. It is not delayed, because it holds database locks. */
  private static boolean isLocalQuery(CheckLocksRequest message) {
    return message.getTransactionId() == 0
        && message.getPauseId() == 0
        && message.getKeysCount() == 0
        && message.getReservationKeysCount() == 0
        && message.getReadsCount() > 0;
  }

  private static long estimateSizeBytes(CheckLocksRequest message) {
    long objectCount = 2;
    for (int index = 0; index < message.getReadsCount(); index++) {
      objectCount += 2 + message.getReads(index).getLockKeysCount();
    }
    return message.getSerializedSize() + objectCount * OBJECT_BYTES;
  }
}
