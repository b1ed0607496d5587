package dev.quorate.testkit.fault;

import dev.quorate.server.admin.ClusterStatus;
import dev.quorate.server.admin.GroupStatus;
import dev.quorate.testkit.fault.inprocess.NetworkFault;
import dev.quorate.testkit.history.HistoryClock;
import dev.quorate.testkit.report.FaultEvent;
import dev.quorate.testkit.report.Interval;
import dev.quorate.testkit.workload.Fault;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** Derives, from the faults in effect, which replicas are in a minority. It is thread-safe. */
final class QuorumTracker {
  private static final long RESTART_EXEMPTION_US = 30_000_000;

  record Replica(int nodeId, int groupId) {}

  /**
   * The replicas that clients reach and that have no majority.
   *
   * @param version changes before any of them may regain its majority
   */
  record Minority(List<Replica> replicas, int version) {}

  private record NodeFault(int nodeId, Fault fault) {}

  private final Consumer<FaultEvent> eventSink;
  private final List<NodeFault> startedFaults = new ArrayList<>();

  /** The started faults that have certainly taken effect and are not being undone. */
  private final List<NodeFault> effectiveFaults = new ArrayList<>();

  private final List<Long> changeTimesUs = new ArrayList<>();
  private long quorumLossTimeUs = HistoryClock.NEVER;
  private boolean areAllNodesRestarting;

  /** The last known layout. A replaced disk changes the voters only temporarily. */
  private ClusterStatus layout;

  /** Whether replicas may have moved since {@link #layout}. */
  private boolean areReplicasMoving;

  QuorumTracker(ClusterStatus layout, Consumer<FaultEvent> eventSink) {
    this.layout = layout;
    this.eventSink = eventSink;
  }

  /** Returns whether {@code fault} stops its node from replicating. */
  static boolean isolatesNode(Fault fault) {
    return Liveness.computeForNode(List.of(fault)) != Liveness.RUNNING
        || FaultyNode.getNetworkFault(fault) != NetworkFault.NONE;
  }

  synchronized void recordInjectionStart(Fault fault, List<Integer> nodeIds) {
    nodeIds.forEach(nodeId -> startedFaults.add(new NodeFault(nodeId, fault)));
    changeTimesUs.add(HistoryClock.getTimeUs());
    if (quorumLossTimeUs == HistoryClock.NEVER
        && layout.groups().stream().anyMatch(group -> !hasMajority(group, startedFaults))) {
      quorumLossTimeUs = HistoryClock.getTimeUs();
    }
    areAllNodesRestarting |=
        layout.nodes().stream()
            .allMatch(
                node ->
                    hasFault(
                        startedFaults,
                        node.nodeId(),
                        started -> Liveness.computeForNode(List.of(started)).needsRestart()));
  }

  synchronized void recordInjectionEnd(Fault fault, List<Integer> nodeIds) {
    nodeIds.forEach(nodeId -> effectiveFaults.add(new NodeFault(nodeId, fault)));
  }

  synchronized void recordRestorationStart(Fault fault, List<Integer> nodeIds) {
    nodeIds.forEach(nodeId -> effectiveFaults.remove(new NodeFault(nodeId, fault)));
    changeTimesUs.add(HistoryClock.getTimeUs());
  }

  synchronized void recordRestorationEnd(Fault fault, List<Integer> nodeIds) {
    nodeIds.forEach(nodeId -> startedFaults.remove(new NodeFault(nodeId, fault)));
    if (quorumLossTimeUs != HistoryClock.NEVER
        && layout.groups().stream().allMatch(group -> hasMajority(group, startedFaults))) {
      long endUs = HistoryClock.getTimeUs() + (areAllNodesRestarting ? RESTART_EXEMPTION_US : 0);
      eventSink.accept(new FaultEvent.Exemption(new Interval(quorumLossTimeUs, endUs)));
      quorumLossTimeUs = HistoryClock.NEVER;
      areAllNodesRestarting = false;
    }
  }

  /** From now on, only the replicas of an isolated node are known to be in a minority. */
  synchronized void recordMovingReplicas() {
    areReplicasMoving = true;
    changeTimesUs.add(HistoryClock.getTimeUs());
  }

  synchronized void setLayout(ClusterStatus status) {
    layout = status;
  }

  synchronized boolean isIsolated(int nodeId) {
    return hasFault(startedFaults, nodeId, _ -> true);
  }

  synchronized Minority getMinority() {
    List<Replica> replicas = new ArrayList<>();
    for (GroupStatus group : layout.groups()) {
      for (int nodeId : group.voterNodeIds()) {
        boolean isReachable =
            !hasFault(
                startedFaults,
                nodeId,
                fault ->
                    Liveness.computeForNode(List.of(fault)) != Liveness.RUNNING
                        || FaultyNode.getNetworkFault(fault) == NetworkFault.ALL);
        boolean lacksMajority =
            hasFault(effectiveFaults, nodeId, _ -> true)
                || (!areReplicasMoving && !hasMajority(group, effectiveFaults));
        if (isReachable && lacksMajority && group.voterNodeIds().size() > 1) {
          replicas.add(new Replica(nodeId, group.groupId()));
        }
      }
    }
    return new Minority(replicas, changeTimesUs.size());
  }

  /** Returns when {@code minority} ceased to be current, or {@link HistoryClock#NEVER}. */
  synchronized long getEndTimeUs(Minority minority) {
    return minority.version() < changeTimesUs.size()
        ? changeTimesUs.get(minority.version())
        : HistoryClock.NEVER;
  }

  private static boolean hasMajority(GroupStatus group, List<NodeFault> faults) {
    long connectedCount =
        group.voterNodeIds().stream()
            .filter(nodeId -> !hasFault(faults, nodeId, _ -> true))
            .count();
    return 2 * connectedCount > group.voterNodeIds().size();
  }

  private static boolean hasFault(List<NodeFault> faults, int nodeId, Predicate<Fault> condition) {
    return faults.stream()
        .anyMatch(entry -> entry.nodeId() == nodeId && condition.test(entry.fault()));
  }
}
