package dev.quorate.checkout;

import dev.quorate.testkit.floor.WaitFloor;
import dev.quorate.raft.storage.disk.FileSystemDisk;
import dev.quorate.testkit.cluster.ProcessException;
import dev.quorate.testkit.cluster.Tasks;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** Measures the parts of one deployment, and then audits it. */
final class Measurement {
  static final int MAX_CONCURRENCY = 1_024;

  private static final int PROCESSOR_COUNT = Runtime.getRuntime().availableProcessors();

  /** Several times what the services can commit. */
  private static final double OVERLOAD_PER_S = 1_000.0 * PROCESSOR_COUNT;

  /** Leaves processors to the JIT compilers. */
  private static final int WARMUP_CONCURRENCY = Math.clamp(PROCESSOR_COUNT, 4, 64);

  /** The JIT compilers count calls, so equal durations would leave a slower mode less compiled. */
  private static final int WARMUP_CHECKOUT_COUNT = 64_000;

  private static final double MAX_WARMUP_S = 56;
  private static final double WARMUP_STEP_S = 2;
  private static final double WARMUP_DECLINED_SHARE = 0.01;
  private static final double SEARCH_STEP_S = 2;

  /** A smaller gain of a doubled limit is noise, and would only double the latency. */
  private static final double MIN_SEARCH_GAIN = 1.03;

  private static final int PAGE_READ_COUNT = 20;
  private static final int WARMUP_SHOPPER_COUNT = 16_000;
  private static final double MAX_PAGE_WARMUP_S = 32;
  private static final double MEASURED_STEP_S = 6;
  private static final double OVERLOAD_STEP_S = 32;
  private static final Duration DRAIN_TIMEOUT = Duration.ofMinutes(2);

  private final Deployment deployment;
  private final Load load;
  private final Options options;
  private final Map<Figure, Double> figures = new EnumMap<>(Figure.class);

  private int pageReadCount;

  private record Sample(Load.Result result, CpuTimes cpuPerCheckout) {}

  Measurement(Deployment deployment, Load load, Options options) {
    this.deployment = deployment;
    this.load = load;
    this.options = options;
  }

  Map<Figure, Double> measureParts(List<Part> parts) throws IOException {
    runWarmup(parts);
    for (Part part : parts) {
      switch (part) {
        case RATE -> measureHighestRate();
        case CPU -> measureCosts();
        case COUNTS -> countWaits();
        case OVERLOAD -> measureOverload();
        case PAGE_READS -> measureRateWithPageReads();
        case CATALOG -> measureLargeCatalog();
        case PGBOUNCER ->
            figures.put(Figure.PGBOUNCER_CPU, sampleFixedRate().cpuPerCheckout().postgresqlMs());
        case FLASH_SALE ->
            figures.put(
                Figure.FLASH_SALE, samplePeak(WARMUP_CONCURRENCY / 4).result().committedPerS());
      }
    }
    return figures;
  }

  List<String> auditDatabases() {
    return waitForPhaseTwo()
        ? Audit.findViolations(
            deployment.databases(), load.getConfirmedOrderIds(), load.getUnknownCount())
        : List.of("undo records remain after " + DRAIN_TIMEOUT);
  }

  /** The declined payments give Quorate's audit undos to check. */
  private void runWarmup(List<Part> parts) {
    double declinedShare =
        deployment.mode() == Mode.QUORATE || deployment.mode() == Mode.PREPARED
            ? WARMUP_DECLINED_SHARE
            : 0;
    load.runStep(createStep(0.1, OVERLOAD_PER_S, 1));
    boolean measuresPeak =
        parts.contains(Part.RATE) || parts.contains(Part.OVERLOAD) || parts.contains(Part.PAGE_READS);
    double durationS = measuresPeak ? MAX_WARMUP_S : 10;
    for (double elapsedS = 0;
        elapsedS < durationS
            && load.getConfirmedOrderIds().size() < WARMUP_CHECKOUT_COUNT * options.timeScale;
        elapsedS += WARMUP_STEP_S) {
      // Once the interpreter has handed over, the latency would limit the rate of a low
      // concurrency.
      int concurrency = elapsedS < 10 ? WARMUP_CONCURRENCY : 2 * WARMUP_CONCURRENCY;
      load.runStep(
          new Load.Step(
              WARMUP_STEP_S * options.timeScale, OVERLOAD_PER_S, concurrency, declinedShare, 0));
    }
    System.err.printf(
        "%tT   warmed up with %d checkouts%n",
        System.currentTimeMillis(), load.getConfirmedOrderIds().size());
  }

