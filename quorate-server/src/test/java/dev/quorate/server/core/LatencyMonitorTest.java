package dev.quorate.server.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.protocol.Timeouts;
import dev.quorate.server.config.Address;
import dev.quorate.server.config.ClusterConfig;
import dev.quorate.server.config.NodeConfig;
import dev.quorate.server.wire.LatencyReport;
import dev.quorate.server.wire.NodeMetadata;
import dev.quorate.server.wire.RouteRecord;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * The scheduling delay that node 1 reports to nodes of release 0.3, given the verdicts of node 2.
 */
class LatencyMonitorTest {
  @Test
  void nodeInQuarantineReportsALongDelay() {
    assertThat(getReportedDelayUs(Map.of(1, 5_000)))
        .isEqualTo(LatencyMonitor.AVOIDED_NODE_DELAY_US);
  }

  @Test
  void nodeThatIsNotAvoidedReportsItsMeasuredDelay() {
    assertThat(getReportedDelayUs(Map.of())).isZero();
    assertThat(getReportedDelayUs(Map.of(1, 5_000, 2, 0))).isZero();
  }

  private static int getReportedDelayUs(Map<Integer, Integer> slowAgesMs) {
    List<Address> addresses =
        IntStream.rangeClosed(1, 3).mapToObj(port -> new Address("localhost", port)).toList();
    NodeConfig config =
        NodeConfig.create(1, Path.of("unused"), ClusterConfig.create(addresses, 1, 3));
    ClusterDirectory directory = new ClusterDirectory(config, NodeMetadata.getDefaultInstance());
    directory.mergeRoute(
        RouteRecord.newBuilder()
            .setTerm(1)
            .setLeaderNodeId(2)
            .addAllMemberNodeIds(List.of(1, 2, 3))
            .build());
    RecordingRuntime runtime = new RecordingRuntime(Set.of());
    MessageRouter router =
        new MessageRouter(1, new LoopLayout(1, 1, 3), directory, runtime, _ -> {});
    LatencyMonitor monitor =
        new LatencyMonitor(1, directory, router, runtime, new TickDelayGauge(0));
    monitor.tick(0, /* isStarting= */ false);

    monitor.handleReport(2, LatencyReport.newBuilder().putAllSlowAgesMs(slowAgesMs).build());
    monitor.tick(Timeouts.PROBE_MS, /* isStarting= */ false);

    return ((PeerMessage.Gossip) runtime.messages().getLast())
        .directory()
        .getSchedulingDelaysUsOrThrow(1);
  }
}
