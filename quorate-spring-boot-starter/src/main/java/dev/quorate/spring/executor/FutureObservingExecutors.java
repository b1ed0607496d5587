package dev.quorate.spring.executor;

import dev.quorate.client.TransactionContext;
import dev.quorate.spring.internal.context.BeanCopies;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.util.Arrays;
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
  private FutureObservingExecutors() {}

  /** Returns {@code executor} itself if a subclass cannot intercept its submissions. */
  static Object observeFutures(AsyncTaskExecutor executor) {
    Class<?> type = executor.getClass();
    if (AopUtils.isAopProxy(executor)
        || Modifier.isFinal(type.getModifiers())
        || Arrays.stream(type.getDeclaredConstructors())
            .allMatch(constructor -> Modifier.isPrivate(constructor.getModifiers()))
        || Arrays.stream(type.getMethods()).anyMatch(FutureObservingExecutors::isFinalInSubclass)) {
      return executor;
    }
    AsyncTaskExecutor observing =
        new PropagatingTaskExecutor(executor, ExecutorPostProcessor::wrapExecutor);
    ProxyFactory factory = new ProxyFactory(executor);
    factory.setProxyTargetClass(true);
    factory.addAdvice((MethodInterceptor) call -> submitOrProceed(observing, call));
    Object proxy = factory.getProxy(type.getClassLoader());
    BeanCopies.copyFields(executor, proxy); // For the final getters of Spring's classes.
    return proxy;
  }

  private static boolean isFinalInSubclass(Method method) {
    Class<?> owner = method.getDeclaringClass();
    return Modifier.isFinal(method.getModifiers())
        && owner != Object.class
        && !owner.getName().startsWith("org.springframework.");
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The proxy returns it as a future.
  private static @Nullable Object submitOrProceed(
      AsyncTaskExecutor observing, MethodInvocation call) throws Throwable {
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
      return observing.submit(Executors.callable(runnable));
    }
    return parameterType == Callable.class && task instanceof Callable<?> callable
        ? observing.submit(callable)
        : call.proceed();
  }
}
