package dev.quorate.jdbc.servers.failures;

import static dev.quorate.jdbc.servers.StockService.assertUnreadable;
import static dev.quorate.jdbc.servers.StockService.readQuantity;
import static dev.quorate.jdbc.servers.WrappedDatabase.createWait;
import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.client.GlobalTransaction;
import dev.quorate.client.QuorateClient;
import dev.quorate.client.TransactionRolledBackException;
import dev.quorate.jdbc.servers.Engine;
import dev.quorate.jdbc.servers.FaultyCluster;
import dev.quorate.jdbc.servers.FaultyCluster.Fault;
import dev.quorate.jdbc.servers.ScratchDatabase;
import dev.quorate.jdbc.servers.StockService;
import dev.quorate.jdbc.servers.TestCluster;
import java.sql.SQLException;
import java.sql.SQLTransactionRollbackException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Local queries on every database product while all nodes fail under load. */
class CoordinatorOutageTest {
  private static final int IDLE_ID = 1;
  private static final int UNDECIDED_ID = 2;
  private static final int BUSY_ID = 3;

  private static final ExecutorService THREADS = Executors.newCachedThreadPool();
  private static FaultyCluster cluster;

  private interface Phase {
    void runPhase(Workload workload) throws Exception;
  }

  @BeforeAll
  static void startCluster() throws Exception {
    cluster = new FaultyCluster();
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
    THREADS.shutdownNow();
  }

  @ParameterizedTest
  @EnumSource
  void onlyRowsWithoutRecentWritersAreReadable(Fault fault) throws Exception {
    List<Workload> workloads = new ArrayList<>();
    try {
      for (Engine engine : Engine.listProducts().toList()) {
        workloads.add(new Workload(engine));
      }
      runConcurrently(workloads, Workload::startLoad);
      cluster.startFault(fault);
      try {
        runConcurrently(workloads, Workload::verifyOutage);
      } finally {
        cluster.endFault(fault);
      }
      runConcurrently(workloads, Workload::verifyRecovery);
    } finally {
      runConcurrently(workloads, Workload::stopServices);
    }
  }

  private static void runConcurrently(List<Workload> workloads, Phase phase) throws Exception {
    List<Callable<Boolean>> tasks = new ArrayList<>();
    for (Workload workload : workloads) {
      tasks.add(
          () -> {
            try {
              phase.runPhase(workload);
              return true;
            } catch (Exception | AssertionError failure) {
              throw new AssertionError(workload.database.getEngine() + ": " + failure, failure);
            }
          });
    }
    for (Future<Boolean> result : THREADS.invokeAll(tasks)) {
      result.get();
    }
  }

  /** One database, with one writer whose committed quantities increase. */
  private static final class Workload {
    private final ScratchDatabase database;
    private final StockService service;
    private final AtomicInteger committedQuantity = new AtomicInteger(10);
    private final List<Future<?>> loops = new ArrayList<>();
    private final Set<Integer> committedQuantities = new HashSet<>(Set.of(10));
    private final Set<Integer> readQuantities = ConcurrentHashMap.newKeySet();
    private int lastQuantity = 10;
    private volatile boolean isStopped;
    private GlobalTransaction undecided;
    private Future<Integer> waitingRead;

    /** Starts during the outage. */
    private StockService lateService;

    Workload(Engine engine) throws Exception {
      database = new ScratchDatabase(engine);
      StockService.createStock(database.getUrl());
      service = startService(QuorateClient.connect(cluster.createClientConfig().build()));
    }

    void startLoad() throws Exception {
      undecided = service.prepareUpdate(UNDECIDED_ID, -1);
      startLoop(this::writeBusyRow);
      for (int count = 0; count < 2; count++) {
        startLoop(
            () -> {
              int minQuantity = committedQuantity.get();
              int quantity = readQuantity(service.dataSource, BUSY_ID);
              assertThat(quantity).isGreaterThanOrEqualTo(minQuantity);
              readQuantities.add(quantity);
            });
      }
      startLoop(() -> assertThat(readQuantity(service.dataSource, IDLE_ID)).isEqualTo(10));
      waitForCommits();
    }

    void verifyOutage() throws Exception {
      waitingRead = THREADS.submit(() -> readQuantity(service.dataSource, UNDECIDED_ID));
      int initialCheckCount = service.checkCount.get();
      for (int count = 0; count < 200; count++) {
        assertThat(readQuantity(service.dataSource, IDLE_ID)).isEqualTo(10);
      }
      assertUnreadable(service.dataSource, UNDECIDED_ID);

      // Five threads can each send a check and a wait before the circuit opens, plus one probe.
      assertThat(service.checkCount.get() - initialCheckCount).isLessThanOrEqualTo(11);
      assertThat(waitingRead).isNotDone();

      Duration timeout = Duration.ofSeconds(1);
      lateService =
          startService(
              QuorateClient.connectOrDefer(
                  cluster.createClientConfig().setConnectTimeout(timeout).build()));
      assertThat(readQuantity(lateService.dataSource, IDLE_ID)).isEqualTo(10);
      assertUnreadable(lateService.dataSource, UNDECIDED_ID);
    }

    void verifyRecovery() throws Exception {
      undecided.rollback();
      assertThat(waitingRead.get()).isEqualTo(10);
      waitForCommits();
      isStopped = true;
      for (Future<?> loop : loops) {
        loop.get();
      }
      assertThat(readQuantities).isSubsetOf(committedQuantities);

      service.close();
      createWait()
          .ignoreExceptions()
          .untilAsserted(() -> lateService.beginTransaction().rollback());
      lateService.prepareUpdate(IDLE_ID, -1).rollback();
      assertThat(readQuantity(lateService.dataSource, IDLE_ID)).isEqualTo(10);
    }

    void stopServices() throws Exception {
      isStopped = true;
      service.close();
      if (lateService != null) {
        lateService.close();
      }
      database.close();
    }

    private StockService startService(QuorateClient client) throws Exception {
      return new StockService(
          client,
          database.getName(),
          database.getUrl(),
          StockService.createOptions().setLockWaitTimeout(TestCluster.TIMEOUT));
    }

    private void writeBusyRow() throws SQLException {
      try {
        service.prepareUpdate(BUSY_ID, -1).rollback();
        service.prepareUpdate(BUSY_ID, ++lastQuantity).commit();
        committedQuantity.set(lastQuantity);
        committedQuantities.add(lastQuantity);
      } catch (SQLTransactionRollbackException | TransactionRolledBackException rollback) {
        // A restart of all nodes rolls the undecided transactions back (R12).
      }
    }

    private void startLoop(StockService.Action action) {
      loops.add(
          THREADS.submit(
              () -> {
                while (!isStopped) {
                  action.run();
                }
                return true;
              }));
    }

    private void waitForCommits() {
      int minQuantity = committedQuantity.get() + 5;
      createWait()
          .until(
              () ->
                  committedQuantity.get() >= minQuantity
                      || loops.stream().anyMatch(Future::isDone));
    }
  }
}
