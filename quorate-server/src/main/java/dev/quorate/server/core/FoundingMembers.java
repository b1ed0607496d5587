package dev.quorate.server.core;

import dev.quorate.server.config.ReplicaPlan;
import dev.quorate.server.config.Zones;
import dev.quorate.server.wire.NodeMetadata;
import dev.quorate.server.wire.VoterSet;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;

/** The first members of each group. Every founding node derives the same ones. */
final class FoundingMembers {
  private FoundingMembers() {}

  /** Returns the members by group id. A directory of format version 3 has none stored. */
  static List<List<Integer>> readMembers(NodeMetadata metadata) {
    return metadata.getFoundingMembersCount() == 0
        ? rotateNodes(metadata)
        : metadata.getFoundingMembersList().stream().map(VoterSet::getNodeIdsList).toList();
  }

  /** Returns the members to store, by group id. {@link Zones#checkPlacement} must have passed. */
  static List<VoterSet> placeMembers(NodeMetadata metadata) {
    int groupCount = metadata.getGroupCount();
    ReplicaPlan plan =
        new ReplicaPlan(
            Collections.nCopies(groupCount, List.of()),
            Collections.nCopies(groupCount, 1L),
            metadata.getFoundingNodeIdsList(),
            metadata.getReplicasPerGroup(),
            new Zones(metadata.getFoundingZonesMap()));
    if (!plan.tryRestoreReplicaCount()) {
      throw new IllegalArgumentException(plan.describeShortage());
    }
    plan.balanceReplicas();
    return IntStream.range(0, groupCount)
        .mapToObj(groupId -> VoterSet.newBuilder().addAllNodeIds(plan.getMembers(groupId)).build())
        .toList();
  }

  /** The placement of release 0.3, which its directories do not store. */
  private static List<List<Integer>> rotateNodes(NodeMetadata metadata) {
    return IntStream.range(0, metadata.getGroupCount())
        .mapToObj(groupId -> selectNodes(metadata, groupId))
        .toList();
  }

  /** Groups take nodes in rotation, and skip those whose zone has enough of their replicas. */
  private static List<Integer> selectNodes(NodeMetadata metadata, int groupId) {
    List<Integer> nodeIds = metadata.getFoundingNodeIdsList();
    int replicaCount = metadata.getReplicasPerGroup();
    Zones zones = new Zones(metadata.getFoundingZonesMap());
    List<Integer> founders = new ArrayList<>();
    for (int offset = 0; offset < nodeIds.size() && founders.size() < replicaCount; offset++) {
      int nodeId = nodeIds.get((groupId * replicaCount + offset) % nodeIds.size());
      if (zones.allowsMember(nodeId, founders, replicaCount)) {
        founders.add(nodeId);
      }
    }
    return founders;
  }
}
