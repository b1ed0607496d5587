package dev.quorate.client.internal.participant;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/**
 * Runs an action, at most once, on a thread whose blocking request is unanswered after a delay. The
 * request stays outstanding. Handlers do not nest.
 */
public final class SlowReplyHandler implements AutoCloseable {
  private static final ThreadLocal<@Nullable SlowReplyHandler> CURRENT = new ThreadLocal<>();

  private final long delayNanos;
  private final Runnable action;

  private SlowReplyHandler(long delayNanos, Runnable action) {
    this.delayNanos = delayNanos;
    this.action = action;
  }

  /** Applies to the current thread's requests until {@link #close}. */
  public static SlowReplyHandler installHandler(long delayNanos, Runnable action) {
    SlowReplyHandler handler = new SlowReplyHandler(delayNanos, action);
    CURRENT.set(handler);
    return handler;
  }

  /** Like {@link FutureWaits#getResult(CompletableFuture)}, with the thread's handler, if any. */
  public static <T extends @Nullable Object> T awaitReply(CompletableFuture<T> reply)
      throws InterruptedException, ExecutionException {
    SlowReplyHandler handler = CURRENT.get();
    if (handler != null) {
      try {
        return FutureWaits.getResult(reply, handler.delayNanos, TimeUnit.NANOSECONDS);
      } catch (TimeoutException timeout) {
        handler.close();
        handler.action.run();
      }
    }
    return FutureWaits.getResult(reply);
  }

  @Override
  public void close() {
    CURRENT.remove();
  }
}
