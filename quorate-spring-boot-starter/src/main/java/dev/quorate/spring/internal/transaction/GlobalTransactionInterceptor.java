package dev.quorate.spring.internal.transaction;

import static java.util.Objects.requireNonNull;

import dev.quorate.client.QuorateClient;
import dev.quorate.client.TransactionContext;
import dev.quorate.client.internal.participant.HeaderVerification;
import dev.quorate.spring.GlobalTransactional;
import dev.quorate.spring.GlobalTransactional.Propagation;
import dev.quorate.spring.internal.admission.RequestAdmission;
import dev.quorate.spring.internal.context.ParticipantFailures;
import dev.quorate.spring.internal.context.TransactionScope;
import dev.quorate.spring.internal.events.LocalTransactionStack;
import dev.quorate.spring.internal.local.LocalSuspension;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.aopalliance.intercept.MethodInterceptor;
import org.aopalliance.intercept.MethodInvocation;
import org.jspecify.annotations.Nullable;
import org.springframework.aop.ProxyMethodInvocation;
import org.springframework.aop.support.AopUtils;
import org.springframework.core.KotlinDetector;
import org.springframework.core.MethodClassKey;
import org.springframework.transaction.support.TransactionSynchronizationManager;

/** Begins, joins or hides a global transaction around a method call. */
final class GlobalTransactionInterceptor implements MethodInterceptor {
  /** Marks an invocation whose propagation {@link #invokeBeforeLocalAdvice} has applied. */
  private static final String ENCLOSED_ATTRIBUTE = GlobalTransactionInterceptor.class.getName();

  private final Supplier<QuorateClient> client;
  private final Supplier<Initiator> initiator;
  private final KeyExpressions keys = new KeyExpressions();
  private final Map<MethodClassKey, GlobalTransactional> annotations = new ConcurrentHashMap<>();

  GlobalTransactionInterceptor(Supplier<QuorateClient> client, Supplier<Initiator> initiator) {
    this.client = client;
    this.initiator = initiator;
  }

  @Override
  public @Nullable Object invoke(MethodInvocation call) throws Throwable {
    GlobalTransactional annotation = getAnnotation(call);
    if (((ProxyMethodInvocation) call).getUserAttribute(ENCLOSED_ATTRIBUTE) == null) {
      return applyPropagation(call, annotation);
    } else if (annotation.propagation() == Propagation.NOT_SUPPORTED) {
      return call.proceed();
    }
    // The advice in between may replace the method's exception, as by a fallback.
    TransactionContext current = TransactionContext.getCurrent();
    if (current == null) {
      throw MethodResults.createRefusal(call, "has advice that leaves its global transaction");
    }
    return runInCurrent(call, current);
  }

  /** For {@link AdviceOrder}. A call that only joins a transaction is left to {@link #invoke}. */
  @Nullable Object invokeBeforeLocalAdvice(MethodInvocation call) throws Throwable {
    GlobalTransactional annotation = getAnnotation(call);
    if (annotation.propagation() != Propagation.NOT_SUPPORTED
        && !beginsTransaction(call, annotation)) {
      return call.proceed();
    }
    ((ProxyMethodInvocation) call).setUserAttribute(ENCLOSED_ATTRIBUTE, true);
    return applyPropagation(call, annotation);
  }

  private @Nullable Object applyPropagation(MethodInvocation call, GlobalTransactional annotation)
      throws Throwable {
    String key = keys.evaluateKey(call, annotation.key());
    if (key != null && !beginsTransaction(call, annotation)) {
      throw MethodResults.createRefusal(
          call,
          "has a key, but would not begin a transaction. Put the key on the method that does");
    }
    if (KotlinDetector.isSuspendingFunction(call.getMethod())) {
      return SuspendingFunctions.invokeFunction(call, annotation.propagation(), client.get());
    }
    TransactionContext current = TransactionContext.getCurrent();

    return switch (annotation.propagation()) {
      case REQUIRED -> {
        if (CommonPoolTasks.isInUnscopedTask()) {
          throw MethodResults.createRefusal(
              call,
              "runs in a task of the common pool, which has lost any transaction of its submitter. Submit it to an executor bean, or through TransactionContext.wrapExecutor. If it belongs to no transaction, call it inside TransactionContext.runLocal");
        }
        yield current == null ? runInNew(call, annotation, key) : runInCurrent(call, current);
      }
      case REQUIRES_NEW -> runInNew(call, annotation, key);
      case NOT_SUPPORTED -> runOutside(call);
      case MANDATORY -> {
        if (current == null) {
          throw MethodResults.createRefusal(
              call, "needs a global transaction, and its caller has none");
        }
        yield runInCurrent(call, current);
      }
    };
  }

