package dev.quorate.client.internal.core;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.quorate.client.ClientConfig;
import dev.quorate.client.LoggedDeclarations;
import dev.quorate.client.ServerAddress;
import dev.quorate.protocol.FormatVersions;
import dev.quorate.protocol.ResourceName;
import dev.quorate.protocol.Timeouts;
import dev.quorate.protocol.wire.DeclarationSet;
import dev.quorate.protocol.wire.GroupRoute;
import dev.quorate.protocol.wire.MinCheckpoint;
import dev.quorate.protocol.wire.NodeAddress;
import dev.quorate.protocol.wire.ReplyBatch;
import dev.quorate.protocol.wire.ResourceDeclarations;
import dev.quorate.protocol.wire.ResourceOwner;
import dev.quorate.protocol.wire.Topology;
import dev.quorate.protocol.wire.Welcome;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLongArray;
import org.jspecify.annotations.Nullable;

/**
 * What a client has heard about its cluster. All of it but the id and the founding group count is a
 * hint.
 */
final class ClusterView {
  static final int NO_NODE = 0;

  private static final long SUSPICION_NANOS = MILLISECONDS.toNanos(Timeouts.OUTAGE_MS);

  /** What the leaders have announced for one resource. Each statement reads it several times. */
  static final class ResourceView {
    volatile long minCheckpoint;
    volatile LoggedDeclarations declarations = LoggedDeclarations.NONE;

    /** The group that the name gives, until a leader names a later epoch (G3). */
    volatile ResourceOwner owner = ResourceOwner.getDefaultInstance();

    /** The database server that the owner has accepted. Only the event loop uses it. */
    long serverId;

    /** The highest term that the database has shown, with its epoch. Likewise. */
    long storedTerm;

    private boolean isRouted;
  }

  private final String clusterId;
  private final int foundingGroupCount;
  private final int homeGroupCount;
  private final List<ServerAddress> seeds;

  /** Entries are never removed, because a stale topology may lack the only reachable node. */
  private final Map<Integer, ServerAddress> nodeAddresses = new TreeMap<>();

  private final Map<ServerAddress, Long> suspicionEndsNanos = new HashMap<>();
  private final Map<Long, ResourceView> resourcesById = new ConcurrentHashMap<>();
  private GroupRoute[] routes;
  private volatile AtomicLongArray appliedIndexes;
  private boolean isAnyLeaderKnown;
  private volatile int formatVersion = FormatVersions.V3;

  ClusterView(ClientConfig config, Welcome welcome) {
    clusterId = welcome.getClusterId();
    foundingGroupCount = getFoundingGroupCount(welcome.getTopology());
    seeds = config.seeds();
    routes = welcome.getTopology().getGroupsList().toArray(GroupRoute[]::new);
    appliedIndexes = new AtomicLongArray(routes.length);
    int announcedCount = welcome.getTopology().getHomeGroupCount();
    homeGroupCount = announcedCount > 0 ? Math.min(announcedCount, routes.length) : routes.length;
    updateTopology(welcome.getTopology());
    raiseFormatVersion(welcome.getClusterFormatVersion());
  }

  /** Any thread may call this. */
  int getFormatVersion() {
    return formatVersion;
  }

  /** A lower {@code announcedVersion} comes from a node that has not heard of the switch yet. */
  void raiseFormatVersion(int announcedVersion) {
    if (announcedVersion > formatVersion) {
      formatVersion = announcedVersion;
    }
  }

  String getClusterId() {
    return clusterId;
  }

  /** Returns the number of groups that the client has heard of. Any thread may call this. */
  int getGroupCount() {
    return appliedIndexes.length();
  }

  /** Returns the number of groups by which names and business keys are assigned. */
  int getFoundingGroupCount() {
    return foundingGroupCount;
  }

  /** Returns the number of groups among which a client without a resource chooses its home. */
  int getHomeGroupCount() {
    return homeGroupCount;
  }

  void raiseGroupCount(int groupCount) {
    int knownCount = routes.length;
    if (groupCount > knownCount) {
      routes = Arrays.copyOf(routes, groupCount);
      Arrays.fill(routes, knownCount, groupCount, GroupRoute.getDefaultInstance());
      long[] indexes = new long[groupCount];
      Arrays.setAll(indexes, groupId -> groupId < knownCount ? getAppliedIndex(groupId) : 0);
      appliedIndexes = new AtomicLongArray(indexes);
    }
  }

  /** Any thread may call this. */
  ResourceRoute getRoute(ResourceName name) {
    long id = name.computeId();
    ResourceView resource = getResource(id);
    synchronized (resource) {
      if (!resource.isRouted) {
        resource.isRouted = true;
        resource.owner =
            ResourceOwner.newBuilder().setGroupId(name.computeGroupId(foundingGroupCount)).build();
      }
    }
    return new ResourceRoute(name, id, resource);
  }

