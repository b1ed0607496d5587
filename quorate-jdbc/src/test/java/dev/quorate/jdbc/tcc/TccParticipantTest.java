package dev.quorate.jdbc.tcc;

import static dev.quorate.jdbc.tcc.ExternalSystem.Operation.CANCEL;
import static dev.quorate.jdbc.tcc.ExternalSystem.Operation.CONFIRM;
import static dev.quorate.jdbc.tcc.ExternalSystem.Operation.SHIP;
import static dev.quorate.jdbc.tcc.ExternalSystem.Operation.TRY;
import static dev.quorate.jdbc.tcc.TccInstance.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;
import static org.awaitility.Awaitility.await;

import com.zaxxer.hikari.HikariDataSource;
import dev.quorate.client.GlobalTransaction;
import dev.quorate.client.PhaseTwoBatch;
import dev.quorate.client.PhaseTwoBatch.Undo;
import dev.quorate.client.PhaseTwoBatch.UndoMode;
import dev.quorate.client.PhaseTwoReport;
import dev.quorate.client.QuorateClient;
import dev.quorate.client.TransactionContext;
import dev.quorate.client.TransactionRolledBackException;
import dev.quorate.client.tcc.BranchRecord;
import dev.quorate.client.tcc.TccOptions;
import dev.quorate.client.tcc.TccStore;
import dev.quorate.client.tcc.TryRejectedException;
import dev.quorate.jdbc.DataSourceOptions;
import dev.quorate.jdbc.internal.core.BranchRepair;
import dev.quorate.jdbc.internal.core.Resolution;
import dev.quorate.jdbc.internal.repair.BranchRepairs;
import dev.quorate.jdbc.servers.Engine;
import dev.quorate.jdbc.servers.ScratchDatabase;
import dev.quorate.jdbc.tcc.ExternalSystem.Call;
import dev.quorate.jdbc.tcc.ExternalSystem.Operation;
import dev.quorate.jdbc.tcc.ExternalSystem.Order;
import dev.quorate.server.EmbeddedCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

@ParameterizedClass
@MethodSource("dev.quorate.jdbc.servers.Engine#listAll")
class TccParticipantTest {
  private static final TccOptions OPTIONS = new TccOptions(4, TIMEOUT, Duration.ofMillis(1));

  private static EmbeddedCluster cluster;
  private static QuorateClient initiator;

  @Parameter Engine engine;

  private final ExternalSystem external = new ExternalSystem();
  private final List<TccInstance> instances = new ArrayList<>();
  private ScratchDatabase database;
  private HikariDataSource pool;
  private TccStore store;
  private TccInstance instance;
  private GlobalTransaction transaction;
  private Order order;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws Exception {
    cluster = EmbeddedCluster.start(directory, 1, 1);
    initiator = TccInstance.connectClient(cluster.getSeeds());
  }

  @AfterAll
  static void stopCluster() throws Exception {
    initiator.close();
    cluster.close();
  }

  @BeforeEach
  void beginTransaction() throws Exception {
    database = new ScratchDatabase(engine);
    pool = new HikariDataSource();
    pool.setJdbcUrl(database.getUrl());
    pool.setMaximumPoolSize(2);
    pool.setAutoCommit(false);
    store =
        JdbcTccStore.open(
            database.getName(), pool, DataSourceOptions.builder().skipDurabilityCheck().build());
    instance = startInstance();
    transaction = initiator.begin(TIMEOUT);
    order = new Order(transaction.getId(), "it's \"naïve\" 🛒 \\ \0");
  }

  @AfterEach
  void stopInstances() throws Exception {
    transaction.close();
    instances.forEach(TccInstance::close);
    pool.close();
    database.close();
  }

  @Test
  void commitConfirmsInOrderAndShipsOnlyThen() {
    instance.payAndShip(order);
    assertThat(getOperations()).containsExactly(TRY);

    transaction.commit();

    assertThat(readSettledOperations()).containsExactly(TRY, CONFIRM, SHIP);
  }

