package dev.quorate.testkit.participant;

import dev.quorate.client.TransactionContext;
import dev.quorate.testkit.history.BranchWrite;
import dev.quorate.testkit.history.RecordInput;
import dev.quorate.testkit.history.RecordOutput;

/**
 * A request to run one branch.
 *
 * @param transactionHeader the header value of the caller's {@code OutgoingCall}
 * @param branchIndex the branch's position in its transaction, or {@link #PROBE_BRANCH_INDEX}
 * @param localCommitDelayUs the delay immediately before the local commit
 */
public record BranchCall(
    long transactionId,
    String transactionHeader,
    int branchIndex,
    BranchWrite write,
    long localCommitDelayUs) {
  /** Marks a branch that takes the write locks of its rows and changes nothing. */
  public static final int PROBE_BRANCH_INDEX = -2;

  public boolean isProbe() {
    return branchIndex == PROBE_BRANCH_INDEX;
  }

  public TransactionContext createContext() {
    return TransactionContext.fromHeader(transactionHeader);
  }

  public void encode(RecordOutput output) {
    output.writeLong(transactionId).writeAscii(transactionHeader).writeLong(branchIndex);
    write.encode(output);
    output.writeLong(localCommitDelayUs);
  }

  public static BranchCall decode(RecordInput input) {
    return new BranchCall(
        input.readLong(),
        input.readAscii(),
        input.readInt(),
        BranchWrite.decode(input),
        input.readLong());
  }
}
