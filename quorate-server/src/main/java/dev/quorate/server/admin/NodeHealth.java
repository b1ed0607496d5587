package dev.quorate.server.admin;

import dev.quorate.server.core.LoopCore;
import dev.quorate.server.core.RecentOutcomes;

/**
 * How well a node serves.
 *
 * @param isSlow whether it would commit much more slowly than its peers, or is in quarantine for
 *     that
 * @param repairEpoch see {@link dev.quorate.server.core.RepairEpochs}
 */
public record NodeHealth(boolean isSlow, RecentOutcomes recentOutcomes, long repairEpoch) {
  static final NodeHealth UNKNOWN = new NodeHealth(false, RecentOutcomes.NONE, 0);

  static NodeHealth describeLoop(LoopCore core) {
    return new NodeHealth(core.isInQuarantine(), core.sumRecentOutcomes(), core.getRepairEpoch());
  }

  NodeHealth mergeLoop(NodeHealth other) {
    return new NodeHealth(
        isSlow || other.isSlow,
        recentOutcomes.addCounts(other.recentOutcomes),
        Math.max(repairEpoch, other.repairEpoch));
  }
}