  @Test
  void rollbackCancelsInReverseOrderAndShipsNothing() {
    instance.payAndShip(order);
    instance.payAndShip(order);

    transaction.rollback();

    assertThat(readSettledOperations()).containsExactly(TRY, TRY, CANCEL, CANCEL);
    List<String> keys = getCalls().stream().map(Call::idempotencyKey).toList();
    assertThat(keys).containsExactly(keys.get(0), keys.get(1), keys.get(1), keys.get(0));
    assertThat(keys.get(0)).isNotEqualTo(keys.get(1));
  }

  @Test
  void anotherInstanceConfirmsWithTheStoredRequestAndResult() {
    instance.payAndShip(order);
    instance.gateway.beforeCall = operation -> throwOutage();
    transaction.commit();
    instance.close();

    startInstance();

    assertThat(readSettledOperations()).containsExactly(TRY, CONFIRM, SHIP);
    Call confirm = getCalls().get(1);
    assertThat(confirm.order()).isEqualTo(order);
    assertThat(confirm.result().code()).isEqualTo("code-" + getCalls().get(0).idempotencyKey());
  }

  @Test
  void instanceThatCannotReachTheProviderLeavesTheOrderToAnother() {
    instance.payAndShip(order);
    instance.gateway.beforeCall = operation -> throwOutage();
    startInstance();

    transaction.commit();

    await()
        .atMost(Duration.ofSeconds(10))
        .untilAsserted(() -> assertThat(getOperations()).containsExactly(TRY, CONFIRM, SHIP));
  }

  @Test
  void failedConfirmIsRetriedAndDelaysTheShipment() {
    instance.payAndShip(order);
    AtomicInteger failureCount = new AtomicInteger();
    instance.gateway.beforeCall =
        operation -> {
          if (operation == CONFIRM && failureCount.getAndIncrement() < 2) {
            throwOutage();
          }
        };

    transaction.commit();

    assertThat(readSettledOperations()).containsExactly(TRY, CONFIRM, SHIP);
  }

  @Test
  void ordersThatWaitForWorkersRunWithoutAnotherDelivery() {
    List<Long> transactionIds = new ArrayList<>();
    for (int index = 0; index <= OPTIONS.workerCount(); index++) {
      // Closing the scope unbinds the transaction, which stays undecided.
      try (TransactionContext.Scope ignored = TransactionContext.join(null)) {
        GlobalTransaction other = initiator.begin(TIMEOUT);
        instance.participant.executeTry(instance.gateway.payment, order);
        transactionIds.add(other.getId());
      }
    }
    disconnectInstances();
    Semaphore confirmPermits = new Semaphore(0);
    instance.gateway.beforeCall = operation -> confirmPermits.acquireUninterruptibly();

    PhaseTwoReport report = deliverConfirms(instance, 1_000, transactionIds);
    confirmPermits.release(transactionIds.size());

    assertThat(report).isEqualTo(new PhaseTwoReport.Applied(transactionIds, List.of(), List.of()));
    waitUntil(() -> Collections.frequency(getOperations(), CONFIRM) == transactionIds.size());
  }

  @Test
  void duplicateOrderStartsNoCallback() {
    instance.payAndShip(order);
    TccInstance other = startInstance();
    disconnectInstances();
    List<PhaseTwoReport> concurrentReports = new CopyOnWriteArrayList<>();
    instance.gateway.beforeCall = operation -> concurrentReports.add(deliverConfirm(other, 1_000));

    deliverConfirm(instance, 1_000);
    waitUntil(
        () ->
            readRecords().stream()
                .allMatch(record -> record.tryState() == BranchRecord.TryState.BARRIER));
    List<Operation> settledOperations = getOperations();
    waitUntil(
        () ->
            deliverConfirm(other, 1_000) instanceof PhaseTwoReport.Applied applied
                && applied.appliedBranches().size() == 2);
    assertThat(getOperations()).isEqualTo(settledOperations).containsExactly(TRY, CONFIRM, SHIP);
    assertThat(concurrentReports)
        .hasSize(2)
        .containsOnly(
            new PhaseTwoReport.Applied(List.of(transaction.getId()), List.of(), List.of()));
  }

