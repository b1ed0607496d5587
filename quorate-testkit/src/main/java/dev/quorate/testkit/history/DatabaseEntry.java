package dev.quorate.testkit.history;

/** A piece of a database's content, exported after the drain into one file per database. */
public sealed interface DatabaseEntry {
  RecordFormat<DatabaseEntry> FORMAT =
      new RecordFormat<>("database", DatabaseEntry::encode, DatabaseEntry::decode);

  /** The value of a row that does not exist. */
  long ABSENT = Long.MIN_VALUE;

  /** The branch index of an audited write that phase two made. */
  int PHASE_TWO = -1;

  /**
   * The branch index of a delta that another branch has applied. Its row and amount identify it.
   */
  int COMBINED_BRANCH = PHASE_TWO - 1;

  /** A row whose value, which may be {@link #ABSENT}, differs from its initial one. */
  record Row(int tableIndex, long row, long value) implements DatabaseEntry {}

  /** An undo record, other than a barrier, that still exists. */
  record UndoRecord(long transactionId) implements DatabaseEntry {}

  /**
   * An audited write. The audit entries of one row are exported in the order of their writes. The
   * operation follows from which of the values is {@link #ABSENT}.
   *
   * @param transactionId 0 in phase two, whose local transaction serves many global ones
   * @param timeUs a time between the grant of the branch's locks and the write
   */
  record AuditedWrite(
      long transactionId,
      int branchIndex,
      long timeUs,
      int tableIndex,
      long row,
      long beforeValue,
      long afterValue)
      implements DatabaseEntry {}

  /** An audited deletion of an undo record or a barrier, on the order of the leader of a term. */
  record AuditedOrder(long transactionId, long term) implements DatabaseEntry {}

  private static void encode(DatabaseEntry entry, RecordOutput output) {
    switch (entry) {
      case Row row ->
          output.writeLong(0).writeLong(row.tableIndex).writeLong(row.row).writeLong(row.value);
      case UndoRecord undo -> output.writeLong(1).writeLong(undo.transactionId);
      case AuditedOrder order ->
          output.writeLong(2).writeLong(order.transactionId).writeLong(order.term);
      case AuditedWrite write ->
          output
              .writeLong(3)
              .writeLong(write.transactionId)
              .writeLong(write.branchIndex)
              .writeLong(write.timeUs)
              .writeLong(write.tableIndex)
              .writeLong(write.row)
              .writeLong(write.beforeValue)
              .writeLong(write.afterValue);
    }
  }

  private static DatabaseEntry decode(RecordInput input) {
    int tag = input.readInt();
    return switch (tag) {
      case 0 -> new Row(input.readInt(), input.readLong(), input.readLong());
      case 1 -> new UndoRecord(input.readLong());
      case 2 -> new AuditedOrder(input.readLong(), input.readLong());
      case 3 ->
          new AuditedWrite(
              input.readLong(),
              input.readInt(),
              input.readLong(),
              input.readInt(),
              input.readLong(),
              input.readLong(),
              input.readLong());
      default -> throw new IllegalArgumentException("Unknown database entry tag " + tag);
    };
  }
}