  /** Returns the presumed owner, and stores nothing for a resource that the client does not use. */
  int findOwnerGroupId(ResourceName name) {
    return resourcesById.containsKey(name.computeId())
        ? getRoute(name).groupId()
        : name.computeGroupId(foundingGroupCount);
  }

  private static int getFoundingGroupCount(Topology topology) {
    return topology.getFoundingGroupCount() == 0
        ? topology.getGroupsCount()
        : topology.getFoundingGroupCount();
  }

  /** Returns the log index in the group's last frame, or 0. Any thread may call this. */
  long getAppliedIndex(int groupId) {
    return appliedIndexes.get(groupId);
  }

  void setAppliedIndex(int groupId, long index) {
    appliedIndexes.set(groupId, index);
  }

  /** Any thread may call this. */
  ResourceView getResource(long resourceId) {
    return resourcesById.computeIfAbsent(resourceId, absent -> new ResourceView());
  }

  /** Stores the checkpoints and the declarations that {@code replies} announces. */
  void updateResources(ReplyBatch replies) {
    for (int index = 0; index < replies.getMinCheckpointsCount(); index++) {
      MinCheckpoint entry = replies.getMinCheckpoints(index);
      getResource(entry.getResourceId()).minCheckpoint = entry.getCheckpoint();
    }
    for (int index = 0; index < replies.getDeclarationSetsCount(); index++) {
      ResourceDeclarations entry = replies.getDeclarationSets(index);
      putDeclarations(entry.getResourceId(), entry.getDeclarations());
    }
  }

  LoggedDeclarations getDeclarations(long resourceId) {
    return getResource(resourceId).declarations;
  }

  void putDeclarations(long resourceId, DeclarationSet set) {
    getResource(resourceId).declarations =
        new LoggedDeclarations(set.getVersion(), set.getPreviousVersion(), set.getContent());
  }

  void updateTopology(Topology topology) {
    for (NodeAddress node : topology.getNodesList()) {
      nodeAddresses.put(node.getNodeId(), new ServerAddress(node.getHost(), node.getPort()));
    }
    if (getFoundingGroupCount(topology) == foundingGroupCount) {
      raiseGroupCount(topology.getGroupsCount());
      isAnyLeaderKnown = false;
      for (int groupId = 0; groupId < topology.getGroupsCount(); groupId++) {
        GroupRoute route = topology.getGroups(groupId);
        isAnyLeaderKnown |= route.getLeaderNodeId() != NO_NODE;
        // A restarted node knows no route until a leader announces it.
        if (route.getReplicaNodeIdsCount() > 0) {
          routes[groupId] = route;
        }
      }
    }
  }

  /** Returns false if the last node that answered has heard of no leader since it started. */
  boolean isAnyLeaderKnown() {
    return isAnyLeaderKnown;
  }

  /** Records that {@code address} refused a connection or is silent. The suspicion expires. */
  void suspectAddress(ServerAddress address, long nowNanos) {
    suspicionEndsNanos.put(address, nowNanos + SUSPICION_NANOS);
  }

  void clearSuspicion(ServerAddress address) {
    suspicionEndsNanos.remove(address);
  }

  /** Returns whether {@code nodeId} is known and not suspected. */
  boolean isReachable(int nodeId, long nowNanos) {
    ServerAddress address = nodeAddresses.get(nodeId);
    return address != null && nowNanos >= suspicionEndsNanos.getOrDefault(address, nowNanos);
  }

  /** Returns whether the group's announced leader or a majority of its replicas is reachable. */
  boolean isGroupReachable(int groupId, long nowNanos) {
    return isMajorityReachable(groupId, nowNanos)
        || isReachable(getLeaderNodeId(groupId), nowNanos);
  }

  /** Returns true also if the group's replicas are unknown. */
  boolean isMajorityReachable(int groupId, long nowNanos) {
    List<Integer> nodeIds = routes[groupId].getReplicaNodeIdsList();
    long reachableCount = nodeIds.stream().filter(nodeId -> isReachable(nodeId, nowNanos)).count();
    return nodeIds.isEmpty() || 2 * reachableCount > nodeIds.size();
  }

  int getLeaderNodeId(int groupId) {
    return routes[groupId].getLeaderNodeId();
  }

  @Nullable ServerAddress findAddress(int nodeId) {
    return nodeAddresses.get(nodeId);
  }

  List<ServerAddress> listReplicaAddresses(int groupId) {
    return routes[groupId].getReplicaNodeIdsList().stream()
        .map(nodeAddresses::get)
        .filter(Objects::nonNull)
        .toList();
  }

  /** Returns the {@code index}-th, modulo their count, of all known nodes and the seeds. */
  ServerAddress getAnyAddress(long index) {
    List<ServerAddress> addresses = new ArrayList<>(nodeAddresses.values());
    seeds.stream().filter(seed -> !nodeAddresses.containsValue(seed)).forEach(addresses::add);
    return addresses.get(Math.floorMod(index, addresses.size()));
  }
}
