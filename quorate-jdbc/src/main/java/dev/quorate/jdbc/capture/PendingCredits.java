package dev.quorate.jdbc.capture;

import dev.quorate.jdbc.capture.Capture.BranchState;
import dev.quorate.jdbc.catalog.Table;
import dev.quorate.jdbc.catalog.Tuple;
import dev.quorate.jdbc.undo.Change.CounterChange;
import dev.quorate.jdbc.undo.Change.Layout;
import dev.quorate.jdbc.undo.Counters;
import dev.quorate.jdbc.undo.UndoRecord;
import dev.quorate.jdbc.undo.UndoRecord.Counter;
import java.math.BigDecimal;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The deferred credits of a global transaction in one database. A statement that takes a row's
 * write lock applies them first, so that the transaction's own writes take effect in order.
 */
final class PendingCredits {
  private final Capture capture;
  private @Nullable Map<Counter, BigDecimal> amounts;

  PendingCredits(Capture capture) {
    this.capture = capture;
  }

  void deferCredit(Layout layout, Tuple key, BigDecimal amount) {
    capture.addChange(new CounterChange(layout, key, amount, true));
    if (amounts != null) {
      amounts.merge(new Counter(layout, key), amount, BigDecimal::add);
    }
  }

  /** Applies the credits of the locked rows {@code images}, and returns whether any changed. */
  boolean applyCredits(Table table, List<Tuple> images) throws SQLException {
    BranchState branch = capture.getBranch();
    if (branch == null || images.isEmpty() || table.getPolicy().lowerBounds().isEmpty()) {
      return false;
    }
    if (amounts == null) {
      List<UndoRecord> records = new ArrayList<>(branch.readSiblingRecords(capture.getSession()));
      records.add(branch.getUndoRecord());
      amounts = UndoRecord.sumPendingCredits(records);
    }
    boolean hasApplied = false;
    for (int columnIndex : table.getPolicy().lowerBounds().keySet()) {
      Layout layout = Counters.createLayout(table, columnIndex);
      for (Tuple image : images) {
        Tuple key = table.getKey().selectValues(image);
        BigDecimal amount = amounts.remove(new Counter(layout, key));
        if (amount != null) {
          capture.prepareWrite(table);
          Counters.addAmount(capture.getSession(), table, columnIndex, key, amount);
          capture.countWrittenRows(table, 1);
          capture.markWritten();
          table.getLockKeyFormat().addLocks(image, image, capture.getLocks());
          capture.addChange(new CounterChange(layout, key, amount, false));
          capture.addChange(new CounterChange(layout, key, amount.negate(), true));
          capture.beginStatement();
          hasApplied = true;
        }
      }
    }
    return hasApplied;
  }
}