  private static boolean beginsTransaction(MethodInvocation call, GlobalTransactional annotation) {
    return !KotlinDetector.isSuspendingFunction(call.getMethod())
        && switch (annotation.propagation()) {
          case REQUIRED -> TransactionContext.getCurrent() == null;
          case REQUIRES_NEW -> true;
          case MANDATORY, NOT_SUPPORTED -> false;
        };
  }

  private static Class<?> getTargetClass(MethodInvocation call) {
    return AopUtils.getTargetClass(requireNonNull(call.getThis()));
  }

  private GlobalTransactional getAnnotation(MethodInvocation call) {
    Class<?> targetClass = getTargetClass(call);
    // The target of a repository's proxy does not implement the annotated interface.
    Class<?> proxyClass = ((ProxyMethodInvocation) call).getProxy().getClass();
    return annotations.computeIfAbsent(
        new MethodClassKey(call.getMethod(), requireNonNull(call.getThis()).getClass()),
        key -> {
          GlobalTransactional annotation =
              GlobalTransactionAdvisor.findAnnotation(call.getMethod(), targetClass);
          return annotation != null
              ? annotation
              : requireNonNull(
                  GlobalTransactionAdvisor.findAnnotation(call.getMethod(), proxyClass));
        });
  }

  private @Nullable Object runInNew(
      MethodInvocation call, GlobalTransactional annotation, @Nullable String key)
      throws Throwable {
    // Inside a global transaction, the local one is suspended along with it.
    if (TransactionContext.getCurrent() == null
        && TransactionSynchronizationManager.isActualTransactionActive()) {
      if (LocalTransactionStack.haveAllEnded()) {
        return LocalSuspension.runAfterEndedTransaction(() -> runInNew(call, annotation, key));
      }
      throw MethodResults.createRefusal(
          call,
          "cannot begin a global transaction inside a local one, which would commit after the"
              + " global decision. Put @GlobalTransactional on the outermost @Transactional method");
    }
    Initiator.BeginOptions options =
        new Initiator.BeginOptions(
            annotation.timeoutMs(), key, keys.evaluateHotResource(call, annotation.hotResource()));
    try (LocalSuspension ignored = suspendCallerResources()) {
      return RequestAdmission.runIfAdmitted(
          () -> initiator.get().runTransaction((ProxyMethodInvocation) call, options));
    }
  }

  private @Nullable Object runInCurrent(MethodInvocation call, TransactionContext context)
      throws Throwable {
    boolean isFailed = true;
    try {
      Object result =
          TransactionContext.<@Nullable Object, Throwable>callWithCachedInspection(call::proceed);
      isFailed = MethodResults.isFailedResult(call, result);
      return result;
    } finally {
      if (isFailed) {
        ParticipantFailures.abortTransaction(client.get(), context);
      }
    }
  }

  private static @Nullable Object runOutside(MethodInvocation call) throws Throwable {
    try (LocalSuspension ignoredResources = suspendCallerResources();
        TransactionScope ignored = TransactionScope.suspendContext()) {
      return call.proceed();
    }
  }

  /** Returns null if the caller has no global transaction, whose resources these would be. */
  private static @Nullable LocalSuspension suspendCallerResources() {
    HeaderVerification.verifyBoundHeaders();
    TransactionContext caller = TransactionContext.getCurrent();
    return caller == null ? null : LocalSuspension.suspendForMethod(caller);
  }
}
