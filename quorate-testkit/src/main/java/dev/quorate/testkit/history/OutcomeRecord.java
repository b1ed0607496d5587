package dev.quorate.testkit.history;

/**
 * The reply to an outcome query after the load. Every transaction with an unknown result is
 * queried, and a sample of the others.
 *
 * @param result UNKNOWN if the coordinator never gave a definite outcome
 */
public record OutcomeRecord(long transactionId, TransactionResult result) {
  public static final RecordFormat<OutcomeRecord> FORMAT =
      new RecordFormat<>(
          "outcomes",
          (record, output) -> output.writeLong(record.transactionId).writeEnum(record.result),
          input ->
              new OutcomeRecord(input.readLong(), input.readEnum(TransactionResult.CONSTANTS)));
}
