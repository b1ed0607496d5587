package dev.quorate.testkit.fault;

import dev.quorate.server.admin.ClusterStatus;
import dev.quorate.server.security.TlsCredentials;
import dev.quorate.testkit.cluster.ClusterObserver;
import dev.quorate.testkit.cluster.Tasks;
import dev.quorate.testkit.history.Catalog;
import dev.quorate.testkit.report.FaultEvent;
import dev.quorate.testkit.workload.Fault;
import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Runs the faults of a workload on their schedule, and probes any minority that they create. */
public final class FaultRunner {
  private static final Duration PROBE_INTERVAL = Duration.ofMillis(100);

  /**
   * The system under test.
   *
   * @param serviceTls the credentials of a service, or null for a cluster without TLS
   * @param hasSingleWriterDatabases whether a paused instance can block its whole database
   */
  public record Environment(
      Catalog catalog,
      FaultActuator actuator,
      ClusterObserver observer,
      @Nullable TlsCredentials serviceTls,
      boolean hasSingleWriterDatabases,
      Consumer<String> progressSink) {}

  private final Queue<FaultEvent> events = new ConcurrentLinkedQueue<>();
  private final CompletableFuture<Void> injections;
  private final CompletableFuture<Void> probes;

  /**
   * Starts the schedule.
   *
   * @param layout the status of the cluster before any fault
   */
  public FaultRunner(
      Environment environment, List<Fault> faults, ClusterStatus layout, long loadStartUs) {
    QuorumTracker tracker = new QuorumTracker(layout, events::add);
    FaultInjection.Context context =
        new FaultInjection.Context(
            environment,
            new TargetResolver(environment.catalog(), environment.observer(), tracker, layout),
            events::add,
            loadStartUs);
    injections =
        Tasks.startTask(() -> Tasks.runInParallel(faults, fault -> runFault(context, fault)));
    MinorityProbe probe = new MinorityProbe(tracker, layout, environment.serviceTls(), events::add);
    probes =
        Tasks.startTask(
            () -> {
              while (!injections.isDone()) {
                probe.probeMinority();
                Tasks.sleepFor(PROBE_INTERVAL);
              }
            });
  }

  /** Waits until every fault has ended, and returns what happened. */
  public List<FaultEvent> awaitEvents() {
    Tasks.awaitTask(injections);
    Tasks.awaitTask(probes);
    return List.copyOf(events);
  }

  private void runFault(FaultInjection.Context context, Fault fault) {
    try {
      new FaultInjection(context, fault).runFault();
    } catch (RuntimeException e) {
      events.add(
          new FaultEvent.InjectionFailure(
              fault.formatLabel() + " did not fire as specified: " + e.getMessage()));
    }
  }
}
