package dev.quorate.spring.executor;

import static java.util.Objects.requireNonNull;

import dev.quorate.client.TransactionContext;
import dev.quorate.spring.internal.context.GuardedTask;
import java.lang.reflect.Method;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.aopalliance.intercept.MethodInterceptor;
import org.aopalliance.intercept.MethodInvocation;
import org.jspecify.annotations.Nullable;
import org.springframework.aop.framework.ProxyFactory;
import org.springframework.aop.support.StaticMethodMatcherPointcutAdvisor;

/** Runs the supplier of each Spring Cloud circuit breaker in the scope of its caller. */
final class CircuitBreakerAdvisor extends StaticMethodMatcherPointcutAdvisor {
  static final String FACTORY_CLASS_NAME =
      "org.springframework.cloud.client.circuitbreaker.CircuitBreakerFactory";

  /** {@code TransactionCapability} handles these suppliers. */
  private static final String FEIGN_PACKAGE = "org.springframework.cloud.openfeign.";

  private static final long serialVersionUID = 1;

  CircuitBreakerAdvisor(Class<?> factoryClass) {
    super((MethodInterceptor) CircuitBreakerAdvisor::createCircuitBreaker);
    setClassFilter(factoryClass::isAssignableFrom);
  }

  @Override
  public boolean matches(Method method, Class<?> targetClass) {
    return method.getName().equals("create");
  }

  private static Object createCircuitBreaker(MethodInvocation creation) throws Throwable {
    ProxyFactory factory = new ProxyFactory(requireNonNull(creation.proceed()));
    factory.setProxyTargetClass(!creation.getMethod().getReturnType().isInterface());
    factory.addAdvice((MethodInterceptor) CircuitBreakerAdvisor::invokeWithScope);
    return factory.getProxy();
  }

  /**
   * After a rejection the supplier's writes are missing, and after a timeout the caller takes them
   * for missing. The supplier's own exception rolls back if it follows a write.
   */
  private static @Nullable Object invokeWithScope(MethodInvocation call) throws Throwable {
    @Nullable Object[] arguments = call.getArguments();
    if (!call.getMethod().getName().equals("run")
        || !(arguments[0] instanceof Supplier<?> supplier)) {
      return call.proceed();
    }
    if (supplier.getClass().getName().startsWith(FEIGN_PACKAGE)) {
      GuardedTask invoked = GuardedTask.findInvoked();
      if (invoked != null) {
        observeFallback(arguments, invoked::recordCallerFailure);
      }
      return call.proceed();
    }
    TransactionContext context = TransactionContext.getCurrent();
    GuardedTask task = new GuardedTask();
    arguments[0] = (Supplier<@Nullable Object>) () -> runSupplier(task, supplier);
    Consumer<Throwable> failureListener =
        failure -> {
          task.recordCallerFailure(failure);
          if (context != null && task.isResultLost()) {
            context.markRollbackOnly("a circuit breaker rejected a call or timed out");
          }
        };
    observeFallback(arguments, failureListener);
    try {
      return call.proceed();
    } catch (Throwable failure) {
      failureListener.accept(failure);
      throw failure;
    }
  }

  @SuppressWarnings("unchecked") // The fallback is a Function<Throwable, T>.
  private static void observeFallback(@Nullable Object[] arguments, Consumer<Throwable> listener) {
    if (arguments.length > 1 && arguments[1] instanceof Function<?, ?> fallback) {
      Function<Throwable, ?> observedFallback =
          failure -> {
            listener.accept(failure);
            return ((Function<Throwable, ?>) fallback).apply(failure);
          };
      arguments[1] = observedFallback;
    }
  }

  private static @Nullable Object runSupplier(GuardedTask task, Supplier<?> supplier) {
    return task.<@Nullable Object, RuntimeException>runAttempt(supplier::get);
  }
}
