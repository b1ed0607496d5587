package dev.quorate.jdbc.internal.undo;

import dev.quorate.jdbc.internal.catalog.Tuple;
import dev.quorate.jdbc.internal.product.TableName;
import java.math.BigDecimal;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One effect of a branch on one row. Columns are named, so a record outlives most DDL. */
public sealed interface Change {
  Layout layout();

  /** Returns the values of the layout's key columns. */
  Tuple getKey();

  /** The columns of a change, of which the first {@code keyColumnCount} identify the row. */
  record Layout(TableName table, List<String> columns, int keyColumnCount) {}

  /**
   * An insert if {@code before} is null, a delete if {@code after} is null, and otherwise an
   * update, whose layout omits the unchanged columns.
   */
  record RowChange(Layout layout, @Nullable Tuple before, @Nullable Tuple after) implements Change {
    @Override
    public Tuple getKey() {
      Tuple image = before != null ? before : after;
      if (image == null) {
        throw new IllegalStateException("A change of " + layout.table() + " has no image");
      }
      return image.selectPrefix(layout.keyColumnCount());
    }
  }

  /**
   * An addition to the reservable column that ends the layout.
   *
   * @param isDeferred true if a global commit applies it; false if it is applied and undo reverts
   *     it
   */
  record CounterChange(Layout layout, Tuple key, BigDecimal amount, boolean isDeferred)
      implements KeyedChange {}

  /** A change of the row with the version column that ends the layout, or of a secondary row. */
  record VersionChange(Layout layout, Tuple key) implements KeyedChange {}

  /** A value of the layout's foreign-key columns that had no parent row before the branch. */
  record OrphanedValue(Layout layout, Tuple key) implements KeyedChange {}

  /** A large object that the branch created, by its oid. */
  record CreatedObject(Layout layout, Tuple key) implements KeyedChange {}

  /** The type names that the layout's columns had when the branch recorded their values. */
  record ColumnTypes(Layout layout, Tuple key) implements KeyedChange {}

  /** The branch has inserted rows of the event table, whose transaction id is the key. */
  record StoredEvents(Layout layout, Tuple key) implements KeyedChange {}

  /** A change without row images. */
  sealed interface KeyedChange extends Change {
    Tuple key();

    @Override
    default Tuple getKey() {
      return key();
    }
  }
}
