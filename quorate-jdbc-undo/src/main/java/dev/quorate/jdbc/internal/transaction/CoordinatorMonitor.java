package dev.quorate.jdbc.internal.transaction;

import dev.quorate.client.ErrorCode;
import dev.quorate.client.QuorateException;
import dev.quorate.client.ReadSet;
import dev.quorate.client.Resource;
import dev.quorate.protocol.Timeouts;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A circuit breaker for the checks of local queries. While it is open, queries send no check, and
 * one probe at a time waits for the resource group. Thread-safe.
 */
final class CoordinatorMonitor {
  private static final Logger LOGGER = LoggerFactory.getLogger(CoordinatorMonitor.class);
  private static final long OUTAGE_NANOS = TimeUnit.MILLISECONDS.toNanos(Timeouts.OUTAGE_MS);

  private final Resource resource;
  private final CompletableFuture<Boolean> acceptance;

  /** Incomplete while the circuit is open. */
  private volatile CompletableFuture<Boolean> recovery = CompletableFuture.completedFuture(true);

  private boolean isProbePending;
  private boolean hasLoggedWarning;
  private volatile long openedNanos;

  /** The circuit is also open until {@code acceptance} of the database completes. */
  CoordinatorMonitor(Resource resource, CompletableFuture<Boolean> acceptance) {
    this.acceptance = acceptance;
    this.resource = resource;
  }

  /** Returns whether {@code failure} of a check means that the group has not answered it. */
  static boolean isUnanswered(Throwable failure) {
    return failure instanceof QuorateException refusal
        && (refusal.getCode() == ErrorCode.UNAVAILABLE
            || refusal.getCode() == ErrorCode.OVERLOADED);
  }

  /** Returns a future that is complete once the group answers, and sends a probe if it is due. */
  CompletableFuture<Boolean> getRecovery() {
    if (!acceptance.isDone()) {
      return acceptance;
    }
    CompletableFuture<Boolean> current = recovery;
    if (!current.isDone()) {
      sendProbe();
    }
    return current;
  }

  /** Returns how much longer the group must be silent before that counts as an outage. */
  long computeOutageDelayNanos() {
    if (recovery.isDone()) {
      return OUTAGE_NANOS;
    }
    sendProbe();
    return Math.max(0, OUTAGE_NANOS - (System.nanoTime() - openedNanos));
  }

  /** Opens the circuit. */
  synchronized void recordUnansweredCheck() {
    if (recovery.isDone()) {
      openedNanos = System.nanoTime();
      recovery = new CompletableFuture<>();
    }
    sendProbe();
  }

  private synchronized void sendProbe() {
    if (recovery.isDone()) {
      return;
    }
    if (!hasLoggedWarning && System.nanoTime() - openedNanos > OUTAGE_NANOS) {
      hasLoggedWarning = true;
      LOGGER.warn(
          "The coordinator of resource {} does not answer; local queries are validated in the database",
          resource.getName());
    }
    if (!isProbePending) {
      isProbePending = true;
      var unused =
          resource
              .checkAsync(List.of(), List.of(new ReadSet(0, List.of())), Duration.ZERO)
              .whenComplete(
                  (result, failure) -> completeProbe(failure == null || !isUnanswered(failure)));
    }
  }

  private synchronized void completeProbe(boolean isAnswered) {
    isProbePending = false;
    if (isAnswered) {
      recovery.complete(true);
      if (hasLoggedWarning) {
        hasLoggedWarning = false;
        LOGGER.info("The coordinator of resource {} answers again", resource.getName());
      }
    }
  }
}
