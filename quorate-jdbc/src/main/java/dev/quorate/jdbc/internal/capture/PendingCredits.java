package dev.quorate.jdbc.internal.capture;

import dev.quorate.jdbc.internal.capture.Capture.BranchState;
import dev.quorate.jdbc.internal.catalog.Table;
import dev.quorate.jdbc.internal.catalog.Tuple;
import dev.quorate.jdbc.internal.catalog.VersionColumn;
import dev.quorate.jdbc.internal.dialect.Identifier;
import dev.quorate.jdbc.internal.dialect.TableName;
import dev.quorate.jdbc.internal.session.StaleSchemaException;
import dev.quorate.jdbc.internal.undo.Change.CounterChange;
import dev.quorate.jdbc.internal.undo.Change.Layout;
import dev.quorate.jdbc.internal.undo.Change.VersionChange;
import dev.quorate.jdbc.internal.undo.Counters;
import dev.quorate.jdbc.internal.undo.UndoRecord;
import dev.quorate.jdbc.internal.undo.UndoRecord.Counter;
import dev.quorate.jdbc.internal.undo.Versions;
import java.math.BigDecimal;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The deferred credits of a global transaction in one database. A statement that could observe one
 * first applies it under the row's write lock, so that the transaction reads its own writes.
 */
public final class PendingCredits {
  private final Capture capture;
  private @Nullable Map<Counter, BigDecimal> amounts;

  PendingCredits(Capture capture) {
    this.capture = capture;
  }

  /** Leaves the credits deferred if DDL has since made a write to the table impossible to undo. */
  public static void applyCredits(Capture capture, TableName name) throws SQLException {
    Table table = getTable(capture, name);
    if (table.getPolicy().refusalReason() == null) {
      capture.getPendingCredits().applyCredits(table);
    }
  }

  /** Applies the credits of all rows of {@code table}, and returns whether there were any. */
  boolean applyCredits(Table table) throws SQLException {
    List<Tuple> keys =
        getAmounts(table).keySet().stream()
            .filter(counter -> counter.layout().table().equals(table.getName()))
            .map(Counter::key)
            .distinct()
            .toList();
    if (keys.isEmpty()) {
      return false;
    }
    capture.prepareWrite(table);
    return applyCredits(table, table.lockRows(capture.getSession(), keys));
  }

  /** Applies the credits of the locked rows {@code images}, and returns whether any changed. */
  boolean applyCredits(Table table, List<Tuple> images) throws SQLException {
    boolean hasApplied = false;
    for (int columnIndex : table.getPolicy().lowerBounds().keySet()) {
      Layout layout = Counters.createLayout(table, columnIndex);
      for (Tuple image : images) {
        Tuple key = table.getKey().selectValues(image);
        BigDecimal amount = getAmounts(table).remove(new Counter(layout, key));
        if (amount != null) {
          capture.prepareWrite(table);
          Counters.addAmount(
              capture.getSession(), table, columnIndex, key, amount, Versions.findOwnColumn(table));
          capture.countWrittenRows(1);
          capture.markWritten();
          table.getLockKeyFormat().addLocks(image, image, capture.getLocks());
          table.getMarkFormat().addMarks(image, image, capture.getLocks());
          capture.beginStatement();
          capture.addChange(new CounterChange(layout, key, amount.negate(), true));
          recordAmount(table, new CounterChange(layout, key, amount, false));
          incrementSharedVersion(table, key);
          capture.beginStatement();
          hasApplied = true;
        }
      }
    }
    return hasApplied;
  }

  /** Records an applied or deferred amount, directly followed by the row's version. */
  void recordAmount(Table table, CounterChange change) {
    capture.addChange(change);
    VersionChange version = Versions.createChange(table, change.key());
    if (version != null) {
      capture.addChange(version);
    }
    if (amounts != null && change.isDeferred()) {
      amounts.merge(new Counter(change.layout(), change.key()), change.amount(), BigDecimal::add);
    }
  }

  /** Accompanies an addition to a row whose version is in another table. */
  void incrementSharedVersion(Table table, Tuple key) throws SQLException {
    VersionColumn version = table.getPolicy().version();
    if (version != null && Versions.isSecondaryTable(table)) {
      Table owner = getTable(capture, version.table());
      capture.prepareWrite(owner);
      Versions.incrementVersion(
          capture.getSession(),
          owner,
          owner.getColumnIndex(new Identifier(version.name(), true)),
          version.selectKey(key));
      capture.countWrittenRows(1);
    }
  }

  private static Table getTable(Capture capture, TableName name) throws SQLException {
    return capture
        .getSchema()
        .findTable(capture, name)
        .orElseThrow(() -> new StaleSchemaException(name));
  }

  /** Only a statement on a table with a reservable column reads the other branches' records. */
  private Map<Counter, BigDecimal> getAmounts(Table table) throws SQLException {
    BranchState branch = capture.getBranch();
    if (branch == null || table.getPolicy().lowerBounds().isEmpty()) {
      return new HashMap<>();
    } else if (amounts == null) {
      List<UndoRecord> records = new ArrayList<>(branch.readSiblingRecords(capture.getSession()));
      records.add(branch.getUndoRecord());
      amounts = UndoRecord.sumPendingCredits(records);
    }
    return amounts;
  }
}