  private void measureHighestRate() {
    Sample peak = samplePeak(2 * WARMUP_CONCURRENCY);
    CpuTimes cpu = peak.cpuPerCheckout();
    figures.put(Figure.RATE, peak.result().committedPerS());
    figures.put(Figure.PEAK_P99, peak.result().getLatencyMs(99));
    figures.put(Figure.PEAK_SERVICE_CPU, cpu.servicesMs());
    figures.put(Figure.PEAK_COMPILER_CPU, cpu.compilersMs());
    figures.put(Figure.PEAK_DATABASE_CPU, cpu.postgresqlMs() + cpu.mysqlMs());
    figures.put(Figure.PEAK_COORDINATOR_CPU, cpu.coordinatorsMs());
  }

  /** Offers four times the highest rate, and compares the commits with that rate. */
  private void measureOverload() {
    double capacityPerS = samplePeak(2 * WARMUP_CONCURRENCY).result().committedPerS();
    Load.Result result =
        load.runStep(createStep(OVERLOAD_STEP_S, 4 * capacityPerS, Load.MAX_OPEN_COUNT));
    System.err.printf(
        "  checkouts/s at capacity and in overload: %.0f, %.0f; p50 there %.0f ms%n",
        capacityPerS, result.committedPerS(), result.getLatencyMs(50));
    figures.put(Figure.OVERLOAD_SHARE, 100 * result.committedPerS() / capacityPerS);
    figures.put(Figure.OVERLOAD_P99, result.getLatencyMs(99));
  }

  private void measureRateWithPageReads() {
    pageReadCount = PAGE_READ_COUNT;
    double endCount =
        load.getConfirmedOrderIds().size() + WARMUP_SHOPPER_COUNT * options.timeScale;
    for (double elapsedS = 0;
        elapsedS < MAX_PAGE_WARMUP_S && load.getConfirmedOrderIds().size() < endCount;
        elapsedS += 2 * WARMUP_STEP_S) {
      load.runStep(createStep(WARMUP_STEP_S, OVERLOAD_PER_S, 2 * WARMUP_CONCURRENCY));
      // An exhausted pool takes other paths, which would be compiled during the search.
      load.runStep(createStep(WARMUP_STEP_S, OVERLOAD_PER_S, 8 * WARMUP_CONCURRENCY));
    }
    figures.put(Figure.PAGE_READ_RATE, samplePeak(2 * WARMUP_CONCURRENCY).result().committedPerS());
    pageReadCount = 0;
  }

  private void measureCosts() {
    Sample sample = sampleFixedRate();
    figures.put(Figure.POSTGRESQL_CPU, sample.cpuPerCheckout().postgresqlMs());
    figures.put(Figure.MYSQL_CPU, sample.cpuPerCheckout().mysqlMs());
    figures.put(Figure.P50, sample.result().getLatencyMs(50));
    figures.put(Figure.P99, sample.result().getLatencyMs(99));
  }

  private void countWaits() throws IOException {
    List<Service> services = deployment.services();
    Tasks.runInParallel(services, service -> service.startRecording(WaitCounter.RECORDING_OPTIONS));
    double checkoutCount = (double) load.runStep(createFixedStep(2)).latenciesUs().getTotalCount();
    WaitCounter counter = new WaitCounter(deployment.databases());
    for (Path file : Tasks.mapInParallel(services, service -> service.stopRecording("counts"))) {
      counter.addRecording(file);
    }
    figures.put(Figure.ROUND_TRIP, counter.getRoundTripCount() / checkoutCount);
    figures.put(Figure.COORDINATOR_WAIT, counter.getCoordinatorWaitCount() / checkoutCount);
    if (deployment.mode() != Mode.NONE) {
      figures.put(Figure.WAIT_P50, counter.computeMedianWaitMs());
      figures.put(Figure.WAIT_FLOOR, WaitFloor.measureMedianMs(new FileSystemDisk(), deployment.directory()));
    }
  }

