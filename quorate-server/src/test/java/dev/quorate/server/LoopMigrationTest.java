package dev.quorate.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.protocol.wire.Hello;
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
  private final ScheduledExecutorService mover = Executors.newSingleThreadScheduledExecutor();
  private List<Address> addresses;
  private List<String> seeds;

  @BeforeEach
  void startNodes() throws Exception {
    addresses = EmbeddedCluster.findFreeAddresses(3);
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
    mover.close();
    nodes.forEach(QuorateServer::abort);
    for (QuorateServer node : nodes) {
      node.awaitTermination();
    }
  }

  @Test
  void transactionsCommitWhileLoopsChangeThreads() {
    startMovingLoops();
    try (CheckoutDriver driver = new CheckoutDriver(CheckoutDriver.configureClient(seeds))) {
      driver.commitTransactions(50);
      driver.assertAllSettledAsCommitted();
    }
  }

  @Test
  void connectionsOpenAndStayOpenWhileLoopsChangeThreads() throws Exception {
    startMovingLoops();
    for (int connectionCount = 0; connectionCount < 200; connectionCount++) {
      try (RawConnection connection = RawConnection.open(addresses.getFirst())) {
        connection.sendHello(
            RawConnection.createHello(Hello.Purpose.CLIENT).setGroupId(LOOP_COUNT - 1));
        for (int pingCount = 0; pingCount < 3; pingCount++) {
          connection.sendFrame(new byte[0]);
          assertThat(connection.readFrame()).isNotEmpty();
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

  private void startMovingLoops() {
    Random random = new Random(1);
    for (QuorateServer node : nodes) {
      Runnable move =
          () -> ((NodeRuntime) node.getLoops()).setThreadCount(1 + random.nextInt(LOOP_COUNT));
      var _ = mover.scheduleWithFixedDelay(move, 0, 1, TimeUnit.MILLISECONDS);
    }
  }
}
