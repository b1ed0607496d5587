package dev.quorate.client;

import dev.quorate.protocol.TransactionIds;
import java.util.concurrent.Callable;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * One service's participation in a global transaction: its id and a rollback-only flag.
 * Asynchronous code passes it explicitly; blocking code binds it to a thread for a {@link Scope}.
 *
 * <p>A caller sends {@link #getHeaderValue} as {@link #TRANSACTION_ID_HEADER}. The callee runs
 * inside {@link #join}, and responds with {@link #ROLLBACK_ONLY_HEADER} if its context is
 * rollback-only by then; the caller passes that on with {@link #markRollbackOnly}.
 */
public final class TransactionContext {
  public static final String TRANSACTION_ID_HEADER = "Quorate-Transaction-Id";

  /** A response header whose presence, with the value {@code true}, reports a failed branch. */
  public static final String ROLLBACK_ONLY_HEADER = "Quorate-Rollback-Only";

  private static final ThreadLocal<Scope> INNERMOST_SCOPE = new ThreadLocal<>();

  private final long transactionId;
  private volatile boolean isRollbackOnly;

  private TransactionContext(long transactionId) {
    this.transactionId = transactionId;
  }

  /** Creates a context that is bound to no thread. */
  public static TransactionContext forTransaction(long transactionId) {
    return new TransactionContext(transactionId);
  }

  /**
   * Binds the transaction that {@code headerValue} names to the calling thread. A null value binds
   * no transaction and hides any outer one.
   *
   * @throws IllegalArgumentException if {@code headerValue} is not a transaction id
   */
  public static Scope join(@Nullable String headerValue) {
    return new Scope(
        headerValue == null ? null : forTransaction(TransactionIds.parse(headerValue)));
  }

  /** Returns the context bound to the calling thread, or null outside a global transaction. */
  public static @Nullable TransactionContext getCurrent() {
    Scope scope = findOpenScope();
    return scope == null ? null : scope.context;
  }

  /** Returns a task that runs {@code task} in the context that is current now, or in none. */
  public static Runnable wrap(Runnable task) {
    TransactionContext context = getCurrent();
    return () -> {
      try (Scope ignored = new Scope(context)) {
        task.run();
      }
    };
  }

  /** Like {@link #wrap(Runnable)}. */
  public static <T extends @Nullable Object> Callable<T> wrapCallable(Callable<T> task) {
    TransactionContext context = getCurrent();
    return () -> {
      try (Scope ignored = new Scope(context)) {
        return task.call();
      }
    };
  }

  /** Returns an executor that runs each task in the context of the thread that submits it. */
  public static Executor wrapExecutor(Executor executor) {
    return task -> executor.execute(wrap(task));
  }

  /** Binds this context to the calling thread until the scope is closed. */
  public Scope bind() {
    return new Scope(this);
  }

  public long getTransactionId() {
    return transactionId;
  }

  public String getHeaderValue() {
    return TransactionIds.format(transactionId);
  }

  /** Makes the initiator's commit roll back, once the flag has reached the initiator's context. */
  public void markRollbackOnly() {
    isRollbackOnly = true;
  }

  public boolean isRollbackOnly() {
    return isRollbackOnly;
  }

  @Override
  public String toString() {
    return getHeaderValue();
  }

  private static @Nullable Scope findOpenScope() {
    Scope scope = INNERMOST_SCOPE.get();
    while (scope != null && scope.isClosed) {
      scope = scope.outerScope;
    }
    return scope;
  }

  /** A binding to one thread. Any thread may close it, and closing it again has no effect. */
  public static final class Scope implements AutoCloseable {
    private final Thread owner = Thread.currentThread();
    private final @Nullable Scope outerScope = findOpenScope();
    private final @Nullable TransactionContext context;
    private volatile boolean isClosed;

    private Scope(@Nullable TransactionContext context) {
      this.context = context;
      INNERMOST_SCOPE.set(this);
    }

    /** Returns whether this scope has a transaction and it is rollback-only. */
    public boolean isRollbackOnly() {
      return context != null && context.isRollbackOnly;
    }

    /** Ends this binding. On the bound thread it also ends inner bindings that were left open. */
    @Override
    public void close() {
      if (!isClosed && Thread.currentThread().equals(owner)) {
        for (Scope inner = INNERMOST_SCOPE.get();
            inner != null && !inner.equals(this);
            inner = inner.outerScope) {
          inner.isClosed = true;
        }
        if (outerScope == null) {
          INNERMOST_SCOPE.remove();
        } else {
          INNERMOST_SCOPE.set(outerScope);
        }
      }
      isClosed = true;
    }
  }
}
