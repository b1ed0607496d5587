package dev.quorate.jdbc.internal.phasetwo;

import dev.quorate.jdbc.internal.dialect.ConstraintControl;
import dev.quorate.jdbc.internal.session.Session;
import dev.quorate.jdbc.internal.session.SqlBuilder;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Applies operations in order, and sends consecutive writes with the same SQL as a JDBC batch. */
final class BatchWriter {
  private static final String SAVEPOINT = "SAVEPOINT quorate_undo_batch";

  /** A batch costs three round trips with its savepoint. */
  private static final int MIN_BATCH_SIZE = 4;

  private static final int MAX_BATCH_SIZE = 1_000;

  private final Session session;
  private final List<RowOperation> pendingOperations = new ArrayList<>();
  private final List<SqlBuilder> pendingStatements = new ArrayList<>();

  BatchWriter(Session session) {
    this.session = session;
  }

  /** After a failure the caller must roll back. */
  void applyOperations(List<RowOperation> operations) throws SQLException {
    for (RowOperation operation : operations) {
      if (operation instanceof RowOperation.Write write && isBatchable(write)) {
        addWrite(write);
      } else {
        flushWrites();
        operation.applyOperation(session);
      }
    }
    flushWrites();
  }

  private boolean isBatchable(RowOperation.Write write) {
    if (write instanceof RowOperation.Update update) {
      return update.hasAssignments();
    }
    // MariaDB's driver sends batched inserts by its bulk protocol, which encodes values
    // differently.
    return !(write instanceof RowOperation.Insert)
        || session.getDialect().getConstraintControl() == ConstraintControl.POSTGRESQL;
  }

  private void addWrite(RowOperation.Write write) throws SQLException {
    SqlBuilder sql = write.appendSql(new SqlBuilder(""), session.getDialect());
    if (pendingStatements.size() == MAX_BATCH_SIZE
        || (!pendingStatements.isEmpty()
            && !pendingStatements.get(0).getText().equals(sql.getText()))) {
      flushWrites();
    }
    pendingOperations.add(write);
    pendingStatements.add(sql);
  }

  private void flushWrites() throws SQLException {
    if (pendingOperations.size() < MIN_BATCH_SIZE || !tryExecuteBatch()) {
      for (RowOperation operation : pendingOperations) {
        operation.applyOperation(session);
      }
    }
    pendingOperations.clear();
    pendingStatements.clear();
  }

  /**
   * Rolls the batch back and returns false unless every update count is 1, because an operation
   * must check any other count before the next operation runs.
   */
  private boolean tryExecuteBatch() throws SQLException {
    session.executeSql(SAVEPOINT);
    boolean hasExpectedCounts =
        Arrays.stream(session.executeBatch(pendingStatements)).allMatch(count -> count == 1);
    if (!hasExpectedCounts) {
      session.executeSql("ROLLBACK TO " + SAVEPOINT);
    }
    session.executeSql("RELEASE " + SAVEPOINT);
    return hasExpectedCounts;
  }
}
