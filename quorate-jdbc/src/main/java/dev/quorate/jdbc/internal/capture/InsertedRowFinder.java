package dev.quorate.jdbc.internal.capture;

import dev.quorate.jdbc.internal.capture.ProposedRow.Source;
import dev.quorate.jdbc.internal.catalog.ColumnList;
import dev.quorate.jdbc.internal.catalog.Table;
import dev.quorate.jdbc.internal.catalog.Tuple;
import dev.quorate.jdbc.internal.dialect.Column.Trait;
import dev.quorate.jdbc.internal.session.Binding;
import dev.quorate.jdbc.internal.session.BufferedRows;
import dev.quorate.jdbc.internal.session.Session;
import dev.quorate.jdbc.internal.session.SqlBuilder;
import dev.quorate.jdbc.internal.sql.ParsedStatement.Insert;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Finds the rows of one execution of an insert without RETURNING: by the values of a unique key, or
 * from the first generated key. The caller verifies their number. The queries lock where they can,
 * because a plain one would fix the transaction's snapshot.
 */
final class InsertedRowFinder {
  private final Table table;
  private final ConflictFinder conflicts;
  private final List<ProposedRow> knownRows = new ArrayList<>();
  private final List<ProposedRow> generatedRows = new ArrayList<>();
  private final int counterIndex;
  private final int rowCount;
  private final boolean hasConsecutiveKeys;

  /** The rows of an upsert are looked up by value if possible, because they may not be inserted. */
  InsertedRowFinder(Insert statement, Table table, ConflictFinder conflicts, List<ProposedRow> rows)
      throws SQLException {
    this.table = table;
    this.conflicts = conflicts;
    rowCount = rows.size();
    counterIndex = findCounterColumn(table);
    int generatedCount = 0;
    for (ProposedRow row : rows) {
      generatedCount += isGenerated(row) ? 1 : 0;
    }
    // The server reserves the keys of such a statement at once.
    hasConsecutiveKeys = generatedCount == rowCount && !statement.rows().isEmpty();
    boolean prefersCounter = generatedCount == rowCount && !InsertRows.isUpsert(statement);
    for (ProposedRow row : rows) {
      if (!prefersCounter && (!table.hasKey() || hasKnownKey(row))) {
        knownRows.add(row);
      } else if (isGenerated(row)) {
        generatedRows.add(row);
      }
    }
  }

  /** Returns the index of the auto-increment column, or -1. */
  static int findCounterColumn(Table table) {
    for (int columnIndex = 0; columnIndex < table.getColumnCount(); columnIndex++) {
      if (table.getColumn(columnIndex).hasTrait(Trait.AUTO_INCREMENT)) {
        return columnIndex;
      }
    }
    return -1;
  }

  boolean canFindAllRows() {
    return knownRows.size() + generatedRows.size() == rowCount;
  }

  /** Returns the rows that are looked up by value. */
  List<ProposedRow> getKnownRows() {
    return knownRows;
  }

  boolean hasConsecutiveKeys() {
    return hasConsecutiveKeys;
  }

  int getGeneratedRowCount() {
    return generatedRows.size();
  }

  /**
   * Precedes the insert. Under REPEATABLE READ, it hides the keys that others generate meanwhile.
   */
  void excludeLaterInserts(Session session) throws SQLException {
    if (!hasConsecutiveKeys && !generatedRows.isEmpty()) {
      session.executeSelect(
          new SqlBuilder("SELECT 1 FROM " + table.getSqlName() + " LIMIT 1"), ResultSet::next);
    }
  }

  /** Returns the rows that have all known key values of a proposed row, new or not. */
  List<Tuple> findKnownRows(Session session) throws SQLException {
    List<Tuple> images = new ArrayList<>();
    for (List<ProposedRow> chunk : ConflictFinder.splitRows(knownRows)) {
      SqlBuilder query = new SqlBuilder(table.getImageQueryPrefix()).appendText("1 = 0");
      for (ProposedRow row : chunk) {
        query.appendText(" OR 1 = 1");
        for (int columnIndex = 0; columnIndex < table.getColumnCount(); columnIndex++) {
          if (conflicts.isKeyColumn(columnIndex)
              && row.findSource(columnIndex) == Source.CONSTANT) {
            query.appendText(" AND " + table.getImageFormat().getColumnSql(columnIndex) + " = ");
            row.appendValue(query, columnIndex);
          }
        }
      }
      // Without a key, the query may scan the table, and would lock all of it.
      query.appendText(table.hasKey() ? session.getDialect().getLockingClause(null) : "");
      List<Tuple> found = session.executeSelect(query, table.getImageFormat()::readImages);
      images.addAll(RowSets.subtractRows(table, found, images));
    }
    return images;
  }

  /**
   * Returns the rows from the first of {@code generatedKeys} on. Unless those are consecutive, the
   * result can exceed the statement's {@code insertCount} rows by those of other transactions.
   */
  List<Tuple> findGeneratedRows(
      Session session, @Nullable BufferedRows generatedKeys, long insertCount) throws SQLException {
    if (generatedRows.isEmpty() || generatedKeys == null || generatedKeys.rows().isEmpty()) {
      return List.of();
    }
    Object firstKey = generatedKeys.rows().get(0).get(0).value();
    Binding firstKeyBinding = (select, index) -> select.setObject(index, firstKey);
    String column = table.getImageFormat().getColumnSql(counterIndex);
    SqlBuilder query = new SqlBuilder(table.getImageQueryPrefix()).addBinding(firstKeyBinding);
    if (!hasConsecutiveKeys) {
      query.appendText(column + " >= ?"); // A lock on this range would block all inserts.

    } else if (rowCount == 1) {
      query.appendText(column + " = ? FOR UPDATE");
    } else {
      query
          .appendText(column + " BETWEEN ? AND ? + ? * @@auto_increment_increment")
          .addBinding(firstKeyBinding)
          .addLong(rowCount - 1L)
          .appendText(" ORDER BY " + column + " LIMIT " + insertCount + " FOR UPDATE");
    }
    return session.executeSelect(query, table.getImageFormat()::readImages);
  }

  private boolean isGenerated(ProposedRow row) throws SQLException {
    return counterIndex >= 0 && row.findSource(counterIndex) == Source.AUTO_INCREMENT;
  }

  private boolean hasKnownKey(ProposedRow row) throws SQLException {
    for (ColumnList key : conflicts.getUniqueKeys()) {
      boolean isKnown = true;
      for (int position = 0; position < key.size(); position++) {
        isKnown &= row.findSource(key.getIndex(position)) == Source.CONSTANT;
      }
      if (isKnown) {
        return true;
      }
    }
    return false;
  }
}
