package dev.quorate.jdbc.tcc;

import static dev.quorate.jdbc.servers.WrappedDatabase.createWait;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.quorate.client.GlobalTransaction;
import dev.quorate.client.tcc.CallbackFailure;
import dev.quorate.client.tcc.PermanentFailureException;
import dev.quorate.client.tcc.TccOptions;
import dev.quorate.jdbc.DataSourceOptions;
import dev.quorate.jdbc.servers.Engine;
import dev.quorate.jdbc.servers.ScratchDatabase;
import dev.quorate.jdbc.tcc.ExternalSystem.Operation;
import dev.quorate.server.EmbeddedCluster;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Callbacks that keep failing, and what an operator can do about them. */
class FailingCallbackTest {
  private static final TccOptions OPTIONS =
      new TccOptions(4, Duration.ofSeconds(1), Duration.ofMillis(20));

  @TempDir static Path directory;
  private static EmbeddedCluster cluster;

  private final ExternalSystem external = new ExternalSystem();
  private ScratchDatabase database;
  private JdbcTccStore store;
  private TccInstance instance;

  @BeforeAll
  static void startCluster() throws Exception {
    cluster = EmbeddedCluster.start(directory, 1, 1);
  }

  @AfterAll
  static void stopCluster() throws Exception {
    cluster.close();
  }

  @AfterEach
  void stopInstance() throws Exception {
    instance.close();
    database.close();
  }

  @ParameterizedTest
  @MethodSource("dev.quorate.jdbc.servers.Engine#listProducts")
  void permanentFailureWaitsForRetryAndSkipLetsLaterCallbacksRun(Engine engine) throws Exception {
    startInstance(engine);
    failCallback(Operation.CONFIRM, new PermanentFailureException("authorization expired \u20ac"));
    long id = runCheckout(GlobalTransaction::commit);

    FailureTable.Entry entry = waitForFailure(1);
    assertThat(entry.transactionId()).isEqualTo(id);
    assertThat(entry.actionName()).isEqualTo("payment");
    assertThat(entry.failure().callback()).isEqualTo(CallbackFailure.Callback.CONFIRM);
    assertThat(entry.failure().state()).isEqualTo(CallbackFailure.State.PERMANENT);
    assertThat(entry.failure().exception())
        .endsWith("PermanentFailureException: authorization expired ?");
    waitForDeliveries();
    assertThat(external.getOperations(id)).containsExactly(Operation.TRY, Operation.CONFIRM);

    assertThat(store.getFailures().retryCallbacks(id + 1)).isZero();
    assertThat(store.getFailures().retryCallbacks(id)).isOne();
    waitForFailure(2);
    assertThat(store.getFailures().skipCallbacks(id)).isOne();

    createWait().until(() -> store.readRecords(id).isEmpty());
    assertThat(external.getOperations(id))
        .containsExactly(Operation.TRY, Operation.CONFIRM, Operation.CONFIRM, Operation.SHIP);
    assertThat(waitForFailure(2).failure().state()).isEqualTo(CallbackFailure.State.SKIPPED);
  }

  @Test
  void delayGrowsAcrossInstancesAndSuccessDeletesTheFailure() throws Exception {
    startInstance(Engine.SQLITE);
    failCallback(Operation.CANCEL, new IllegalStateException("provider down"));
    long id = runCheckout(GlobalTransaction::rollback);
    waitForFailure(1);
    instance.close();
    database.execute("UPDATE quorate_tcc_failure SET failure_count = 20, state = 'PERMANENT'");
    long startMs = store.readTimeMs();
    instance = new TccInstance(cluster.getSeeds(), store, external, OPTIONS);
    failCallback(Operation.CANCEL, new IllegalStateException("provider down"));
    store.getFailures().retryCallbacks(0);

    assertThat(waitForFailure(21).failure().retryTimeMs()).isGreaterThan(startMs + 59_000);
    waitForDeliveries();
    assertThat(waitForFailure(21).failure().failureCount()).isEqualTo(21);

    instance.gateway.afterCall = operation -> {};
    store.getFailures().retryCallbacks(0);
    createWait().until(() -> store.readRecords(id).isEmpty());
    assertThat(store.getFailures().listEntries(10)).isEmpty();
  }

  /** The cancel of a try that threw is repeated without a phase-two command. */
  @Test
  void skipAlsoEndsTheRepetitionsOfCancel() throws Exception {
    startInstance(Engine.SQLITE);
    instance.gateway.afterCall =
        operation -> {
          throw new PermanentFailureException("refused");
        };
    assertThatThrownBy(() -> runCheckout(GlobalTransaction::commit)).hasMessage("refused");
    long id = waitForFailure(1).transactionId();

    store.getFailures().skipCallbacks(id);

    createWait().until(() -> store.readRecords(id).get(0).progress().cancelCount() >= 3);
    assertThat(external.getOperations(id)).containsExactly(Operation.TRY, Operation.CANCEL);
  }

  @Test
  void storeOfRelease03RetriesWithoutTheTable() throws Exception {
    startInstance(Engine.SQLITE);
    instance.close();
    database.execute("DROP TABLE quorate_tcc_failure");
    store =
        JdbcTccStore.open(
            database.getName(),
            database.createDataSource(""),
            DataSourceOptions.builder().skipTableCreation().build());
    instance = new TccInstance(cluster.getSeeds(), store, external, OPTIONS);
    failCallback(Operation.CONFIRM, new PermanentFailureException("refused"));
    long id = runCheckout(GlobalTransaction::commit);

    createWait().until(() -> external.getOperations(id).size() >= 3);
    assertThatThrownBy(store::getFailures).hasMessageContaining("quorate schema");
  }

  private void startInstance(Engine engine) throws Exception {
    database = new ScratchDatabase(engine);
    store =
        JdbcTccStore.open(
            database.getName(),
            database.createDataSource(""),
            DataSourceOptions.builder().skipDurabilityCheck().build());
    instance = new TccInstance(cluster.getSeeds(), store, external, OPTIONS);
  }

  private void failCallback(Operation failedOperation, RuntimeException failure) {
    instance.gateway.afterCall =
        operation -> {
          if (operation == failedOperation) {
            throw failure;
          }
        };
  }

  private long runCheckout(Consumer<GlobalTransaction> decision) {
    try (GlobalTransaction transaction = instance.client.begin(TccInstance.TIMEOUT)) {
      instance.payAndShip(new ExternalSystem.Order(transaction.getId(), ""));
      decision.accept(transaction);
      return transaction.getId();
    }
  }

  private FailureTable.Entry waitForFailure(int failureCount) {
    return createWait()
        .until(
            () -> store.getFailures().listEntries(10),
            entries ->
                entries.size() == 1 && entries.get(0).failure().failureCount() >= failureCount)
        .get(0);
  }

  /** Waits until a whole delivery has examined the failing branch. */
  private void waitForDeliveries() {
    AtomicInteger lookupCount = new AtomicInteger();
    instance.beforeStoreAccess = name -> lookupCount.addAndGet(name.equals("findFailure") ? 1 : 0);
    createWait().until(() -> lookupCount.get() >= 2);
  }
}
