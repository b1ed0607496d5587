package dev.quorate.testkit.history;

/** An attempt after the drain to take the write lock of a row that the load wrote. */
public record ProbeRecord(int tableIndex, long row, BranchResult result) {
  public static final RecordFormat<ProbeRecord> FORMAT =
      new RecordFormat<>(
          "probes",
          (record, output) ->
              output.writeLong(record.tableIndex).writeLong(record.row).writeEnum(record.result),
          input ->
              new ProbeRecord(
                  input.readInt(), input.readLong(), input.readEnum(BranchResult.CONSTANTS)));
}
