package dev.quorate.spring.internal.admission;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A web server with an unbounded queue, in simulated time. A transaction waits for other services,
 * and then shares a processor that loses efficiency with each transaction that it runs.
 */
@ParameterizedClass
@ValueSource(ints = {200, 1_000, Integer.MAX_VALUE})
class ServiceAdmissionTest {
  private static final int CAPACITY_PER_S = 500;

  /** With this many transactions, the processor has half of its capacity. */
  private static final double THRASHING_COUNT = 1_500;

  private static final int POOL_SIZE = 1_000;
  private static final int SEED_COUNT = 10;

  private record Request(long arrivalMs, long startMs, double endProgress) {}

  private final int threadCount;
  private SplittableRandom random = new SplittableRandom(1);
  private final Queue<Long> queuedArrivalsMs = new ArrayDeque<>();

  /** Their progress is the time, and that of {@link #running} is the processor time of each. */
  private final Queue<Request> waiting = createQueue();

  private final Queue<Request> running = createQueue();
  private ServiceAdmission admission;
  private long nowMs;
  private double progress;
  private double capacityPerS = CAPACITY_PER_S;
  private long waitMs = 20;
  private double stuckShare;
  private int maxQueueLength = Integer.MAX_VALUE;
  private int refusalCount;
  private int commitCount;
  private long maxLatencyMs;

  ServiceAdmissionTest(int threadCount) {
    this.threadCount = threadCount;
    admission = createAdmission(Duration.ofSeconds(5));
  }

  @Test
  void fourfoldOverloadKeepsTheGoodputAndEndsWithTheLoad() {
    offerLoad(0.5, 5);
    startOverload();
    offerLoad(4, 20);
    assertThat(commitCount).isGreaterThan(20 * CAPACITY_PER_S * 8 / 10);
    assertThat(maxLatencyMs).isLessThan(1_000);

    offerLoad(0.5, 1);
    offerLoad(0.5, 10);
    assertThat(refusalCount).isZero();
  }

  @Test
  void zeroToleranceRefusesNothing() {
    admission = createAdmission(Duration.ZERO);
    offerLoad(4, 30);

    assertThat(refusalCount).isZero();
    assertThat(maxLatencyMs).isGreaterThan(10_000);
  }

  @Test
  void loadNearTheCapacityIsNotRefused() {
    offerLoad(0.9, 120);

    assertThat(refusalCount).isZero();
  }

  @Test
  void shortStallCausesNoRefusal() {
    offerLoad(0.5, 5);
    capacityPerS = 0;
    offerLoad(0.5, 2);
    capacityPerS = CAPACITY_PER_S;
    offerLoad(0.5, 20);

    assertThat(refusalCount).isZero();
  }

  @Test
  void shortStallNearTheCapacityCausesNoRefusal() {
    assertThat(countRefusalsAfterStall(/* serverThreadCount= */ 200, 0.8, 2)).containsOnly(0);
  }

  @Test
  void longStallNearTheCapacityCausesNoRefusal() {
    assertThat(countRefusalsAfterStall(/* serverThreadCount= */ 200, 0.8, 10)).containsOnly(0);
  }

  /** After the stall, the processor thrashes and finishes 300 of 400 requests per second. */
  @Test
  void overloadThatFollowsAStallIsRefusedWithVirtualThreads() {
    assertThat(countRefusalsAfterStall(Integer.MAX_VALUE, 0.8, 2)).doesNotContain(0);
    assertThat(countRefusalsAfterStall(Integer.MAX_VALUE, 0.7, 4)).doesNotContain(0);
  }

  /** The server accepts no more connections, so its backlog is constant. */
  @Test
  void overloadWithAFullServerQueueIsRefused() {
    maxQueueLength = 100;
    offerLoad(0.5, 5);
    offerLoad(4, 15);

    assertThat(refusalCount).isPositive();
  }

  @Test
  void coldStartCausesNoRefusal() {
    for (int elapsedS = 0; elapsedS < 40; elapsedS++) {
      capacityPerS = CAPACITY_PER_S * Math.min(1, 0.05 * (elapsedS + 1));
      offerLoad(0.3, 1);
      assertThat(refusalCount).isZero();
    }
  }

  @Test
  void slowerWorkWithinTheThreadCountIsNotRefused() {
    offerLoad(0.1, 5);
    waitMs = 3_000;
    offerLoad(0.1, 30);

    assertThat(refusalCount).isZero();
  }

