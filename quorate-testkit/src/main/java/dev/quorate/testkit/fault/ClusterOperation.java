package dev.quorate.testkit.fault;

import dev.quorate.server.admin.AdminClient;
import dev.quorate.server.admin.GroupAdmin;
import dev.quorate.server.admin.MembershipAdmin;
import dev.quorate.testkit.cluster.Tasks;
import dev.quorate.testkit.history.Catalog;
import dev.quorate.testkit.history.HistoryClock;
import dev.quorate.testkit.report.Interval;
import dev.quorate.testkit.workload.Fault;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;

/** Runs an operator's command under load, with the code of {@code quorate}. */
record ClusterOperation(
    Fault fault, Catalog catalog, TargetResolver resolver, Consumer<String> progressSink) {
  private static final Duration MOVE_INTERVAL = Duration.ofMillis(250);
  private static final Duration STEP_TIMEOUT = Duration.ofSeconds(30);

  Interval runOperation() {
    long startUs = HistoryClock.getTimeUs();
    AdminClient client = resolver.observer().getAdminClient();
    GroupAdmin groups = new GroupAdmin(client, STEP_TIMEOUT);
    resolver.tracker().recordMovingReplicas();
    progressSink.accept("starts");
    AtomicInteger moveCount = new AtomicInteger();
    try {
      switch (fault.kind()) {
        case ADD_GROUPS -> groups.addGroups(fault.groupCount(), _ -> {});
        case REBALANCE -> {
          groups.separateBusyResources((_, _) -> moveCount.incrementAndGet());
          new MembershipAdmin(client, STEP_TIMEOUT, _ -> {}).rebalanceReplicas();
        }
        default -> moveCount.set(moveResources(groups, startUs + fault.durationMs() * 1_000));
      }
      resolver.tracker().setLayout(client.getClusterStatus());
    } catch (IOException e) {
      throw new UncheckedIOException(e.getMessage(), e);
    }
    Interval interval = new Interval(startUs, HistoryClock.getTimeUs());
    progressSink.accept(
        "has ended after %.1f s, and moved %d resources"
            .formatted((interval.endUs() - startUs) / 1e6, moveCount.get()));
    return interval;
  }

  /** Moves random resources to random groups, and returns the number of commands. */
  private int moveResources(GroupAdmin groups, long endUs) throws IOException {
    Random random = new Random(catalog.getWorkload().seed() + fault.index());
    List<Catalog.Database> databases = catalog.listDatabases();
    int moveCount = 0;
    for (; HistoryClock.getTimeUs() < endUs; moveCount++) {
      int groupCount = resolver.observer().getAdminClient().getClusterStatus().groups().size();
      groups.moveResource(
          databases.get(random.nextInt(databases.size())).name(), random.nextInt(groupCount));
      Tasks.sleepFor(MOVE_INTERVAL);
    }
    return moveCount;
  }
}
