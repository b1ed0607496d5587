package dev.quorate.spring.internal.events;

import dev.quorate.client.TransactionContext;
import dev.quorate.spring.LocalSynchronization;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;

/**
 * The events of a local transaction that cannot store them, such as a read-only one. They wait
 * until it has returned its connection, because threads that each need two could exhaust the pool.
 */
public final class SeparateEvents implements LocalSynchronization {
  private final TransactionContext context;
  private final List<SeparateEvent> events = new ArrayList<>();
  private final IdentityHashMap<Object, Integer> eventCountsBySavepoint = new IdentityHashMap<>(0);

  public SeparateEvents(TransactionContext context) {
    this.context = context;
  }

  /** Follows the cleanup of the local transaction. */
  public void storeEvents() {
    if (!events.isEmpty() && !context.isRollbackOnly()) {
      try (TransactionContext.Scope ignored = context.bind()) {
        events.forEach(SeparateEvent::storeEvent);
      }
    }
  }

  @Override
  public void savepoint(Object savepoint) {
    eventCountsBySavepoint.put(savepoint, events.size());
  }

  @Override
  public void savepointRollback(Object savepoint) {
    int eventCount = eventCountsBySavepoint.getOrDefault(savepoint, events.size());
    events.subList(Math.min(eventCount, events.size()), events.size()).clear();
  }

  boolean tryAddEvent(SeparateEvent event) {
    return event.context().hasSameTransaction(context) && events.add(event);
  }
}
