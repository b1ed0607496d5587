package dev.quorate.client.tcc;

import dev.quorate.client.PhaseTwoBatch;
import dev.quorate.client.QuorateClient;
import dev.quorate.protocol.ResourceName;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The branches and the fencing term of one resource, shared by all its instances.
 *
 * <p>Every operation is linearizable, is durable when it returns, and reports a failure as a {@link
 * TccStoreException}. None holds a lock between calls, so a paused instance blocks no other (R11).
 */
public interface TccStore {
  /** The {@code term} of a write that follows from no order. */
  long UNFENCED = Long.MAX_VALUE;

  ResourceName getResourceName();

  /** Binds a new store to {@code clusterId}, and fails if it belongs to another cluster. */
  void registerCluster(String clusterId);

  /**
   * Makes the cluster refuse every other store of this name, with {@link
   * QuorateClient#claimDatabase}. Without it, an order that reaches another store is parked.
   */
  default void claimDatabase(QuorateClient client) {}

  /**
   * Precedes and follows the orders of each batch, for a store that implements {@link
   * #claimDatabase}.
   */
  default void applyBinding(PhaseTwoBatch.Binding binding) {}

  /** Raises the stored term to {@code term} unless it is higher, and returns the stored term. */
  long raiseTerm(long term);

  /** Inserts {@code record}, or returns false if its branch has one. */
  boolean insertRecord(BranchRecord record);

  /** Precedes a branch's registration, and fails while the store could lose its record. */
  default void checkDurability() {}

  /** Returns the records of a transaction by ascending sequence number. */
  List<BranchRecord> readRecords(long transactionId);

  /** Returns the highest sequence number among a transaction's records, or 0. */
  default int readLastSequenceNumber(long transactionId) {
    return readRecords(transactionId).stream()
        .mapToInt(BranchRecord::sequenceNumber)
        .max()
        .orElse(0);
  }

  /**
   * Returns the time that schedules repeated cancels, from a clock that all instances should share.
   */
  default long readTimeMs() {
    return System.currentTimeMillis();
  }

  /** Returns up to {@code limit} records whose repeat time and lease expiry have both passed. */
  List<BranchRecord> readDueRecords(long nowMs, int limit);

  /**
   * Like {@link #readDueRecords(long, int)}, and may omit the records of {@code busyActionNames}.
   * Unless a store does, those of a hung action can fill every result.
   */
  default List<BranchRecord> readDueRecords(long nowMs, int limit, List<String> busyActionNames) {
    return readDueRecords(nowMs, limit);
  }

  /**
   * Stores {@code record} if the stored version is exactly one lower and the stored term is at most
   * {@code term}. Returns whether it did.
   */
  boolean replaceRecord(BranchRecord record, long term);

  /** Deletes {@code record} if it is the stored version. Returns whether it did. */
  boolean deleteRecord(BranchRecord record);

  /** Deletes the barriers of {@code branches}, and no other record. */
  default void deleteBarriers(List<PhaseTwoBatch.EndedBranch> branches) {
    for (PhaseTwoBatch.EndedBranch branch : branches) {
      readRecords(branch.transactionId()).stream()
          .filter(record -> record.isBarrier() && record.branchId() == branch.branchId())
          .forEach(this::deleteRecord);
    }
  }

  /** Returns what {@link #saveFailure} has stored for the branch of {@code record}, or null. */
  default @Nullable CallbackFailure findFailure(BranchRecord record) {
    return null;
  }

  /**
   * Replaces the failure of the branch of {@code record}, unless an operator has skipped it in the
   * same try state. In a store without failures, a callback is retried without a growing delay.
   */
  default void saveFailure(BranchRecord record, CallbackFailure failure) {}

  default void deleteFailure(BranchRecord record) {}

  /** Returns the id that {@link #registerCluster} has stored, for a start without the cluster. */
  default @Nullable String findClusterId() {
    return null;
  }
}
