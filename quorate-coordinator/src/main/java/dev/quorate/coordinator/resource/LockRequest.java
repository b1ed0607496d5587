package dev.quorate.coordinator.resource;

import dev.quorate.coordinator.format.Acquire;

/**
 * Distinct keys that a branch needs all at once. The arrays are never modified.
 *
 * @param priority see {@link Waiter#getPosition}
 */
@SuppressWarnings("ArrayRecordComponent")
public record LockRequest(
    long transactionId, long branchId, long[] writeKeys, long[] reservationKeys, int priority) {
  public static final int MAX_PRIORITY = 7;

  public static LockRequest from(Acquire command) {
    return new LockRequest(
        command.getTransactionId(),
        command.getBranchId(),
        LongArraySets.copyElements(command.getWriteKeysCount(), command::getWriteKeys),
        LongArraySets.copyElements(command.getReservationKeysCount(), command::getReservationKeys),
        command.getPriority());
  }

  long[] getAllKeys() {
    return LongArraySets.join(writeKeys, reservationKeys);
  }
}
