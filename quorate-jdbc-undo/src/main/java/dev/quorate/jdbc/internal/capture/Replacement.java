package dev.quorate.jdbc.internal.capture;

import dev.quorate.jdbc.internal.catalog.ColumnList;
import dev.quorate.jdbc.internal.catalog.Table;
import dev.quorate.jdbc.internal.catalog.Tuple;
import dev.quorate.jdbc.internal.dialect.ForeignKey;
import dev.quorate.jdbc.internal.session.Session;
import dev.quorate.jdbc.internal.session.SqlBuilder;
import dev.quorate.jdbc.internal.sql.SqlErrors;
import dev.quorate.jdbc.internal.undo.Change;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One execution of a REPLACE. It has no clause for a guard, so the rows are counted to prove that
 * it has deleted only locked ones.
 */
final class Replacement {
  private final Capture capture;
  private final InsertPlan plan;
  private final Table table;
  private final List<Tuple> before;
  private final Deletion deletion;

  /** Null unless the table is counted, because SQLite's update count omits the deleted rows. */
  private final @Nullable Long initialRowCount;

  /** Precedes the write. {@code before} has the locked conflicts. */
  Replacement(Capture capture, InsertPlan plan, List<Tuple> before, boolean areKeysKnown)
      throws SQLException {
    this.capture = capture;
    this.plan = plan;
    this.before = before;
    table = plan.getTable();
    deletion = Deletion.prepareDeletion(capture, table, before);
    boolean isLookupExact = areKeysKnown && plan.getConflictFinder().getUniqueKeys().size() == 1;
    initialRowCount =
        capture.getSession().getDialect().getSingleWriter().isPresent() && !isLookupExact
            ? countRows()
            : null;
  }

  /**
   * Returns the rows that MariaDB or MySQL has written. Finding a row by all of its proposed key
   * values proves that the lookup of its conflicts has used the stored values.
   */
  List<Tuple> findWrittenRows(InsertedRowFinder finder, int rowCount, WriteResult result)
      throws SQLException {
    Session session = capture.getSession();
    ConflictFinder conflicts = plan.getConflictFinder();
    List<Tuple> known = finder.findKnownRows(session);
    List<Tuple> generated =
        RowSets.subtractRows(
            table, finder.findGeneratedRows(session, result.rows(), rowCount), known);
    plan.checkRowCount(generated.size(), (long) rowCount - finder.getKnownRows().size());
    List<Tuple> written = Stream.concat(known.stream(), generated.stream()).toList();
    long selfReplacedCount = (long) rowCount - written.size();
    if (selfReplacedCount > 0) {
      List<Tuple> matches =
          conflicts.findConflicts(
              session, finder.getKnownRows(), session.getDialect().getLockingClause(null));
      if (!RowSets.subtractRows(table, matches, written).isEmpty()
          || !conflicts.areAllPresent(session, finder.getKnownRows())) {
        throw plan.createMissingRowFailure();
      }
    }
    if (result.updateCount() - rowCount > before.size() + selfReplacedCount) {
      throw createUnknownDeletionFailure();
    }
    return written;
  }

  /** Returns those of the {@code returned} rows that no later row has replaced. */
  List<Tuple> findRemainingRows(InsertedRowFinder finder, List<Tuple> returned)
      throws SQLException {
    Session session = capture.getSession();
    // SQLite permits such a key, and the lookup would take its row for a replaced one.
    if (returned.size() > 1 && table.selectKeys(returned).stream().anyMatch(Tuple::containsNull)) {
      throw Capture.createNullKeyRefusal(table);
    }
    List<Tuple> written =
        returned.size() == 1
            ? returned
            : table.lockRows(session, table.selectKeys(returned).stream().distinct().toList());
    // With RETURNING, MariaDB does not report how many rows it has deleted.
    if (session.getDialect().getSingleWriter().isEmpty()) {
      plan.checkRowCount(finder.findKnownRows(session).size(), finder.getKnownRows().size());
    }
    return written;
  }

  /** Records the changes of the statement, of which the rows {@code written} remain. */
  void recordChanges(List<Tuple> written) throws SQLException {
    int firstChangeIndex = capture.getChanges().size();
    List<Tuple> reinserted = selectReinsertedRows(written);
    deletion.recordChanges(table, reinserted);
    // The server has deleted each row, also one that is recorded as updated. That would have
    // reached
    // a child whose deletion is undecided.
    for (Tuple image : table.getChildKeys().isEmpty() ? List.<Tuple>of() : before) {
      table.getLockKeyFormat().addLocks(image, null, capture.getLocks());
    }
    plan.recordInserts(
        capture,
        RowSets.subtractRows(table, written, RowSets.subtractRows(table, before, reinserted)));
    if (initialRowCount == null) {
      return;
    }
    long expectedRowCount = initialRowCount;
    for (Change change :
        capture.getChanges().subList(firstChangeIndex, capture.getChanges().size())) {
      if (change instanceof Change.RowChange row && row.layout().table().equals(table.getName())) {
        expectedRowCount += row.before() == null ? 1 : row.after() == null ? -1 : 0;
      }
    }
    if (countRows() < expectedRowCount) {
      throw createUnknownDeletionFailure();
    }
  }

  /**
   * Returns the rows to record as deleted and inserted, because no order of updates can undo an
   * exchange of unique values.
   */
  private List<Tuple> selectReinsertedRows(List<Tuple> written) throws SQLException {
    // SQLite replaces a row that has children, but the undo could not delete it.
    if (capture.getSession().getDialect().getSingleWriter().isPresent()
        && table.getChildKeys().stream()
            .anyMatch(key -> key.deleteAction() == ForeignKey.Action.RESTRICT)) {
      return List.of();
    }
    Map<Tuple, Tuple> afterImages = table.indexImages(written);
    List<ColumnList> keys = plan.getConflictFinder().getUniqueKeys();
    List<Tuple> changed =
        before.stream()
            .filter(
                image -> {
                  Tuple after = afterImages.getOrDefault(table.getKey().selectValues(image), image);
                  return keys.stream()
                      .anyMatch(key -> !key.selectValues(image).equals(key.selectValues(after)));
                })
            .toList();
    return changed.size() > 1 ? changed : List.of();
  }

  private long countRows() throws SQLException {
    return capture
        .getSession()
        .executeSelect(
            new SqlBuilder("SELECT count(*) FROM " + table.getSqlName()),
            row -> row.next() ? row.getLong(1) : 0);
  }

  private SQLException createUnknownDeletionFailure() {
    return new ConcurrentInsertException(
        SqlErrors.createRefusal(
            "a REPLACE that deletes a row of "
                + table
                + " which a lookup by its values does not find"));
  }
}
