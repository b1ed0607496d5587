package dev.quorate.spring.internal.events;

import static java.util.Objects.requireNonNull;

import dev.quorate.client.QuorateClient;
import dev.quorate.client.TransactionContext;
import dev.quorate.jdbc.outbox.EventPublisher;
import dev.quorate.jdbc.outbox.Outbox;
import dev.quorate.protocol.FormatVersions;
import dev.quorate.spring.internal.jdbc.ManagedDataSource;
import dev.quorate.spring.internal.jdbc.WrappedDatabases;
import dev.quorate.spring.internal.observation.Observations;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import javax.sql.DataSource;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.springframework.beans.factory.ListableBeanFactory;
import org.springframework.context.SmartLifecycle;
import org.springframework.jdbc.UncategorizedSQLException;
import org.springframework.scheduling.concurrent.ExecutorConfigurationSupport;
import org.springframework.scheduling.config.TaskManagementConfigUtils;
import org.springframework.transaction.IllegalTransactionStateException;
import org.springframework.transaction.support.TransactionSynchronizationManager;

/**
 * The outboxes of a service's wrapped databases. A service without a durable listener or a
 * publisher opens none.
 */
public final class DurableEvents implements SmartLifecycle {
  private static final Logger LOGGER = LoggerFactory.getLogger(DurableEvents.class);
  private static final Duration SHUTDOWN_TIMEOUT = Duration.ofSeconds(10);

  private final QuorateClient client;
  private final ListableBeanFactory beanFactory;
  private final Observations observations;
  private final Map<String, DurableListener> listeners = new ConcurrentHashMap<>();

  /** The first is that of the primary data source. */
  private volatile @Nullable Map<DataSource, Outbox> outboxes;

  private volatile @Nullable EventPublisher publisher;
  private volatile @Nullable UnclaimedEvents unclaimedEvents;
  private volatile boolean isRunning;

  public DurableEvents(
      QuorateClient client, ListableBeanFactory beanFactory, Observations observations) {
    this.client = client;
    this.beanFactory = beanFactory;
    this.observations = observations;
  }

  /** Precedes {@link #start}. */
  public void addListener(DurableListener listener) {
    if (listeners.putIfAbsent(listener.getDestination(), listener) != null) {
      throw new IllegalStateException(
          "Two @TransactionalEventListener methods have the id %s; give each its own id"
              .formatted(listener.getDestination()));
    }
  }

  /** Precedes {@link #start}. */
  public void setPublisher(EventPublisher publisher) {
    this.publisher = publisher;
  }

  /** See {@link dev.quorate.spring.EventOutbox}. */
  public void publishOnCommit(String topic, @Nullable String key, byte[] payload) {
    TransactionContext context = TransactionContext.getCurrent();
    try {
      checkDatabase();
      // The outboxes get the publisher only at the start, and an event can be deferred.
      requireNonNull(publisher).checkEvent(topic, key, payload);
      storeEvent(Outbox.BROKER_DESTINATION, topic, key, context, payload.clone());
    } catch (RuntimeException | Error failure) {
      if (context != null) {
        context.markRollbackOnly("an event could not be stored");
      }
      throw failure;
    }
  }

  /**
   * Returns false while an instance of release 0.3 may get an undo, which would leave the events.
   */
  public boolean canStoreEvents() {
    return client.getFormatVersion() >= FormatVersions.V4;
  }

  /** Throws {@link IllegalArgumentException} if the service cannot store events. */
  void checkDatabase() {
    if (obtainOutboxes().isEmpty()) {
      throw new IllegalArgumentException("The service has no data source with a resource name");
    }
  }

  /** Returns whether {@code @Async} is woven into methods, where a relay cannot wait for it. */
  boolean hasAsyncAspect() {
    return beanFactory.containsBean(TaskManagementConfigUtils.ASYNC_EXECUTION_ASPECT_BEAN_NAME);
  }

  /** The event's key makes a listener get the events of one transaction in order. */
  void storeEvent(String destination, String topic, TransactionContext context, byte[] payload) {
    storeEvent(destination, topic, Long.toHexString(context.getTransactionId()), context, payload);
  }

