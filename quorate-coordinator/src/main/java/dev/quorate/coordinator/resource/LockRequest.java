package dev.quorate.coordinator.resource;

import dev.quorate.coordinator.format.Acquire;

/** Distinct keys that a branch needs all at once. The arrays are never modified. */
@SuppressWarnings("ArrayRecordComponent")
public record LockRequest(
    long transactionId, long branchId, long[] writeKeys, long[] reservationKeys) {
  public static LockRequest from(Acquire command) {
    return new LockRequest(
        command.getTransactionId(),
        command.getBranchId(),
        LongArraySets.copyElements(command.getWriteKeysCount(), command::getWriteKeys),
        LongArraySets.copyElements(command.getReservationKeysCount(), command::getReservationKeys));
  }

  long[] getAllKeys() {
    return LongArraySets.join(writeKeys, reservationKeys);
  }
}
