package dev.quorate.jdbc.internal.session;

import java.sql.SQLException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A request for a session on which the caller does not block, because the pool may be empty. */
public final class PendingSession implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(PendingSession.class);

  private final CompletableFuture<Session> result = new CompletableFuture<>();

  public PendingSession(SessionSource sessions, Executor executor) {
    executor.execute(
        () -> {
          try {
            result.complete(sessions.openSession());
          } catch (SQLException | RuntimeException failure) {
            result.completeExceptionally(failure);
          }
        });
  }

  /** Returns null while the pool has not answered. */
  public @Nullable Session pollSession() throws SQLException {
    try {
      return result.isDone() ? result.join() : null;
    } catch (CompletionException failure) {
      if (failure.getCause() instanceof SQLException cause) {
        throw cause;
      }
      throw failure;
    }
  }

  /** Returns the session to its pool, now or as soon as it arrives. */
  @Override
  @SuppressWarnings("FutureReturnValueIgnored") // The callback logs its failure.
  public void close() {
    result.thenAccept(
        session -> {
          try {
            session.close();
          } catch (SQLException failure) {
            LOGGER.debug("Returning a connection failed", failure);
          }
        });
  }
}
