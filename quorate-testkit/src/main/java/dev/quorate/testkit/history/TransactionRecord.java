package dev.quorate.testkit.history;

import java.util.ArrayList;
import java.util.List;

/**
 * One arrival, as its initiator saw it. Times come from {@link HistoryClock}.
 *
 * @param transactionId 0 if the begin did not succeed
 * @param typeIndex the index of its {@code [[transaction]]} entry
 * @param phaseIndex the index of its load phase
 * @param isHot whether it touches a row that is offered over 20 writes per second
 * @param scriptedEnding the ending that the workload chose in advance
 * @param scriptedDelayUs the sum of the planned think times and local commit delays in series
 * @param arrivalTimeUs the scheduled arrival, from which latency counts
 * @param beginTimeUs when the begin succeeded or failed
 * @param requestedEnding what the initiator asked for; ABANDON also if the begin did not succeed
 * @param requestTimeUs just before the decision request was sent, or {@link HistoryClock#NEVER}
 * @param replyTimeUs when {@code result} became known, or {@link HistoryClock#NEVER} if abandoned
 * @param branches all planned branches, including those that were not called
 */
public record TransactionRecord(
    long transactionId,
    int typeIndex,
    int phaseIndex,
    boolean isHot,
    int timeoutMs,
    Ending scriptedEnding,
    long scriptedDelayUs,
    long arrivalTimeUs,
    long beginTimeUs,
    Ending requestedEnding,
    long requestTimeUs,
    TransactionResult result,
    long replyTimeUs,
    List<BranchRecord> branches) {
  public static final RecordFormat<TransactionRecord> FORMAT =
      new RecordFormat<>("transactions", TransactionRecord::encode, TransactionRecord::decode);

  /** The distance from the timeout within which either outcome is acceptable. */
  public static final long TIMEOUT_TOLERANCE_US = 100_000;

  public boolean hasBegun() {
    return transactionId != 0;
  }

  /** Returns whether any branch ended with {@code branchResult}. */
  public boolean hasBranchResult(BranchResult branchResult) {
    for (BranchRecord branch : branches) {
      if (branch.result() == branchResult) {
        return true;
      }
    }
    return false;
  }

  /**
   * Returns whether this record alone shows no reason to excuse a failure to commit: a scripted
   * rollback, abandonment or timeout, or a missing row. Valid rejections and waits for a blocked
   * undo also make a transaction ineligible, but only the whole history shows them.
   */
  public boolean isExpectedToCommit() {
    return scriptedEnding == Ending.COMMIT
        && (scriptedDelayUs == 0 || scriptedDelayUs < timeoutMs * 1_000L - TIMEOUT_TOLERANCE_US)
        && !hasBranchResult(BranchResult.MISSING_ROW);
  }

  private void encode(RecordOutput output) {
    output
        .writeLong(arrivalTimeUs)
        .writeLong(transactionId)
        .writeLong(typeIndex)
        .writeLong(phaseIndex)
        .writeBoolean(isHot)
        .writeLong(timeoutMs)
        .writeEnum(scriptedEnding)
        .writeLong(scriptedDelayUs)
        .writeTime(beginTimeUs, arrivalTimeUs)
        .writeEnum(requestedEnding)
        .writeTime(requestTimeUs, arrivalTimeUs)
        .writeEnum(result)
        .writeTime(replyTimeUs, arrivalTimeUs)
        .writeLong(branches.size());
    for (BranchRecord branch : branches) {
      branch.encode(output);
    }
  }

  private static TransactionRecord decode(RecordInput input) {
    long arrivalTimeUs = input.readLong();
    return new TransactionRecord(
        input.readLong(),
        input.readInt(),
        input.readInt(),
        input.readBoolean(),
        input.readInt(),
        input.readEnum(Ending.CONSTANTS),
        input.readLong(),
        arrivalTimeUs,
        input.readTime(arrivalTimeUs),
        input.readEnum(Ending.CONSTANTS),
        input.readTime(arrivalTimeUs),
        input.readEnum(TransactionResult.CONSTANTS),
        input.readTime(arrivalTimeUs),
        decodeBranches(input));
  }

  private static List<BranchRecord> decodeBranches(RecordInput input) {
    int branchCount = input.readCount();
    List<BranchRecord> branches = new ArrayList<>(branchCount);
    for (int index = 0; index < branchCount; index++) {
      branches.add(BranchRecord.decode(input));
    }
    return branches;
  }
}
