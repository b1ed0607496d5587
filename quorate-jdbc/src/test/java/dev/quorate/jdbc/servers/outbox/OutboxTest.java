package dev.quorate.jdbc.servers.outbox;

import static dev.quorate.jdbc.servers.WrappedDatabase.createWait;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.quorate.client.GlobalTransaction;
import dev.quorate.client.TransactionRolledBackException;
import dev.quorate.jdbc.DataSourceOptions;
import dev.quorate.jdbc.QuorateSchema;
import dev.quorate.jdbc.internal.core.Resolution;
import dev.quorate.jdbc.internal.migration.OutsideMigration;
import dev.quorate.jdbc.internal.phasetwo.RecordRepair;
import dev.quorate.jdbc.internal.product.Queries;
import dev.quorate.jdbc.outbox.Outbox;
import dev.quorate.jdbc.outbox.OutboxEvent;
import dev.quorate.jdbc.outbox.kafka.KafkaPublisher;
import dev.quorate.jdbc.servers.Engine;
import dev.quorate.jdbc.servers.RoundTripCounter;
import dev.quorate.jdbc.servers.ScratchDatabase;
import dev.quorate.jdbc.servers.TestCluster;
import dev.quorate.jdbc.servers.WrappedDatabase;
import dev.quorate.protocol.wire.UndoOrder;
import java.net.URI;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Savepoint;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import javax.sql.DataSource;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

/** An event is delivered if and only if its transaction commits. */
class OutboxTest {
  private static final String PRODUCTS = "dev.quorate.jdbc.servers.Engine#listProducts";
  private static final String DEBIT = "UPDATE account SET balance = balance - 1 WHERE id = 1";

  private final List<String> payloads = new CopyOnWriteArrayList<>();
  private WrappedDatabase database;
  private Outbox outbox;

  @AfterEach
  void closeDatabase() throws Exception {
    if (outbox != null) {
      outbox.close();
    }
    database.close();
  }

  @ParameterizedTest
  @MethodSource("dev.quorate.jdbc.servers.Engine#listAll")
  void onlyCommittedEventsAreDelivered(Engine engine) throws Exception {
    openOutbox(new WrappedDatabase(engine));
    outbox.addListener("mail", this::recordEvent);
    GlobalTransaction undone = database.beginTransaction();
    debitAndPublish(undone, "undone");
    database.runInTransaction(undone, connection -> publishEvent(connection, "a", "undone alone"));
    waitForRelayPass();
    database.rollBack(undone);

    GlobalTransaction committed = database.beginTransaction();
    debitAndPublish(committed, "with a write \u20ac");
    database.runInTransaction(committed, connection -> publishEvent(connection, "a", ""));
    waitForRelayPass();
    assertThat(payloads).isEmpty();
    committed.commit();

    waitUntilEmpty();
    assertThat(payloads).containsExactly("with a write \u20ac", "");
    assertThat(
            QuorateSchema.findProblems(
                database.getDatabase().getConnection(), DataSourceOptions.DEFAULTS))
        .noneMatch(problem -> problem.subject().contains("outbox"));
  }

  @ParameterizedTest
  @EnumSource(names = {"POSTGRESQL", "MARIADB"})
  void branchWithOnlyAnEventWaitsForAMigration(Engine engine) throws Exception {
    openOutbox(new WrappedDatabase(engine));
    outbox.addListener("mail", this::recordEvent);
    GlobalTransaction transaction = database.beginTransaction();
    CompletableFuture<Thread> publisher = new CompletableFuture<>();
    CompletableFuture<CompletableFuture<Void>> branch = new CompletableFuture<>();

    OutsideMigration.runMigration(
        database.getDatabase().createDataSource(""),
        TestCluster.TIMEOUT,
        () -> {
          branch.complete(
              database.runAsync(
                  transaction,
                  connection -> {
                    publisher.complete(Thread.currentThread());
                    publishEvent(connection, "a", "delayed");
                  }));
          createWait()
              .until(
                  () ->
                      branch.join().isDone()
                          || List.of(publisher.join().getStackTrace()).stream()
                              .anyMatch(frame -> frame.getMethodName().equals("awaitMigration")));
        });
    branch.join().join();
    transaction.commit();

    waitUntilEmpty();
    assertThat(payloads).containsExactly("delayed");
  }

