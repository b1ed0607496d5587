package dev.quorate.spring.internal.local;

import dev.quorate.client.TransactionContext;
import dev.quorate.spring.internal.events.CallbackPolicy;
import dev.quorate.spring.internal.events.DurableEvents;
import dev.quorate.spring.internal.events.DurableListener;
import java.lang.reflect.Method;
import java.util.function.Supplier;
import org.springframework.context.ApplicationEvent;
import org.springframework.context.ApplicationListener;
import org.springframework.transaction.annotation.RestrictedTransactionalEventListenerFactory;
import org.springframework.transaction.event.TransactionPhase;
import org.springframework.transaction.support.TransactionSynchronization;
import org.springframework.transaction.support.TransactionSynchronizationManager;

/**
 * Makes a {@code @TransactionalEventListener} follow the global outcome. An event for a commit is
 * stored, unless its listener is best-effort; the others wait in memory.
 */
public final class GlobalEventListenerFactory extends RestrictedTransactionalEventListenerFactory {
  private final Supplier<OutcomeCallbacks> callbacks;
  private final Supplier<DurableEvents> events;

  /** It takes precedence over Spring's factory. */
  public GlobalEventListenerFactory(
      Supplier<OutcomeCallbacks> callbacks, Supplier<DurableEvents> events) {
    this.callbacks = callbacks;
    this.events = events;
    setOrder(getOrder() - 1);
  }

  @Override
  public ApplicationListener<?> createApplicationListener(
      String beanName, Class<?> type, Method method) {
    // Only for its validation of the method's annotations.
    super.createApplicationListener(beanName, type, method);
    GlobalListener listener = new GlobalListener(beanName, type, method);
    if (listener.isDurable) {
      events.get().addListener(listener);
    }
    return listener;
  }

  private final class GlobalListener extends DurableListener {
    final boolean isDurable;

    GlobalListener(String beanName, Class<?> type, Method method) {
      super(beanName, type, method);
      isDurable =
          CallbackPolicy.followsCommit(getTransactionPhase())
              && !callbacks.get().getPolicy().isBestEffort(type, getTargetMethod());
    }

    @Override
    public void onApplicationEvent(ApplicationEvent event) {
      TransactionContext context = TransactionContext.getCurrent();
      if (context != null && isDurable && tryStoreEvent(context, event, events.get())) {
        if (getTransactionPhase() == TransactionPhase.AFTER_COMPLETION) {
          addCallback(context, event, TransactionPhase.AFTER_ROLLBACK);
        }
      } else if (context == null || TransactionSynchronizationManager.isActualTransactionActive()) {
        super.onApplicationEvent(event);
      } else if (getTransactionPhase() == TransactionPhase.BEFORE_COMMIT) {
        processEvent(event);
      } else {
        addCallback(context, event, getTransactionPhase());
      }
    }

    private void addCallback(
        TransactionContext context, ApplicationEvent event, TransactionPhase phase) {
      callbacks
          .get()
          .addCallback(
              context,
              status -> {
                if (matchesStatus(phase, status)) {
                  processEvent(event);
                }
              });
    }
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
