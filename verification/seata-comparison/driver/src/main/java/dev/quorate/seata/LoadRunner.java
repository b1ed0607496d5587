package dev.quorate.seata;

import dev.quorate.testkit.cluster.Tasks;
import dev.quorate.testkit.history.Catalog;
import dev.quorate.testkit.history.Ending;
import dev.quorate.testkit.history.HistoryClock;
import dev.quorate.testkit.load.ArrivalGenerator;
import dev.quorate.testkit.load.SourcePool;
import dev.quorate.testkit.load.TransactionPlan;
import dev.quorate.testkit.workload.DatabasePartition;
import dev.quorate.testkit.workload.Workload;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import org.HdrHistogram.ConcurrentHistogram;
import org.HdrHistogram.Histogram;

/** Offers open-loop loads, one at a time, and measures them. */
final class LoadRunner {
  private static final Duration DRAIN_TIMEOUT = Duration.ofMinutes(3);
  private static final int SIGNIFICANT_DIGITS = 3;

  private record Sample(long coordinatorCpuUs, long otherCpuUs, long settledCommitCount) {}

  private final SeataCluster cluster;
  private final Databases databases;
  private final TransactionTracker tracker;
  private final List<TransactionClient> clients;
  private final SourcePool sourcePool;
  private final ArrivalGenerator generator;
  private final Executor initiators;

  LoadRunner(
      Catalog catalog,
      SeataCluster cluster,
      Databases databases,
      TransactionTracker tracker,
      List<TransactionClient> clients) {
    this.cluster = cluster;
    this.databases = databases;
    this.tracker = tracker;
    this.clients = clients;
    sourcePool = new SourcePool(catalog.getWorkload());
    generator = new ArrivalGenerator(catalog, sourcePool, DatabasePartition.ALL, 0, 1);
    // Seata's API blocks. Virtual threads wake up cheaply, but HikariCP's hand-off spins on them.
    initiators =
        databases instanceof MemoryDatabases
            ? Executors.newVirtualThreadPerTaskExecutor()
            : Executors.newCachedThreadPool();
  }

  /**
   * Offers the phases of {@code workload}, and returns once every transaction has settled. Arrivals
   * past {@code concurrency} open transactions are refused, which protects Seata from a collapse.
   */
  Figures runLoad(Workload workload, int concurrency) {
    long startTimeUs = HistoryClock.getTimeUs();
    long endTimeUs = startTimeUs + workload.getDurationMs() * 1_000;
    Load load = new Load(startTimeUs + workload.warmupMs() * 1_000, concurrency);
    CompletableFuture<Void> arrivals =
        Tasks.startTask(
            () ->
                generator.generateArrivals(
                    workload.phases(), startTimeUs, () -> false, load::handleArrival));
    Sample first = takeSampleAt(load.measurementStartUs);
    Sample last = takeSampleAt(endTimeUs);
    Tasks.awaitTask(arrivals);
    if (!Tasks.waitUntil(
        DRAIN_TIMEOUT,
        () -> load.permits.availablePermits() == concurrency && tracker.getUnsettledCount() == 0)) {
      throw cluster.createFailure(
          tracker.getUnsettledCount() + " transactions were unsettled after " + DRAIN_TIMEOUT);
    }
    double durationS = (endTimeUs - load.measurementStartUs) / 1e6;
    double commitCount = load.latenciesUs.getTotalCount();
    long coordinatorCpuUs = last.coordinatorCpuUs - first.coordinatorCpuUs;
    return new Figures(
        round(load.arrivalCount / durationS),
        round(commitCount / durationS),
        round(commitCount / Math.max(1, load.eligibleCount)),
        load.latenciesUs.getValueAtPercentile(50) / 1e3,
        load.latenciesUs.getValueAtPercentile(99) / 1e3,
        round(coordinatorCpuUs / Math.max(1, commitCount)),
        round((coordinatorCpuUs + last.otherCpuUs - first.otherCpuUs) / Math.max(1, commitCount)),
        round((last.settledCommitCount - first.settledCommitCount) / durationS),
        round((HistoryClock.getTimeUs() - endTimeUs) / 1e6),
        concurrency);
  }

  private Sample takeSampleAt(long timeUs) {
    Tasks.sleepUntil(timeUs);
    return new Sample(
        cluster.measureCpuTimeUs(),
        databases.measureCpuTimeUs() + SeataCluster.measureCpuTimeUs(ProcessHandle.current()),
        tracker.getSettledCommitCount());
  }

  private static double round(double value) {
    return Math.round(value * 1e3) / 1e3;
  }

  /** The state of one load. Only the generator's thread writes the counts. */
  private final class Load {
    final long measurementStartUs;
    final Semaphore permits;
    final Histogram latenciesUs = new ConcurrentHistogram(SIGNIFICANT_DIGITS);
    long arrivalCount;
    long eligibleCount;

    Load(long measurementStartUs, int concurrency) {
      this.measurementStartUs = measurementStartUs;
      permits = new Semaphore(concurrency);
    }

    void handleArrival(TransactionPlan plan, long arrivalTimeUs) {
      if (arrivalTimeUs >= measurementStartUs) {
        arrivalCount++;
        eligibleCount += plan.ending() == Ending.COMMIT && !plan.lacksSource() ? 1 : 0;
      }
      if (permits.tryAcquire()) {
        initiators.execute(() -> runTransaction(plan, arrivalTimeUs));
      }
    }

    private void runTransaction(TransactionPlan plan, long arrivalTimeUs) {
      try {
        TransactionClient client = clients.get((int) (plan.serialNumber() % clients.size()));
        if (client.runTransaction(new TrackedTransaction(plan))) {
          sourcePool.addCommitted(plan);
          if (arrivalTimeUs >= measurementStartUs) {
            latenciesUs.recordValue(HistoryClock.getTimeUs() - arrivalTimeUs);
          }
        }
      } finally {
        permits.release();
      }
    }
  }
}