  @ParameterizedTest
  @MethodSource(PRODUCTS)
  void parkedUndoWithholdsItsEventsAndKeepDeletesThem(Engine engine) throws Exception {
    openOutbox(new WrappedDatabase(engine));
    outbox.addListener("mail", this::recordEvent);
    for (String damage :
        List.of(
            "UPDATE account SET balance = 7",
            "UPDATE quorate_undo SET payload = 'x' WHERE payload IS NOT NULL")) {
      GlobalTransaction transaction = database.beginTransaction();
      debitAndPublish(transaction, "parked");
      database.getDatabase().execute(damage);
      int conflictCount = database.getInstance().getConflicts().size();
      transaction.rollback();
      createWait().until(() -> database.getInstance().getConflicts().size() > conflictCount);
      waitForRelayPass();

      createWait()
          .until(
              () ->
                  TestCluster.resolveConflict(
                      database.getDatabase().getName(), transaction.getId(), UndoOrder.Mode.KEEP));

      waitUntilEmpty();
      assertThat(payloads).isEmpty();
    }
  }

  /** The coordinator reports neither outcome, as after its expiry. */
  @ParameterizedTest
  @EnumSource(Resolution.class)
  void repairReleasesEventsOnlyByACommit(Resolution resolution) throws Exception {
    openOutbox(new WrappedDatabase(Engine.POSTGRESQL));
    outbox.addListener("mail", this::recordEvent);
    GlobalTransaction transaction = database.beginTransaction();
    debitAndPublish(transaction, "repaired");
    ScratchDatabase scratch = database.getDatabase();

    try (RecordRepair repair = new RecordRepair(scratch.createDataSource(""), scratch.getName())) {
      assertThat(repair.describeChanges(transaction.getId()))
          .anyMatch(line -> line.startsWith("Events "));
      repair.resolveRecords(transaction.getId(), resolution);
    }

    waitUntilEmpty();
    assertThat(payloads).hasSize(resolution == Resolution.COMMIT ? 1 : 0);
  }

  @ParameterizedTest
  @MethodSource(PRODUCTS)
  void eventsFollowSavepointsAndLocalRollbacks(Engine engine) throws Exception {
    openOutbox(new WrappedDatabase(engine));
    WrappedDatabase.ConnectionAction action =
        connection -> {
          connection.setAutoCommit(false);
          publishEvent(connection, "a", "kept");
          Savepoint savepoint = connection.setSavepoint();
          publishEvent(connection, "a", "discarded");
          connection.rollback(savepoint);
          connection.commit();
        };
    GlobalTransaction transaction = database.beginTransaction();
    database.runInTransaction(transaction, action);
    transaction.commit();
    try (Connection connection = database.getInstance().getDataSource().getConnection()) {
      action.runAction(connection);
      publishEvent(connection, "a", "rolled back");
      assertThatThrownBy(() -> Queries.executeSql(connection, "SAVEPOINT by_text"))
          .hasMessageContaining("has published an event");
      assertThatThrownBy(() -> Queries.executeSql(connection, "CREATE TABLE other (id INT)"))
          .hasMessageContaining("has published an event");
      connection.rollback();
    }

    outbox.addListener("mail", this::recordEvent);

    waitUntilEmpty();
    assertThat(payloads).containsExactly("kept", "kept");
  }

