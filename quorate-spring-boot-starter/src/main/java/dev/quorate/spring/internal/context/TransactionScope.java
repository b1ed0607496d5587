package dev.quorate.spring.internal.context;

import dev.quorate.client.TransactionContext;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.MDC;

/** Binds a global transaction, or none, to the calling thread and to its logging context. */
public final class TransactionScope implements AutoCloseable {
  public static final String LOGGING_KEY = "quorateTransactionId";

  private final @Nullable String outerId = MDC.get(LOGGING_KEY);
  private final TransactionContext.Scope binding;

  private TransactionScope(TransactionContext.Scope binding) {
    this.binding = binding;
    setLoggedId(formatId(TransactionContext.getCurrent()));
  }

  /** Follows a request that may have given the calling thread's transaction its id. */
  public static void refreshLoggedId() {
    if (MDC.get(LOGGING_KEY) == null) {
      String id = formatId(TransactionContext.getCurrent());
      if (id != null) {
        setLoggedId(id);
      }
    }
  }

  public static TransactionScope bindContext(TransactionContext context) {
    return new TransactionScope(context.bind());
  }

  /** Like {@link #bindContext} around {@code action}; see {@link TransactionContext#callBound}. */
  public static <T extends @Nullable Object, E extends Throwable> T callBound(
      TransactionContext context, TransactionContext.LocalCallable<T, E> action) throws E {
    String outerId = MDC.get(LOGGING_KEY);
    setLoggedId(formatId(context));
    try {
      return context.callBound(action);
    } finally {
      restoreLoggedId(outerId);
    }
  }

  /** {@code binding} is from {@link TransactionContext#captureBinding}. */
  public static TransactionScope restoreBinding(Supplier<TransactionContext.Scope> binding) {
    return new TransactionScope(binding.get());
  }

  /** Like {@link TransactionContext#suspendTransaction}, so it permits local writes. */
  public static TransactionScope suspendContext() {
    return new TransactionScope(TransactionContext.suspendTransaction());
  }

  @Override
  public void close() {
    binding.close();
    restoreLoggedId(outerId);
  }

  private static void restoreLoggedId(@Nullable String outerId) {
    setLoggedId(outerId != null ? outerId : formatId(TransactionContext.getCurrent()));
  }

  private static @Nullable String formatId(@Nullable TransactionContext context) {
    return context != null && context.hasId() ? context.toString() : null;
  }

  private static void setLoggedId(@Nullable String id) {
    if (id == null) {
      MDC.remove(LOGGING_KEY);
    } else {
      MDC.put(LOGGING_KEY, id);
    }
  }
}
