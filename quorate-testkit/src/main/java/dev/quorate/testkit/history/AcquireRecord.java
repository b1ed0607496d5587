package dev.quorate.testkit.history;

/** A granted lock request of a sampled transaction, from the call to its result. */
public record AcquireRecord(long startTimeUs, long latencyUs) {
  public static final RecordFormat<AcquireRecord> FORMAT =
      new RecordFormat<>(
          "acquires",
          (record, output) -> output.writeLong(record.startTimeUs).writeLong(record.latencyUs),
          input -> new AcquireRecord(input.readLong(), input.readLong()));

  private static final int SAMPLING_INTERVAL = 16;

  public static boolean isSampled(long transactionId) {
    return transactionId % SAMPLING_INTERVAL == 0;
  }
}
