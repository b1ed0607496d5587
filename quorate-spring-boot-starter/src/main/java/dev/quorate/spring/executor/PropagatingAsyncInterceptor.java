package dev.quorate.spring.executor;

import dev.quorate.client.TransactionContext;
import dev.quorate.client.internal.participant.IndependentWork;
import dev.quorate.client.internal.participant.PendingWork;
import dev.quorate.spring.internal.context.BeanCopies;
import dev.quorate.spring.internal.context.TransactionScope;
import dev.quorate.spring.internal.events.CurrentDelivery;
import dev.quorate.spring.internal.transaction.GlobalTransactionAdvisor;
import java.lang.reflect.Method;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.aopalliance.intercept.MethodInvocation;
import org.jspecify.annotations.Nullable;
import org.springframework.aop.support.DefaultPointcutAdvisor;
import org.springframework.beans.DirectFieldAccessor;
import org.springframework.core.task.AsyncTaskExecutor;
import org.springframework.scheduling.annotation.AnnotationAsyncExecutionInterceptor;
import org.springframework.scheduling.annotation.AsyncAnnotationAdvisor;
import org.springframework.scheduling.annotation.AsyncAnnotationBeanPostProcessor;

/**
 * Runs each {@code @Async} method in its caller's transaction, whichever executor Spring selects.
 */
final class PropagatingAsyncInterceptor extends AnnotationAsyncExecutionInterceptor {
  private PropagatingAsyncInterceptor() {
    super(null);
  }

  /** Replaces the interceptor that {@code postProcessor} adds to beans with a propagating copy. */
  static void replaceInterceptor(AsyncAnnotationBeanPostProcessor postProcessor) {
    DirectFieldAccessor fields = new DirectFieldAccessor(postProcessor);
    if (!(fields.getPropertyValue("advisor") instanceof AsyncAnnotationAdvisor advisor)
        || advisor.getAdvice().getClass() != AnnotationAsyncExecutionInterceptor.class) {
      throw new IllegalStateException(
          "@Async methods would lose their global transaction, because %s has a custom advisor"
              .formatted(postProcessor.getClass().getName()));
    }
    PropagatingAsyncInterceptor copy = new PropagatingAsyncInterceptor();
    BeanCopies.copyFields(advisor.getAdvice(), copy);
    fields.setPropertyValue("advisor", new DefaultPointcutAdvisor(advisor.getPointcut(), copy));
  }

  @Override
  public @Nullable Object invoke(MethodInvocation invocation) throws Throwable {
    return CurrentDelivery.tryEnterListener(invocation.getMethod())
        ? invocation.proceed()
        : super.invoke(invocation);
  }

  /** Spring only logs the exception of a method without a future. */
  @Override
  protected void handleError(Throwable failure, Method method, @Nullable Object... arguments)
      throws Exception {
    TransactionContext context = TransactionContext.getCurrent();
    PendingWork task =
        context == null || GlobalTransactionAdvisor.leavesCallerTransaction(method)
            ? null
            : context.findRunningTask();
    if (task != null) {
      task.recordFailure();
    }
    super.handleError(failure, method, arguments);
  }

  @Override
  protected @Nullable AsyncTaskExecutor determineAsyncExecutor(Method method) {
    AsyncTaskExecutor executor = super.determineAsyncExecutor(method);
    return executor == null
        ? null
        : new PropagatingTaskExecutor(
            executor,
            GlobalTransactionAdvisor.leavesCallerTransaction(method)
                ? PropagatingAsyncInterceptor::wrapWithoutWaiting
                : ExecutorPostProcessor::wrapExecutor);
  }

  /**
   * The caller's transaction does not wait for these tasks. They still start in its context, so
   * that one that runs on the caller's thread suspends the caller's local transaction.
   */
  private static Executor wrapWithoutWaiting(Executor executor) {
    return task -> {
      IndependentWork.recordStart();
      Supplier<TransactionContext.Scope> binding = TransactionContext.captureBinding();
      Runnable boundTask =
          () -> {
            try (TransactionContext.Scope ignored = binding.get()) {
              task.run();
            }
          };
      try (TransactionScope ignored = TransactionScope.suspendContext()) {
        executor.execute(boundTask);
      }
    };
  }
}