  @ParameterizedTest
  @MethodSource(PRODUCTS)
  void writersOfOneRowDeliverInCommitOrder(Engine engine) throws Exception {
    openOutbox(new WrappedDatabase(engine));
    outbox.addListener("mail", this::recordEvent);
    GlobalTransaction first = database.beginTransaction();
    GlobalTransaction second = database.beginTransaction();
    database.execute(first, DEBIT);
    CompletableFuture<Void> waiter = database.runAsync(second, createDebit("second"));
    createWait().until(() -> database.readStatus().waiterCount() > 0);
    database.runInTransaction(first, connection -> publishEvent(connection, "a", "first"));

    first.commit();
    waiter.join();
    second.commit();
    try (Connection connection = database.getInstance().getDataSource().getConnection()) {
      createDebit("local").runAction(connection);
    }

    waitUntilEmpty();
    assertThat(payloads).containsExactly("first", "second", "local");
  }

  @ParameterizedTest
  @MethodSource(PRODUCTS)
  void failedEventBacksOffAndDelaysOnlyItsKey(Engine engine) throws Exception {
    openOutbox(new WrappedDatabase(engine));
    AtomicBoolean isRepaired = new AtomicBoolean();
    List<UUID> attemptIds = new CopyOnWriteArrayList<>();
    List<Long> attemptNanos = new CopyOnWriteArrayList<>();
    UUID id = publishLocally("a", "rejected");
    publishLocally("a", "successor");
    publishLocally("b", "other key");

    outbox.addBatchListener(
        "mail",
        events -> {
          if (new String(events.get(0).payload(), UTF_8).equals("rejected") && !isRepaired.get()) {
            attemptIds.add(events.get(0).id());
            attemptNanos.add(System.nanoTime());
            throw new AssertionError("The broker's limit\0 is exceeded");
          }
          events.forEach(this::recordEvent);
        });

    createWait().until(() -> !payloads.isEmpty() && attemptIds.size() >= 3);
    assertThat(payloads).containsExactly("other key");
    assertThat(attemptIds).containsOnly(id);
    assertThat(TimeUnit.NANOSECONDS.toMillis(attemptNanos.get(2) - attemptNanos.get(0)))
        .isGreaterThan(590);
    assertThat(outbox.listBacklogs().get(0).sampleFailure()).contains("The broker's limit");
    isRepaired.set(true);
    waitUntilEmpty();
    assertThat(payloads).containsExactly("other key", "rejected", "successor");
  }

  @ParameterizedTest
  @MethodSource(PRODUCTS)
  void blockedListenerHoldsNoConnectionAndNoLock(Engine engine) throws Exception {
    // Phase two retains one of the two connections.
    openOutbox(
        new WrappedDatabase(
            new ScratchDatabase(engine),
            pool -> pool.setMaximumPoolSize(2),
            DataSourceOptions.builder().disableStrictMode()));
    CountDownLatch listenerStart = new CountDownLatch(1);
    CountDownLatch listenerEnd = new CountDownLatch(1);
    outbox.addListener(
        "mail",
        event -> {
          listenerStart.countDown();
          listenerEnd.await();
        });
    outbox.addListener("audit", this::recordEvent);
    GlobalTransaction first = database.beginTransaction();
    debitAndPublish(first, "blocked");
    first.commit();
    createWait().until(() -> listenerStart.getCount() == 0);

    GlobalTransaction second = database.beginTransaction();
    debitAndPublish(second, "undone");
    database.rollBack(second);
    try (Connection connection = database.getInstance().getDataSource().getConnection()) {
      outbox.publishEvent(connection, "audit", "orders", "a", "audited".getBytes(UTF_8));
    }

    createWait().until(() -> payloads.contains("audited"));
    listenerEnd.countDown();
    waitUntilEmpty();
  }

