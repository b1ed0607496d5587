package dev.quorate.server.admin;

import dev.quorate.server.core.DuplicateNode;
import dev.quorate.server.core.LoopCore;
import dev.quorate.server.core.RecentOutcomes;
import java.util.List;
import java.util.Objects;

/**
 * How well a node serves.
 *
 * @param isSlow whether it would commit much more slowly than its peers, or is in quarantine for
 *     that
 * @param repairEpoch see {@link dev.quorate.server.core.RepairEpochs}
 * @param duplicateNodes the peers' processes that it refuses; release 0.4 omits the field
 */
public record NodeHealth(
    boolean isSlow,
    RecentOutcomes recentOutcomes,
    long repairEpoch,
    List<DuplicateNode> duplicateNodes) {
  static final NodeHealth UNKNOWN = new NodeHealth(false, RecentOutcomes.NONE, 0, List.of());

  public NodeHealth {
    duplicateNodes = Objects.requireNonNullElse(duplicateNodes, List.of());
  }

  static NodeHealth describeLoop(LoopCore core) {
    return new NodeHealth(
        core.isInQuarantine(),
        core.sumRecentOutcomes(),
        core.getRepairEpoch(),
        core.listDuplicateNodes());
  }

  NodeHealth mergeLoop(NodeHealth other) {
    return new NodeHealth(
        isSlow || other.isSlow,
        recentOutcomes.addCounts(other.recentOutcomes),
        Math.max(repairEpoch, other.repairEpoch),
        duplicateNodes.isEmpty() ? other.duplicateNodes : duplicateNodes);
  }
}
