package dev.quorate.jdbc.internal.phasetwo;

import dev.quorate.jdbc.internal.product.FailureKind;
import dev.quorate.jdbc.internal.session.Session;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;

/** Applies operations in order, with one statement for each {@link OperationGroup}. */
final class BatchWriter {
  private static final String SAVEPOINT = "SAVEPOINT quorate_undo_batch";

  /** A group costs three round trips with its savepoint. */
  private static final int MIN_GROUP_SIZE = 4;

  /** A write that returns whether it had the expected effect. */
  @FunctionalInterface
  interface VerifiedWrite {
    boolean executeWrite() throws SQLException;
  }

  private BatchWriter() {}

  /** After a failure the caller must roll back. */
  static void applyOperations(Session session, List<RowOperation> operations) throws SQLException {
    for (OperationGroup group : listGroups(operations)) {
      if (!tryApplyGroup(session, group)) {
        for (RowOperation operation : group.getOperations()) {
          operation.applyOperation(session);
        }
      }
    }
  }

  static List<OperationGroup> listGroups(List<RowOperation> operations) {
    List<OperationGroup> groups = new ArrayList<>();
    for (RowOperation operation : operations) {
      while (groups.isEmpty() || !groups.get(groups.size() - 1).tryAddOperation(operation)) {
        groups.add(new OperationGroup());
      }
    }
    return groups;
  }

  /** Returns false, and changes nothing, if the caller must apply each operation by itself. */
  static boolean tryApplyGroup(Session session, OperationGroup group) throws SQLException {
    return group.getOperations().size() >= MIN_GROUP_SIZE
        && tryWrite(session, () -> group.executeStatement(session));
  }

  /**
   * Returns false, and changes nothing, if {@code write} returns false or a statement is rejected.
   */
  static boolean tryWrite(Session session, VerifiedWrite write) throws SQLException {
    session.executeSql(SAVEPOINT);
    boolean isApplied = false;
    try {
      isApplied = write.executeWrite();
    } catch (SQLException failure) {
      FailureKind kind = session.getDialect().classifyFailure(failure);
      if (kind == FailureKind.CONNECTION
          || kind == FailureKind.LOCK_TIMEOUT
          || kind == FailureKind.TRANSACTION_ROLLBACK) {
        throw failure;
      }
    }
    if (!isApplied) {
      session.executeSql("ROLLBACK TO " + SAVEPOINT);
    }
    session.executeSql("RELEASE " + SAVEPOINT);
    return isApplied;
  }
}
