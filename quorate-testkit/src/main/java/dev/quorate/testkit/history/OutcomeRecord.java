package dev.quorate.testkit.history;

/**
 * The reply to an outcome query after the load. Every transaction with an unknown result is
 * queried, and a sample of the others.
 *
 * @param result UNKNOWN if the coordinator never gave a definite outcome
 * @param expiredReplyTimeUs when the reply EXPIRED arrived, or {@link HistoryClock#NEVER}
 */
public record OutcomeRecord(long transactionId, TransactionResult result, long expiredReplyTimeUs) {
  public static final RecordFormat<OutcomeRecord> FORMAT =
      new RecordFormat<>(
          "outcomes",
          (record, output) ->
              output
                  .writeLong(record.transactionId)
                  .writeEnum(record.result)
                  .writeTime(record.expiredReplyTimeUs, 0),
          input ->
              new OutcomeRecord(
                  input.readLong(),
                  input.readEnum(TransactionResult.CONSTANTS),
                  input.readTime(0)));

  public OutcomeRecord(long transactionId, TransactionResult result) {
    this(transactionId, result, HistoryClock.NEVER);
  }
}
