package dev.quorate.spring.http;

import dev.quorate.client.TransactionContext;
import java.util.concurrent.Future;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.reactivestreams.Publisher;
import org.reactivestreams.Subscription;
import reactor.core.CoreSubscriber;
import reactor.core.Fuseable;
import reactor.core.publisher.Hooks;
import reactor.core.publisher.Operators;
import reactor.core.scheduler.Schedulers;
import reactor.util.context.Context;
import reactor.util.context.ContextView;

/**
 * The scope of the thread that has subscribed to a Reactor chain, kept in the chain's context.
 * Every request of a chain but the first starts on a Reactor thread. The absence of a transaction
 * is recorded too, because a thread of another transaction may continue the chain.
 *
 * @param future the subscriber, if it is the result of {@code toFuture}
 */
record SubscriberBinding(
    Supplier<TransactionContext.Scope> binding,
    boolean hasTransaction,
    @Nullable Future<?> future) {
  private static final Function<? super Publisher<Object>, ? extends Publisher<Object>> LIFTER =
      Operators.<Object, Object>liftPublisher(
          (publisher, subscriber) ->
              ChainWork.observeOperator(publisher, addBinding(publisher, subscriber)));

  /**
   * Reactor skips the hook of the last operator for {@code toStream}, {@code toIterable} and any
   * {@code CoreSubscriber}, and {@code contextWrite} can replace the context. So each operator also
   * adds a missing binding. Those that an event loop assembles are inside a chain that has one.
   */
  static void installHooks() {
    String key = SubscriberBinding.class.getName();
    Hooks.onLastOperator(key, LIFTER);
    Hooks.onEachOperator(
        key,
        publisher ->
            publisher instanceof Fuseable.ScalarCallable
                    || (Schedulers.isInNonBlockingThread()
                        && TransactionContext.getCurrent() == null)
                ? publisher
                : LIFTER.apply(publisher));
  }

  /** Without a binding in {@code view}, the calling thread is the subscriber's. */
  static SubscriberBinding resolveBinding(ContextView view) {
    return view.hasKey(SubscriberBinding.class)
        ? view.get(SubscriberBinding.class)
        : captureBinding(null);
  }

  private static SubscriberBinding captureBinding(@Nullable Future<?> future) {
    return new SubscriberBinding(
        TransactionContext.captureBinding(), TransactionContext.getCurrent() != null, future);
  }

  /** An inner subscription keeps its chain's transaction, whichever thread makes it. */
  private static CoreSubscriber<? super Object> addBinding(
      Publisher<?> publisher, CoreSubscriber<? super Object> subscriber) {
    Context context = subscriber.currentContext();
    if (context.hasKey(SubscriberBinding.class)) {
      return subscriber;
    }
    SubscriberBinding binding =
        captureBinding(subscriber instanceof Future<?> result ? result : null);
    return ChainWork.observeChain(
        publisher,
        new ContextSubscriber(subscriber, context.put(SubscriberBinding.class, binding)),
        binding.future(),
        // The class is not public. It subscribes for toStream and toIterable.
        /* isIterator= */ subscriber.getClass().getName().endsWith("$SubscriberIterator"));
  }

  /** Gives the operators above {@code delegate} another context. */
  private record ContextSubscriber(CoreSubscriber<? super Object> delegate, Context currentContext)
      implements CoreSubscriber<Object> {
    @Override
    public void onSubscribe(Subscription subscription) {
      delegate.onSubscribe(subscription);
    }

    @Override
    public void onNext(Object value) {
      delegate.onNext(value);
    }

    @Override
    public void onError(Throwable failure) {
      delegate.onError(failure);
    }

    @Override
    public void onComplete() {
      delegate.onComplete();
    }
  }
}
