package dev.quorate.spring.internal.context;

import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ForkJoinWorkerThread;
import org.jspecify.annotations.Nullable;

/**
 * The transactions that an HTTP request has begun, on its own thread or in its tasks. A future does
 * not expose its source, so the request's result may be a stage of any that they have completed.
 */
public final class RequestTransactions {
  private static final ThreadLocal<@Nullable Binding> BINDING =
      new InheritableThreadLocal<>() {
        @Override
        protected @Nullable Binding childValue(@Nullable Binding parent) {
          return parent == null ? null : new Binding(parent.request, true);
        }
      };

  private final Set<EarlyResults> transactions = ConcurrentHashMap.newKeySet();
  private volatile boolean hasHandlerReturned;

  /** Links a thread to a request, which a long-lived thread must not keep in the heap. */
  public static final class Binding {
    private final WeakReference<RequestTransactions> request;

    /** A pool can create a thread during one request, and then use it for others. */
    private final boolean isInherited;

    private Binding(WeakReference<RequestTransactions> request, boolean isInherited) {
      this.request = request;
      this.isInherited = isInherited;
    }
  }

  public static @Nullable Binding getBinding() {
    return BINDING.get();
  }

  /** Returns the calling thread's previous binding, which the caller must restore. */
  public static @Nullable Binding replaceBinding(@Nullable Binding binding) {
    Binding previous = BINDING.get();
    if (binding == null) {
      BINDING.remove();
    } else {
      BINDING.set(binding);
    }
    return previous;
  }

  static @Nullable RequestTransactions findCurrent() {
    Binding binding = BINDING.get();
    if (binding == null) {
      return null;
    }
    RequestTransactions request = binding.request.get();
    return request == null || (binding.isInherited && request.hasHandlerReturned && isPoolThread())
        ? null
        : request;
  }

  private static boolean isPoolThread() {
    return Thread.currentThread() instanceof ForkJoinWorkerThread
        || StackWalker.getInstance()
            .walk(
                frames ->
                    frames.anyMatch(frame -> frame.getClassName().endsWith(".ThreadPoolExecutor")));
  }

  public Binding createBinding() {
    return new Binding(new WeakReference<>(this), false);
  }

  public void recordHandlerReturn() {
    hasHandlerReturned = true;
  }

  void addTransaction(EarlyResults transaction) {
    transactions.add(transaction);
  }

  void removeTransaction(EarlyResults transaction) {
    transactions.remove(transaction);
  }

  /** Returns those of this request's transactions that have completed a future with a value. */
  CompletableFuture<List<DecisionListeners>> findCompleters() {
    CompletableFuture<List<DecisionListeners>> completers =
        CompletableFuture.completedFuture(List.of());
    for (EarlyResults transaction : transactions) {
      completers =
          completers.thenCombine(transaction.findCompleters(), RequestTransactions::concatLists);
    }
    return completers;
  }

  static List<DecisionListeners> concatLists(
      List<DecisionListeners> first, List<DecisionListeners> second) {
    List<DecisionListeners> both = new ArrayList<>(first);
    both.addAll(second);
    return both;
  }
}
