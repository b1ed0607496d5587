package dev.quorate.spring.http;

import dev.quorate.client.TransactionContext;
import dev.quorate.client.internal.participant.PendingWork;
import dev.quorate.client.internal.participant.TimeoutProbe;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;
import org.reactivestreams.Publisher;
import org.reactivestreams.Subscription;
import reactor.core.CoreSubscriber;
import reactor.core.Fuseable;
import reactor.core.publisher.Mono;
import reactor.core.publisher.Operators;
import reactor.util.context.Context;
import reactor.util.context.ContextView;

/**
 * The tasks and calls upstream of one point of a Reactor chain. Their results are lost if that
 * point gets an error signal, or is cancelled while it waits for a value. The points are the
 * subscriber, each {@code subscribeOn} and {@code publishOn}, and both sides of each {@code
 * timeout}. It is thread-safe.
 */
final class ChainWork {
  private final TransactionContext transaction;
  private final @Nullable ChainWork downstream;

  /** The task that has subscribed. It handles the error, so its own result is not lost. */
  private final @Nullable PendingWork subscribingTask;

  private final Set<PendingWork> upstreamWork = ConcurrentHashMap.newKeySet();
  private volatile boolean hasFailed;
  private volatile boolean isCancelled;

  /** Only the subscriber of {@code toFuture} has one. */
  private volatile @Nullable TimeoutProbe probe;

  private ChainWork(TransactionContext transaction, @Nullable ChainWork downstream) {
    this.transaction = transaction;
    this.downstream = downstream;
    subscribingTask = transaction.findRunningTask();
  }

  static Optional<ChainWork> findChain(ContextView view) {
    return view.getOrEmpty(ChainWork.class);
  }

  /**
   * Observes the final {@code subscriber} of a chain, if the calling thread has a transaction.
   *
   * @param future the result of {@code toFuture}, which {@code subscriber} completes
   * @param isIterator whether {@code subscriber} has no timeout, and cancels only if its consumer
   *     needs no further value
   */
  static CoreSubscriber<? super Object> observeChain(
      Publisher<?> operator,
      CoreSubscriber<? super Object> subscriber,
      @Nullable Future<?> future,
      boolean isIterator) {
    TransactionContext transaction = TransactionContext.getCurrent();
    return transaction == null
        ? subscriber
        : new SignalObserver(
            new ChainWork(transaction, null),
            subscriber,
            /* expectsAllValues= */ !isIterator && !(operator instanceof Mono),
            future instanceof CompletableFuture<?> result ? result : null);
  }

  /** Runs when {@code subscriber} subscribes to {@code operator}, on a scheduler's task too. */
  static CoreSubscriber<? super Object> observeOperator(
      Publisher<?> operator, CoreSubscriber<? super Object> subscriber) {
    ChainWork chain = findChain(subscriber.currentContext()).orElse(null);
    if (chain == null) {
      return subscriber;
    }
    chain.addRunningTask();
    // The operators' classes are not public.
    String className = operator.getClass().getName();
    boolean precedesTimeout = subscriber.getClass().getName().endsWith("$TimeoutMainSubscriber");
    return precedesTimeout
            || className.endsWith("Timeout")
            || className.contains("SubscribeOn")
            || className.endsWith("PublishOn")
        ? new SignalObserver(
            new ChainWork(chain.transaction, chain),
            subscriber,
            /* expectsAllValues= */ precedesTimeout && !(operator instanceof Mono),
            null)
        : subscriber;
  }

  void addWork(PendingWork work) {
    for (ChainWork chain = this; chain != null; chain = chain.downstream) {
      if (work.equals(chain.subscribingTask) || !chain.upstreamWork.add(work)) {
        continue;
      }
      TimeoutProbe chainProbe = chain.probe;
      if (chainProbe != null) {
        work.setProbe(chainProbe);
      }
      if (chain.hasFailed) {
        work.recordFailure();
      }
    }
  }

  private void addRunningTask() {
    PendingWork task = transaction.findRunningTask();
    if (task != null) {
      addWork(task);
    }
  }

  private void recordFailure() {
    hasFailed = true;
    upstreamWork.forEach(PendingWork::recordFailure);
  }

  /** Returns false if a later point has already judged the cancellation, for this one too. */
  private boolean beginCancellation() {
    isCancelled = true;
    for (ChainWork chain = downstream; chain != null; chain = chain.downstream) {
      if (chain.isCancelled) {
        return false;
      }
    }
    return true;
  }

  /** It refuses fusion, which would let values bypass it. */
  private static final class SignalObserver
      implements CoreSubscriber<Object>, Fuseable.QueueSubscription<Object> {
    private final ChainWork chain;
    private final CoreSubscriber<? super Object> delegate;
    private final Context context;

    /** Whether a cancellation after the first value is a loss too, unless a value has caused it. */
    private final boolean expectsAllValues;

    private volatile Subscription upstream = Operators.emptySubscription();
    private volatile boolean isWaiting = true;
    private volatile @Nullable Thread emittingThread;

    SignalObserver(
        ChainWork chain,
        CoreSubscriber<? super Object> delegate,
        boolean expectsAllValues,
        @Nullable CompletableFuture<?> future) {
      this.chain = chain;
      this.delegate = delegate;
      this.expectsAllValues = expectsAllValues;
      if (future != null) {
        // It precedes the probe, whose markers a later dependent would hide.
        var unused = future.whenComplete((value, failure) -> recordLossIfWaiting());
      }
      chain.probe = future == null ? null : TimeoutProbe.startProbe(chain.transaction, future);
      context = delegate.currentContext().put(ChainWork.class, chain);
    }

    @Override
    public Context currentContext() {
      return context;
    }

    @Override
    public void onSubscribe(Subscription subscription) {
      upstream = subscription;
      delegate.onSubscribe(this);
    }

    @Override
    public void onNext(Object value) {
      chain.addRunningTask();
      if (!expectsAllValues) {
        isWaiting = false;
      }
      emittingThread = Thread.currentThread();
      try {
        sendSignal(() -> delegate.onNext(value));
      } finally {
        emittingThread = null;
      }
    }

    @Override
    public void onError(Throwable failure) {
      chain.addRunningTask();
      chain.recordFailure();
      delegate.onError(failure);
    }

    @Override
    public void onComplete() {
      isWaiting = false;
      sendSignal(delegate::onComplete);
    }

    @Override
    public void request(long valueCount) {
      upstream.request(valueCount);
    }

    @Override
    public void cancel() {
      if (!chain.isCancelled && chain.beginCancellation()) {
        recordLossIfWaiting();
      }
      upstream.cancel();
    }

    @Override
    public int requestFusion(int requestedMode) {
      return Fuseable.NONE;
    }

    @Override
    public @Nullable Object poll() {
      return null;
    }

    @Override
    public int size() {
      return 0;
    }

    @Override
    public boolean isEmpty() {
      return true;
    }

    @Override
    public void clear() {}

    private void recordLossIfWaiting() {
      if (isWaiting && !Thread.currentThread().equals(emittingThread)) {
        chain.recordFailure();
      }
    }

    private void sendSignal(Runnable signal) {
      TimeoutProbe probe = chain.probe;
      if (probe == null) {
        signal.run();
      } else {
        probe.completeFuture(signal);
      }
    }
  }
}
