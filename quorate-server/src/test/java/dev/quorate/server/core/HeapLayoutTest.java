package dev.quorate.server.core;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import dev.quorate.server.config.Address;
import dev.quorate.server.config.ClusterConfig;
import dev.quorate.server.config.NodeConfig;
import dev.quorate.server.config.NodeEndpoint;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class HeapLayoutTest {
  @Test
  void heapThatCannotHoldTheLeadersOfAllHostedGroupsIsRefused() {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> createLayout(3, 640, 512))
        .withMessageContaining("cluster.group_count is 640")
        .withMessageContaining("at least 3296 MiB");
    assertThat(getBudgetMib(createLayout(3, 640, 3_296))).isEqualTo(792);
  }

  @Test
  void leadersReduceTheBudgetByTheNumberOfHostedGroups() {
    assertThat(getBudgetMib(createLayout(3, 12, 2_400))).isEqualTo(1_136);
    assertThat(getBudgetMib(createLayout(3, 512, 2_400))).isEqualTo(1_136 - 504);
    assertThat(getBudgetMib(createLayout(12, 512, 2_400))).isEqualTo(1_136 - 120);
  }

  /** The joining node's file lists only itself and one of the other 11 nodes. */
  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void joiningNodeStartsWithTheHeapOfItsPeers() {
    var _ = createLayout(12, 512, 1_024);
    List<NodeEndpoint> nodes =
        List.of(
            new NodeEndpoint(1, new Address("localhost", 1)),
            new NodeEndpoint(12, new Address("localhost", 12)));
    NodeConfig config =
        NodeConfig.create(12, Path.of("node-12"), new ClusterConfig("test", 512, 3, nodes));

    assertThatCode(() -> new HeapLayout(config, 1_024L << 20)).doesNotThrowAnyException();
  }

  private static long getBudgetMib(HeapLayout layout) {
    return layout.getMemoryBudget().getLimitBytes() >> 20;
  }

  private static HeapLayout createLayout(int nodeCount, int groupCount, long heapMib) {
    List<Address> addresses =
        IntStream.rangeClosed(1, nodeCount)
            .mapToObj(port -> new Address("localhost", port))
            .toList();
    ClusterConfig cluster = ClusterConfig.create(addresses, groupCount, 3);
    return new HeapLayout(NodeConfig.create(1, Path.of("node-1"), cluster), heapMib << 20);
  }
}
