package dev.quorate.jdbc.internal.transaction;

import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Gives a request {@link ThreadQueries} of its own. A server's thread has run unrelated requests
 * before, whose reads this one can neither have used nor repeat.
 */
public final class RequestQueries implements AutoCloseable {
  private static final ThreadLocal<@Nullable RequestQueries> CURRENT = new ThreadLocal<>();

  private final @Nullable RequestQueries outerRequest = CURRENT.get();
  private final Map<QueryConfirmer, ThreadQueries> queriesByDatabase = new HashMap<>();

  private RequestQueries() {}

  /** Binds a request, including its filters, to the calling thread, which must close the result. */
  public static RequestQueries beginRequest() {
    RequestQueries request = new RequestQueries();
    CURRENT.set(request);
    return request;
  }

  /** Returns null outside a request. */
  static @Nullable ThreadQueries findQueries(QueryConfirmer confirmer) {
    RequestQueries request = CURRENT.get();
    return request == null
        ? null
        : request.queriesByDatabase.computeIfAbsent(confirmer, ThreadQueries::new);
  }

  @Override
  public void close() {
    CURRENT.set(outerRequest);
  }
}
