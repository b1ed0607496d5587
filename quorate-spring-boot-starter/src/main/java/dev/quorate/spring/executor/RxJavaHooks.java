package dev.quorate.spring.executor;

import io.reactivex.rxjava3.core.CompletableObserver;
import io.reactivex.rxjava3.core.FlowableSubscriber;
import io.reactivex.rxjava3.core.MaybeObserver;
import io.reactivex.rxjava3.core.Observer;
import io.reactivex.rxjava3.core.SingleObserver;
import io.reactivex.rxjava3.functions.BiFunction;
import io.reactivex.rxjava3.plugins.RxJavaPlugins;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/** Gives an {@link RxJavaWork} to each change of threads in a chain of RxJava 3. */
final class RxJavaHooks {
  private static final AtomicBoolean IS_INSTALLED = new AtomicBoolean();

  private RxJavaHooks() {}

  /** RxJava has one hook for each type, so an earlier one of the application runs first. */
  static void installHooks() {
    if (RxJavaPlugins.isLockdown() || !IS_INSTALLED.compareAndSet(false, true)) {
      return;
    }
    RxJavaPlugins.setOnSingleSubscribe(
        extendHook(RxJavaPlugins.getOnSingleSubscribe(), SingleObserver.class));
    RxJavaPlugins.setOnMaybeSubscribe(
        extendHook(RxJavaPlugins.getOnMaybeSubscribe(), MaybeObserver.class));
    RxJavaPlugins.setOnCompletableSubscribe(
        extendHook(RxJavaPlugins.getOnCompletableSubscribe(), CompletableObserver.class));
    RxJavaPlugins.setOnObservableSubscribe(
        extendHook(RxJavaPlugins.getOnObservableSubscribe(), Observer.class));
    RxJavaPlugins.setOnFlowableSubscribe(
        extendHook(RxJavaPlugins.getOnFlowableSubscribe(), FlowableSubscriber.class));
  }

  @SuppressWarnings("unchecked") // Each hook gets and returns an observer of its own type.
  private static <S, O> BiFunction<S, O, O> extendHook(
      @Nullable BiFunction<?, ?, ?> earlierHook, Class<?> observerType) {
    BiFunction<S, O, O> earlier = (BiFunction<S, O, O>) earlierHook;
    return (source, observer) ->
        (O)
            RxJavaWork.observeSubscription(
                source,
                observer,
                earlier == null ? observer : earlier.apply(source, observer),
                observerType);
  }
}
