package dev.quorate.testkit.history;

import it.unimi.dsi.fastutil.longs.LongList;
import java.util.List;

/**
 * One phase-two request, that is one batch of orders, as the instance that received it saw it.
 *
 * @param timeUs when the instance finished with the batch
 * @param databaseIndex the database's {@link Catalog} index
 * @param term the term of the leader that sent the batch
 * @param appliedTransactionIds the transactions whose order was applied; empty if the batch failed
 */
public record DeliveryRecord(
    long timeUs, int databaseIndex, long term, Result result, LongList appliedTransactionIds) {
  public static final RecordFormat<DeliveryRecord> FORMAT =
      new RecordFormat<>("deliveries", DeliveryRecord::encode, DeliveryRecord::decode);

  /** The result of a batch as a whole. */
  public enum Result {
    ACCEPTED,
    FAILED,
    /** The database refused the batch because it has seen a higher term. */
    FENCED;

    private static final List<Result> CONSTANTS = List.of(values());
  }

  private void encode(RecordOutput output) {
    output
        .writeLong(timeUs)
        .writeLong(databaseIndex)
        .writeLong(term)
        .writeEnum(result)
        .writeLongs(appliedTransactionIds);
  }

  private static DeliveryRecord decode(RecordInput input) {
    return new DeliveryRecord(
        input.readLong(),
        input.readInt(),
        input.readLong(),
        input.readEnum(Result.CONSTANTS),
        input.readLongs());
  }
}
