package dev.quorate.jdbc.internal.capture;

import static java.util.Objects.requireNonNull;

import dev.quorate.jdbc.internal.catalog.ColumnList;
import dev.quorate.jdbc.internal.catalog.Table;
import dev.quorate.jdbc.internal.dialect.Comparison;
import dev.quorate.jdbc.internal.session.BatchResult;
import dev.quorate.jdbc.internal.session.Parameters;
import dev.quorate.jdbc.internal.session.SqlBuilder;
import java.sql.SQLException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What the captures around the driver's own batch share. */
final class DriverBatches {
  /** Fewer entries take no more round trips one by one than with the queries around a batch. */
  static final int MIN_ENTRY_COUNT = 3;

  private DriverBatches() {}

  /** An embedded database has no round trips to save. */
  static boolean savesRoundTrips(Capture capture, List<Parameters> entries) throws SQLException {
    return entries.size() >= MIN_ENTRY_COUNT
        && capture.getSession().getDialect().getSingleWriter().isEmpty();
  }

  /**
   * Returns whether no trigger of {@code table} writes another row or the columns of {@code key}.
   */
  static boolean keepsKey(Table table, ColumnList key) {
    return WriteExecutor.returnsFinalRows(table)
        && table.getPolicy().triggerColumns().stream().noneMatch(key::contains);
  }

  /** Returns an image value that equals {@code value} in the column, or {@code UNKNOWN_VALUE}. */
  static @Nullable Object convertForLookup(Table table, int columnIndex, @Nullable Object value) {
    if (!(value instanceof String text && isCollated(table, columnIndex))) {
      return table.convertValue(columnIndex, value);
    }
    Comparison comparison = requireNonNull(table.findComparison(columnIndex));
    boolean isStoredUnchanged =
        comparison.keyQuery() != null
            && !text.endsWith(" ")
            && !comparison.conversionTest().test(text);
    return isStoredUnchanged ? text : Parameters.UNKNOWN_VALUE;
  }

  /** Returns whether the column holds text in which different values can be equal. */
  static boolean isCollated(Table table, int columnIndex) {
    return table.getColumn(columnIndex).codec().getLockCodec() != null
        && table.findComparison(columnIndex) != null;
  }

  static BatchResult sendBatch(
      Capture capture, Table table, List<SqlBuilder> writes, @Nullable List<String> keyColumns)
      throws SQLException {
    String deleteCondition = WriteExecutor.findDeleteCondition(capture, table, writes.get(0));
    if (deleteCondition != null) {
      capture
          .getSession()
          .getWrittenTables()
          .addCommitCondition(table.getMetadata(), deleteCondition);
    }
    if (!capture.getSession().checksEachEntry(writes)) {
      capture.prepareBatch();
    }
    writes.get(0).markApplicationWrite();
    capture.markWritten(); // A driver may continue after an entry that fails.
    return capture.getSession().executeBatch(writes, keyColumns);
  }
}
