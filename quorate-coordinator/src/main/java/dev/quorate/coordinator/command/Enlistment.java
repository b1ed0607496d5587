package dev.quorate.coordinator.command;

import dev.quorate.coordinator.format.Branch;

/** Reports a branch to its home group. The layout is one word per component. */
public record Enlistment(long resourceId, long transactionId, long branchId) {
  public static Enlistment readFrom(WordReader input) {
    return new Enlistment(input.read(), input.read(), input.read());
  }

  public void writeTo(WordWriter output) {
    output.write(resourceId);
    output.write(transactionId);
    output.write(branchId);
  }

  public Branch toBranch() {
    return Branch.newBuilder()
        .setResourceId(resourceId)
        .setTransactionId(transactionId)
        .setBranchId(branchId)
        .build();
  }
}
