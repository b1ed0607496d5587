package dev.quorate.spring.internal.local;

import dev.quorate.client.TransactionContext;
import dev.quorate.spring.LocalSynchronization;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.springframework.transaction.support.TransactionSynchronizationManager;

/**
 * Defers the after-commit callbacks of a scope that has synchronizations but no local transaction,
 * as with the propagation {@code SUPPORTS}. Spring completes it without calling {@code doCommit}.
 */
final class EmptyTransaction implements LocalSynchronization {
  private final TransactionContext context;
  private final OutcomeCallbacks callbacks;
  private final Set<Object> outerResourceKeys =
      Set.copyOf(TransactionSynchronizationManager.getResourceMap().keySet());

  private @Nullable DeferredSynchronizations deferred;

  EmptyTransaction(TransactionContext context, OutcomeCallbacks callbacks) {
    this.context = context;
    this.callbacks = callbacks;
  }

  @Override
  public void beforeCommit(boolean isReadOnly) {
    DeferredSynchronizations.checkThread(context, callbacks.getPolicy());
  }

  @Override
  public void beforeCompletion() {
    deferred = DeferredSynchronizations.removeFromThread();
  }

  @Override
  public void afterCompletion(int status) {
    if (deferred != null) {
      deferred.checkLateRegistrations(context, callbacks.getPolicy());
      deferred.unbindResources(outerResourceKeys);
      callbacks.addCallback(context, deferred);
    }
  }
}
