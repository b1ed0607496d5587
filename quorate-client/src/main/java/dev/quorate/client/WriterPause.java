package dev.quorate.client;

import java.util.concurrent.CompletableFuture;

/** A request of {@link Resource#pauseWriters}. The caller must close it. */
public interface WriterPause extends AutoCloseable {
  /**
   * Completes with true once the keys have no undecided writer, and new ones are deferred. That
   * lasts until {@link #close}, or for 1 s. False means that no pause was possible in time.
   */
  CompletableFuture<Boolean> getResult();

  /** Withdraws the request, and lets the deferred writers continue. It does not block. */
  @Override
  void close();
}