  @ParameterizedTest
  @MethodSource(PRODUCTS)
  void backlogOfManyPagesKeepsTheOrderOfEachKey(Engine engine) throws Exception {
    openOutbox(new WrappedDatabase(engine));
    GlobalTransaction undecided = database.beginTransaction();
    GlobalTransaction committed = database.beginTransaction();
    for (GlobalTransaction transaction : List.of(undecided, committed)) {
      database.runInTransaction(
          transaction,
          connection -> {
            connection.setAutoCommit(false);
            for (int index = 0; index < 1_500; index++) {
              String key = transaction.equals(undecided) ? "0" : Integer.toString(index % 3);
              publishEvent(connection, key, Integer.toString(index));
            }
            connection.commit();
          });
    }
    committed.commit();

    outbox.addListener("mail", this::recordEvent);

    createWait().until(() -> payloads.size() >= 1_000);
    assertThat(payloads).noneMatch(payload -> Integer.parseInt(payload) % 3 == 0);
    database.rollBack(undecided);
    waitUntilEmpty();
    for (int key : List.of(0, 1, 2)) {
      assertThat(
              payloads.stream().distinct().map(Integer::valueOf).filter(index -> index % 3 == key))
          .isEqualTo(IntStream.range(0, 500).mapToObj(index -> 3 * index + key).toList());
    }
  }

  @Test
  void eventsOfABranchCostOneStatementAndNoCoordinatorRequest() throws Exception {
    ScratchDatabase scratch = new ScratchDatabase(Engine.POSTGRESQL);
    int port = URI.create(scratch.getUrl().substring("jdbc:".length())).getPort();
    try (RoundTripCounter counter = new RoundTripCounter(port)) {
      String url = scratch.getUrl().replace(":" + port, ":" + counter.getPort());
      openOutbox(
          new WrappedDatabase(scratch, pool -> pool.setJdbcUrl(url), DataSourceOptions.builder()));
      database.getInstance().stopClusterDeliveries();
      AtomicInteger requestCount = new AtomicInteger();
      database
          .getInstance()
          .setCoordinatorInterceptor(
              (method, arguments, invocation) -> {
                if (method.getName().matches("(acquire|check).*")) {
                  requestCount.incrementAndGet();
                }
                return invocation.call();
              });
      List<Integer> roundTripCounts = new ArrayList<>();
      List<Integer> requestCounts = new ArrayList<>();
      for (int eventCount : List.of(0, 3)) {
        // The minimum excludes the periodic checks of the pool and of the catalog.
        int minRoundTripCount = Integer.MAX_VALUE;
        for (int index = 0; index < 10; index++) {
          GlobalTransaction transaction = database.beginTransaction();
          counter.takeCount();
          requestCount.set(0);
          database.runInTransaction(
              transaction,
              connection -> {
                connection.setAutoCommit(false);
                Queries.executeSql(connection, DEBIT);
                for (int eventIndex = 0; eventIndex < eventCount; eventIndex++) {
                  publishEvent(connection, "a", "counted");
                }
                connection.commit();
              });
          minRoundTripCount = Math.min(minRoundTripCount, counter.takeCount());
          transaction.commit();
        }
        roundTripCounts.add(minRoundTripCount);
        requestCounts.add(requestCount.get());
      }
      assertThat(roundTripCounts.get(1)).isEqualTo(roundTripCounts.get(0) + 1);
      assertThat(requestCounts.get(1)).isPositive().isEqualTo(requestCounts.get(0));
    }
  }

  @Test
  void blockedCallsOnAllWorkersDelayOnlyTheirOwnKeys() throws Exception {
    openOutbox(new WrappedDatabase(Engine.SQLITE));
    CountDownLatch listenerStarts = new CountDownLatch(8);
    CountDownLatch listenerEnd = new CountDownLatch(1);
    outbox.addListener(
        "mail",
        event -> {
          if (event.payload().length == 0) {
            listenerStarts.countDown();
            listenerEnd.await();
          } else {
            recordEvent(event);
          }
        });
    for (int key = 0; key < 8; key++) {
      publishLocally(Integer.toString(key), "");
    }
    createWait().until(() -> listenerStarts.getCount() == 0);

    publishLocally("0", "same key");
    publishLocally("8", "other key");

    createWait().until(() -> !payloads.isEmpty());
    assertThat(payloads).containsExactly("other key");
    listenerEnd.countDown();
    waitUntilEmpty();
    assertThat(payloads).containsExactly("other key", "same key");
  }

