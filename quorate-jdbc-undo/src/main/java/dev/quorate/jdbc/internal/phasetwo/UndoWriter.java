package dev.quorate.jdbc.internal.phasetwo;

import dev.quorate.jdbc.internal.dialect.ConstraintControl;
import dev.quorate.jdbc.internal.dialect.ForeignKey;
import dev.quorate.jdbc.internal.phasetwo.RowOperation.Write;
import dev.quorate.jdbc.internal.product.FailureKind;
import dev.quorate.jdbc.internal.session.Session;
import dev.quorate.jdbc.internal.session.SqlBuilder;
import dev.quorate.jdbc.internal.undo.References;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Applies the operations of an undo whose plain reverse order violates a constraint. That can cost
 * a savepoint per row.
 */
final class UndoWriter {
  private static final String ROW_SAVEPOINT = "SAVEPOINT quorate_row";
  private static final String UNDO_SAVEPOINT = "SAVEPOINT quorate_undo";

  private final Session session;
  private final References references;
  private final ConstraintControl constraints;

  UndoWriter(Session session, References references) {
    this.session = session;
    this.references = references;
    constraints = session.getDialect().getConstraintControl();
  }

  /**
   * {@code plan} has the operations of each statement. After a failure the caller must roll back.
   */
  void applyPlan(List<List<RowOperation>> plan) throws SQLException {
    if (!references.hasOrphanedValues() && constraints.deferChecks(session)) {
      session.executeSql(UNDO_SAVEPOINT);
      try {
        applyStatements(references.hasChildBeforeParent() ? postponeDeletes(plan) : plan);
        return;
      } catch (UndoConflictException conflict) {
        session.executeSql("ROLLBACK TO " + UNDO_SAVEPOINT);
        if (!constraints.canDisableChecks(session)) {
          throw conflict;
        }
      }
    }
    applyUnchecked(plan);
  }

  private void applyUnchecked(List<List<RowOperation>> plan) throws SQLException {
    constraints.setChecksEnabled(session, false);
    try {
      applyStatements(plan);
    } catch (SQLException | RuntimeException failure) {
      // PostgreSQL has aborted the transaction, whose rollback resets the setting.
      if (constraints != ConstraintControl.POSTGRESQL) {
        constraints.setChecksEnabled(session, true);
      }
      throw failure;
    }
    constraints.setChecksEnabled(session, true);
    ForeignKey key = references.findViolatedKey();
    if (key != null) {
      throw new UndoConflictException(
          String.format(
              "The undo would violate the foreign key from %s %s to %s",
              key.childTable(), key.childColumns(), key.parentTable()));
    }
  }

  /** Foreign-key actions are never deferred, so a parent must outlast the references to it. */
  private static List<List<RowOperation>> postponeDeletes(List<List<RowOperation>> plan) {
    Map<RowId, RowOperation> lastOperations = new LinkedHashMap<>();
    plan.forEach(
        operations -> operations.forEach(each -> lastOperations.put(each.getRowId(), each)));
    Set<RowOperation> deletes = Collections.newSetFromMap(new IdentityHashMap<>());
    List<RowOperation> lastStatement =
        lastOperations.values().stream()
            .filter(
                each ->
                    each instanceof RowOperation.Delete && !each.table().getChildKeys().isEmpty())
            .toList();
    deletes.addAll(lastStatement);
    return Stream.concat(
            plan.stream()
                .map(
                    operations ->
                        operations.stream().filter(each -> !deletes.contains(each)).toList()),
            Stream.of(lastStatement))
        .toList();
  }

  private void applyStatements(List<List<RowOperation>> plan) throws SQLException {
    // With the checks deferred or disabled, the plain order usually succeeds.
    if (tryApplyOperations(plan.stream().flatMap(List::stream).toList()) == null) {
      return;
    }
    for (List<RowOperation> operations : plan) {
      applyInAnyOrder(operations);
    }
  }

  /** Alternating the direction resolves a chain, such as shifted unique values, in two passes. */
  private void applyInAnyOrder(List<RowOperation> operations) throws SQLException {
    List<RowOperation> remaining = operations;
    while (!remaining.isEmpty()) {
      List<RowOperation> rejected = new ArrayList<>();
      SQLException violation = null;
      for (OperationGroup group : BatchWriter.listGroups(remaining)) {
        if (BatchWriter.tryApplyGroup(session, group)) {
          continue;
        }
        for (RowOperation operation : group.getOperations()) {
          SQLException failure = tryApplyOperations(List.of(operation));
          if (failure != null) {
            violation = failure;
            rejected.add(operation);
          }
        }
      }
      if (violation != null && rejected.size() == remaining.size() && !removeCycle(rejected)) {
        UndoConflictException conflict =
            new UndoConflictException(
                "A row of "
                    + rejected.get(rejected.size() - 1).table()
                    + " cannot be restored. "
                    + ConflictReport.describeFailure(violation));
        conflict.initCause(violation);
        throw conflict;
      }
      Collections.reverse(rejected);
      remaining = rejected;
    }
  }

  /** Returns null, or else the violation after which it has rolled {@code operations} back. */
  private @Nullable SQLException tryApplyOperations(List<RowOperation> operations)
      throws SQLException {
    SQLException violation = null;
    session.executeSql(ROW_SAVEPOINT);
    try {
      BatchWriter.applyOperations(session, operations);
    } catch (SQLException failure) {
      checkIsViolation(failure);
      violation = failure;
      session.executeSql("ROLLBACK TO " + ROW_SAVEPOINT);
    }
    session.executeSql("RELEASE " + ROW_SAVEPOINT);
    return violation;
  }

  /**
   * Applies and removes the writes that only succeed together, as those of rows that reference each
   * other do, and returns whether it did. The other databases check no foreign key at this point.
   */
  private boolean removeCycle(List<RowOperation> rejected) throws SQLException {
    List<Write> writes =
        rejected.stream().filter(Write.class::isInstance).map(Write.class::cast).toList();
    SqlBuilder sql = new SqlBuilder("WITH ");
    for (int index = 0; index < writes.size(); index++) {
      sql.appendText((index == 0 ? "" : ", ") + "quorate_write_" + index + " AS (");
      writes.get(index).appendSql(sql, session.getDialect()).appendText(")");
    }
    try {
      return constraints == ConstraintControl.POSTGRESQL
          && !writes.isEmpty()
          && sql.getParameterCount() <= session.getDialect().getMaxParameterCount()
          && session.executeQuery(
              sql.appendText(" SELECT 1"), rows -> rejected.removeIf(Write.class::isInstance));
    } catch (SQLException failure) {
      checkIsViolation(failure);
      return false;
    }
  }

  private void checkIsViolation(SQLException failure) throws SQLException {
    FailureKind kind = session.getDialect().classifyFailure(failure);
    if (kind != FailureKind.DUPLICATE_KEY && kind != FailureKind.CONSTRAINT) {
      throw failure;
    }
  }
}
