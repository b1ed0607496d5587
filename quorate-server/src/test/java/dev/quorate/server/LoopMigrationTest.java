package dev.quorate.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.server.config.Address;
import dev.quorate.server.config.ClusterConfig;
import dev.quorate.server.config.NodeConfig;
import dev.quorate.server.transport.NodeRuntime;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LoopMigrationTest {
  private static final int LOOP_COUNT = 3;

  @TempDir Path directory;
  private final List<QuorateServer> nodes = new ArrayList<>();
  private List<String> seeds;

  @BeforeEach
  void startNodes() throws Exception {
    List<Address> addresses = EmbeddedCluster.findFreeAddresses(3);
    seeds = addresses.stream().map(Address::toString).toList();
    ClusterConfig cluster = ClusterConfig.create(addresses, LOOP_COUNT, 3);
    for (int nodeId = 1; nodeId <= 3; nodeId++) {
      NodeConfig config = NodeConfig.create(nodeId, directory.resolve("node-" + nodeId), cluster);
      config = config.withRuntime(config.runtime().withEventLoopCount(LOOP_COUNT));
      QuorateServer.formatFoundingNode(config, NodeEnvironment.SYSTEM);
      nodes.add(QuorateServer.start(config, NodeEnvironment.SYSTEM));
    }
  }

  @AfterEach
  void stopNodesAndRethrowTheirFailures() throws Exception {
    nodes.forEach(QuorateServer::abort);
    for (QuorateServer node : nodes) {
      node.awaitTermination();
    }
  }

  @Test
  void clientsConnectAndCommitWhileLoopsChangeThreads() {
    Random random = new Random(1);
    try (ScheduledExecutorService mover = Executors.newSingleThreadScheduledExecutor()) {
      for (QuorateServer node : nodes) {
        Runnable move =
            () -> ((NodeRuntime) node.getLoops()).setThreadCount(1 + random.nextInt(LOOP_COUNT));
        var _ = mover.scheduleWithFixedDelay(move, 0, 1, TimeUnit.MILLISECONDS);
      }
      for (int count = 0; count < 10; count++) {
        try (CheckoutDriver driver = new CheckoutDriver(CheckoutDriver.configureClient(seeds))) {
          driver.commitTransactions(5);
          driver.assertAllSettledAsCommitted();
        }
      }
    }
  }

  @Test
  void loopsRunOnTheAssignedNumberOfThreads() {
    NodeRuntime runtime = (NodeRuntime) nodes.getFirst().getLoops();
    for (int threadCount : List.of(1, 3, 2)) {
      Awaitility.await()
          .atMost(CheckoutDriver.TIMEOUT)
          .untilAsserted(
              () -> {
                runtime.setThreadCount(threadCount);
                assertThat(
                        new HashSet<>(runtime.callOnEveryLoop(_ -> Thread.currentThread()).get()))
                    .hasSize(threadCount);
              });
    }
  }
}