  /**
   * The first events of each key fill the limit of pending events, by their size or their count.
   */
  @ParameterizedTest
  @CsvSource({"1, 17, 1000000", "5, 512, 1"})
  void backlogOfBlockedCallsDelaysNoOtherKey(int keyCount, int eventCount, int payloadBytes)
      throws Exception {
    openOutbox(new WrappedDatabase(Engine.SQLITE));
    for (int index = 0; index < keyCount; index++) {
      String key = "blocked-" + index;
      publishBacklog(eventCount, eventIndex -> key, "x".repeat(payloadBytes));
    }
    CountDownLatch listenerStart = new CountDownLatch(1);
    CountDownLatch listenerEnd = new CountDownLatch(1);
    AtomicInteger callCount = new AtomicInteger();
    outbox.addListener(
        "mail",
        event -> {
          if (event.key().equals("other")) {
            recordEvent(event);
          } else {
            callCount.incrementAndGet();
            listenerStart.countDown();
            listenerEnd.await();
          }
        });
    listenerStart.await();

    publishLocally("other", "other key");

    createWait().until(() -> !payloads.isEmpty());
    listenerEnd.countDown();
    waitUntilEmpty();
    assertThat(callCount).hasValue(keyCount * eventCount);
  }

  /** Each permit lets one call fail, and the backlog has far more events than there are permits. */
  @Test
  void newEventPassesQueuedFirstAttemptsThatFail() throws Exception {
    openOutbox(new WrappedDatabase(Engine.SQLITE));
    publishBacklog(400, index -> "failing-" + index, "");
    publishLocally("other", "other key");
    Semaphore failurePermits = new Semaphore(0);
    outbox.addListener(
        "mail",
        event -> {
          if (event.key().equals("other")) {
            recordEvent(event);
          } else if (event.failureCount() == 0) {
            failurePermits.acquire();
            throw new IllegalStateException("Intended failure");
          }
        });
    // The relay retries and deletes an event only after it has queued all events of the page.
    failurePermits.release();
    createWait()
        .until(
            () -> outbox.listBacklogs().stream().allMatch(backlog -> backlog.eventCount() <= 400));

    failurePermits.release(4);

    try {
      createWait().until(() -> !payloads.isEmpty());
    } finally {
      failurePermits.release(400);
    }
    waitUntilEmpty();
  }

  /** The retries block, so no pass over them can end. */
  @Test
  void backlogOfFailingEventsDelaysNoOtherKey() throws Exception {
    openOutbox(new WrappedDatabase(Engine.SQLITE));
    publishBacklog(4_000, index -> "failing-" + index, "");
    database.getDatabase().execute("UPDATE quorate_outbox SET failure_count = 5");
    CountDownLatch listenerStarts = new CountDownLatch(8);
    CountDownLatch listenerEnd = new CountDownLatch(1);
    outbox.addListener(
        "mail",
        event -> {
          if (event.failureCount() == 0) {
            recordEvent(event);
          } else {
            listenerStarts.countDown();
            listenerEnd.await();
          }
        });
    listenerStarts.await();

    publishLocally("other", "other key");

    createWait().until(() -> !payloads.isEmpty());
    listenerEnd.countDown();
    waitUntilEmpty();
  }

  @Test
  void refusedEventFailsNoOtherEventOfItsBatch() throws Exception {
    openOutbox(new WrappedDatabase(Engine.SQLITE));
    List<String> attempts = new CopyOnWriteArrayList<>();
    try (Connection connection = database.getInstance().getDataSource().getConnection()) {
      outbox.publishOnCommit(connection, "missing", "a", new byte[0]);
      outbox.publishOnCommit(connection, "orders", "a", new byte[0]);
      outbox.publishOnCommit(connection, "orders", "b", new byte[0]);
    }

    outbox.startPublisher(
        event -> {
          if (event.topic().equals("missing") && event.failureCount() < 2) {
            throw new IllegalStateException("Intended failure");
          }
          return CompletableFuture.completedFuture(
              attempts.add("%s %s %d".formatted(event.topic(), event.key(), event.failureCount())));
        });

    waitUntilEmpty();
    assertThat(attempts).containsExactly("orders b 0", "missing a 2", "orders a 0");
  }

