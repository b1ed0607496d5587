package dev.quorate.jdbc.tcc;

import static dev.quorate.jdbc.tcc.ExternalSystem.Operation.CANCEL;
import static dev.quorate.jdbc.tcc.ExternalSystem.Operation.CONFIRM;
import static dev.quorate.jdbc.tcc.ExternalSystem.Operation.SHIP;
import static dev.quorate.jdbc.tcc.ExternalSystem.Operation.TRY;
import static dev.quorate.jdbc.tcc.TccInstance.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.zaxxer.hikari.HikariDataSource;
import dev.quorate.client.GlobalTransaction;
import dev.quorate.client.Outcome;
import dev.quorate.client.OutcomeUnknownException;
import dev.quorate.client.QuorateClient;
import dev.quorate.client.QuorateException;
import dev.quorate.client.TransactionRolledBackException;
import dev.quorate.client.tcc.TccOptions;
import dev.quorate.client.tcc.TccStore;
import dev.quorate.client.tcc.TccStoreException;
import dev.quorate.jdbc.DataSourceOptions;
import dev.quorate.jdbc.servers.Engine;
import dev.quorate.jdbc.servers.ScratchDatabase;
import dev.quorate.jdbc.tcc.ExternalSystem.Call;
import dev.quorate.jdbc.tcc.ExternalSystem.Operation;
import dev.quorate.jdbc.tcc.ExternalSystem.Order;
import dev.quorate.server.EmbeddedCluster;
import dev.quorate.server.admin.ClusterStatus;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Kills leaders and instances under load, delays and fails calls to the external system, and checks
 * every call that it received against the transaction's outcome.
 */
class TccFaultTest {
  private static final int ROUND_COUNT = Integer.getInteger("tcc.roundCount", 4);
  private static final int COMMITS_BETWEEN_FAULTS = 50;
  private static final int INITIATOR_COUNT = 16;
  private static final int INSTANCE_COUNT = 3;
  private static final int GROUP_COUNT = 2;
  private static final Duration TRANSACTION_TIMEOUT = Duration.ofSeconds(2);
  private static final TccOptions OPTIONS =
      new TccOptions(8, Duration.ofSeconds(1), Duration.ofMillis(50));

  private final Random random = new Random(7);
  private final ExternalSystem external = new ExternalSystem();
  private final AtomicReferenceArray<TccInstance> instances =
      new AtomicReferenceArray<>(INSTANCE_COUNT);

  /** UNDECIDED stands for an outcome that the initiator was not told. */
  private final Map<Long, Outcome> reportedOutcomes = new ConcurrentHashMap<>();

  private final AtomicInteger commitCount = new AtomicInteger();
  private volatile boolean isLoadRunning = true;
  private EmbeddedCluster cluster;
  private TccStore store;

  @Test
  void externalSystemAgreesWithEveryOutcome(@TempDir Path directory) throws Exception {
    cluster = EmbeddedCluster.start(directory, 3, GROUP_COUNT);
    try (ScratchDatabase database = new ScratchDatabase(Engine.POSTGRESQL);
        HikariDataSource pool = new HikariDataSource();
        QuorateClient initiator = TccInstance.connectClient(cluster.getSeeds())) {
      pool.setJdbcUrl(database.getUrl());
      store =
          JdbcTccStore.open(
              "payments", pool, DataSourceOptions.builder().skipDurabilityCheck().build());
      try {
        runLoadWithFaults(initiator);
        await()
            .atMost(TIMEOUT)
            .untilAsserted(
                () ->
                    assertThat(
                            database.queryRows(
                                "SELECT action_name, try_state FROM quorate_tcc_branch"
                                    + " WHERE cancel_count = 0 AND try_state <> 'BARRIER'"))
                        .isEmpty());
        reportedOutcomes.forEach((id, reported) -> checkTransaction(initiator, id, reported));
        printSummary(database);
      } finally {
        for (int index = 0; index < INSTANCE_COUNT; index++) {
          instances.get(index).close();
        }
      }
    } finally {
      cluster.close();
    }
  }

  private void runLoadWithFaults(QuorateClient initiator) throws Exception {
    for (int index = 0; index < INSTANCE_COUNT; index++) {
      instances.set(index, startInstance());
    }
    ExecutorService threads = Executors.newFixedThreadPool(INITIATOR_COUNT);
    List<Future<?>> loads = new ArrayList<>();
    for (int index = 0; index < INITIATOR_COUNT; index++) {
      loads.add(threads.submit(() -> runCheckouts(initiator)));
    }
    try {
      for (int round = 0; round < ROUND_COUNT; round++) {
        waitForCommits();
        replaceInstance(round % INSTANCE_COUNT);
        waitForCommits();
        ClusterStatus status = cluster.waitUntil(ClusterStatus::isFullyReplicated);
        int leaderNodeId = status.groups().get(round % GROUP_COUNT).leaderNodeId();
        cluster.killNode(leaderNodeId);
        replaceInstance((round + 1) % INSTANCE_COUNT);
        waitForCommits();
        cluster.startNode(leaderNodeId);
      }
    } finally {
      isLoadRunning = false;
      threads.shutdown();
    }
    for (Future<?> load : loads) {
      load.get(2 * TIMEOUT.toSeconds(), TimeUnit.SECONDS);
    }
  }

