package dev.quorate.server.admin;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;

/** Repeats an operator's idempotent step while the cluster elects leaders or catches up. */
final class Retries {
  private static final Duration RETRY_DELAY = Duration.ofMillis(50);

  @FunctionalInterface
  interface Attempt<T> {
    T run() throws IOException;
  }

  private Retries() {}

  /** Returns the first result of {@code attempt}. An {@link AdminException} is not retried. */
  static <T> T retryUntilTimeout(Duration timeout, Attempt<T> attempt) throws IOException {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    while (true) {
      try {
        return attempt.run();
      } catch (AdminException refusal) {
        throw refusal;
      } catch (IOException failure) {
        if (System.nanoTime() - deadlineNanos >= 0) {
          throw new IOException(
              "Timed out after " + timeout.toSeconds() + " s: " + failure.getMessage(), failure);
        }
      }
      try {
        Thread.sleep(RETRY_DELAY);
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        throw new InterruptedIOException("Interrupted while waiting for the cluster");
      }
    }
  }
}
