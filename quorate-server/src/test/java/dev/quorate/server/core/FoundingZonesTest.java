package dev.quorate.server.core;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import dev.quorate.protocol.FormatVersions;
import dev.quorate.raft.ReplicaOptions;
import dev.quorate.raft.storage.simulation.SimulatedDisk;
import dev.quorate.server.config.Address;
import dev.quorate.server.config.ClusterConfig;
import dev.quorate.server.config.NodeConfig;
import dev.quorate.server.config.NodeEndpoint;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FoundingZonesTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5})
  void everyGroupHasOneReplicaPerZone(int nodeId) throws IOException {
    List<String> zones = List.of("a", "b", "c", "a", "b");

    assertThat(foundReplicas(nodeId, zones))
        .isNotEmpty()
        .allSatisfy(
            replica ->
                assertThat(replica.foundingMembership().members())
                    .map(member -> zones.get(member.nodeId() - 1))
                    .containsExactlyInAnyOrder("a", "b", "c"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"aaabbbccc", "abcabcabc", "abacbcacb", "aabbcc", "aabbccdd"})
  void nodesInAnyOrderGetEqualShares(String zoneNames) throws IOException {
    List<String> zones = zoneNames.chars().mapToObj(Character::toString).toList();
    IntSummaryStatistics replicaCounts = new IntSummaryStatistics();
    Map<Integer, ReplicaOptions> firstReplicas = new HashMap<>();
    for (int nodeId = 1; nodeId <= zones.size(); nodeId++) {
      List<ReplicaOptions> replicas = foundReplicas(nodeId, zones);
      replicaCounts.accept(replicas.size());
      for (ReplicaOptions replica : replicas) {
        ReplicaOptions first = firstReplicas.computeIfAbsent(replica.groupId(), _ -> replica);
        assertThat(replica.foundingMembership()).isEqualTo(first.foundingMembership());
        assertThat(replica.foundingMembership().members())
            .map(member -> zones.get(member.nodeId() - 1))
            .hasSize(3)
            .doesNotHaveDuplicates();
      }
    }

    assertThat(replicaCounts.getMax() - replicaCounts.getMin()).isLessThanOrEqualTo(1);
    assertThat(firstReplicas.values().stream().map(ReplicaOptions::firstLeaderNodeId).distinct())
        .hasSize(zones.size());
  }

  @Test
  void directoryOfFormatVersion3KeepsItsPlacement() throws IOException {
    List<String> zones = List.of("a", "a", "a", "b", "b", "b", "c", "c", "c");

    assertThat(foundReplicas(1, zones, FormatVersions.V3)).hasSize(12);
    assertThat(foundReplicas(2, zones, FormatVersions.V3)).isEmpty();
  }

  @Test
  void twoZonesAreRefused() {
    assertThatIOException()
        .isThrownBy(() -> foundReplicas(1, List.of("a", "b", "a")))
        .withMessageContaining("would hold a majority of 3 replicas");
  }

  private static List<ReplicaOptions> foundReplicas(int nodeId, List<String> zones)
      throws IOException {
    return foundReplicas(nodeId, zones, FormatVersions.LATEST);
  }

  private static List<ReplicaOptions> foundReplicas(
      int nodeId, List<String> zones, int formatVersion) throws IOException {
    List<NodeEndpoint> nodes =
        IntStream.rangeClosed(1, zones.size())
            .mapToObj(id -> new NodeEndpoint(id, new Address("localhost", id), zones.get(id - 1)))
            .toList();
    NodeConfig config =
        NodeConfig.create(nodeId, Path.of("data"), new ClusterConfig("shop", 12, 3, nodes));
    SplittableRandom random = new SplittableRandom(1);
    SimulatedDisk disk = new SimulatedDisk(random);
    DataDirectory.formatFoundingNode(config, disk, random, formatVersion);
    try (var directory = DataDirectory.open(config, disk, random, Runnable::run, _ -> {})) {
      return directory.listInitialReplicas();
    }
  }
}
