package dev.quorate.server.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.server.NodeEnvironment;
import dev.quorate.server.config.Address;
import dev.quorate.server.config.ClusterConfig;
import dev.quorate.server.config.NodeConfig;
import dev.quorate.server.config.NodeEndpoint;
import dev.quorate.server.wire.NodeMetadata;
import dev.quorate.server.wire.NodeRecord;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StoredAddressesTest {
  private static final Address OWN_ADDRESS = new Address("own", 1);
  private static final ClusterConfig CLUSTER = ClusterConfig.create(List.of(OWN_ADDRESS), 1, 1);
  private static final NodeRecord MOVED_PEER =
      NodeRecord.newBuilder().setNodeId(2).setHost("moved").setPort(1).setVersion(1).build();

  @TempDir Path dataPath;

  @Test
  void learnedAddressSurvivesRestartsUntilTheEntryIsEdited() throws IOException {
    assertThat(runNode("original", List.of(MOVED_PEER))).isEqualTo("moved");
    assertThat(runNode("original", List.of())).isEqualTo("moved");
    assertThat(runNode("edited", List.of())).isEqualTo("edited");
    assertThat(runNode("edited", List.of())).isEqualTo("edited");
  }

  @Test
  void gossipCorrectsAConfiguredAddressThatOverrodeTheStoredOne() {
    ClusterDirectory directory =
        new ClusterDirectory(
            createConfig("original"), NodeMetadata.newBuilder().addNodes(MOVED_PEER).build());
    assertThat(getPeerHost(directory)).isEqualTo("original");

    directory.mergeNode(MOVED_PEER);

    assertThat(getPeerHost(directory)).isEqualTo("moved");
  }

  /** Returns the host of node 2 that node 1 uses after a start and {@code gossip}. */
  private String runNode(String configuredHost, List<NodeRecord> gossip) throws IOException {
    NodeConfig config = createConfig(configuredHost);
    try (DataDirectory data =
        DataDirectory.open(
            config,
            NodeEnvironment.SYSTEM.disk(),
            new Random(1),
            Runnable::run,
            failure -> {
              throw new UncheckedIOException(failure);
            })) {
      ClusterDirectory directory = new ClusterDirectory(config, data.getInitialMetadata());
      gossip.forEach(directory::mergeNode);
      data.saveNodes(directory.listNodes());
      return getPeerHost(directory);
    }
  }

  private NodeConfig createConfig(String peerHost) {
    return NodeConfig.create(
        1,
        dataPath,
        CLUSTER.withNodes(
            List.of(
                new NodeEndpoint(1, OWN_ADDRESS), new NodeEndpoint(2, new Address(peerHost, 1)))));
  }

  private static String getPeerHost(ClusterDirectory directory) {
    return directory.listEndpoints().getLast().address().host();
  }
}
