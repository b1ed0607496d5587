package dev.quorate.client.internal.core;

import dev.quorate.client.QuorateException;

/** Work that any thread hands to the {@link Dispatcher}. */
@FunctionalInterface
interface Task {
  /** Runs on the event loop. */
  void start(Dispatcher dispatcher, long nowNanos);

  /** Reports that the task will not complete. After the client closed, any thread calls it. */
  default void handleFailure(QuorateException failure) {}
}
