package dev.quorate.jdbc.internal.undo;

import dev.quorate.jdbc.internal.dialect.CommitPreconditions;
import dev.quorate.jdbc.internal.dialect.CommitSql;
import dev.quorate.jdbc.internal.dialect.CommitSql.BoundSql;
import dev.quorate.jdbc.internal.dialect.CommitSql.EncodedRecord;
import dev.quorate.jdbc.internal.dialect.Dialect;
import dev.quorate.jdbc.internal.dialect.UndoCommit;
import dev.quorate.jdbc.internal.product.FailureKind;
import dev.quorate.jdbc.internal.session.Session;
import dev.quorate.jdbc.internal.undo.UndoTable.Row;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Inserts the records of other branches into a transaction, which it leaves open. */
public final class RecordBatch {
  /** A few sizes keep the number of prepared statements small. */
  private static final List<Integer> BATCH_SIZES = List.of(64, 16, 4, 1);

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
    List<EncodedRecord> records = new ArrayList<>();
    for (Row row : rows) {
      records.add(
          new EncodedRecord(
              row.transactionId(), row.branchId(), row.encodePayload(session.getDialect())));
    }
    CommitSql sql = session.getDialect().getCommitSql();
    int start = 0;
    for (int size : BATCH_SIZES) {
      for (; start + size <= records.size(); start += size) {
        List<EncodedRecord> batch = records.subList(start, start + size);
        BoundSql insert = size == 1 ? null : sql.composeBatchInsert(batch);
        boolean isInserted = insert != null && tryInsert(session, insert);
        for (EncodedRecord record : batch) {
          if (isInserted
              || tryInsert(
                  session,
                  sql.composeInsert(CommitPreconditions.NONE, null, record, UndoCommit.NONE))) {
            branchIds.add(record.branchId());
          }
        }
      }
    }
    return branchIds;
  }

  /** On MariaDB and MySQL, a violated constraint rolls back only its statement. */
  private static boolean tryInsert(Session session, BoundSql insert) throws SQLException {
    try {
      session.executeUpdate(UndoTable.bindStatement(insert));
      return true;
    } catch (SQLException failure) {
      if (session.getDialect().classifyFailure(failure) == FailureKind.DUPLICATE_KEY) {
        return false;
      }
      throw failure;
    }
  }
}
