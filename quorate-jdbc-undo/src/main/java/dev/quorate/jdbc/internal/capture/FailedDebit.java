package dev.quorate.jdbc.internal.capture;

import dev.quorate.jdbc.internal.catalog.Table;
import dev.quorate.jdbc.internal.product.TableName;
import dev.quorate.jdbc.internal.undo.Change.CounterChange;
import dev.quorate.jdbc.internal.undo.Change.RowChange;
import dev.quorate.jdbc.internal.undo.UndoRecord;
import dev.quorate.protocol.LockKey;
import java.math.BigDecimal;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * An execution that adds to a reservable column in either direction, and may have skipped a row or
 * has failed.
 *
 * @param direction -1 for a debit, 1 for a credit, and 0 for both or if it is unknown
 * @param rowKey null unless its row is known
 * @param isRowLocked whether the transaction has held the row's database lock since before the
 *     failure
 * @param debitedKey the one row that a statement without a unique key has debited, if any
 * @param condition null unless the failure depends on one row alone
 */
public record FailedDebit(
    Table table,
    int direction,
    @Nullable LockKey rowKey,
    boolean isRowLocked,
    @Nullable LockKey debitedKey,
    @Nullable Condition condition) {
  /** Equal for the executions that fail in the same states of one row. */
  public record Condition(
      TableName table,
      String sql,
      Map<Integer, BigDecimal> bounds,
      List<@Nullable Object> values,
      boolean isError) {}

  /** Returns whether a write in {@code record} may have caused the failure. */
  public boolean dependsOnWrites(UndoRecord record) {
    return record.listChanges(CounterChange.class).stream().anyMatch(this::dependsOn)
        || record.listChanges(RowChange.class).stream()
            .anyMatch(change -> change.layout().table().equals(table.getName()));
  }

  /** Returns whether the undo of {@code change} may make room for this execution in its row. */
  public boolean dependsOn(CounterChange change) {
    if (change.amount().signum() == -direction
        || !change.layout().table().equals(table.getName())) {
      return false;
    }
    LockKey changedKey =
        change.key().size() != table.getKey().size()
            ? null
            : table.getLockKeyFormat().createRowKey(table.createKeyImage(change.key()));
    return changedKey == null
        || (rowKey == null ? !changedKey.equals(debitedKey) : changedKey.equals(rowKey));
  }
}
