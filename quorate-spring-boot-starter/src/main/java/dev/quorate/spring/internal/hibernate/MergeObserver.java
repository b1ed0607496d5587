package dev.quorate.spring.internal.hibernate;

import dev.quorate.spring.internal.context.UnmanagedEntities;
import org.hibernate.Hibernate;
import org.hibernate.event.spi.MergeContext;
import org.hibernate.event.spi.MergeEvent;
import org.hibernate.event.spi.MergeEventListener;

/** Reports each merged entity, whose changes are then saved through its managed copy. */
final class MergeObserver implements MergeEventListener {
  @Override
  public void onMerge(MergeEvent event) {
    Object original = event.getOriginal();
    if (Hibernate.isInitialized(original)) {
      Object entity = Hibernate.unproxy(original);
      UnmanagedEntities.recordMerge(
          entity, () -> ManagedEntities.createCheckOfLaterChanges(entity, event.getSession()));
    }
  }

  @Override
  public void onMerge(MergeEvent event, MergeContext cascade) {
    onMerge(event);
  }
}
