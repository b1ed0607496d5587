package dev.quorate.coordinator.warmup;

import dev.quorate.protocol.ResourceName;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/**
 * Runs synthetic transactions on a {@link VirtualCluster}. A follower never runs a leader's code,
 * so its event loops would otherwise load and interpret that code under the full load. See
 * journal/decisions/operations/leader-warm-up.md.
 */
public final class LeaderWarmUp {
  /** More would be optimized for the synthetic load, and compiled again for the real one. */
  static final int TRANSACTION_COUNT = 1_000;

  private static final int TRANSACTIONS_PER_SNAPSHOT = 400;
  private static final int RESOURCE_COUNT = 6;
  private static final int INSTANCES_PER_RESOURCE = 2;
  private static final long SETUP_US = 50_000;
  private static final long MEAN_ARRIVAL_INTERVAL_US = 250;
  private static final long DRAIN_US = 500_000;

  private LeaderWarmUp() {}

  /** Blocks for about two seconds in a new JVM. */
  public static void runTransactions() throws IOException {
    runTransactions(new VirtualCluster());
  }

  static void runTransactions(VirtualCluster cluster) throws IOException {
    List<SyntheticInstance> instances = new ArrayList<>();
    for (int index = 0; index < RESOURCE_COUNT * INSTANCES_PER_RESOURCE; index++) {
      var name = new ResourceName("warm-up-" + (index % RESOURCE_COUNT));
      instances.add(new SyntheticInstance(cluster, name));
    }
    cluster.advanceTime(SETUP_US);
    for (int count = 1; count <= TRANSACTION_COUNT; count++) {
      new SyntheticTransaction(cluster.random, instances).beginTransaction();
      cluster.advanceTime(cluster.random.nextLong(2 * MEAN_ARRIVAL_INTERVAL_US));
      if (count % TRANSACTIONS_PER_SNAPSHOT == 0) {
        cluster.captureSnapshots();
      }
    }
    cluster.advanceTime(DRAIN_US);
  }
}
