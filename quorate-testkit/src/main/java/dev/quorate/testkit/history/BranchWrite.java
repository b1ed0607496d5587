package dev.quorate.testkit.history;

import dev.quorate.testkit.workload.Statement;
import dev.quorate.testkit.workload.Table;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.List;

/**
 * The work of one branch: a statement applied to distinct rows of one database, in order.
 *
 * @param databaseIndex the database's {@link Catalog} index
 * @param operand the delta, or the value to insert or set; 0 for a delete
 */
public record BranchWrite(
    int databaseIndex, int tableIndex, Statement statement, long operand, LongList rows) {
  private static final List<Statement> STATEMENTS = List.of(Statement.values());

  public boolean isDelta() {
    return statement == Statement.COUNTER_DELTA;
  }

  /** Returns whether the statement applies to a row of {@code table} that holds {@code value}. */
  public BranchResult checkPrecondition(Table table, long value) {
    if (statement == Statement.INSERT) {
      return value == DatabaseEntry.ABSENT ? BranchResult.SUCCEEDED : BranchResult.DUPLICATE_ROW;
    }
    if (value == DatabaseEntry.ABSENT) {
      return BranchResult.MISSING_ROW;
    }
    return isDelta() && operand < 0 && value + operand < table.lowerBound().orElse(Long.MIN_VALUE)
        ? BranchResult.REJECTED
        : BranchResult.SUCCEEDED;
  }

  /** Returns the value, or {@link DatabaseEntry#ABSENT}, of a row that held {@code value}. */
  public long computeValue(long value) {
    return switch (statement) {
      case INSERT, ABSOLUTE_UPDATE -> operand;
      case COUNTER_DELTA -> value + operand;
      case DELETE -> DatabaseEntry.ABSENT;
    };
  }

  public void encode(RecordOutput output) {
    output
        .writeLong(databaseIndex)
        .writeLong(tableIndex)
        .writeEnum(statement)
        .writeLong(operand)
        .writeLongs(rows);
  }

  public static BranchWrite decode(RecordInput input) {
    return new BranchWrite(
        input.readInt(),
        input.readInt(),
        input.readEnum(STATEMENTS),
        input.readLong(),
        input.readLongs());
  }
}
