package dev.quorate.spring.internal.context;

import dev.quorate.client.TransactionContext;
import org.jspecify.annotations.Nullable;
import org.slf4j.MDC;

/** Binds a global transaction, or none, to the calling thread and to its logging context. */
public final class TransactionScope implements AutoCloseable {
  public static final String LOGGING_KEY = "quorateTransactionId";

  private final @Nullable String outerId = MDC.get(LOGGING_KEY);
  private final TransactionContext.Scope binding;

  private TransactionScope(@Nullable TransactionContext context) {
    binding = context == null ? TransactionContext.join(null) : context.bind();
    setLoggedId(context == null ? null : context.toString());
  }

  public static TransactionScope bindContext(@Nullable TransactionContext context) {
    return new TransactionScope(context);
  }

  public static TransactionScope suspendContext() {
    return new TransactionScope(null);
  }

  @Override
  public void close() {
    binding.close();
    setLoggedId(outerId);
  }

  private static void setLoggedId(@Nullable String id) {
    if (id == null) {
      MDC.remove(LOGGING_KEY);
    } else {
      MDC.put(LOGGING_KEY, id);
    }
  }
}
