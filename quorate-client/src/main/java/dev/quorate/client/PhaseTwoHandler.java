package dev.quorate.client;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;

/** Applies a resource's phase-two orders. */
@FunctionalInterface
public interface PhaseTwoHandler {
  /**
   * Starts to apply {@code batch}. It is called on the event loop and must not block; the result
   * may complete on any thread, and no further batch arrives before it does. An exception fails the
   * whole batch. Orders can be delivered again, also to another instance at the same time.
   */
  CompletionStage<PhaseTwoReport> applyBatch(PhaseTwoBatch batch);

  /**
   * Completes with true once the resource shows the writes of the committed {@code transactionId},
   * or with false after {@code timeout}. It is called on the event loop and must not block. Only a
   * resource that hides writes until phase two overrides it.
   */
  default CompletionStage<Boolean> awaitVisibility(long transactionId, Duration timeout) {
    return CompletableFuture.completedFuture(true);
  }
}
