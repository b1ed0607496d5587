package dev.quorate.spring.executor;

import dev.quorate.client.TransactionContext;
import dev.quorate.client.internal.participant.PendingWork;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.springframework.aop.support.AopUtils;
import org.springframework.util.ReflectionUtils;

/**
 * The tasks of one {@code subscribeOn} or {@code observeOn} of RxJava. Their results are lost if
 * they signal an error, if they are disposed before their first signal, or if a {@code timeout}
 * disposes them. The five kinds of observers share no interface, so it uses proxies.
 */
final class RxJavaWork {
  private static final String OPERATOR_PACKAGE = "io.reactivex.rxjava3.internal.operators.";
  private static final Set<String> TIMEOUT_METHOD_NAMES =
      Set.of("run", "onTimeout", "onTimeoutError", "otherError", "otherComplete");

  private final TransactionContext transaction;

  /** For {@code observeOn}, the task that has subscribed, which is none of the operator's. */
  private final @Nullable PendingWork subscribingTask;

  private final Set<PendingWork> tasks = ConcurrentHashMap.newKeySet();
  private volatile boolean hasSignal;
  private volatile boolean hasFailed;

  private RxJavaWork(TransactionContext transaction, @Nullable PendingWork subscribingTask) {
    this.transaction = transaction;
    this.subscribingTask = subscribingTask;
  }

  /**
   * Returns the observer to use instead of {@code delegate}.
   *
   * @param observer is {@code delegate}, or the observer that another hook has wrapped in it
   */
  static Object observeSubscription(
      Object source, Object observer, Object delegate, Class<?> observerType) {
    TransactionContext transaction = TransactionContext.getCurrent();
    if (transaction == null) {
      return delegate;
    }
    RxJavaWork work;
    if (isOperator(observer.getClass().getName(), "SubscribeOn$")) {
      work = new RxJavaWork(transaction, null);
      work.addRunningTask();
    } else if (isOperator(source.getClass().getName(), "ObserveOn")) {
      work = new RxJavaWork(transaction, transaction.findRunningTask());
    } else {
      return delegate;
    }
    return createProxy(
        observerType, (proxy, method, arguments) -> work.sendSignal(delegate, method, arguments));
  }

  private @Nullable Object sendSignal(Object observer, Method method, Object[] arguments)
      throws Throwable {
    switch (method.getName()) {
      case "onSubscribe" -> {
        // The proxy also hides the interfaces of fusion, which would let values bypass it.
        Object subscription = arguments[0];
        arguments[0] =
            createProxy(
                method.getParameterTypes()[0],
                (proxy, request, requestArguments) ->
                    sendRequest(subscription, request, requestArguments));
      }
      case "onNext", "onSuccess", "onComplete" -> {
        hasSignal = true;
        addRunningTask();
      }
      case "onError" -> {
        addRunningTask();
        recordFailure();
      }
      default -> {}
    }
    return AopUtils.invokeJoinpointUsingReflection(observer, method, arguments);
  }

  private @Nullable Object sendRequest(Object subscription, Method method, Object[] arguments)
      throws Throwable {
    if ((method.getName().equals("dispose") || method.getName().equals("cancel"))
        && (!hasSignal || isInTimeout())) {
      recordFailure();
    }
    return AopUtils.invokeJoinpointUsingReflection(subscription, method, arguments);
  }

  private void addRunningTask() {
    PendingWork task = transaction.findRunningTask();
    if (task != null && !task.equals(subscribingTask) && tasks.add(task) && hasFailed) {
      task.recordFailure();
    }
  }

  private void recordFailure() {
    hasFailed = true;
    tasks.forEach(PendingWork::recordFailure);
  }

  /** A disposal travels upstream on the thread of its cause. */
  private static boolean isInTimeout() {
    return StackWalker.getInstance()
        .walk(
            frames ->
                frames
                    // A signal further out belongs to an earlier timeout, whose fallback this is.
                    .takeWhile(frame -> !frame.getMethodName().equals("subscribe"))
                    .anyMatch(
                        frame ->
                            isOperator(frame.getClassName(), "Timeout")
                                && TIMEOUT_METHOD_NAMES.contains(frame.getMethodName())));
  }

  private static boolean isOperator(String className, String namePart) {
    return className.startsWith(OPERATOR_PACKAGE) && className.contains(namePart);
  }

  @SuppressWarnings("ReferenceEquality")
  private static Object createProxy(Class<?> type, InvocationHandler handler) {
    return Proxy.newProxyInstance(
        type.getClassLoader(),
        new Class<?>[] {type},
        (proxy, method, arguments) ->
            ReflectionUtils.isEqualsMethod(method)
                ? proxy == arguments[0]
                : handler.invoke(proxy, method, arguments));
  }
}