  @Test
  void orderOfReplacedLeaderStartsNoCallback() {
    instance.payAndShip(order);
    disconnectInstances();
    instance.beforeStoreAccess =
        methodName -> {
          if (methodName.equals("replaceRecord")) {
            store.raiseTerm(1_001);
          }
        };

    deliverConfirm(instance, 1_000);

    waitUntil(() -> store.raiseTerm(0) == 1_001);
    assertThat(deliverConfirm(instance, 1_000)).isEqualTo(new PhaseTwoReport.Fenced(1_001));
    assertThat(getOperations()).containsExactly(TRY);
  }

  @Test
  void orderSettlesAlthoughTheQueriesOfItsBatchOutlastTheReportTimeout() {
    instance.participant.executeTry(instance.gateway.payment, order);
    disconnectInstances();
    instance.beforeStoreAccess =
        methodName -> {
          if (methodName.equals("raiseTerm") || methodName.equals("readRecords")) {
            long endNanos = System.nanoTime() + Duration.ofMillis(800).toNanos();
            waitUntil(() -> System.nanoTime() - endNanos > 0);
          }
        };

    waitUntil(
        () ->
            deliverConfirm(instance, 1_000) instanceof PhaseTwoReport.Applied applied
                && applied.blockedTransactionIds().isEmpty());

    assertThat(getOperations()).containsExactly(TRY, CONFIRM);
  }

  @Test
  void rollbackBeforeTheTryPreventsTryAndCancel() {
    instance.beforeStoreAccess =
        methodName -> {
          if (methodName.equals("insertRecord") && !isWorkerThread()) {
            transaction.rollback();
            waitUntil(() -> !readRecords().isEmpty());
          }
        };

    assertThatThrownBy(() -> instance.payAndShip(order)).hasMessageContaining("rolled back before");

    assertThat(readSettledOperations()).isEmpty();
  }

  @Test
  void tryThatArrivesAfterItsCancelIsCancelledAgain() {
    instance.gateway.beforeCall = this::rollBackAndWaitForCancel;

    assertThatThrownBy(() -> instance.payAndShip(order)).hasMessageContaining("rolled back during");

    assertThat(readSettledOperations()).startsWith(CANCEL).contains(TRY).endsWith(CANCEL);
    assertThat(getCalls().get(getCalls().size() - 1).result()).isNotNull();
  }

  @Test
  void lateTryOfAnInstanceThatThenDiesIsCancelledAgain() {
    instance.gateway.beforeCall =
        operation -> {
          instance.participant.close();
          startInstance();
          rollBackAndWaitForCancel(operation);
        };
    instance.gateway.afterCall = operation -> instance.kill();

    assertThatThrownBy(() -> instance.payAndShip(order)).hasMessageContaining("killed");

    waitUntil(() -> getOperations().lastIndexOf(CANCEL) > getOperations().indexOf(TRY));
    assertThat(readRecords())
        .extracting(BranchRecord::tryState)
        .containsExactly(BranchRecord.TryState.RUNNING);
  }

  @Test
  void swallowedFailureOfTryRollsBackAndIsCancelledRepeatedly() {
    instance.gateway.afterCall =
        operation -> {
          if (operation == TRY) {
            throwOutage();
          }
        };

    assertThatThrownBy(() -> instance.payAndShip(order)).hasMessage("Intended outage");

    assertThatThrownBy(transaction::commit).isInstanceOf(TransactionRolledBackException.class);
    waitUntil(() -> readRecords().get(0).progress().cancelCount() >= 11);
    // The remaining delays add up to over an hour.
    waitUntil(
        () -> {
          database.execute(
              "UPDATE quorate_tcc_branch SET repeat_time_ms = 0 WHERE resource_name = '%s' AND transaction_id = %d"
                  .formatted(database.getName(), transaction.getId()));
          return readRecords().stream().allMatch(record -> record.progress().cancelCount() >= 32);
        });
    assertThat(readRecords()).hasSize(1);
    waitUntil(() -> getOperations().size() == 1 + readRecords().get(0).progress().cancelCount());
    assertThat(getOperations()).startsWith(TRY).containsOnlyOnce(TRY).containsOnly(TRY, CANCEL);
  }

