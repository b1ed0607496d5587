package dev.quorate.spring.internal.hibernate;

import dev.quorate.spring.internal.context.BufferedWrites;
import org.hibernate.event.service.spi.EventListenerRegistry;
import org.hibernate.event.spi.DeleteContext;
import org.hibernate.event.spi.DeleteEvent;
import org.hibernate.event.spi.DeleteEventListener;
import org.hibernate.event.spi.EventSource;
import org.hibernate.event.spi.EventType;
import org.hibernate.event.spi.MergeContext;
import org.hibernate.event.spi.MergeEvent;
import org.hibernate.event.spi.MergeEventListener;
import org.hibernate.event.spi.PersistContext;
import org.hibernate.event.spi.PersistEvent;
import org.hibernate.event.spi.PersistEventListener;

/**
 * Applies {@link BufferedWrites} to a session. The methods for cascades do nothing, because their
 * first operation is verified.
 */
final class WriteVerifier implements PersistEventListener, MergeEventListener, DeleteEventListener {
  private WriteVerifier() {}

  static void registerListeners(EventListenerRegistry registry) {
    WriteVerifier verifier = new WriteVerifier();
    registry.getEventListenerGroup(EventType.PERSIST).prependListener(verifier);
    registry.getEventListenerGroup(EventType.MERGE).prependListener(verifier);
    registry.getEventListenerGroup(EventType.DELETE).prependListener(verifier);
  }

  @Override
  public void onPersist(PersistEvent event) {
    verifyScope(event.getSession());
  }

  @Override
  public void onPersist(PersistEvent event, PersistContext cascade) {}

  @Override
  public void onMerge(MergeEvent event) {
    verifyScope(event.getSession());
  }

  @Override
  public void onMerge(MergeEvent event, MergeContext cascade) {}

  @Override
  public void onDelete(DeleteEvent event) {
    verifyScope(event.getSession());
  }

  @Override
  public void onDelete(DeleteEvent event, DeleteContext cascade) {}

  private static void verifyScope(EventSource session) {
    BufferedWrites.verifyScope(session.isTransactionInProgress());
  }
}