  @Test
  void committedEventIsDeliveredAlthoughItsUndoRecordStays() throws Exception {
    openOutbox(new WrappedDatabase(Engine.SQLITE));
    database.getInstance().stopClusterDeliveries();
    for (String key : List.of("rolled back", "undecided", "committed")) {
      GlobalTransaction transaction = database.beginTransaction();
      database.runInTransaction(transaction, connection -> publishEvent(connection, key, key));
      if (key.equals("rolled back")) {
        transaction.rollback();
      } else if (key.equals("committed")) {
        transaction.commit();
      }
    }
    publishLocally("committed", "successor");
    database.getDatabase().execute("UPDATE quorate_outbox SET creation_time_ms = 0");

    outbox.addListener("mail", this::recordEvent);

    createWait().until(() -> payloads.contains("successor"));
    waitForRelayPass();
    assertThat(payloads).containsExactly("committed", "successor");
  }

  @Test
  void eventThatKafkaNeverAcceptsIsRefused() throws Exception {
    openOutbox(new WrappedDatabase(Engine.SQLITE));
    try (KafkaPublisher publisher = new KafkaPublisher(Map.of("bootstrap.servers", "127.0.0.1:1"));
        Connection connection = database.getInstance().getDataSource().getConnection()) {
      outbox.startPublisher(publisher);

      assertThatThrownBy(
              () ->
                  outbox.publishOnCommit(
                      connection, "orders", null, new byte[Outbox.MAX_PAYLOAD_BYTES]))
          .hasMessageContaining("the limit for Kafka");
      for (String topic : List.of("orders/placed", "x".repeat(250), "__consumer_offsets")) {
        assertThatThrownBy(() -> outbox.publishOnCommit(connection, topic, null, new byte[0]))
            .hasMessageContaining("Kafka accepts no topic");
      }
    }
    assertThat(outbox.listBacklogs()).isEmpty();
  }

  @Test
  void invalidEventRollsItsTransactionBack() throws Exception {
    openOutbox(new WrappedDatabase(Engine.SQLITE));
    GlobalTransaction transaction = database.beginTransaction();

    assertThatThrownBy(() -> debitAndPublish(transaction, "x".repeat(Outbox.MAX_PAYLOAD_BYTES + 1)))
        .hasMessageContaining("the limit is");

    assertThatThrownBy(transaction::commit).isInstanceOf(TransactionRolledBackException.class);
  }

  @Test
  void dataSourceWithoutAnOutboxHasNoEventTable() throws Exception {
    database = new WrappedDatabase(Engine.SQLITE);

    assertThatThrownBy(() -> Outbox.openExisting(database.getInstance().getDataSource()))
        .hasMessageContaining("`quorate schema` prints");
  }

  @ParameterizedTest
  @EnumSource(names = {"SQLITE", "MARIADB"})
  void eventKeepsTheLastGeneratedKey(Engine engine) throws Exception {
    openOutbox(new WrappedDatabase(engine));
    boolean isSqlite = engine == Engine.SQLITE;
    database
        .getDatabase()
        .execute(
            "CREATE TABLE purchase (id INTEGER PRIMARY KEY %s, total INT)"
                .formatted(isSqlite ? "" : "AUTO_INCREMENT"),
            "INSERT INTO purchase VALUES (70, 0)");
    GlobalTransaction transaction = database.beginTransaction();

    database.runInTransaction(
        transaction,
        connection -> {
          connection.setAutoCommit(false);
          Queries.executeSql(connection, "INSERT INTO purchase (total) VALUES (5)");
          publishEvent(connection, "a", "first");
          connection.commit();
          publishEvent(connection, "a", "second");
          connection.commit();
          Queries.executeSql(
              connection,
              "INSERT INTO account VALUES (2, %s())"
                  .formatted(isSqlite ? "last_insert_rowid" : "LAST_INSERT_ID"));
          connection.commit();
        });

    transaction.commit();
    assertThat(database.getDatabase().queryRows("SELECT balance FROM account WHERE id = 2"))
        .containsExactly("71");
  }

