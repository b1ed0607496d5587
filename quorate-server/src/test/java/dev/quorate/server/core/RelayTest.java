package dev.quorate.server.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.server.config.Address;
import dev.quorate.server.config.ClusterConfig;
import dev.quorate.server.config.NodeConfig;
import dev.quorate.server.wire.NodeMetadata;
import dev.quorate.server.wire.RouteRecord;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Node 1 sends to a group of nodes 2, 3 and 4, which node 2 leads. Node 5 is no member. */
class RelayTest {
  @Test
  void healthyLinkNeedsNoRelay() {
    assertThat(listRecipientIds(Set.of(3))).containsExactly(2);
  }

  @Test
  void everyPeerRelaysIfTheLinkToTheLeaderFails() {
    assertThat(listRecipientIds(Set.of(2))).containsExactly(2, 3, 4, 5);
  }

  /** A link reconnects only for a message, so an unused one would stay failed forever. */
  @Test
  void failedLinksToMembersAreRetried() {
    assertThat(listRecipientIds(Set.of(2, 3, 4))).containsExactly(2, 3, 4, 5);
  }

  private static List<Integer> listRecipientIds(Set<Integer> failingNodeIds) {
    List<Address> addresses =
        IntStream.rangeClosed(1, 5).mapToObj(port -> new Address("localhost", port)).toList();
    NodeConfig config =
        NodeConfig.create(1, Path.of("unused"), ClusterConfig.create(addresses, 1, 3));
    ClusterDirectory directory = new ClusterDirectory(config, NodeMetadata.getDefaultInstance());
    directory.mergeRoute(
        RouteRecord.newBuilder()
            .setTerm(1)
            .setLeaderNodeId(2)
            .addAllMemberNodeIds(List.of(2, 3, 4))
            .build());
    RecordingRuntime runtime = new RecordingRuntime(failingNodeIds);
    new MessageRouter(1, new LoopLayout(1, 1, 3), directory, runtime, _ -> {})
        .sendToLeader(0, new byte[1]);
    return runtime.recipientIds();
  }
}