  @Test
  void checkedExceptionOfTryIsStoredAsItsEnd() {
    instance.gateway.afterCall =
        operation -> {
          if (operation == TRY) {
            TccParticipantTest.<RuntimeException>throwUndeclared(
                new IOException("Intended outage"));
          }
        };

    assertThatThrownBy(() -> instance.payAndShip(order)).isInstanceOf(IOException.class);

    assertThat(readRecords().get(0).tryState()).isEqualTo(BranchRecord.TryState.FAILED);
  }

  /** Throws a checked exception without declaring it, as Kotlin does. */
  @SuppressWarnings("unchecked")
  private static <T extends Throwable> void throwUndeclared(Throwable failure) throws T {
    throw (T) failure;
  }

  @Test
  void cancelThatHasOnlyFailedDelaysTheEarlierBranchAfterItsTryReturns() {
    instance.participant.executeTry(instance.gateway.payment, order);
    Undo undo = new Undo(transaction.getId(), List.of(), 1, UndoMode.VERIFY);
    instance.beforeStoreAccess =
        methodName -> {
          if (methodName.equals("readDueRecords")) {
            throwOutage();
          }
        };
    instance.gateway.beforeCall =
        operation -> {
          if (operation == CANCEL) {
            throwOutage();
          }
          disconnectInstances();
          waitUntil(
              () -> {
                deliverUndo(undo);
                return readRecords().get(1).progress().isClaimed();
              });
        };
    assertThatThrownBy(() -> instance.payAndShip(order)).hasMessageContaining("rolled back during");
    instance.gateway.beforeCall = operation -> {};

    waitUntil(() -> deliverUndo(undo).blockedTransactionIds().isEmpty());

    List<String> keys = getCalls().stream().map(Call::idempotencyKey).toList();
    assertThat(keys).containsExactly(keys.get(0), keys.get(1), keys.get(1), keys.get(0));
  }

  @ParameterizedTest
  @EnumSource(names = {"COMMIT", "ROLLBACK"})
  void operatorEndsBranchesForWhichNoOrderWillCome(Resolution resolution) throws Exception {
    instance.payAndShip(order);
    instance.payAndShip(order);

    try (BranchRepair repair =
        BranchRepairs.openResource(database.createDataSource(""), database.getName())) {
      assertThatThrownBy(() -> repair.checkCluster("other")).hasMessageContaining("not to other");
      assertThat(repair.listBranches()).hasSize(4);
      assertThat(repair.describeChanges(transaction.getId()))
          .hasSize(4)
          .allMatch(text -> text.contains("SUCCEEDED"));
      repair.resolveRecords(transaction.getId(), resolution);
      assertThat(repair.listBranches()).isEmpty();
    }

    assertThat(readSettledOperations())
        .isEqualTo(
            resolution == Resolution.COMMIT
                ? List.of(TRY, TRY, CONFIRM, SHIP, CONFIRM, SHIP)
                : List.of(TRY, TRY, CANCEL, CANCEL));
    assertThat(getCalls().get(2).idempotencyKey())
        .isEqualTo(getCalls().get(resolution == Resolution.COMMIT ? 0 : 1).idempotencyKey());
  }

  @Test
  void confirmOfLostTryResultIsParkedAndKeepEndsIt() throws Exception {
    instance.payAndShip(order);
    disconnectInstances();
    loseTryResult();

    waitUntil(
        () ->
            deliverConfirm(instance, 1_000) instanceof PhaseTwoReport.Applied report
                && report.conflicts().toString().contains("lost the result"));
    assertThat(getOperations()).containsExactly(TRY, SHIP);

    var keep =
        new PhaseTwoBatch.Confirm(transaction.getId(), 0, List.of(), /* skipsConflicts= */ true);
    PhaseTwoBatch batch =
        new PhaseTwoBatch(
            1_000,
            List.of(),
            List.of(keep),
            List.of(),
            List.of(),
            List.of(),
            PhaseTwoBatch.Binding.NONE);
    waitUntil(
        () -> {
          instance.phaseTwoHandler.applyBatch(batch).toCompletableFuture().join();
          return readRecords().stream()
              .allMatch(record -> record.tryState() == BranchRecord.TryState.BARRIER);
        });
    assertThat(getOperations()).containsExactly(TRY, SHIP);
  }