  /** Adds an event to the thread's local transaction, or else stores it in one of its own. */
  private void storeEvent(
      String destination,
      String topic,
      @Nullable String key,
      @Nullable TransactionContext context,
      byte[] payload) {
    NewEvent event = new NewEvent(destination, topic, key, payload);
    boolean hasTransaction = TransactionSynchronizationManager.isActualTransactionActive();
    if (hasTransaction
        && !TransactionSynchronizationManager.isCurrentTransactionReadOnly()
        && event.tryJoinTransaction(obtainOutboxes().values(), /* isGlobal= */ context != null)) {
      return;
    }
    Map.Entry<DataSource, Outbox> primary = obtainOutboxes().entrySet().iterator().next();
    Runnable insertion = () -> event.storeSeparately(primary.getKey(), primary.getValue());
    if (context != null) {
      SeparateEvent separate = new SeparateEvent(context, insertion);
      if (!hasTransaction || !separate.tryDeferEvent()) {
        separate.storeEvent();
      }
    } else if (hasTransaction) {
      throw new IllegalTransactionStateException(
          "The local transaction cannot store an event of topic %s, because it is read-only or has no wrapped database"
              .formatted(topic));
    } else {
      insertion.run();
    }
  }

  @Override
  public synchronized void start() {
    if (!listeners.isEmpty() || publisher != null) {
      // A stopped outbox accepts no listener.
      outboxes = openOutboxes();
      obtainOutboxes().values().forEach(this::startRelays);
    }
    Set<String> destinations = new HashSet<>(listeners.keySet());
    if (publisher != null) {
      destinations.add(Outbox.BROKER_DESTINATION);
    }
    unclaimedEvents = new UnclaimedEvents(listDataSources(), destinations);
    unclaimedEvents.startChecks();
    isRunning = true;
  }

  @Override
  public void stop() {
    isRunning = false;
    UnclaimedEvents checks = unclaimedEvents;
    if (checks != null) {
      checks.stopChecks();
    }
    Map<DataSource, Outbox> opened = outboxes;
    if (opened != null) {
      waitForDeliveries(opened.values());
      opened.values().forEach(Outbox::close);
    }
  }

  @Override
  public boolean isRunning() {
    return isRunning;
  }

  /** It starts before the servers and after the task executors, and stops in between too. */
  @Override
  public int getPhase() {
    return ExecutorConfigurationSupport.DEFAULT_PHASE + 1;
  }

  /** Without this wait, the last events of the only instance would wait for its next start. */
  private static void waitForDeliveries(Collection<Outbox> opened) {
    long deadlineNanos = System.nanoTime() + SHUTDOWN_TIMEOUT.toNanos();
    try {
      for (Outbox outbox : opened) {
        outbox.waitForDeliveries(Duration.ofNanos(deadlineNanos - System.nanoTime()));
      }
    } catch (SQLException failure) {
      LOGGER.warn("The stored events are left to another instance", failure);
    } catch (InterruptedException interruption) {
      Thread.currentThread().interrupt();
    }
  }

  private void startRelays(Outbox outbox) {
    EventPublisher broker = publisher;
    if (broker != null) {
      outbox.startPublisher(broker);
    }
    listeners.forEach(
        (destination, listener) ->
            outbox.addListener(
                destination,
                event ->
                    observations
                        .createEventObservation(destination)
                        .<Exception>observeChecked(() -> listener.deliverEvent(event))));
  }

  private Map<DataSource, Outbox> obtainOutboxes() {
    Map<DataSource, Outbox> opened = outboxes;
    if (opened != null) {
      return opened;
    }
    synchronized (this) {
      if (outboxes == null) {
        outboxes = openOutboxes();
      }
      return outboxes;
    }
  }

  /** Lists the wrapped data sources, beginning with the primary one. */
  private Set<DataSource> listDataSources() {
    List<DataSource> beans = new ArrayList<>();
    beanFactory.getBeanProvider(DataSource.class).ifUnique(beans::add);
    beans.addAll(beanFactory.getBeansOfType(DataSource.class).values());
    Set<DataSource> sources = new LinkedHashSet<>();
    beans.forEach(bean -> sources.addAll(WrappedDatabases.findTargets(bean).getTargets()));
    return sources;
  }

  private Map<DataSource, Outbox> openOutboxes() {
    Map<DataSource, Outbox> opened = new LinkedHashMap<>();
    try {
      for (DataSource source : listDataSources()) {
        opened.put(
            source,
            source instanceof ManagedDataSource managed
                ? managed.openOutbox()
                : Outbox.open(source));
      }
    } catch (SQLException failure) {
      throw new UncategorizedSQLException(
          "Opening the outbox for the listeners " + listeners.keySet(), null, failure);
    }
    return opened;
  }
}
