package dev.quorate.jdbc.internal.undo;

import dev.quorate.jdbc.internal.dialect.CommitPreconditions;
import dev.quorate.jdbc.internal.dialect.CommitSql.EncodedRecord;
import dev.quorate.jdbc.internal.dialect.Dialect;
import dev.quorate.jdbc.internal.dialect.FailureKind;
import dev.quorate.jdbc.internal.dialect.UndoCommit;
import dev.quorate.jdbc.internal.session.Session;
import dev.quorate.jdbc.internal.undo.UndoTable.Row;
import java.sql.SQLException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Inserts the records of other branches into a transaction, which it leaves open. */
public final class RecordBatch {
  private RecordBatch() {}

  public static boolean isSupported(Dialect dialect) {
    return dialect.getSingleWriter().isEmpty() && dialect.canCommitWithUndo();
  }

  /** Returns the branch ids of those {@code rows} that have no barrier. */
  public static Set<Long> insertRecords(Session session, UndoTable table, List<Row> rows)
      throws SQLException {
    if (table.canInsertRecords()) {
      return table.insertRecords(session, rows);
    }
    Set<Long> branchIds = new HashSet<>();
    for (Row row : rows) {
      if (tryInsertRecord(session, row)) {
        branchIds.add(row.branchId());
      }
    }
    return branchIds;
  }

  /** On MariaDB and MySQL, a violated constraint rolls back only its statement. */
  private static boolean tryInsertRecord(Session session, Row row) throws SQLException {
    byte[] payload = row.encodePayload(session.getDialect());
    try {
      EncodedRecord record = new EncodedRecord(row.transactionId(), row.branchId(), payload);
      session.executeUpdate(
          UndoTable.bindStatement(
              session
                  .getDialect()
                  .getCommitSql()
                  .composeInsert(CommitPreconditions.NONE, null, record, UndoCommit.NONE)));
      return true;
    } catch (SQLException failure) {
      if (session.getDialect().classifyFailure(failure) == FailureKind.DUPLICATE_KEY) {
        return false;
      }
      throw failure;
    }
  }
}
