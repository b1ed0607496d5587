package dev.quorate.jdbc.internal.reads;

import dev.quorate.client.ReadKey;
import dev.quorate.jdbc.internal.catalog.CreditMarks;
import dev.quorate.jdbc.internal.catalog.MarkedIndex;
import dev.quorate.jdbc.internal.catalog.Table;
import dev.quorate.jdbc.internal.reads.RowKeyPlan.Source;
import dev.quorate.jdbc.internal.reads.RowKeys.TableRow;
import dev.quorate.jdbc.internal.reads.ValueSource.ResultColumn;
import dev.quorate.jdbc.internal.session.Parameters;
import dev.quorate.jdbc.internal.session.SessionSupplier;
import java.sql.Date;
import java.sql.ResultSet;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The keys that one run of a local query validates before it returns. See
 * journal/decisions/reads/decided-reads.md.
 *
 * @param needsRows whether {@link #computeForRows} must replace these keys, which cover any result
 */
public record QueryKeys(Set<ReadKey> keys, Coverage coverage, boolean needsRows) {
  /** Which of the writers that can affect the result the keys match. */
  public enum Coverage {
    ALL_WRITERS,
    /** A debit may have changed a row, or a writer may have removed one from a range. */
    RETURNED_ROWS,
    /** The result depends on rows that it does not identify. */
    PARTIAL
  }

  /** Returns the keys that {@code parameters} determine. It precedes the query. */
  public static QueryKeys computeForParameters(
      ReadPlan plan, Parameters parameters, SessionSupplier sessions) throws SQLException {
    if (plan.getValidationLevel() == ValidationLevel.SNAPSHOT) {
      ReadKeys all = plan.includeUsedDebits(plan.computeQueryKeys(sessions, parameters));
      return new QueryKeys(all.getKeys(), Coverage.ALL_WRITERS, false);
    }
    return computeKeys(plan, new KeyComputation(sessions, parameters, null), null);
  }

  /** Consumes {@code rows}. With {@code isTruncated}, the driver may have dropped further ones. */
  public static QueryKeys computeForRows(
      ReadPlan plan,
      Parameters parameters,
      SessionSupplier sessions,
      @Nullable ResultSet rows,
      boolean isTruncated)
      throws SQLException {
    ReturnedValues values = new ReturnedValues(plan.getResultColumns());
    List<SourceRows> sources = new ArrayList<>();
    for (Source source : plan.getRowKeyPlan().sources()) {
      sources.add(new SourceRows(plan, source, plan.getRowKeyPlan().hiddenColumnCount()));
    }
    while (rows != null && rows.next()) {
      values.addRow(rows);
      for (SourceRows source : sources) {
        source.addRow(rows);
      }
    }
    values.finishRows();
    if (isTruncated) {
      values.discardValues();
    }
    return computeKeys(plan, new KeyComputation(sessions, parameters, values), sources);
  }

  /** Consumes {@code rows}. Returns null unless primary keys identify each of them. */
  public static @Nullable RowKeys computeByRow(
      ReadPlan plan, Parameters parameters, SessionSupplier sessions, ResultSet rows)
      throws SQLException {
    List<Source> sources = plan.getRowKeyPlan().sources();
    List<SourceRows> readers = new ArrayList<>();
    for (Source source : sources) {
      MarkedIndex index = source.index();
      if (index == null
          || index.getKind() != MarkedIndex.Kind.ROW_KEY
          || source.isMatchedByLabel()) {
        return null;
      }
      readers.add(new SourceRows(plan, source, plan.getRowKeyPlan().hiddenColumnCount()));
    }
    ReturnedValues values = new ReturnedValues(plan.getResultColumns());
    KeyComputation byParameters = new KeyComputation(sessions, parameters, null);
    List<List<TableRow>> tableRows = new ArrayList<>();
    while (rows.next()) {
      values.addRow(rows);
      List<TableRow> row = new ArrayList<>(readers.size());
      for (SourceRows reader : readers) {
        if (!reader.tryAddTableRow(rows, byParameters, row)) {
          return null;
        }
      }
      tableRows.add(row);
    }
    values.finishRows();
    KeyComputation byValues = new KeyComputation(sessions, parameters, values);
    byParameters.omitAdditions();
    byValues.omitAdditions();
    for (TableRead read : plan.listQueryReads()) {
      if (sources.stream().noneMatch(source -> source.read().equals(read))) {
        byValues.tryAddLookups(read);
      } else if (read.table().getPolicy().debitedColumns().isEmpty()
          || findSecondaryLookup(read, sources) < 0) {
        byParameters.tryAddLookups(read);
      }
    }
    Set<ReadKey> sharedKeys =
        new HashSet<>(plan.includeUsedCredits(byParameters.getKeys()).getKeys());
    sharedKeys.addAll(plan.includeUsedCredits(byValues.getKeys()).getKeys());
    return new RowKeys(sharedKeys, tableRows);
  }

  /** Replaces {@link #computeForRows} for a result that cannot be read in advance. */
  public QueryKeys coverColumns(ReadPlan plan, ResultSetMetaData metadata) throws SQLException {
    Set<ReadKey> extended = new HashSet<>(keys);
    for (Source source : plan.getRowKeyPlan().sources()) {
      if (source.isMatchedByLabel() && new SourceRows(plan, source, 0).resolveColumns(metadata)) {
        addTableKeys(extended, plan, source.read().table());
      }
    }
    return new QueryKeys(extended, coverage, false);
  }

  private static QueryKeys computeKeys(
      ReadPlan plan, KeyComputation computation, @Nullable List<SourceRows> returnedRows)
      throws SQLException {
    computation.omitAdditions();
    Set<ReadKey> keys = new HashSet<>();
    List<Source> sources = plan.getRowKeyPlan().sources();
    boolean isPartial = plan.hasUnknownReads();
    boolean omitsWriters = plan.usesStoredCode(); // A later write verifies the definitions.

    boolean needsRows = false;
    for (TableRead read : plan.listQueryReads()) {
      boolean isDebited = !read.table().getPolicy().debitedColumns().isEmpty();
      omitsWriters |= isDebited;
      // A debit that also adds to another column marks the row's index values, but not its lock.
      int lookupIndex = isDebited ? findSecondaryLookup(read, sources) : -1;
      if (lookupIndex >= 0) {
        needsRows = true;
        if (returnedRows != null && returnedRows.get(lookupIndex).hasRows()) {
          returnedRows.get(lookupIndex).addKeysTo(keys, computation);
          continue;
        }
      }
      if (computation.tryAddLookups(read)) {
        continue;
      }
      boolean isReturned = false;
      for (int index = 0; index < sources.size(); index++) {
        Source source = sources.get(index);
        if (source.read().equals(read)) {
          isReturned |= !source.isMatchedByLabel();
          needsRows = true;
          if (returnedRows != null) {
            returnedRows.get(index).addKeysTo(keys, computation);
          } else if (!source.isMatchedByLabel()) {
            addTableKeys(keys, plan, read.table());
          }
        }
      }
      if (returnedRows == null
          && !read.alternatives().isEmpty()
          && !plan.getResultColumns().isEmpty()) {
        needsRows = true;
        addTableKeys(keys, plan, read.table());
      }
      omitsWriters = true;
      isPartial |= !isReturned;
    }
    keys.addAll(plan.includeUsedCredits(computation.getKeys()).getKeys());

    return new QueryKeys(
        keys,
        isPartial ? Coverage.PARTIAL : omitsWriters ? Coverage.RETURNED_ROWS : Coverage.ALL_WRITERS,
        needsRows && returnedRows == null);
  }

  /** Adds the keys of every writer of {@code table}, and of every credit that the query may use. */
  private static void addTableKeys(Set<ReadKey> keys, ReadPlan plan, Table table) {
    keys.add(table.getMarkFormat().getTableKey());
    if (plan.usesCounter(table)) {
      table
          .getMarkFormat()
          .getDebitKeys()
          .forEach(key -> keys.add(CreditMarks.convertDebitKey(key)));
    }
  }

  /** Returns the index of the source of {@code read}, or -1 unless it seeks a secondary index. */
  private static int findSecondaryLookup(TableRead read, List<Source> sources) {
    if (read.alternatives().isEmpty()
        || read.alternatives().get(0).stream()
            .allMatch(lookup -> lookup.index().getKind() == MarkedIndex.Kind.ROW_KEY)) {
      return -1;
    }
    for (int index = 0; index < sources.size(); index++) {
      Source source = sources.get(index);
      if (source.read().equals(read)
          && !source.isMatchedByLabel()
          && sources.stream().filter(other -> other.read().equals(read)).count() == 1) {
        return index;
      }
    }
    return -1;
  }

  /** The index values of the rows that a result has of one source. */
  private static final class SourceRows {
    private final ReadPlan plan;
    private final Source source;
    private final int hiddenColumnCount;
    private final List<Integer> columnIndexes = new ArrayList<>();
    private final Set<List<Object>> tuples = new HashSet<>();
    private boolean hasUnknownRow;

    SourceRows(ReadPlan plan, Source source, int hiddenColumnCount) {
      this.plan = plan;
      this.source = source;
      this.hiddenColumnCount = hiddenColumnCount;
    }

    boolean hasRows() {
      return !tuples.isEmpty();
    }

    /** Adds the source's part of {@code row}, if any. Returns false if its key is unknown. */
    boolean tryAddTableRow(ResultSet row, KeyComputation computation, List<TableRow> tableRows)
        throws SQLException {
      tuples.clear();
      addRow(row);
      Set<ReadKey> keys = new HashSet<>();
      boolean isKnown = tryAddRowKeys(keys, computation);
      for (ReadKey key : keys) {
        tableRows.add(
            new TableRow(
                source.read().table(), key, tuples.iterator().next(), source.isOptional()));
      }
      return isKnown;
    }

    void addRow(ResultSet row) {
      try {
        hasUnknownRow =
            hasUnknownRow
                || source.index() == null
                || (columnIndexes.isEmpty() && !resolveColumns(row.getMetaData()));
        List<Object> tuple = new ArrayList<>(columnIndexes.size());
        for (int position = 0; !hasUnknownRow && position < columnIndexes.size(); position++) {
          Object value = Parameters.normalizeValue(row.getObject(columnIndexes.get(position)));
          if (value == null) {
            // An outer join has found no row, unless SQLite has stored NULL in a key.
            hasUnknownRow = !source.isOptional();
            return;
          }
          // The MySQL drivers return true for every TINYINT(1) but 0.
          hasUnknownRow = value instanceof Boolean;
          tuple.add(value instanceof Date ? row.getString(columnIndexes.get(position)) : value);
        }
        if (!hasUnknownRow) {
          tuples.add(tuple);
        }
      } catch (SQLException unreadable) {
        hasUnknownRow = true; // The application may never read this column.
      }
    }

    /** Returns false if the table's columns differ from the cached ones. */
    private boolean resolveColumns(ResultSetMetaData metadata) throws SQLException {
      int visibleCount = metadata.getColumnCount() - hiddenColumnCount;
      for (ResultColumn column : source.columns()) {
        String label = column.expectedLabel();
        if (column.index() == 0) {
          int index = findLabel(metadata, label);
          if (index < 0) {
            return false;
          }
          columnIndexes.add(index);
          continue;
        } else if (label != null && !label.equals(metadata.getColumnLabel(column.index()))) {
          return false;
        }
        columnIndexes.add(column.index() < 0 ? visibleCount - column.index() : column.index());
      }
      return true;
    }

    private static int findLabel(ResultSetMetaData metadata, @Nullable String label)
        throws SQLException {
      for (int index = 1; index <= metadata.getColumnCount(); index++) {
        if (metadata.getColumnLabel(index).equalsIgnoreCase(label)) {
          return index;
        }
      }
      return -1;
    }

    void addKeysTo(Set<ReadKey> keys, KeyComputation computation) throws SQLException {
      if (!tryAddRowKeys(keys, computation) && !source.isMatchedByLabel()) {
        addTableKeys(keys, plan, source.read().table());
      }
    }

    private boolean tryAddRowKeys(Set<ReadKey> keys, KeyComputation computation)
        throws SQLException {
      Table table = source.read().table();
      MarkedIndex index = source.index();
      if (hasUnknownRow) {
        return false;
      } else if (index != null) {
        for (List<Object> tuple : tuples) {
          List<Object> keyValues = computation.computeKeyValues(table, index, tuple);
          if (keyValues == null) {
            return false;
          }
          keys.add(index.createReadKey(keyValues));
          if (plan.usesCounter(table)) {
            keys.add(CreditMarks.convertDebitKey(index.createDebitReadKey(keyValues)));
            if (index.getKind() != MarkedIndex.Kind.ROW_KEY) {
              table
                  .getMarkFormat()
                  .getIncompleteDebitKeys()
                  .forEach(key -> keys.add(CreditMarks.convertDebitKey(key)));
            }
          }
          if (index.getKind() != MarkedIndex.Kind.ROW_KEY) {
            keys.add(table.getMarkFormat().getIncompleteTableKey());
          }
        }
      }
      return true;
    }
  }
}
