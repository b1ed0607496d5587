package dev.quorate.spring.executor;

import dev.quorate.client.TransactionContext;
import dev.quorate.spring.internal.context.BeanCopies;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.util.Arrays;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.aopalliance.intercept.MethodInterceptor;
import org.aopalliance.intercept.MethodInvocation;
import org.jspecify.annotations.Nullable;
import org.springframework.aop.framework.ProxyFactory;
import org.springframework.aop.support.AopUtils;
import org.springframework.core.task.AsyncTaskExecutor;

/**
 * Makes {@code submit} of Spring's own executors return an {@link ObservedFutureTask} inside a
 * transaction. Their decorator propagates the transaction, but cannot replace the future.
 */
final class FutureObservingExecutors {
  private static final Set<String> SUBMISSION_METHODS = Set.of("submit", "execute");

  private FutureObservingExecutors() {}

  /**
   * Returns {@code executor} itself if a subclass cannot intercept its submissions, or if it
   * overrides {@code submit} or {@code execute}. An override may wrap, repeat or skip the task that
   * it gets.
   */
  static Object observeFutures(AsyncTaskExecutor executor) {
    Class<?> type = executor.getClass();
    if (AopUtils.isAopProxy(executor)
        || Modifier.isFinal(type.getModifiers())
        || Arrays.stream(type.getDeclaredConstructors())
            .allMatch(constructor -> Modifier.isPrivate(constructor.getModifiers()))
        || Arrays.stream(type.getMethods()).anyMatch(FutureObservingExecutors::preventsProxy)) {
      return executor;
    }
    ProxyFactory factory = new ProxyFactory(executor);
    factory.setProxyTargetClass(true);
    factory.addAdvice(
        (MethodInterceptor)
            call -> PropagatedTask.callSubmission(() -> submitOrProceed(executor, call)));
    Object proxy = factory.getProxy(type.getClassLoader());
    BeanCopies.copyFields(executor, proxy); // For the final getters of Spring's classes.
    return proxy;
  }

  private static boolean preventsProxy(Method method) {
    Class<?> owner = method.getDeclaringClass();
    return (Modifier.isFinal(method.getModifiers())
            || SUBMISSION_METHODS.contains(method.getName()))
        && owner != Object.class
        && !owner.getName().startsWith("org.springframework.");
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The proxy returns it as a future.
  private static @Nullable Object submitOrProceed(AsyncTaskExecutor executor, MethodInvocation call)
      throws Throwable {
    Method method = call.getMethod();
    if (!method.getName().equals("submit")
        || method.getReturnType() != Future.class
        || method.getParameterCount() != 1
        || TransactionContext.getCurrent() == null) {
      return call.proceed();
    }
    Class<?> parameterType = method.getParameterTypes()[0];
    Object task = call.getArguments()[0];
    if (parameterType == Runnable.class && task instanceof Runnable runnable) {
      return submitTask(executor, Executors.callable(runnable));
    }
    return parameterType == Callable.class && task instanceof Callable<?> callable
        ? submitTask(executor, callable)
        : call.proceed();
  }

  /** The executor sees the future as its task, so its shutdown cancels it. */
  private static Future<?> submitTask(AsyncTaskExecutor executor, Callable<?> task) {
    ObservedFutureTask<?> future = new ObservedFutureTask<>(task);
    executor.execute(future);
    return future;
  }
}
