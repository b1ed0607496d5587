package dev.quorate.spring.http;

import dev.quorate.client.TransactionContext;
import dev.quorate.client.internal.participant.PendingWork;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.reactivestreams.Publisher;
import org.reactivestreams.Subscription;
import reactor.core.CoreSubscriber;
import reactor.util.context.Context;
import reactor.util.context.ContextView;

/**
 * The tasks and calls upstream of one point of a Reactor chain. An error signal at that point
 * replaces their results. The points are the subscriber, and each {@code timeout}, {@code
 * subscribeOn} and {@code publishOn}. It is thread-safe.
 */
final class ChainWork {
  private final TransactionContext transaction;
  private final @Nullable ChainWork downstream;

  /** The task that has subscribed. It handles the error, so its own result is not lost. */
  private final @Nullable PendingWork subscribingTask;

  private final Set<PendingWork> upstreamWork = ConcurrentHashMap.newKeySet();
  private volatile boolean hasFailed;

  private ChainWork(TransactionContext transaction, @Nullable ChainWork downstream) {
    this.transaction = transaction;
    this.downstream = downstream;
    subscribingTask = transaction.findRunningTask();
  }

  static Optional<ChainWork> findChain(ContextView view) {
    return view.getOrEmpty(ChainWork.class);
  }

  /** Observes the final {@code subscriber} of a chain, if the calling thread has a transaction. */
  static CoreSubscriber<? super Object> observeChain(CoreSubscriber<? super Object> subscriber) {
    TransactionContext transaction = TransactionContext.getCurrent();
    return transaction == null
        ? subscriber
        : new ChainWork(transaction, null).wrapSubscriber(subscriber);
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
    return className.endsWith("Timeout")
            || className.contains("SubscribeOn")
            || className.endsWith("PublishOn")
        ? new ChainWork(chain.transaction, chain).wrapSubscriber(subscriber)
        : subscriber;
  }

  void addWork(PendingWork work) {
    for (ChainWork chain = this; chain != null; chain = chain.downstream) {
      if (!work.equals(chain.subscribingTask) && chain.upstreamWork.add(work) && chain.hasFailed) {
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

  private CoreSubscriber<Object> wrapSubscriber(CoreSubscriber<? super Object> delegate) {
    return new ErrorObserver(this, delegate, delegate.currentContext().put(ChainWork.class, this));
  }

  private record ErrorObserver(
      ChainWork chain, CoreSubscriber<? super Object> delegate, Context currentContext)
      implements CoreSubscriber<Object> {
    @Override
    public void onSubscribe(Subscription subscription) {
      delegate.onSubscribe(subscription);
    }

    @Override
    public void onNext(Object value) {
      chain.addRunningTask();
      delegate.onNext(value);
    }

    @Override
    public void onError(Throwable failure) {
      chain.addRunningTask();
      chain.hasFailed = true;
      chain.upstreamWork.forEach(PendingWork::recordFailure);
      delegate.onError(failure);
    }

    @Override
    public void onComplete() {
      delegate.onComplete();
    }
  }
}
