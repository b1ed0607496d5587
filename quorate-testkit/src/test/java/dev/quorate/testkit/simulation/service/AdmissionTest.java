package dev.quorate.testkit.simulation.service;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.client.Branch;
import dev.quorate.client.BranchVote;
import dev.quorate.client.ClientConfig;
import dev.quorate.client.GlobalTransaction;
import dev.quorate.protocol.LockKey;
import dev.quorate.protocol.ResourceName;
import dev.quorate.testkit.simulation.cluster.LimitChoice;
import dev.quorate.testkit.simulation.cluster.SimulatedCluster;
import dev.quorate.testkit.simulation.cluster.SimulatedNode;
import dev.quorate.testkit.simulation.invariant.History;
import dev.quorate.testkit.simulation.runtime.Network;
import dev.quorate.testkit.simulation.runtime.Scheduler;
import dev.quorate.testkit.simulation.runtime.SimulatedProcess;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** One service at 75% of its capacity, whose callers retry their begins. Nothing is overloaded. */
@ParameterizedClass
@ValueSource(longs = {1, 2, 3, 4, 5})
class AdmissionTest {
  private static final int HOST_ID = 10;
  private static final int RATE_PER_MS = 2;
  private static final int BRANCH_COUNT = 3;
  private static final long BRANCH_COST_NANOS = MICROSECONDS.toNanos(125);
  private static final long RETRY_COST_NANOS = MICROSECONDS.toNanos(10);
  private static final long RETRY_DELAY_NANOS = MILLISECONDS.toNanos(50);
  private static final long RETRY_TIMEOUT_MS = 2_500;

  private final Scheduler scheduler;
  private final List<SimulatedNode> nodes;
  private final ServiceInstance.Session session;
  private Duration transactionTimeout = Duration.ofSeconds(5);
  private Executor application = Runnable::run;

  AdmissionTest(long seed) {
    scheduler = new Scheduler(seed);
    History history = new History(scheduler, null);
    SimulatedCluster cluster =
        new SimulatedCluster(
            scheduler,
            new Network(scheduler, HOST_ID + 1, scheduler.drawDelayNanos(0.05, 2)),
            history,
            new SimulatedCluster.Size(3, 3, 3, 1),
            LimitChoice.DEFAULTS);
    ServiceInstance instance =
        new ServiceInstance(
            HOST_ID,
            new ModelDatabase(new ResourceName("database"), 1, history),
            scheduler,
            cluster,
            ClientConfig.builder().setSeeds(cluster.listSeeds()).build(),
            ServiceInstance.Defect.NONE);
    Services services = new Services(scheduler, history, List.of(instance), 0, 0);
    cluster.startFoundingNodes();
    scheduler.runFor(2_000);
    nodes = cluster.getNodes();
    session = services.listSessions().getFirst();
    offerLoad(1_000);
  }

  @Test
  void beginsSucceedWithinTwoSecondsOfARestartOfAllNodes() {
    nodes.forEach(node -> node.crash(/* isPowerLoss= */ false));
    offerLoad(4_000);
    nodes.forEach(SimulatedNode::start);
    List<Caller> earlyCallers = offerLoad(8_000);
    List<Caller> lateCallers = offerLoad(1_000);
    offerLoad(2_000);

    assertThat(earlyCallers.stream().filter(caller -> caller.beginMs > 2_000).count()).isZero();
    assertThat(lateCallers.stream().filter(caller -> !caller.isCommitted).count()).isZero();
  }

  @Test
  void slowDisksCauseNoRefusal() {
    nodes.forEach(node -> node.getDisk().addLatency(MILLISECONDS.toNanos(200)));
    List<Caller> callers = offerLoad(6_000);
    scheduler.runFor(5_000);

    assertThat(callers.stream().filter(caller -> caller.isRefused).count()).isZero();
    assertThat(callers.stream().filter(caller -> !caller.isCommitted).count()).isZero();
  }

  @Test
  void gradualSlowdownFarBelowTheTimeoutCausesNoRefusal() {
    transactionTimeout = Duration.ofSeconds(30);
    long startNanos = scheduler.getTimeNanos();
    application =
        work -> session.process().schedule((scheduler.getTimeNanos() - startNanos) / 2, work);
    List<Caller> callers = offerLoad(5_000);
    scheduler.runFor(8_000);

    assertThat(callers.stream().filter(caller -> caller.isRefused).count()).isZero();
    assertThat(callers.stream().filter(caller -> !caller.isCommitted).count()).isZero();
  }

