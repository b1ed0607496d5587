package dev.quorate.testkit.simulation;

import static dev.quorate.protocol.FormatVersions.LATEST;

import dev.quorate.client.ServerAddress;
import dev.quorate.client.internal.core.Connection;
import dev.quorate.client.internal.core.TunnelRoute;
import dev.quorate.protocol.FormatVersions;
import dev.quorate.protocol.wire.Hello;
import dev.quorate.raft.Role;
import dev.quorate.server.admin.SwitchProgress;
import dev.quorate.server.core.HostedGroup;
import dev.quorate.testkit.simulation.cluster.SimulatedCluster;
import dev.quorate.testkit.simulation.cluster.SimulatedNode;
import dev.quorate.testkit.simulation.runtime.Scheduler;
import dev.quorate.testkit.simulation.runtime.SimulatedProcess;
import dev.quorate.testkit.simulation.service.Connector;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Switches a cluster from an earlier format version to the latest by the steps of {@code
 * FormatAdmin}, in its worst case: outdated clients are still connected, and each version is stored
 * on only one node.
 */
final class FormatUpgrade implements Connector {
  private final Scheduler scheduler;
  private final SimulatedCluster cluster;
  private final int initialVersion;
  private final Set<Integer> completeGroupIds = new HashSet<>();
  private final Set<Integer> announcingNodeIds = new HashSet<>();
  private boolean isVersionRequired;
  private boolean areClientsUpgraded;

  FormatUpgrade(Scheduler scheduler, SimulatedCluster cluster, int initialVersion) {
    this.initialVersion = initialVersion;
    this.scheduler = scheduler;
    this.cluster = cluster;
  }

  /**
   * Presents every second host as a client of the initial version, until {@link #upgradeClients}.
   */
  @Override
  public Connection connect(
      SimulatedProcess process,
      @Nullable TunnelRoute route,
      ServerAddress address,
      Hello hello,
      Connection.Listener listener) {
    // A refused discovery would end the process, which a simulated instance does not expect.
    boolean isOutdated =
        !areClientsUpgraded
            && hello.getPurpose() == Hello.Purpose.CLIENT
            && process.getHostId() % 2 == 0;
    return cluster.connect(
        process,
        route,
        address,
        isOutdated
            ? hello.toBuilder()
                .setMaxFormatVersion(FormatVersions.encodeVersion(initialVersion))
                .build()
            : hello,
        listener);
  }

  int getInitialVersion() {
    return initialVersion;
  }

  void scheduleSwitch(int maxDelayMs) {
    SimulatedNode node = scheduler.drawElement(cluster.getNodes());
    scheduler.schedule(
        TimeUnit.MILLISECONDS.toNanos(scheduler.getRandom().nextInt(maxDelayMs)),
        () -> continueSwitch(node));
  }

  void upgradeClients() {
    areClientsUpgraded = true;
  }

  /**
   * Returns the nodes that do not announce the latest version, or have a voter that has not applied
   * it.
   */
  List<Integer> listUnswitchedNodeIds() {
    return cluster.getNodes().stream()
        .filter(
            node ->
                !announcingNodeIds.contains(node.getId())
                    || node.listGroups().stream().anyMatch(FormatUpgrade::isUnswitchedVoter))
        .map(SimulatedNode::getId)
        .toList();
  }

  private static boolean isUnswitchedVoter(HostedGroup group) {
    Role role = group.getReplica().getStatus().role();
    return (role == Role.LEADER || role == Role.FOLLOWER)
        && group.getCoordinator().getState().getFormatVersion() < LATEST;
  }

  /** Repeats the last step until the run ends, because {@code node} can lose its disk. */
  private void continueSwitch(SimulatedNode node) {
    if (!isVersionRequired) {
      storeVersions(node, initialVersion);
    } else if (completeGroupIds.size() < cluster.getGroupCount()) {
      for (int groupId = 0; groupId < cluster.getGroupCount(); groupId++) {
        cluster.runOnLeader(
            groupId, group -> group.getReplica().runLinearizableRead(() -> switchGroup(group)));
      }
    } else {
      storeVersions(node, LATEST);
      cluster.getNodes().forEach(this::queryAnnouncement);
    }
    scheduler.schedule(scheduler.drawDelayNanos(5, 200), () -> continueSwitch(node));
  }

  private void storeVersions(SimulatedNode node, int clusterVersion) {
    node.runOnFirstLoop(
        core -> {
          var _ =
              core.raiseFormatVersions(LATEST, clusterVersion)
                  .thenAccept(isStored -> isVersionRequired |= isStored);
        });
  }

  private void switchGroup(HostedGroup group) {
    if (SwitchProgress.advanceSwitch(group.getCoordinator(), LATEST).isComplete()) {
      completeGroupIds.add(group.getGroupId());
    }
  }

  private void queryAnnouncement(SimulatedNode node) {
    node.runOnFirstLoop(
        core -> {
          if (core.createWelcome().getClusterFormatVersion() == LATEST) {
            announcingNodeIds.add(node.getId());
          } else {
            announcingNodeIds.remove(node.getId());
          }
        });
  }
}
