package dev.quorate.jdbc.outbox;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.quorate.client.PhaseTwoTracing;
import dev.quorate.client.TransactionContext;
import dev.quorate.jdbc.internal.core.OutboxDatabase;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;
import javax.sql.DataSource;
import org.jspecify.annotations.Nullable;

/**
 * Stores events with the transactions of one database, and delivers each at least once if and only
 * if its transaction commits. Any instance that has subscribed to an event's destination may
 * deliver it. It is thread-safe. See docs/guides/events.md.
 */
public final class Outbox implements AutoCloseable {
  public static final int MAX_PAYLOAD_BYTES = 1 << 20;

  /** The destination of {@link #publishOnCommit}. */
  public static final String BROKER_DESTINATION = "quorate.broker";

  private static final int MAX_KEY_LENGTH = 4_096;
  private static final Pattern VALID_NAME = Pattern.compile("[!-~]{1,255}");

  private final OutboxDatabase database;
  private final OutboxTables tables;
  private final Map<String, Relay> relays = new ConcurrentHashMap<>();
  private volatile @Nullable EventPublisher publisher;
  private boolean isClosed;

  private Outbox(DataSource source, boolean createsTables) throws SQLException {
    database = OutboxDatabase.findDatabase(source);
    tables = new OutboxTables(database);
    tables.ensureTables(createsTables);
    database.checkUndoPrivileges();
  }

  /**
   * Opens the outbox of a {@code QuorateDataSource}, and creates its tables if they are missing.
   */
  public static Outbox open(DataSource source) throws SQLException {
    return new Outbox(source, /* createsTables= */ true);
  }

  /** Like {@link #open}, but fails if a table is missing. */
  public static Outbox openExisting(DataSource source) throws SQLException {
    return new Outbox(source, /* createsTables= */ false);
  }

  /** Returns the idempotent DDL of a dialect, without statement terminators. */
  public static List<String> getSchemaStatements(String dialectName) {
    return OutboxSchema.forDialect(dialectName).listStatements();
  }

  /**
   * Adds an event to the local transaction of {@code connection}, or in autocommit mode stores it
   * in one of its own. A failure rolls the calling thread's global transaction back.
   *
   * @param destination selects the listener; 1 to 255 visible ASCII characters
   * @param topic tells the listener what the payload is or where it goes; in the same format
   * @param key the events with one destination and key are delivered in order; null for no order
   * @return the id that every delivery of the event has
   */
  public UUID publishEvent(
      Connection connection, String destination, String topic, @Nullable String key, byte[] payload)
      throws SQLException {
    UUID id = UUID.randomUUID();
    try {
      checkName("destination", destination);
      checkName("topic", topic);
      checkContent(key, payload);
      EventPublisher broker = publisher;
      if (broker != null && destination.equals(BROKER_DESTINATION)) {
        broker.checkEvent(topic, key, payload);
      }
      database.addEvent(connection, OutboxTables.createRow(id, destination, topic, key, payload));
    } catch (SQLException | RuntimeException failure) {
      TransactionContext context = TransactionContext.getCurrent();
      if (context != null) {
        context.markRollbackOnly("an event could not be stored");
      }
      throw failure;
    }
    Relay relay = relays.get(destination);
    if (relay != null) {
      relay.recordPublication();
    }
    return id;
  }

  /** Like {@link #publishEvent}, for the broker of {@link #startPublisher} in any instance. */
  public UUID publishOnCommit(
      Connection connection, String topic, @Nullable String key, byte[] payload)
      throws SQLException {
    return publishEvent(connection, BROKER_DESTINATION, topic, key, payload);
  }

  /**
   * Starts to send the events of {@link #publishOnCommit}, including those of earlier processes.
   * From now on, this outbox refuses an event that fails {@link EventPublisher#checkEvent}.
   */
  public void startPublisher(EventPublisher publisher) {
    addBatchListener(BROKER_DESTINATION, new PublisherListener(publisher));
    this.publisher = publisher;
  }

  /** Starts to deliver the events of {@code destination}, including those of earlier processes. */
  public void addListener(String destination, OutboxListener listener) {
    startRelay(
        destination,
        1,
        events -> {
          OutboxEvent event = events.get(0);
          PhaseTwoTracing.runInSpan(
              "quorate deliver " + destination,
              event.transactionId(),
              event.traceParent(),
              () -> listener.handleEvent(event));
        });
  }

  /** Like {@link #addListener}, with up to 512 events in a call. */
  public void addBatchListener(String destination, OutboxBatchListener listener) {
    startRelay(destination, Relay.PAGE_SIZE, listener);
  }

  /** Lists the destinations that have stored events. It reads the whole table. */
  public List<OutboxBacklog> listBacklogs() throws SQLException {
    return tables.listBacklogs();
  }

  /**
   * Waits up to {@code timeout} until the events that are stored now have been undone, delivered or
   * tried once, in the destinations to which this outbox both publishes and listens. Call it before
   * {@link #close} if no other instance may be running.
   */
  public void waitForDeliveries(Duration timeout) throws SQLException, InterruptedException {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    for (Relay relay : relays.values()) {
      relay.waitForDeliveries(deadlineNanos);
    }
  }

  /** Returns whether the cluster has format version 4, without which events are refused. */
  public boolean canStoreEvents() {
    return database.canStoreEvents();
  }

  /** Returns whether {@code connection} is from the data source of this outbox. */
  public boolean ownsConnection(Connection connection) throws SQLException {
    return database.ownsConnection(connection);
  }

  /**
   * Stops the deliveries, and waits up to 5 s for running listeners. Events can still be published,
   * for another instance or the next start.
   */
  @Override
  public synchronized void close() {
    isClosed = true;
    relays.values().forEach(Relay::requestStop);
    try {
      for (Relay relay : relays.values()) {
        relay.waitUntilStopped();
      }
    } catch (InterruptedException interruption) {
      Thread.currentThread().interrupt();
    }
  }

  private synchronized void startRelay(
      String destination, int maxBatchSize, OutboxBatchListener listener) {
    checkName("destination", destination);
    if (isClosed) {
      throw new IllegalStateException("The outbox of " + database.getResourceName() + " is closed");
    } else if (relays.containsKey(destination)) {
      throw new IllegalStateException("Destination " + destination + " already has a listener");
    }
    long hash = OutboxTables.computeHash(destination);
    Relay relay = new Relay(tables, new Subscription(destination, hash, maxBatchSize, listener));
    relay.startRelay();
    relays.put(destination, relay);
  }

  private static void checkName(String role, String name) {
    if (!VALID_NAME.matcher(name).matches()) {
      throw new IllegalArgumentException(
          "The %s '%s' must have 1 to 255 visible ASCII characters".formatted(role, name));
    }
  }

  private static void checkContent(@Nullable String key, byte[] payload) {
    if (key != null && (key.length() > MAX_KEY_LENGTH || !UTF_8.newEncoder().canEncode(key))) {
      throw new IllegalArgumentException(
          "The key must be valid Unicode of at most " + MAX_KEY_LENGTH + " characters");
    } else if (payload.length > MAX_PAYLOAD_BYTES) {
      throw new IllegalArgumentException(
          "The payload has " + payload.length + " bytes; the limit is " + MAX_PAYLOAD_BYTES);
    }
  }
}
