package dev.quorate.spring.executor;

import static java.util.Objects.requireNonNull;

import dev.quorate.client.TransactionContext;
import dev.quorate.spring.internal.context.TransactionScope;
import java.lang.reflect.Method;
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

  @SuppressWarnings("unchecked") // The fallback is a Function<Throwable, T>.
  private static @Nullable Object invokeWithScope(MethodInvocation call) throws Throwable {
    @Nullable Object[] arguments = call.getArguments();
    if (!call.getMethod().getName().equals("run")
        || !(arguments[0] instanceof Supplier<?> supplier)
        || supplier.getClass().getName().startsWith(FEIGN_PACKAGE)) {
      return call.proceed();
    }
    BoundSupplier boundSupplier = new BoundSupplier(supplier);
    arguments[0] = boundSupplier;
    if (arguments.length > 1 && arguments[1] instanceof Function<?, ?> fallback) {
      Function<Throwable, ?> observedFallback =
          failure -> {
            boundSupplier.recordBreakerFailure();
            return ((Function<Throwable, ?>) fallback).apply(failure);
          };
      arguments[1] = observedFallback;
    }
    try {
      return call.proceed();
    } catch (Throwable failure) {
      boundSupplier.recordBreakerFailure();
      throw failure;
    }
  }

  private static final class BoundSupplier implements Supplier<@Nullable Object> {
    private final @Nullable TransactionContext context = TransactionContext.getCurrent();
    private final Supplier<TransactionContext.Scope> binding = TransactionContext.captureBinding();
    private final Supplier<?> delegate;
    private volatile boolean hasThrown;

    BoundSupplier(Supplier<?> delegate) {
      this.delegate = delegate;
    }

    @Override
    public @Nullable Object get() {
      hasThrown = false; // A circuit breaker may retry.
      try (TransactionScope ignored = TransactionScope.restoreBinding(binding)) {
        return delegate.get();
      } catch (Throwable failure) {
        hasThrown = true;
        throw failure;
      }
    }

    /**
     * After a rejection the supplier's writes are missing, and after a timeout the caller takes
     * them for missing. The supplier's own exception counts as it does without a circuit breaker.
     */
    void recordBreakerFailure() {
      if (context != null && !hasThrown) {
        context.markRollbackOnly("a circuit breaker rejected a call or timed out");
      }
    }
  }
}
