package dev.quorate.spring.internal.hibernate;

import dev.quorate.client.TransactionContext;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.Map;
import java.util.WeakHashMap;
import java.util.function.BooleanSupplier;
import org.hibernate.Hibernate;
import org.hibernate.event.service.spi.EventListenerRegistry;
import org.hibernate.event.spi.AutoFlushEvent;
import org.hibernate.event.spi.AutoFlushEventListener;
import org.hibernate.event.spi.EventSource;
import org.hibernate.event.spi.EventType;
import org.hibernate.event.spi.FlushEvent;
import org.hibernate.event.spi.FlushEventListener;
import org.hibernate.event.spi.LoadEvent;
import org.hibernate.event.spi.LoadEventListener;
import org.hibernate.event.spi.PostLoadEvent;
import org.hibernate.event.spi.PostLoadEventListener;
import org.jspecify.annotations.Nullable;
import org.springframework.transaction.IllegalTransactionStateException;

/**
 * Refuses to flush a change of an entity that a future's callback has loaded in the session of the
 * completing thread. No event shows which code changes an entity, so a later change counts as the
 * callback's, unless the thread has looked the entity up again first. The stack is inspected once
 * for each lookup and each query.
 */
final class StageLoadVerifier
    implements LoadEventListener,
        AutoFlushEventListener,
        PostLoadEventListener,
        FlushEventListener {
  /** Whether the thread's latest lookup or query ran in a dependent stage. */
  private static final ThreadLocal<Boolean> WAS_IN_STAGE = ThreadLocal.withInitial(() -> false);

  /** For each entity that a stage has loaded, whether it has changed since. */
  private final Map<EventSource, Map<Object, BooleanSupplier>> checksBySession =
      Collections.synchronizedMap(new WeakHashMap<>());

  private volatile boolean hasSeenStage;

  private StageLoadVerifier() {}

  static void registerListeners(EventListenerRegistry registry) {
    StageLoadVerifier verifier = new StageLoadVerifier();
    registry.getEventListenerGroup(EventType.LOAD).appendListener(verifier);
    registry.getEventListenerGroup(EventType.AUTO_FLUSH).prependListener(verifier);
    registry.getEventListenerGroup(EventType.POST_LOAD).appendListener(verifier);
    registry.getEventListenerGroup(EventType.FLUSH).prependListener(verifier);
  }

  /** It also sees an entity that the session has already loaded. */
  @Override
  public void onLoad(LoadEvent event, LoadType type) {
    if (event.isAssociationFetch()) {
      return;
    }
    if (inspectStack()) {
      recordEntity(event.getSession(), event.getResult());
    } else if (hasSeenStage) {
      removeUnchangedEntity(event.getSession(), event.getResult());
    }
  }

  /** It precedes each query of a local transaction. */
  @Override
  public void onAutoFlush(AutoFlushEvent event) {
    var unused = inspectStack();
  }

  @Override
  public void onPostLoad(PostLoadEvent event) {
    if (hasSeenStage && WAS_IN_STAGE.get() && inspectStack()) {
      recordEntity(event.getSession(), event.getEntity());
    }
  }

  @Override
  public void onFlush(FlushEvent event) {
    EventSource session = event.getSession();
    Map<Object, BooleanSupplier> checks = hasSeenStage ? checksBySession.remove(session) : null;
    if (checks == null) {
      return;
    }
    checks.forEach(
        (entity, isChanged) -> {
          if (isChanged.getAsBoolean()) {
            throw new IllegalTransactionStateException(
                "An entity %s has changed after a dependent stage of a future loaded it in the session of the thread that completed the future. Another request may have registered the stage, so give it a scope of its own. See docs/guides/scopes.md"
                    .formatted(entity.getClass().getName()));
          }
        });
    if (WAS_IN_STAGE.get() && inspectStack()) {
      checksBySession.put(session, checks); // The stage can still change them.
    }
  }

  private boolean inspectStack() {
    boolean isInStage = TransactionContext.isInDependentStage();
    if (isInStage) {
      hasSeenStage = true;
    }
    if (hasSeenStage) {
      WAS_IN_STAGE.set(isInStage);
    }
    return isInStage;
  }

  /** A lookup outside the stage shows that it has ended, so a later change is not its own. */
  private void removeUnchangedEntity(EventSource session, @Nullable Object result) {
    Map<Object, BooleanSupplier> checks = checksBySession.get(session);
    if (checks != null && result != null && Hibernate.isInitialized(result)) {
      checks.computeIfPresent(
          Hibernate.unproxy(result),
          (entity, isChanged) -> isChanged.getAsBoolean() ? isChanged : null);
    }
  }

  /** A proxy that is not initialized causes another load when it is used. */
  private void recordEntity(EventSource session, @Nullable Object result) {
    if (result != null && Hibernate.isInitialized(result)) {
      checksBySession
          .computeIfAbsent(session, key -> new IdentityHashMap<>())
          .computeIfAbsent(
              Hibernate.unproxy(result),
              entity -> ManagedEntities.createCheckOfLaterChanges(entity, session));
    }
  }
}
