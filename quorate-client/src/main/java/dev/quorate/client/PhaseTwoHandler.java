package dev.quorate.client;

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
}
