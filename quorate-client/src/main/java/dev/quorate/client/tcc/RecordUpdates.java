package dev.quorate.client.tcc;

import java.util.Optional;
import java.util.function.Function;

/** The compare-and-set loop on a {@link TccStore}. */
final class RecordUpdates {
  private RecordUpdates() {}

  /**
   * Applies {@code transition} to the stored version of {@code knownRecord}, again after each
   * conflict. An empty result deletes the record.
   *
   * @return the version that was replaced or deleted; empty if the record no longer exists
   */
  static Optional<BranchRecord> updateRecord(
      TccStore store,
      BranchRecord knownRecord,
      Function<BranchRecord, Optional<BranchRecord>> transition) {
    Optional<BranchRecord> current = Optional.of(knownRecord);
    while (current.isPresent()) {
      Optional<BranchRecord> next = transition.apply(current.get());
      if (next.isPresent()
          ? store.replaceRecord(next.get(), TccStore.UNFENCED)
          : store.deleteRecord(current.get())) {
        break;
      }
      current =
          store.readRecords(knownRecord.transactionId()).stream()
              .filter(record -> record.branchId() == knownRecord.branchId() && !record.isBarrier())
              .findAny();
    }
    return current;
  }
}
