package dev.quorate.spring.internal.context;

import dev.quorate.client.TransactionContext;
import dev.quorate.client.internal.participant.BoundTask;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.MDC;

/** Binds a global transaction, or none, to the calling thread and to its logging context. */
public final class TransactionScope implements AutoCloseable {
  public static final String LOGGING_KEY = "quorateTransactionId";

  /** The context of the innermost open scope. Only a scope removes the id that it has logged. */
  private static final ThreadLocal<@Nullable TransactionContext> LOGGED_CONTEXT =
      new ThreadLocal<>();

  private final @Nullable TransactionContext outerContext = LOGGED_CONTEXT.get();
  private final @Nullable String outerId = MDC.get(LOGGING_KEY);
  private final TransactionContext.@Nullable Scope binding;

  private TransactionScope(TransactionContext.@Nullable Scope binding) {
    this.binding = binding;
    setLoggedContext(TransactionContext.getCurrent(), null);
  }

  /** Follows a request that may have given the calling thread's transaction its id. */
  public static void refreshLoggedId() {
    if (MDC.get(LOGGING_KEY) == null) {
      String id = formatId(LOGGED_CONTEXT.get());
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
    TransactionContext outerContext = LOGGED_CONTEXT.get();
    setLoggedContext(context, null);
    try {
      return context.callBound(action);
    } finally {
      setLoggedContext(outerContext, outerId);
    }
  }

  /** {@code binding} is from {@link TransactionContext#captureBinding}. */
  public static TransactionScope restoreBinding(Supplier<TransactionContext.Scope> binding) {
    return new TransactionScope(binding.get());
  }

  /** Runs {@code action} as {@code task}, with its transaction in the logging context. */
  public static <T extends @Nullable Object, E extends Throwable> T callTask(
      BoundTask task, TransactionContext.LocalCallable<T, E> action) throws E {
    return task.<T, E>callBound(
        () -> {
          try (TransactionScope ignored = new TransactionScope(null)) {
            return action.call();
          }
        });
  }

  /** Like {@link TransactionContext#suspendTransaction}, so it permits local writes. */
  public static TransactionScope suspendContext() {
    return new TransactionScope(TransactionContext.suspendTransaction());
  }

  @Override
  public void close() {
    if (binding != null) {
      binding.close();
    }
    setLoggedContext(outerContext, outerId);
  }

  /** Logs {@code id}, or if it is null, the id of {@code context}. */
  private static void setLoggedContext(@Nullable TransactionContext context, @Nullable String id) {
    LOGGED_CONTEXT.set(context);
    setLoggedId(id != null ? id : formatId(context));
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
