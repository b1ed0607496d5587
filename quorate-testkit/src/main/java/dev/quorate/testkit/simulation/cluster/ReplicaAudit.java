package dev.quorate.testkit.simulation.cluster;

import dev.quorate.coordinator.Counter;
import dev.quorate.coordinator.GroupStatistics;
import dev.quorate.coordinator.home.TransactionTable;
import dev.quorate.protocol.TransactionIds;
import dev.quorate.protocol.wire.Status;
import dev.quorate.server.core.HostedGroup;
import dev.quorate.testkit.simulation.invariant.History;
import dev.quorate.testkit.simulation.invariant.InvariantViolation;
import dev.quorate.testkit.simulation.invariant.Observation;
import java.util.List;

/** The checks of the fault-free phase that read the replicas' state, on followers too. */
public final class ReplicaAudit {
  private final SimulatedCluster cluster;

  public ReplicaAudit(SimulatedCluster cluster) {
    this.cluster = cluster;
  }

  /** Describes each replica that still has a transaction, a lock, a waiter or an order. */
  public List<String> listBusyReplicas() {
    return cluster.getNodes().stream()
        .flatMap(
            node ->
                node.listGroups().stream()
                    .filter(group -> isBusy(group.getCoordinator().getStatistics()))
                    .map(group -> describeReplica(node, group)))
        .toList();
  }

  /** Checks that every member shows the known outcomes, and that no leader raised a false alert. */
  public void checkReplicas() {
    for (SimulatedNode node : cluster.getNodes()) {
      for (HostedGroup group : node.listGroups()) {
        if (group.getCoordinator().getStatistics().counters().get(Counter.MISSING_UNDO_RECORDS)
                instanceof Long alertCount
            && alertCount > 0
            && !cluster.getHistory().hasAnyLostCommit()
            && !cluster.getHistory().getLostTransactions().hasAnyLoss()) {
          throw new InvariantViolation("NoFalseMissingRecordAlert", describeReplica(node, group));
        }
        checkOutcomes(node, group);
      }
    }
  }

  private void checkOutcomes(SimulatedNode node, HostedGroup group) {
    History history = cluster.getHistory();
    TransactionTable table = group.getCoordinator().getState().getTransactions();
    String source = "the state of node " + node.getId();
    for (long transactionId : history.listTransactionIds()) {
      if (TransactionIds.getGroupId(transactionId) == group.getGroupId()) {
        Status outcome = table.getOutcome(transactionId);
        if (outcome == Status.COMMITTED || outcome == Status.ROLLED_BACK) {
          history.recordObservation(
              new Observation.OutcomeShown(transactionId, outcome == Status.COMMITTED, source));
        }
      }
    }
  }

  private static boolean isBusy(GroupStatistics statistics) {
    return statistics.openTransactionCount() + statistics.resolvingTransactionCount() > 0
        || statistics.getBacklogCount() > 0
        || statistics.resources().stream()
            .anyMatch(each -> each.openCount() + each.lockedKeyCount() + each.waiterCount() > 0);
  }

  private static String describeReplica(SimulatedNode node, HostedGroup group) {
    return "node %d: %s, %s"
        .formatted(
            node.getId(), group.getReplica().getStatus(), group.getCoordinator().getStatistics());
  }
}
