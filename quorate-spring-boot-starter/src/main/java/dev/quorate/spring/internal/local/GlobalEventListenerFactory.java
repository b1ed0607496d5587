package dev.quorate.spring.internal.local;

import dev.quorate.client.TransactionContext;
import java.lang.reflect.Method;
import java.util.function.Supplier;
import org.springframework.context.ApplicationEvent;
import org.springframework.context.ApplicationListener;
import org.springframework.transaction.annotation.RestrictedTransactionalEventListenerFactory;
import org.springframework.transaction.event.TransactionPhase;
import org.springframework.transaction.event.TransactionalApplicationListenerMethodAdapter;
import org.springframework.transaction.support.TransactionSynchronization;
import org.springframework.transaction.support.TransactionSynchronizationManager;

/**
 * Gives a {@code @TransactionalEventListener} the events that a global transaction publishes
 * between its local ones. Spring would drop them, or deliver them before the decision.
 */
public final class GlobalEventListenerFactory extends RestrictedTransactionalEventListenerFactory {
  private final Supplier<OutcomeCallbacks> callbacks;

  /** It takes precedence over Spring's factory. */
  public GlobalEventListenerFactory(Supplier<OutcomeCallbacks> callbacks) {
    this.callbacks = callbacks;
    setOrder(getOrder() - 1);
  }

  @Override
  public ApplicationListener<?> createApplicationListener(
      String beanName, Class<?> type, Method method) {
    // Only for its validation of the method's annotations.
    super.createApplicationListener(beanName, type, method);
    return new TransactionalApplicationListenerMethodAdapter(beanName, type, method) {
      @Override
      public void onApplicationEvent(ApplicationEvent event) {
        TransactionContext context = TransactionContext.getCurrent();
        if (context == null || TransactionSynchronizationManager.isActualTransactionActive()) {
          super.onApplicationEvent(event);
          return;
        }
        if (getTransactionPhase() == TransactionPhase.BEFORE_COMMIT) {
          processEvent(event);
          return;
        }
        SynchronizationBuffers.recordListener(context);
        callbacks
            .get()
            .addCallback(
                context,
                status -> {
                  if (matchesStatus(getTransactionPhase(), status)) {
                    processEvent(event);
                  }
                });
      }
    };
  }

  private static boolean matchesStatus(TransactionPhase phase, int status) {
    return switch (phase) {
      case AFTER_COMMIT -> status == TransactionSynchronization.STATUS_COMMITTED;
      case AFTER_ROLLBACK -> status == TransactionSynchronization.STATUS_ROLLED_BACK;
      case AFTER_COMPLETION -> true;
      case BEFORE_COMMIT -> false;
    };
  }
}