  private void runCheckouts(QuorateClient initiator) {
    while (isLoadRunning) {
      try (GlobalTransaction transaction = initiator.begin(TRANSACTION_TIMEOUT)) {
        reportedOutcomes.put(transaction.getId(), runCheckout(transaction));
      }
    }
  }

  /** Swallows the participant's failures, so only Quorate keeps half a checkout from committing. */
  private Outcome runCheckout(GlobalTransaction transaction) {
    try {
      instances.get(random.nextInt(INSTANCE_COUNT)).payAndShip(new Order(transaction.getId(), ""));
    } catch (QuorateException | TccStoreException | ProviderFailure expected) {
      assertThat(transaction.getContext().isRollbackOnly()).isTrue();
    }
    try {
      if (random.nextInt(10) == 0) {
        transaction.rollback();
        return Outcome.ROLLED_BACK;
      }
      transaction.commit();
      commitCount.incrementAndGet();
      return Outcome.COMMITTED;
    } catch (TransactionRolledBackException e) {
      return Outcome.ROLLED_BACK;
    } catch (OutcomeUnknownException e) {
      return Outcome.UNDECIDED;
    }
  }

  private TccInstance startInstance() {
    TccInstance instance = new TccInstance(cluster.getSeeds(), store, external, OPTIONS);
    instance.gateway.beforeCall = this::injectProviderFault;
    instance.gateway.afterCall = this::injectProviderFault;
    return instance;
  }

  private void replaceInstance(int index) {
    TccInstance victim = instances.getAndSet(index, startInstance());
    victim.kill();
    victim.close();
  }

  /** One in 400 tries is delayed past the transaction's timeout, and thus past its cancel. */
  private void injectProviderFault(Operation operation) {
    int draw = random.nextInt(400);
    if (draw == 0 && operation == TRY) {
      LockSupport.parkNanos(TRANSACTION_TIMEOUT.plusMillis(500).toNanos());
    } else if (draw < 8) {
      throw new ProviderFailure();
    } else {
      LockSupport.parkNanos(TimeUnit.MICROSECONDS.toNanos(draw * 10L));
    }
  }

  private void waitForCommits() {
    int expectedCount = commitCount.get() + COMMITS_BETWEEN_FAULTS;
    await().atMost(TIMEOUT).until(() -> commitCount.get() >= expectedCount);
  }

  private void checkTransaction(QuorateClient client, long id, Outcome reported) {
    Outcome outcome = client.queryOutcome(id);
    assertThat(reported).isIn(outcome, Outcome.UNDECIDED);
    if (outcome == Outcome.COMMITTED) {
      List<Operation> operations = external.getOperations(id);
      assertThat(operations.stream().distinct()).containsExactly(TRY, CONFIRM, SHIP);
      assertThat(operations).containsOnlyOnce(TRY);
      assertThat(external.getCalls(id).stream().map(Call::idempotencyKey).distinct()).hasSize(2);
      return;
    }
    assertThat(outcome).isEqualTo(Outcome.ROLLED_BACK);
    if (isReservationOpen(id)) {
      await().atMost(TIMEOUT).until(() -> !isReservationOpen(id));
    }
    assertThat(external.getOperations(id)).isSubsetOf(TRY, CANCEL);
    assertThat(Collections.frequency(external.getOperations(id), TRY)).isLessThan(2);
  }

  private boolean isReservationOpen(long id) {
    List<Operation> operations = external.getOperations(id);
    return operations.indexOf(TRY) > operations.lastIndexOf(CANCEL);
  }

  private void printSummary(ScratchDatabase database) throws Exception {
    long lateTryCount =
        reportedOutcomes.keySet().stream()
            .filter(id -> external.getOperations(id).indexOf(TRY) > 0)
            .count();
    System.out.printf(
        "%d transactions, %d committed, %d tries after a cancel; remaining records %s%n",
        reportedOutcomes.size(),
        commitCount.get(),
        lateTryCount,
        database.queryRows("SELECT try_state, count(*) FROM quorate_tcc_branch GROUP BY 1"));
  }

  private static final class ProviderFailure extends RuntimeException {
    private static final long serialVersionUID = 1;
  }
}
