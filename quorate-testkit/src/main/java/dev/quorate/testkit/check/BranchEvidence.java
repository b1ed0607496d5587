package dev.quorate.testkit.check;

import dev.quorate.testkit.history.BranchResult;
import dev.quorate.testkit.history.BranchWrite;
import dev.quorate.testkit.history.HistoryClock;
import dev.quorate.testkit.history.RecordFormat;
import dev.quorate.testkit.history.RecordInput;
import dev.quorate.testkit.history.RecordOutput;

/**
 * A called branch together with its transaction's outcome: all that the check of one database needs
 * from the initiators.
 *
 * @param requestTimeUs when the decision was requested, or {@link HistoryClock#NEVER}
 */
record BranchEvidence(
    long transactionId,
    int branchIndex,
    boolean isCommitted,
    long beginTimeUs,
    long requestTimeUs,
    BranchWrite write,
    BranchResult result) {
  static final RecordFormat<BranchEvidence> FORMAT =
      new RecordFormat<>("branches", BranchEvidence::encode, BranchEvidence::decode);

  /**
   * A transaction holds its locks from before its commit request until after it, so the order of
   * the requests is a serial order of the committed transactions.
   */
  static int compareSerialOrder(BranchEvidence first, BranchEvidence second) {
    if (first.requestTimeUs != second.requestTimeUs) {
      return Long.compare(first.requestTimeUs, second.requestTimeUs);
    }
    return first.transactionId != second.transactionId
        ? Long.compare(first.transactionId, second.transactionId)
        : Integer.compare(first.branchIndex, second.branchIndex);
  }

  private void encode(RecordOutput output) {
    output
        .writeLong(beginTimeUs)
        .writeLong(transactionId)
        .writeLong(branchIndex)
        .writeBoolean(isCommitted)
        .writeTime(requestTimeUs, beginTimeUs);
    write.encode(output);
    output.writeEnum(result);
  }

  private static BranchEvidence decode(RecordInput input) {
    long beginTimeUs = input.readLong();
    return new BranchEvidence(
        input.readLong(),
        input.readInt(),
        input.readBoolean(),
        beginTimeUs,
        input.readTime(beginTimeUs),
        BranchWrite.decode(input),
        input.readEnum(BranchResult.CONSTANTS));
  }
}
