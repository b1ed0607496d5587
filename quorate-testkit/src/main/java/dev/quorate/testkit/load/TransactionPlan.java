package dev.quorate.testkit.load;

import dev.quorate.testkit.history.BranchWrite;
import dev.quorate.testkit.history.Ending;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.List;

/**
 * Every random choice of one arrival.
 *
 * @param serialNumber unique within a run
 * @param calledBranchCount how many branches run before the scripted ending
 * @param lacksSource whether it needs a source transaction and none had committed
 * @param rowsByEntry the rows of each entry of the type's {@code branches}, for {@code source:N}
 */
public record TransactionPlan(
    long serialNumber,
    int typeIndex,
    int phaseIndex,
    boolean isHot,
    int timeoutMs,
    Ending ending,
    int calledBranchCount,
    boolean lacksSource,
    List<PlannedBranch> branches,
    List<LongList> rowsByEntry) {

  public record PlannedBranch(
      BranchWrite write,
      long thinkTimeUs,
      long localCommitDelayUs,
      boolean isConcurrent,
      boolean isHot) {}

  /** Returns the scripted delays in series: the sum of the longest one of each stage. */
  long sumDelaysUs() {
    long delayUs = 0;
    long stageStartUs = 0;
    for (int index = 0; index < calledBranchCount; index++) {
      PlannedBranch branch = branches.get(index);
      if (!branch.isConcurrent()) {
        stageStartUs = delayUs;
      }
      delayUs =
          Math.max(delayUs, stageStartUs + branch.thinkTimeUs() + branch.localCommitDelayUs());
    }
    return delayUs;
  }
}
