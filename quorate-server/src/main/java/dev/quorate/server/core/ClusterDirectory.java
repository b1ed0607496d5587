package dev.quorate.server.core;

import dev.quorate.protocol.FormatVersions;
import dev.quorate.protocol.Limits;
import dev.quorate.protocol.wire.GroupRoute;
import dev.quorate.protocol.wire.NodeAddress;
import dev.quorate.protocol.wire.Topology;
import dev.quorate.server.config.Address;
import dev.quorate.server.config.NodeConfig;
import dev.quorate.server.config.NodeEndpoint;
import dev.quorate.server.wire.Directory;
import dev.quorate.server.wire.NodeMetadata;
import dev.quorate.server.wire.NodeRecord;
import dev.quorate.server.wire.RouteRecord;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * One loop's knowledge of the nodes' addresses and the groups' leaders. Merging is idempotent and
 * independent of order, so all copies converge however updates are lost or repeated.
 */
final class ClusterDirectory {
  private static final Comparator<RouteRecord> ROUTE_ORDER =
      Comparator.comparingLong(RouteRecord::getTerm).thenComparingLong(RouteRecord::getSequence);

  /** So few groups have few channels, and each limits its undecided transactions. */
  private static final int MIN_HOME_GROUP_COUNT = 12;

  private final int nodeId;
  private final int foundingGroupCount;

  /** Includes a group that is being added, which clients must not use yet. */
  private final List<RouteRecord> routes = new ArrayList<>();

  private final SortedMap<Integer, NodeRecord> nodes = new TreeMap<>();
  private final SortedSet<String> revokedSerialNumbers = new TreeSet<>();

  /** The nodes that are not removed, in the form that every outgoing message needs. */
  private final Int2ObjectMap<NodeEndpoint> endpoints = new Int2ObjectOpenHashMap<>();

  private @Nullable Topology topology;
  private int requiredFormatVersion = FormatVersions.V3;
  private int clusterFormatVersion = FormatVersions.V3;
  private long repairEpoch;
  private int groupCount;
  private int loopCount = 1;

  /**
   * A peer's configured address overrides the stored one if it was edited since {@code stored} was
   * written, so that an operator can move every node. Otherwise the stored one is more recent.
   */
  ClusterDirectory(NodeConfig config, NodeMetadata stored) {
    nodeId = config.nodeId();
    foundingGroupCount = config.cluster().groupCount();
    setGroupCount(foundingGroupCount);
    stored.getNodesList().forEach(this::putNode);
    for (NodeEndpoint node : config.cluster().nodes()) {
      NodeRecord.Builder configured =
          nodes.getOrDefault(node.id(), NodeRecord.getDefaultInstance()).toBuilder()
              .setNodeId(node.id());
      Address address = node.address();
      NodeEndpoint known = findEndpoint(node.id());
      boolean isEdited =
          !address.toString().equals(stored.getConfiguredAddressesMap().get(node.id()));
      if (known == null || node.id() == nodeId) {
        configured.setHost(address.host()).setPort(address.port());
      } else if (isEdited && !address.equals(known.address())) {
        // The stored version belongs to the stored address, and would reject a peer's correction.
        configured.setHost(address.host()).setPort(address.port()).clearVersion();
      }
      if (node.zone() != null) {
        configured.setZone(node.zone());
      }
      putNode(configured.build());
    }
  }

  /** Returns the latest announcement; its term and leader are 0 if there has been none. */
  RouteRecord getRoute(int groupId) {
    return groupId < routes.size() ? routes.get(groupId) : createEmptyRoute(groupId);
  }

  /** Returns the routes of the groups that clients may use. */
  List<RouteRecord> listRoutes() {
    return List.copyOf(routes.subList(0, groupCount));
  }

  /** Sets the node's group count, which {@link #listAllRecords} passes on. */
  void setGroupCount(int count) {
    if (count != groupCount) {
      groupCount = count;
      addEmptyRoutes(count);
      topology = null;
    }
  }

  private void addEmptyRoutes(int count) {
    while (routes.size() < count) {
      routes.add(createEmptyRoute(routes.size()));
    }
  }

  private static RouteRecord createEmptyRoute(int groupId) {
    return RouteRecord.newBuilder().setGroupId(groupId).build();
  }

  /** Returns null for an unknown or removed node. */
  @Nullable NodeEndpoint findEndpoint(int id) {
    return endpoints.get(id);
  }

  boolean isRemoved(int id) {
    return nodes.getOrDefault(id, NodeRecord.getDefaultInstance()).getIsRemoved();
  }

  /** Returns all records, including those of removed nodes, in order of node id. */
  List<NodeRecord> listNodes() {
    return List.copyOf(nodes.values());
  }

  List<NodeEndpoint> listEndpoints() {
    return endpoints.values().stream().sorted(Comparator.comparingInt(NodeEndpoint::id)).toList();
  }

  List<Integer> listPeerIds() {
    return nodes.keySet().stream().filter(id -> id != nodeId && !isRemoved(id)).toList();
  }

  /** Returns whether {@code route} superseded the known one. */
  boolean mergeRoute(RouteRecord route) {
    int groupId = route.getGroupId();
    if (groupId < 0
        || groupId >= Limits.MAX_GROUP_COUNT
        || ROUTE_ORDER.compare(route, getRoute(groupId)) <= 0) {
      return false;
    }
    addEmptyRoutes(groupId + 1);
    routes.set(groupId, route);
    topology = null;
    return true;
  }