  @Test
  void operatorConfirmsTheBranchesBesideALostTryResult() throws Exception {
    instance.payAndShip(order);
    loseTryResult();

    try (BranchRepair repair =
        BranchRepairs.openResource(database.createDataSource(""), database.getName())) {
      assertThatThrownBy(() -> repair.applyKnownCommit(transaction.getId()))
          .hasMessageContaining("lost the result");
      repair.resolveRecords(transaction.getId(), Resolution.DISCARD);
    }

    assertThat(readSettledOperations()).containsExactly(TRY, SHIP);
  }

  private void loseTryResult() throws Exception {
    database.execute(
        "UPDATE quorate_tcc_branch SET try_state = 'RUNNING', try_result = NULL WHERE try_result IS NOT NULL");
  }

  @Test
  void keepDropsNoCallback() {
    instance.payAndShip(order);
    disconnectInstances();
    Undo undo = new Undo(transaction.getId(), List.of(), 3, UndoMode.KEEP);

    waitUntil(() -> deliverUndo(undo).blockedTransactionIds().isEmpty());

    assertThat(getOperations()).containsExactly(TRY, CANCEL);
  }

  @Test
  void leaseDoesNotDependOnTheClockOfItsHolder() throws Exception {
    instance.payAndShip(order);
    TccOptions shortLease = new TccOptions(1, Duration.ofMillis(50), TIMEOUT);
    TccInstance other = new TccInstance(cluster.getSeeds(), store, external, shortLease);
    instances.add(other);
    disconnectInstances();

    database.execute("UPDATE quorate_tcc_branch SET lease_expiry_ms = 1");
    deliverConfirm(instance, 1_000);
    assertThat(getOperations()).containsExactly(TRY);

    database.execute("UPDATE quorate_tcc_branch SET lease_expiry_ms = " + Long.MAX_VALUE);
    waitUntil(
        () -> {
          deliverConfirm(other, 1_000);
          return getOperations().equals(List.of(TRY, CONFIRM, SHIP));
        });
    assertThat(store.readTimeMs())
        .isCloseTo(System.currentTimeMillis(), within(TIMEOUT.toMillis()));
  }

  @Test
  void leaseExpiresAmongInstancesThatEachReadItForLessThanALease() throws Exception {
    instance.payAndShip(order);
    TccOptions options = new TccOptions(1, Duration.ofMillis(900), TIMEOUT);
    List<TccInstance> successors = new ArrayList<>();
    for (int index = 0; index < 3; index++) {
      successors.add(new TccInstance(cluster.getSeeds(), store, external, options));
    }
    instances.addAll(successors);
    disconnectInstances();
    database.execute(
        "UPDATE quorate_tcc_branch SET lease_expiry_ms = "
            + Long.MAX_VALUE
            + " WHERE sequence_number = 1");

    long startNanos = System.nanoTime();
    for (TccInstance successor : successors) {
      deliverConfirm(successor, 1_000);
      List<Operation> operations = getOperations();
      if (System.nanoTime() - startNanos < options.callbackLease().toNanos()) {
        assertThat(operations).containsExactly(TRY);
      }
      Thread.sleep(options.callbackLease().toMillis() / successors.size() + 1);
      deliverConfirm(successor, 1_000);
    }

    waitUntil(() -> getOperations().equals(List.of(TRY, CONFIRM, SHIP)));
  }

