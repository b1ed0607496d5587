package dev.quorate.jdbc.internal.capture;

import dev.quorate.jdbc.internal.catalog.ColumnList;
import dev.quorate.jdbc.internal.catalog.Table;
import dev.quorate.jdbc.internal.catalog.Tuple;
import dev.quorate.jdbc.internal.dialect.SqlTemplate;
import dev.quorate.jdbc.internal.session.Parameters;
import dev.quorate.jdbc.internal.session.Session;
import dev.quorate.jdbc.internal.session.SqlBuilder;
import dev.quorate.jdbc.internal.sql.ParsedStatement.Merge;
import dev.quorate.jdbc.internal.sql.SqlErrors;
import java.sql.SQLException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Runs a MERGE of PostgreSQL, which has no RETURNING before version 17. The rows that join the
 * source are locked and read before it, and read again after it. A guard fails for a matched row
 * that is not locked, and the update count proves that every inserted row was found. The statement
 * runs in a subtransaction, whose id distinguishes its rows from others that have begun to join.
 */
record MergePlan(Merge statement, RowSelector selector) implements Plan.Write {
  /** Each open subtransaction that has written holds a lock on its id. */
  private static final String SUBTRANSACTION_AGE_SQL =
      """
      SELECT min(age(transactionid)) FROM pg_catalog.pg_locks
      WHERE pid = pg_backend_pid() AND locktype = 'transactionid' AND mode = 'ExclusiveLock'
      """;

  /** Holds for a visible row that is uncommitted, and not older than that subtransaction. */
  private static final String IS_WRITTEN_BY_MERGE_SQL =
      """
      CASE WHEN age(xmin) <= {}
        THEN pg_xact_status(CAST(CAST(txid_current() + age(xid(pg_current_xact_id())) - age(xmin)
          AS text) AS xid8)) = 'in progress' END\
      """;

  @Override
  public Table getTable() {
    return selector.getTable();
  }

  @Override
  public WriteResult execute(Capture capture, Parameters parameters, KeyRequest keyRequest)
      throws SQLException {
    Session session = capture.getSession();
    Table table = getTable();
    capture.beginStatement();
    List<Tuple> matched = selector.lockRows(capture, parameters);
    Deletion affectedRows = new Deletion(capture);
    affectedRows.addLockedRows(table, matched, statement.mayDelete());
    Set<String> writtenVersions = readRowVersions(session, matched, "true");
    SqlBuilder sql =
        new SqlBuilder("")
            .markApplicationWrite()
            .appendFragment("", statement.head(), parameters)
            .appendText(" WHEN MATCHED AND NOT ")
            .appendSql(
                WriteExecutor.composeGuard(
                    session.getDialect(), table, statement.table().labelSql(), matched))
            .appendFragment(" THEN DO NOTHING ", statement.whenClauses(), parameters);
    session.executeSql("SAVEPOINT quorate_merge");
    long updateCount;
    try {
      updateCount = session.executeUpdate(sql);
    } catch (SQLException failure) {
      throw session.getDialect().getAssertion().isFailure(failure)
          ? ConcurrentInsertException.forTable(table)
          : failure;
    }
    capture.markWritten();
    capture.countWrittenRows(updateCount);
    // With pgJDBC's autosave, the next locking read would open a newer subtransaction.
    long age =
        session.executeSelect(
            new SqlBuilder(SUBTRANSACTION_AGE_SQL), row -> row.next() ? row.getLong(1) : 0);
    String isWrittenByMerge =
        new SqlTemplate(IS_WRITTEN_BY_MERGE_SQL).formatSql(Long.toString(age));
    writtenVersions.removeAll(readRowVersions(session, matched, "true"));

    long insertCount = updateCount - writtenVersions.size();
    List<Tuple> inserted =
        insertCount <= 0
            ? List.of()
            : RowSets.subtractRows(table, selector.lockRows(capture, parameters), matched);
    if (readRowVersions(session, inserted, isWrittenByMerge).size() < insertCount) {
      throw SqlErrors.createRefusal(
          "a MERGE that inserts a row which its ON condition does not match, or whose source changes");
    } else if (inserted.size() > insertCount) {
      throw ConcurrentInsertException.forTable(table);
    }
    session.executeSql("RELEASE SAVEPOINT quorate_merge");
    capture.recordInsertsAndUpdates(table, inserted, affectedRows::recordChanges);
    return new WriteResult(updateCount, null);
  }

  /** Every update moves a row, even one that changes no value. */
  private Set<String> readRowVersions(Session session, List<Tuple> images, String condition)
      throws SQLException {
    ColumnList key = getTable().getKey();
    Set<String> versions = new HashSet<>();
    for (List<Tuple> chunk : ConflictFinder.splitRows(images)) {
      SqlBuilder query =
          new SqlBuilder(
                  "SELECT tableoid, ctid FROM "
                      + getTable().getSqlName()
                      + " WHERE "
                      + condition
                      + " AND ")
              .appendText(key.formatPredicate(session.getDialect(), "", key, chunk.size()));
      chunk.forEach(image -> key.bindValues(query, key.selectValues(image)));
      session.executeSelect(
          query,
          rows -> {
            while (rows.next()) {
              versions.add(rows.getString(1) + rows.getString(2));
            }
            return versions;
          });
    }
    return versions;
  }
}