  @Test
  void beginsSucceedWithinTwoSecondsOfAPauseOfTheClient() {
    session.process().pause();
    offerLoad(3_000);
    session.process().resume();
    List<Caller> callers = offerLoad(5_000);
    scheduler.runFor(3_000);

    assertThat(callers.stream().filter(caller -> caller.beginMs > 2_000).count()).isZero();
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void queueThatAFewTransactionsAvoidKeepsItsGoodput() {
    transactionTimeout = Duration.ofSeconds(2);
    AtomicLong startCount = new AtomicLong();
    AtomicLong queueEndNanos = new AtomicLong(scheduler.getTimeNanos());
    application =
        work -> {
          long dueNanos =
              startCount.incrementAndGet() % 20 == 0
                  ? scheduler.getTimeNanos()
                  : queueEndNanos.updateAndGet(
                      endNanos -> Math.max(endNanos, scheduler.getTimeNanos()) + 1_000_000);
          session.process().schedule(dueNanos - scheduler.getTimeNanos(), work);
        };
    offerLoad(3_000);
    List<Caller> callers = offerLoad(1_000);
    scheduler.runFor(5_000);

    assertThat(callers.stream().filter(caller -> caller.isCommitted).count()).isGreaterThan(700);
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void gradualSlowdownToHalfTheTimeoutCausesNoRefusal() {
    long startNanos = scheduler.getTimeNanos();
    application =
        work -> session.process().schedule((scheduler.getTimeNanos() - startNanos) / 2, work);
    List<Caller> callers = offerLoad(5_000);

    assertThat(callers.stream().filter(caller -> caller.isRefused).count()).isZero();
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void beginsSucceedWithinTwoSecondsInAClientWithLittleCpu() {
    throttleProcess(session.process(), 60, 40);
    List<Caller> callers = offerLoad(5_000);
    scheduler.runFor(2_000);

    assertThat(callers.stream().filter(caller -> caller.beginMs > 2_000).count()).isZero();
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void beginsSucceedWithinTwoSecondsIfASurvivorHasLittleCpu() {
    nodes.getFirst().crash(/* isPowerLoss= */ false);
    throttleProcess(nodes.getLast().getProcess(), 900, 100);
    List<Caller> callers = offerLoad(5_000);
    scheduler.runFor(2_000);

    assertThat(callers.stream().filter(caller -> caller.beginMs > 2_000).count()).isZero();
  }

  /** Alternates between a pause of {@code pauseMs} and a run of {@code runMs}, like a CPU quota. */
  private void throttleProcess(SimulatedProcess process, long pauseMs, long runMs) {
    process.pause();
    scheduler.schedule(MILLISECONDS.toNanos(pauseMs), process::resume);
    scheduler.schedule(
        MILLISECONDS.toNanos(pauseMs + runMs), () -> throttleProcess(process, pauseMs, runMs));
  }

  private List<Caller> offerLoad(int durationMs) {
    List<Caller> callers = new ArrayList<>();
    for (int elapsedMs = 0; elapsedMs < durationMs; elapsedMs++) {
      for (int count = 0; count < RATE_PER_MS; count++) {
        callers.add(new Caller());
        session.process().execute(callers.getLast()::beginTransaction);
      }
      scheduler.runFor(1);
    }
    return callers;
  }

  private final class Caller {
    private final SimulatedProcess process = session.process();
    private final long arrivalNanos = scheduler.getTimeNanos();
    private long beginMs = Long.MAX_VALUE;
    private boolean isRefused;
    private boolean isCommitted;

    void beginTransaction() {
      process.runOnCompletion(
          session.client().beginAsync(transactionTimeout),
          (transaction, failure) -> {
            long elapsedMs = NANOSECONDS.toMillis(scheduler.getTimeNanos() - arrivalNanos);
            if (failure == null) {
              beginMs = elapsedMs;
              application.execute(() -> runBranches(transaction, BRANCH_COUNT));
              return;
            }
            isRefused = true;
            process.consumeCpu(RETRY_COST_NANOS);
            if (elapsedMs < RETRY_TIMEOUT_MS) {
              process.schedule(RETRY_DELAY_NANOS, this::beginTransaction);
            }
          });
    }

    private void runBranches(GlobalTransaction transaction, int remainingCount) {
      if (remainingCount == 0) {
        process.runOnCompletion(
            transaction.commitAsync(), (_, failure) -> isCommitted = failure == null);
        return;
      }
      LockKey key = LockKey.inNamespace("row").addInteger(transaction.getId()).build();
      Branch branch = session.resource().openBranch(transaction.getContext());
      process.runOnCompletion(
          branch.acquireAsync(List.of(key), List.of()),
          (_, failure) -> {
            boolean isGranted = failure == null;
            process.consumeCpu(isGranted ? BRANCH_COST_NANOS : RETRY_COST_NANOS);
            branch.vote(isGranted ? BranchVote.READ_ONLY : BranchVote.FAILED);
            runBranches(transaction, isGranted ? remainingCount - 1 : 0);
          });
    }
  }
}