  @Test
  void failedCallbackReleasesALeaseThatAnotherInstanceHasMeasured() {
    instance.payAndShip(order);
    disconnectInstances();
    instance.gateway.afterCall =
        operation -> {
          assertThatCode(
                  () ->
                      database.execute(
                          "UPDATE quorate_tcc_branch SET lease_expiry_ms = -200, version = version + 1 WHERE sequence_number = 1"))
              .doesNotThrowAnyException();
          throwOutage();
        };

    deliverConfirm(instance, 1_000);

    waitUntil(
        () ->
            getOperations().contains(CONFIRM)
                && readRecords().get(0).progress().leaseExpiryMs() == 0);
  }

  @Test
  void rejectedTryRollsBackWithoutCancel() {
    instance.gateway.afterCall =
        operation -> {
          throw new TryRejectedException("Declined");
        };

    assertThatThrownBy(() -> instance.payAndShip(order)).isInstanceOf(TryRejectedException.class);

    assertThatThrownBy(transaction::commit).isInstanceOf(TransactionRolledBackException.class);
    assertThat(readSettledOperations()).containsExactly(TRY);
  }

  @Test
  void invalidUseIsRefusedBeforeTheTry() {
    Order oversized = new Order(transaction.getId(), "x".repeat(70_000));

    assertThatThrownBy(() -> instance.payAndShip(oversized)).hasMessageContaining("limit is 65536");
    assertThatThrownBy(transaction::commit).isInstanceOf(TransactionRolledBackException.class);
    assertThatThrownBy(() -> instance.payAndShip(order)).hasMessageContaining("thread has none");
    assertThatThrownBy(() -> store.registerCluster("other")).hasMessageContaining("cluster other");
    assertThat(getOperations()).isEmpty();
  }

  private TccInstance startInstance() {
    TccInstance started = new TccInstance(cluster.getSeeds(), store, external, OPTIONS);
    instances.add(started);
    return started;
  }

  /** The real leader must not learn of the invented terms: it would stop its group. */
  private void disconnectInstances() {
    instances.forEach(connected -> connected.client.abort());
  }

  private void rollBackAndWaitForCancel(Operation operation) {
    if (operation == TRY) {
      transaction.rollback();
      waitUntil(() -> getOperations().contains(CANCEL));
    }
  }

  private PhaseTwoReport.Applied deliverUndo(Undo undo) {
    PhaseTwoBatch batch = new PhaseTwoBatch(1_000, List.of(), List.of(), List.of(undo), List.of());
    return (PhaseTwoReport.Applied)
        instance.phaseTwoHandler.applyBatch(batch).toCompletableFuture().join();
  }

  private PhaseTwoReport deliverConfirm(TccInstance receiver, long term) {
    List<Long> branchIds = readRecords().stream().map(BranchRecord::branchId).toList();
    var confirm = new PhaseTwoBatch.Confirm(transaction.getId(), branchIds.size(), branchIds);
    PhaseTwoBatch batch =
        new PhaseTwoBatch(
            term,
            List.of(),
            List.of(confirm),
            List.of(),
            List.of(),
            List.of(),
            PhaseTwoBatch.Binding.NONE);
    return receiver.phaseTwoHandler.applyBatch(batch).toCompletableFuture().join();
  }

  private static PhaseTwoReport deliverConfirms(
      TccInstance receiver, long term, List<Long> transactionIds) {
    PhaseTwoBatch batch = new PhaseTwoBatch(term, List.of(), transactionIds, List.of(), List.of());
    return receiver.phaseTwoHandler.applyBatch(batch).toCompletableFuture().join();
  }

  private List<Operation> readSettledOperations() {
    waitUntil(() -> readRecords().isEmpty());
    return getOperations();
  }

  private List<BranchRecord> readRecords() {
    return store.readRecords(transaction.getId());
  }

  private List<Call> getCalls() {
    return external.getCalls(transaction.getId());
  }

  private List<Operation> getOperations() {
    return external.getOperations(transaction.getId());
  }

  private static boolean isWorkerThread() {
    return Thread.currentThread().getName().startsWith("quorate-tcc");
  }

  private static void waitUntil(Callable<Boolean> condition) {
    await().atMost(TIMEOUT).pollInterval(Duration.ofMillis(5)).until(condition);
  }

  private static void throwOutage() {
    throw new IllegalStateException("Intended outage");
  }
}