  @Test
  void oneStuckDatabaseRefusesNothingWhileThreadsRemain() {
    offerLoad(0.05, 5);
    stuckShare = 0.25;
    offerLoad(0.05, 25);

    assertThat(refusalCount).isZero();
  }

  @Test
  void limitRecoversIfTheWorkSlowsDownDuringAnOverload() {
    offerLoad(0.5, 5);
    startOverload();
    waitMs = 1_000;
    offerLoad(4, 20);
    offerLoad(4, 20);

    double reachablePerS = Math.min(CAPACITY_PER_S, 0.75 * threadCount);
    assertThat((double) commitCount).isGreaterThan(0.8 * 20 * reachablePerS);
  }

  /** Stalls another server for each seed, and returns the refusals of each in the next 30 s. */
  private static int[] countRefusalsAfterStall(
      int serverThreadCount, double capacityShare, int stallS) {
    int[] refusalCounts = new int[SEED_COUNT];
    for (int index = 0; index < SEED_COUNT; index++) {
      ServiceAdmissionTest server = new ServiceAdmissionTest(serverThreadCount);
      server.random = new SplittableRandom(index + 1);
      server.offerLoad(capacityShare, 5);
      server.capacityPerS = 0;
      server.offerLoad(capacityShare, stallS);
      server.capacityPerS = CAPACITY_PER_S;
      server.offerLoad(capacityShare, 30);
      refusalCounts[index] = server.refusalCount;
    }
    return refusalCounts;
  }

  private static Queue<Request> createQueue() {
    return new PriorityQueue<>(Comparator.comparingDouble(Request::endProgress));
  }

  private ServiceAdmission createAdmission(Duration tolerance) {
    return new ServiceAdmission(
        tolerance, threadCount, queuedArrivalsMs::size, () -> MILLISECONDS.toNanos(nowMs));
  }

  /** Without a limit on threads, all that arrives before the first refusal must finish first. */
  private void startOverload() {
    offerLoad(4, threadCount == Integer.MAX_VALUE ? 55 : 12);
  }

  private void offerLoad(double capacityShare, int durationS) {
    refusalCount = 0;
    commitCount = 0;
    maxLatencyMs = 0;
    double meanGapMs = 1_000 / (capacityShare * CAPACITY_PER_S);
    double arrivalMs = nowMs + meanGapMs * random.nextExponential();
    for (long endMs = nowMs + 1_000L * durationS; nowMs < endMs; nowMs++) {
      for (; arrivalMs <= nowMs; arrivalMs += meanGapMs * random.nextExponential()) {
        if (queuedArrivalsMs.size() < maxQueueLength) {
          queuedArrivalsMs.add(nowMs);
        }
      }
      startRequests();
      runProcessor();
    }
  }

  private void startRequests() {
    while (!queuedArrivalsMs.isEmpty() && waiting.size() + running.size() < threadCount) {
      long arrivalMs = queuedArrivalsMs.remove();
      if (admission.tryStartTransaction(waiting.size() + running.size() + 1)) {
        long delayMs = random.nextDouble() < stuckShare ? 30_000 : waitMs;
        waiting.add(new Request(arrivalMs, nowMs, (double) (nowMs + delayMs)));
      } else {
        refusalCount++;
      }
    }
    while (!waiting.isEmpty()
        && running.size() < POOL_SIZE
        && waiting.element().endProgress() <= (double) nowMs) {
      Request request = waiting.remove();
      running.add(
          new Request(
              request.arrivalMs(), request.startMs(), progress + random.nextDouble(0.5, 1.5)));
    }
  }

  private void runProcessor() {
    double work = capacityPerS / 1_000 / (1 + running.size() / THRASHING_COUNT);
    while (!running.isEmpty()) {
      double neededWork = (running.element().endProgress() - progress) * running.size();
      if (neededWork >= work) {
        progress += work / running.size();
        return;
      }
      work -= neededWork;
      Request request = running.remove();
      progress = request.endProgress();
      admission.recordEnd(MILLISECONDS.toNanos(nowMs - request.startMs()), /* isSuccess= */ true);
      commitCount++;
      maxLatencyMs = Math.max(maxLatencyMs, nowMs - request.arrivalMs());
    }
  }
}
