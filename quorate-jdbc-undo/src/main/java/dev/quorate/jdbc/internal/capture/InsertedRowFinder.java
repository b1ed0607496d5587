package dev.quorate.jdbc.internal.capture;

import dev.quorate.jdbc.internal.capture.ProposedRow.Source;
import dev.quorate.jdbc.internal.catalog.ColumnList;
import dev.quorate.jdbc.internal.catalog.Table;
import dev.quorate.jdbc.internal.catalog.Tuple;
import dev.quorate.jdbc.internal.dialect.Column.Trait;
import dev.quorate.jdbc.internal.dialect.SqlSyntax;
import dev.quorate.jdbc.internal.session.Binding;
import dev.quorate.jdbc.internal.session.BufferedRows;
import dev.quorate.jdbc.internal.session.Session;
import dev.quorate.jdbc.internal.session.SqlBuilder;
import dev.quorate.jdbc.internal.sql.ParsedStatement.ConflictAction;
import dev.quorate.jdbc.internal.sql.ParsedStatement.Insert;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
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

  /** The unique keys that no trigger assigns. */
  private final List<ColumnList> stableKeys;

  /** The rows of a REPLACE are looked up by value if possible, which also verifies its lookup. */
  InsertedRowFinder(Insert statement, Table table, ConflictFinder conflicts, List<ProposedRow> rows)
      throws SQLException {
    this.table = table;
    this.conflicts = conflicts;
    rowCount = rows.size();
    counterIndex = findCounterColumn(table);
    stableKeys =
        conflicts.getUniqueKeys().stream()
            .filter(
                key -> key.streamIndexes().noneMatch(table.getPolicy().triggerColumns()::contains))
            .toList();
    // The server reports one key, from which only its own counter derives the others.
    boolean canUseCounter =
        statement.rows().size() == 1 || !table.getPolicy().triggerColumns().contains(counterIndex);
    int generatedCount = 0;
    for (ProposedRow row : rows) {
      generatedCount += canUseCounter && isGenerated(row) ? 1 : 0;
    }
    // The server reserves the keys of such a statement at once.
    hasConsecutiveKeys = generatedCount == rowCount && !statement.rows().isEmpty();
    boolean prefersCounter =
        generatedCount == rowCount
            && (!InsertRows.isUpsert(statement)
                || (hasConsecutiveKeys && statement.conflictAction() == ConflictAction.UPDATE));
    for (ProposedRow row : rows) {
      if (!prefersCounter
          && (!table.hasKey()
              || !ConflictFinder.selectKnownKeys(row, conflicts.getUniqueKeys()).isEmpty())) {
        knownRows.add(row);
      } else if (canUseCounter && isGenerated(row)) {
        generatedRows.add(row);
      }
    }
  }

  /** Returns the index of the auto-increment column, or -1. */
  static int findCounterColumn(Table table) {
    return table.findColumnWith(Trait.AUTO_INCREMENT);
  }

  boolean canFindAllRows() {
    return knownRows.size() + generatedRows.size() == rowCount;
  }

  /** Returns the rows that are looked up by value. */
  List<ProposedRow> getKnownRows() {
    return knownRows;
  }

  /** Returns whether a row may be inserted although an older row has its looked-up values. */
  boolean mayMatchOlderRows() throws SQLException {
    for (ProposedRow row : knownRows) {
      if (ConflictFinder.selectKnownKeys(row, stableKeys).isEmpty()) {
        return true;
      }
    }
    return false;
  }

  /**
   * Returns the new rows of a statement that has inserted exactly {@code insertCount}. A result of
   * another size proves nothing.
   *
   * @param existing the matching rows from before the statement
   * @param hasInsertedAll whether every proposed row was inserted
   */
  List<Tuple> findInsertedRows(
      Session session,
      List<Tuple> existing,
      WriteResult result,
      long insertCount,
      boolean hasInsertedAll)
      throws SQLException {
    if (insertCount == 0) {
      return List.of();
    }
    List<Tuple> known = RowSets.subtractRows(table, findKnownRows(session), existing);
    if (known.size() < Math.min(insertCount, knownRows.size()) && !mayMatchOlderRows()) {
      // The database may have stored another value in one key of a row.
      List<Tuple> matches =
          removeZeroKeys(session, conflicts.lockCompleteMatches(session, knownRows, stableKeys));
      matches = RowSets.subtractRows(table, matches, existing);
      if (hasInsertedAll) {
        known = matches;
      } else if (matches.size() > known.size()) {
        return known;
      }
    }
    if (known.size() >= insertCount) {
      return known; // The reported key may be that of an updated row.
    }
    List<Tuple> generated =
        RowSets.subtractRows(
            table, findGeneratedRows(session, result.rows(), insertCount), existing);
    return Stream.concat(known.stream(), RowSets.subtractRows(table, generated, known).stream())
        .toList();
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
    return removeZeroKeys(session, images);
  }

  /** An expression whose value is 0 matches the row with that key, but generates another key. */
  private List<Tuple> removeZeroKeys(Session session, List<Tuple> images) {
    return counterIndex >= 0
            && session.getDialect().getSyntax().hasFeature(SqlSyntax.Feature.ZERO_GENERATES_KEY)
        ? images.stream()
            .filter(image -> !Objects.equals(image.getValue(counterIndex), 0L))
            .toList()
        : images;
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
}
