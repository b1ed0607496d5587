package dev.quorate.testkit.history;

/**
 * One planned branch of a transaction and its result.
 *
 * @param instanceIndex the {@link Catalog} index of the instance that was called last, or -1
 */
public record BranchRecord(BranchWrite write, int instanceIndex, BranchResult result) {
  public void encode(RecordOutput output) {
    write.encode(output);
    output.writeLong(instanceIndex).writeEnum(result);
  }

  public static BranchRecord decode(RecordInput input) {
    return new BranchRecord(
        BranchWrite.decode(input), input.readInt(), input.readEnum(BranchResult.CONSTANTS));
  }
}
