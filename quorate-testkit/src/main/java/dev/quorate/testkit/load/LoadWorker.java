package dev.quorate.testkit.load;

import dev.quorate.client.QuorateClient;
import dev.quorate.testkit.history.Catalog;
import dev.quorate.testkit.history.HistoryClock;
import dev.quorate.testkit.participant.BatchingExecutor;
import dev.quorate.testkit.participant.BranchCaller;
import dev.quorate.testkit.participant.ClientFactory;
import dev.quorate.testkit.workload.Phase;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;

/**
 * Initiates an equal share of a workload's transactions and records them.
 *
 * <p>A run is one or more calls of {@link #startLoad}, then {@link #awaitIdle}, a wait until the
 * coordinators have no backlog, and {@link #probeCluster}.
 */
public final class LoadWorker implements AutoCloseable {
  private static final long IDLE_POLL_INTERVAL_NS = 10_000_000;
  private static final long OUTCOME_TIMEOUT_US = 30_000_000;

  private final List<QuorateClient> clients;
  private final List<TransactionRun.Initiator> initiators;
  private final List<ArrivalGenerator> generators;
  private final int totalGeneratorCount;
  private final TransactionRun.Environment environment;
  private final HotResources hotResources;
  private final ClusterProber prober;
  private volatile boolean isStopped;

  /** Connects one client for each of this worker's share of the first service's instances. */
  public LoadWorker(
      Catalog catalog,
      LoadWorkerSpec spec,
      ClientFactory clientFactory,
      BranchCaller branchCaller,
      Path historyDirectory) {
    String workerName = "load-" + spec.workerIndex();
    int totalClientCount =
        Math.max(catalog.getWorkload().services().getFirst().instanceCount(), spec.workerCount());
    clients =
        IntStream.iterate(
                spec.workerIndex(),
                index -> index < totalClientCount,
                index -> index + spec.workerCount())
            .mapToObj(index -> clientFactory.connectClient("initiator." + index))
            .toList();
    initiators =
        clients.stream()
            .map(
                client ->
                    new TransactionRun.Initiator(
                        client, BatchingExecutor.forEventLoop(client.getEventLoop())))
            .toList();
    SourcePool sourcePool = new SourcePool(catalog.getWorkload());
    int firstGeneratorIndex = spec.workerIndex() * spec.generatorCount();
    totalGeneratorCount = spec.workerCount() * spec.generatorCount();
    generators =
        IntStream.range(firstGeneratorIndex, firstGeneratorIndex + spec.generatorCount())
            .mapToObj(
                index ->
                    new ArrivalGenerator(
                        catalog, sourcePool, spec.partition(), index, totalGeneratorCount))
            .toList();
    environment =
        new TransactionRun.Environment(
            new BranchRouter(catalog, branchCaller),
            new TransactionRecorder(sourcePool, historyDirectory, workerName));
    hotResources = new HotResources(catalog, spec.participants());
    prober = new ClusterProber(clients, environment.router(), historyDirectory, workerName);
  }

  /**
   * Offers {@code phases}, whose offsets count from the {@link HistoryClock} time {@code
   * startTimeUs}. The result completes after the last arrival; only then may another load start,
   * which continues with new keys.
   */
  public CompletableFuture<Void> startLoad(List<Phase> phases, long startTimeUs) {
    isStopped = false;
    Executor threads = task -> Thread.ofPlatform().name("arrivals").daemon().start(task);
    return CompletableFuture.allOf(
        generators.stream()
            .map(
                generator ->
                    CompletableFuture.runAsync(
                        () -> generateArrivals(generator, phases, startTimeUs), threads))
            .toArray(CompletableFuture<?>[]::new));
  }

  /** Ends the current load early, as when a step is already known to be too fast. */
  public void stopLoad() {
    isStopped = true;
  }

  public LoadCounters getCounters() {
    return environment.recorder().getCounters();
  }

  /**
   * Waits until every initiator has finished, and then flushes the history. Abandoned transactions
   * may still be undecided; see {@link LoadCounters#lastAbandonedDeadlineUs}.
   *
   * @return false if {@code timeout} expired first, in which case the history is incomplete
   */
  public boolean awaitIdle(Duration timeout) {
    long deadlineUs = HistoryClock.getTimeUs() + TimeUnit.MICROSECONDS.convert(timeout);
    while (getCounters().openCount() > 0 && HistoryClock.getTimeUs() < deadlineUs) {
      LockSupport.parkNanos(IDLE_POLL_INTERVAL_NS);
    }
    boolean isIdle = getCounters().openCount() == 0;
    environment.recorder().flush();
    return isIdle;
  }

  /** Records final outcomes and lock probes for the safety checks. Call it after the drain. */
  public void probeCluster() {
    long deadlineUs =
        Math.max(HistoryClock.getTimeUs(), getCounters().lastAbandonedDeadlineUs())
            + OUTCOME_TIMEOUT_US;
    prober.recordOutcomes(environment.recorder().listQueryTransactionIds(), deadlineUs);
    prober.recordProbes(environment.recorder().listProbeWrites());
  }

  @Override
  public void close() {
    stopLoad();

    clients.forEach(QuorateClient::abort);
    environment.recorder().close();
  }

  private void generateArrivals(ArrivalGenerator generator, List<Phase> phases, long startTimeUs) {
    generator.generateArrivals(
        phases,
        startTimeUs,
        () -> isStopped,
        (plan, arrivalTimeUs) ->
            new TransactionRun(environment, plan, selectInitiator(plan), arrivalTimeUs)
                .start(hotResources.findResource(plan)));
  }

  /** Each generator cycles through all clients. */
  private TransactionRun.Initiator selectInitiator(TransactionPlan plan) {
    long position =
        plan.serialNumber() / totalGeneratorCount
            + plan.serialNumber() % generators.size() * clients.size() / generators.size();
    return initiators.get((int) (position % clients.size()));
  }
}
