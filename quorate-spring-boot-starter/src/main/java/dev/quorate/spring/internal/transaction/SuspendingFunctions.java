package dev.quorate.spring.internal.transaction;

import dev.quorate.client.QuorateClient;
import dev.quorate.client.TransactionContext;
import dev.quorate.client.internal.participant.PendingWork;
import dev.quorate.spring.GlobalTransactional.Propagation;
import dev.quorate.spring.internal.context.ParticipantFailures;
import org.aopalliance.intercept.MethodInvocation;
import org.jspecify.annotations.Nullable;
import reactor.core.publisher.Mono;

/**
 * Applies {@code @GlobalTransactional} to Kotlin's suspending functions. Advice receives such a
 * function as a {@link Mono} that starts after the advice has returned. It can join a transaction,
 * but neither begin nor leave one, because both replace the resources of one thread.
 */
final class SuspendingFunctions {
  private SuspendingFunctions() {}

  static @Nullable Object invokeFunction(
      MethodInvocation call, Propagation propagation, QuorateClient client) throws Throwable {
    TransactionContext context = TransactionContext.getCurrent();
    if (context == null && propagation == Propagation.NOT_SUPPORTED) {
      try (TransactionContext.Scope ignored = TransactionContext.openLocalScope()) {
        return call.proceed();
      }
    }
    if (context == null && propagation == Propagation.MANDATORY) {
      throw MethodResults.createRefusal(
          call, "needs a global transaction, and its caller has none");
    }
    if (context == null
        || propagation == Propagation.NOT_SUPPORTED
        || propagation == Propagation.REQUIRES_NEW) {
      throw MethodResults.createRefusal(
          call,
          "is a suspending function, which can only join a transaction. Annotate a blocking function that calls runBlocking(TransactionCoroutineContext.captureScope())");
    }
    if (!(call.proceed() instanceof Mono<?> function)) {
      throw MethodResults.createRefusal(call, "returns a Flow; collect it first");
    }
    Runnable abortAction = () -> ParticipantFailures.abortTransaction(client, context);
    return Mono.using(
            () -> PendingWork.beginWork(context),
            work -> function.doOnError(failure -> abortAction.run()),
            PendingWork::endWork)
        .doOnCancel(abortAction);
  }
}