  void mergeRevocations(List<String> serialNumbers) {
    revokedSerialNumbers.addAll(serialNumbers);
  }

  /** Sets the node's format versions, which {@link #listAllRecords} passes on. */
  void setFormatVersions(int requiredVersion, int clusterVersion) {
    requiredFormatVersion = requiredVersion;
    clusterFormatVersion = clusterVersion;
  }

  /** Sets the node's repair epoch, which {@link #listAllRecords} passes on. */
  void setRepairEpoch(long epoch) {
    repairEpoch = epoch;
  }

  void mergeNode(NodeRecord received) {
    NodeRecord known = nodes.getOrDefault(received.getNodeId(), received);
    mergeAddressAndRemoval(received);
    if (known.getIsExcluded() || received.getIsExcluded()) {
      var _ = excludeNode(received.getNodeId());
    }
  }

  /** Returns false if {@code id} is unknown. */
  boolean excludeNode(int id) {
    return nodes.computeIfPresent(id, (_, node) -> node.toBuilder().setIsExcluded(true).build())
        != null;
  }

  private void mergeAddressAndRemoval(NodeRecord received) {
    NodeRecord known = nodes.get(received.getNodeId());
    if (known == null) {
      putNode(received);
    } else if (received.getIsRemoved()) {
      putNode(known.toBuilder().setIsRemoved(true).build());
    } else if (!known.getIsRemoved() && received.getVersion() > known.getVersion()) {
      boolean isOwnRecord = known.getNodeId() == nodeId;
      putNode(isOwnRecord ? known.toBuilder().setVersion(received.getVersion()).build() : received);
    }
  }

  /**
   * Returns what a node says about itself, with a version that supersedes any other known address.
   * The node cannot choose that version: after it has moved, no answer reaches it.
   */
  NodeRecord confirmOwnClaim(NodeRecord claim) {
    NodeRecord known = nodes.getOrDefault(claim.getNodeId(), claim);
    boolean hasMoved =
        !claim.getHost().equals(known.getHost())
            || claim.getPort() != known.getPort()
            || !claim.getZone().equals(known.getZone());
    return hasMoved && claim.getVersion() <= known.getVersion()
        ? claim.toBuilder().setVersion(known.getVersion() + 1).build()
        : claim;
  }

  Directory.Builder listAllRecords() {
    return Directory.newBuilder()
        .addAllNodes(nodes.values())
        .addAllRoutes(routes)
        .setRaisedGroupCount(groupCount == foundingGroupCount ? 0 : groupCount)
        .setRequiredFormatVersion(FormatVersions.encodeVersion(requiredFormatVersion))
        .setClusterFormatVersion(FormatVersions.encodeVersion(clusterFormatVersion))
        .setRepairEpoch(repairEpoch)
        .addAllRevokedSerialNumbers(revokedSerialNumbers);
  }

  Topology getTopology() {
    if (topology == null) {
      Topology.Builder builder = Topology.newBuilder();
      for (NodeRecord node : nodes.values()) {
        if (!node.getIsRemoved()) {
          NodeAddress.Builder address =
              builder
                  .addNodesBuilder()
                  .setNodeId(node.getNodeId())
                  .setHost(node.getHost())
                  .setPort(node.getPort());
          if (node.hasZone()) {
            address.setZone(node.getZone());
          }
        }
      }
      builder.setFoundingGroupCount(groupCount == foundingGroupCount ? 0 : foundingGroupCount);
      builder.setHomeGroupCount(computeHomeGroupCount(builder.getNodesCount()));
      for (RouteRecord route : listRoutes()) {
        builder.addGroups(
            GroupRoute.newBuilder()
                .addAllReplicaNodeIds(route.getMemberNodeIdsList())
                .setLeaderNodeId(route.getLeaderNodeId()));
      }
      topology = builder.build();
    }
    return topology;
  }

  void setLoopCount(int count) {
    loopCount = count;
    topology = null;
  }

  /**
   * Each round of the {@link LoopLayout} has one leader for each loop of each node, so further home
   * groups would add only channels. Added groups follow no such pattern.
   */
  private int computeHomeGroupCount(int nodeCount) {
    int roundSize = Math.max(1, nodeCount) * loopCount;
    int count = Math.ceilDiv(MIN_HOME_GROUP_COUNT, roundSize) * roundSize;
    return groupCount == foundingGroupCount && count < groupCount ? count : 0;
  }

  private void putNode(NodeRecord node) {
    if (node.equals(nodes.get(node.getNodeId()))) {
      return;
    }
    NodeEndpoint endpoint;
    try {
      endpoint =
          new NodeEndpoint(
              node.getNodeId(),
              new Address(node.getHost(), node.getPort()),
              node.hasZone() ? node.getZone() : null);
    } catch (IllegalArgumentException invalidRecord) {
      return;
    }
    if (node.getIsRemoved()) {
      endpoints.remove(endpoint.id());
    } else {
      endpoints.put(endpoint.id(), endpoint);
    }
    nodes.put(endpoint.id(), node);
    topology = null;
  }
}
