package dev.quorate.jdbc.internal.transaction;

import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Makes the connections that a thread uses for one request share a {@link ReadScope}. */
public final class RequestReads implements AutoCloseable {
  private static final ThreadLocal<@Nullable RequestReads> CURRENT = new ThreadLocal<>();

  private final @Nullable RequestReads outerRequest = CURRENT.get();
  private final Map<QueryConfirmer, ReadScope> scopesByDatabase = new HashMap<>();

  private RequestReads() {}

  /** Binds a request to the calling thread, which must close the result. */
  public static RequestReads beginRequest() {
    RequestReads request = new RequestReads();
    CURRENT.set(request);
    return request;
  }

  static @Nullable ReadScope findScope(QueryConfirmer confirmer) {
    RequestReads request = CURRENT.get();
    return request == null
        ? null
        : request.scopesByDatabase.computeIfAbsent(confirmer, absent -> new ReadScope(confirmer));
  }

  @Override
  public void close() {
    CURRENT.set(outerRequest);
  }
}