  private void measureLargeCatalog() {
    deployment.databases().enlargeCatalogs();
    figures.put(Figure.LARGE_CATALOG_CPU, sampleFixedRate().cpuPerCheckout().postgresqlMs());
    // That sample includes one-time work after DDL: each session plans its statements again, and
    // the wrapper reloads its definitions within 10 s.
    load.runStep(createFixedStep(4));
    figures.put(
        Figure.SETTLED_CATALOG_CPU, sampleStep(createFixedStep(4)).cpuPerCheckout().postgresqlMs());
    CompletableFuture<Void> migration =
        Tasks.startTask(
            () -> {
              Tasks.sleepFor(Duration.ofMillis(200));
              deployment.databases().orders().executeStatements("CREATE VIEW one_more AS SELECT 1");
            });
    figures.put(Figure.CREATE_VIEW_STALL, load.runStep(createFixedStep(3)).getLatencyMs(100));
    Tasks.awaitTask(migration);
  }

  /**
   * Doubles the limit on open checkouts, twice and then until the rate stops rising, and measures a
   * new step at the best limit. Seata, whose rate varies most, is credited with its best step.
   */
  private Sample samplePeak(int lowestLimit) {
    Map<Integer, Long> ratesByLimit = new TreeMap<>();
    int bestLimit = lowestLimit;
    long bestRate = 0;
    for (int limit = lowestLimit;
        limit <= Math.clamp(2L * bestLimit, 4 * lowestLimit, MAX_CONCURRENCY);
        limit *= 2) {
      Load.Step step = createStep(SEARCH_STEP_S, OVERLOAD_PER_S, limit);
      long rate = Math.round(load.runStep(step).committedPerS());
      ratesByLimit.put(limit, rate);
      if ((double) rate > MIN_SEARCH_GAIN * (double) bestRate) {
        bestLimit = limit;
        bestRate = rate;
      }
    }
    System.err.println("  checkouts/s by concurrency limit: " + ratesByLimit);
    Load.Step step = createStep(MEASURED_STEP_S, OVERLOAD_PER_S, bestLimit);
    Sample sample = sampleStep(step);
    if (options.recordsProfile) {
      Tasks.runInParallel(
          deployment.services(),
          service -> service.startRecording("settings=profile +jdk.CPUTimeSample#enabled=true"));
      load.runStep(createStep(3 * MEASURED_STEP_S, OVERLOAD_PER_S, bestLimit));
      Tasks.runInParallel(deployment.services(), service -> service.stopRecording("profile"));
    }
    double highestRate = (double) Collections.max(ratesByLimit.values());
    return deployment.mode() == Mode.SEATA && highestRate > sample.result().committedPerS()
        ? new Sample(
            new Load.Result(highestRate, sample.result().latenciesUs()), sample.cpuPerCheckout())
        : sample;
  }

  /** The unmeasured step passes as much phase two to the sample as the sample leaves unfinished. */
  private Sample sampleFixedRate() {
    waitForPhaseTwo();
    deployment.databases().vacuumTables();
    load.runStep(createFixedStep(2));
    return sampleStep(createFixedStep(4));
  }

  private Sample sampleStep(Load.Step step) {
    CpuTimes start = CpuTimes.measure(deployment);
    Load.Result result = load.runStep(step);
    long checkoutCount = result.latenciesUs().getTotalCount();
    if (checkoutCount == 0) {
      throw new ProcessException(
          "no checkout of " + step + " committed: " + load.describeResponses());
    }
    return new Sample(result, CpuTimes.measure(deployment).computeMeanSince(start, checkoutCount));
  }

  private boolean waitForPhaseTwo() {
    return Tasks.waitUntil(
        DRAIN_TIMEOUT, () -> deployment.databases().isPhaseTwoComplete(deployment.mode()));
  }

  private Load.Step createFixedStep(double durationS) {
    return createStep(durationS, options.fixedRatePerS, Load.MAX_OPEN_COUNT);
  }

  private Load.Step createStep(double durationS, double offeredPerS, int maxOpenCount) {
    return new Load.Step(
        durationS * options.timeScale, offeredPerS, maxOpenCount, 0, pageReadCount);
  }
}