  @Test
  void restoredKeyAddsNoStatementToLaterSqliteWrites() throws Exception {
    openOutbox(new WrappedDatabase(Engine.SQLITE));
    DataSource source = database.getInstance().getDataSource();
    try (Connection first = source.getConnection();
        Connection second = source.getConnection()) {
      countStatementsOfDebits(first, second);
      int expectedCount = countStatementsOfDebits(first, second);
      first.setAutoCommit(false);
      Queries.executeSql(first, DEBIT);
      publishEvent(first, "a", "event");
      first.commit();
      first.setAutoCommit(true);
      Queries.queryString(first, "SELECT last_insert_rowid()");

      assertThat(countStatementsOfDebits(first, second)).isEqualTo(expectedCount);
    }
  }

  /** Counts the intercepted statements, such as catalog queries, of two debits per connection. */
  private int countStatementsOfDebits(Connection first, Connection second) throws SQLException {
    AtomicInteger statementCount = new AtomicInteger();
    Thread testThread = Thread.currentThread();
    database
        .getInstance()
        .getPausePoint()
        .setExecutionListener(
            sql -> statementCount.addAndGet(Thread.currentThread().equals(testThread) ? 1 : 0));
    for (Connection connection : List.of(first, second, first, second)) {
      Queries.executeSql(connection, DEBIT);
    }
    return statementCount.get();
  }

  private void openOutbox(WrappedDatabase wrapped) throws SQLException {
    database = wrapped;
    database
        .getDatabase()
        .execute(
            "CREATE TABLE account (id INT PRIMARY KEY, balance INT)",
            "INSERT INTO account VALUES (1, 100)");
    outbox = Outbox.open(database.getInstance().getDataSource());
  }

  private void recordEvent(OutboxEvent event) {
    if (event.key() != null) {
      payloads.add(new String(event.payload(), UTF_8));
    }
  }

  /** Waits until the relay has delivered an event that follows all others. */
  private void waitForRelayPass() throws SQLException {
    String query =
        "SELECT 1 FROM quorate_outbox WHERE event_id = '" + publishLocally(null, "") + "'";
    createWait().until(() -> database.getDatabase().queryRows(query).isEmpty());
  }

  private void waitUntilEmpty() {
    createWait().until(outbox::listBacklogs, List::isEmpty);
  }

  private void debitAndPublish(GlobalTransaction transaction, String payload) throws SQLException {
    database.runInTransaction(transaction, createDebit(payload));
  }

  /** The event precedes the write, as it does when an ORM flushes at the commit. */
  private WrappedDatabase.ConnectionAction createDebit(String payload) {
    return connection -> {
      connection.setAutoCommit(false);
      publishEvent(connection, "a", payload);
      Queries.executeSql(connection, DEBIT);
      connection.commit();
    };
  }

  private void publishBacklog(int eventCount, IntFunction<String> keyFunction, String payload)
      throws SQLException {
    try (Connection connection = database.getInstance().getDataSource().getConnection()) {
      connection.setAutoCommit(false);
      for (int index = 0; index < eventCount; index++) {
        publishEvent(connection, keyFunction.apply(index), payload);
      }
      connection.commit();
    }
  }

  private UUID publishLocally(String key, String payload) throws SQLException {
    try (Connection connection = database.getInstance().getDataSource().getConnection()) {
      return publishEvent(connection, key, payload);
    }
  }

  private UUID publishEvent(Connection connection, String key, String payload) throws SQLException {
    return outbox.publishEvent(connection, "mail", "orders", key, payload.getBytes(UTF_8));
  }
}
