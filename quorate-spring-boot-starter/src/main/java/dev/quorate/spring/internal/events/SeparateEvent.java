package dev.quorate.spring.internal.events;

import dev.quorate.client.TransactionContext;
import org.springframework.transaction.support.TransactionSynchronizationManager;

/**
 * An event that no local transaction can store, so that {@code insertion} is a branch of its own.
 */
record SeparateEvent(TransactionContext context, Runnable insertion) {
  /**
   * Leaves the event to the {@link SeparateEvents} of the thread's local transaction, if it has
   * any.
   */
  boolean tryDeferEvent() {
    if (TransactionSynchronizationManager.isSynchronizationActive()) {
      for (var synchronization : TransactionSynchronizationManager.getSynchronizations()) {
        if (synchronization instanceof SeparateEvents events) {
          return events.tryAddEvent(this);
        }
      }
    }
    return false;
  }

  void storeEvent() {
    try {
      insertion.run();
    } catch (RuntimeException | Error failure) {
      context.markRollbackOnly("an event could not be stored");
      throw failure;
    }
  }
}
