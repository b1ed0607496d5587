package dev.quorate.testkit.bench;

import dev.quorate.server.admin.GroupStatus;
import dev.quorate.testkit.bench.host.HostPlan;
import dev.quorate.testkit.bench.host.HostState;
import dev.quorate.testkit.cluster.ClusterObserver;
import dev.quorate.testkit.cluster.ProcessException;
import dev.quorate.testkit.cluster.Tasks;
import dev.quorate.testkit.history.HistoryClock;
import dev.quorate.testkit.load.LoadCounters;
import dev.quorate.testkit.report.Sample;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.ToLongFunction;
import org.slf4j.LoggerFactory;

/**
 * Samples all machines in the background. A coordinator machine or a group that does not answer
 * keeps its last values, and a coordinator machine that has rebooted is told to restart its nodes.
 */
final class Sampler implements AutoCloseable {
  private static final Duration INTERVAL = Duration.ofMillis(500);
  private static final Duration CLOCK_INTERVAL = Duration.ofSeconds(5);

  private final Deployment deployment;
  private final ClusterObserver observer;
  private final Map<String, HostState> statesByHost = new ConcurrentHashMap<>();
  private final Map<Integer, Sample.Coordinator> coordinatorsById = new ConcurrentSkipListMap<>();
  private final Map<Integer, Long> reportedCpuTimesUs = new ConcurrentHashMap<>();
  private final Map<Integer, Long> backlogsByGroup = new ConcurrentHashMap<>();
  private final Queue<Sample> samples = new ConcurrentLinkedQueue<>();
  private volatile boolean isClosed;

  Sampler(Deployment deployment, ClusterObserver observer) {
    this.deployment = deployment;
    this.observer = observer;
    // The polls also tell each machine that the controller is alive.
    deployment
        .machines()
        .forEach(machine -> repeatInBackground(INTERVAL, () -> pollMachine(machine)));
    repeatInBackground(INTERVAL, this::pollBacklogs);
    // The checks compare times from different machines, whose clocks drift by about 20 ms in 15
    // minutes.
    deployment.selectMachines(HostPlan::hasWorkers).stream()
        .skip(1)
        .forEach(
            machine ->
                repeatInBackground(
                    CLOCK_INTERVAL,
                    () -> machine.getHost().setClockOffsetUs(machine.measureClockOffsetUs())));
  }

  /** Polls the worker machines now, or throws {@link ProcessException}. */
  synchronized Sample takeSample() {
    Tasks.runInParallel(deployment.selectMachines(HostPlan::hasWorkers), this::pollMachine);
    Sample sample =
        new Sample(
            HistoryClock.getTimeUs(),
            sumCounter(LoadCounters::committedCount),
            sumCounter(LoadCounters::rolledBackCount),
            sumCounter(LoadCounters::openCount),
            backlogsByGroup.values().stream().mapToLong(Long::longValue).sum(),
            statesByHost.values().stream().mapToLong(HostState::workerCpuTimeUs).sum(),
            List.copyOf(coordinatorsById.values()));
    samples.add(sample);
    return sample;
  }

  List<Sample> listSamples() {
    return List.copyOf(samples);
  }

  /** Returns when the last transaction without a definite reply times out, or 0. */
  long getLastAbandonedDeadlineUs() {
    return statesByHost.values().stream()
        .mapToLong(state -> state.counters().lastAbandonedDeadlineUs())
        .max()
        .orElse(0);
  }

  List<String> listUnexpectedExits() {
    return statesByHost.values().stream()
        .flatMap(state -> state.unexpectedExits().stream())
        .toList();
  }

  List<String> listUnexpectedServiceExits() {
    return statesByHost.values().stream()
        .flatMap(state -> state.unexpectedServiceExits().stream())
        .toList();
  }

  @Override
  public void close() {
    isClosed = true;
  }

  private void pollMachine(Machine machine) {
    synchronized (machine) {
      HostState state = machine.getHost().getState();
      statesByHost.put(machine.getPlan().name(), state);
      state.coordinators().forEach(this::recordCoordinator);
      if (state.awaitsCoordinatorStart()) {
        machine.getHost().startCoordinators(/* isFounding= */ false);
      }
    }
  }

  /** A machine's CPU times restart from 0 when it reboots, but those of a sample never decrease. */
  private void recordCoordinator(Sample.Coordinator current) {
    Long previousUs = reportedCpuTimesUs.put(current.nodeId(), current.cpuTimeUs());
    long increaseUs =
        current.cpuTimeUs()
            - (previousUs == null || previousUs > current.cpuTimeUs() ? 0 : previousUs);
    coordinatorsById.merge(
        current.nodeId(),
        current,
        (total, _) ->
            new Sample.Coordinator(
                current.nodeId(),
                total.cpuTimeUs() + increaseUs,
                current.rssBytes(),
                current.peakRssBytes(),
                current.diskBytes()));
  }

  private void pollBacklogs() {
    observer
        .findStatus()
        .ifPresent(
            status ->
                status.groups().stream()
                    .filter(GroupStatus::hasLeader)
                    .forEach(group -> backlogsByGroup.put(group.groupId(), group.sumBacklog())));
  }

  private long sumCounter(ToLongFunction<LoadCounters> counter) {
    return statesByHost.values().stream().map(HostState::counters).mapToLong(counter).sum();
  }

  private void repeatInBackground(Duration interval, Runnable poll) {
    Thread.ofPlatform()
        .name("sampler")
        .daemon()
        .start(
            () -> {
              while (!isClosed) {
                try {
                  poll.run();
                } catch (ProcessException e) {
                  LoggerFactory.getLogger(Sampler.class).debug("Sampling failed", e);
                }
                Tasks.sleepFor(interval);
              }
            });
  }
}
