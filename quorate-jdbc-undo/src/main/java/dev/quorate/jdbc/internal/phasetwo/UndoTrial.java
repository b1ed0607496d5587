package dev.quorate.jdbc.internal.phasetwo;

import dev.quorate.jdbc.internal.catalog.Schema;
import dev.quorate.jdbc.internal.catalog.Table;
import dev.quorate.jdbc.internal.collection.CompactSet;
import dev.quorate.jdbc.internal.dialect.Column;
import dev.quorate.jdbc.internal.dialect.ConstraintControl;
import dev.quorate.jdbc.internal.dialect.Dialect;
import dev.quorate.jdbc.internal.product.FailureKind;
import dev.quorate.jdbc.internal.product.Identifier;
import dev.quorate.jdbc.internal.session.DeferredWriteException;
import dev.quorate.jdbc.internal.session.Session;
import dev.quorate.jdbc.internal.session.StaleSchemaException;
import dev.quorate.jdbc.internal.sql.SqlErrors;
import dev.quorate.jdbc.internal.undo.Change;
import dev.quorate.jdbc.internal.undo.UndoRecord;
import dev.quorate.jdbc.internal.undo.WrittenRow;
import java.sql.SQLException;
import java.sql.SQLFeatureNotSupportedException;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Runs a branch's undo inside a savepoint before the branch commits, if the definitions of its
 * tables do not show that the undo is exact. An undo that would be a conflict is then a refusal.
 */
public final class UndoTrial {
  private static final String SAVEPOINT = "SAVEPOINT quorate_trial";

  /** The input formats of PostgreSQL's phase two. The rollback to the savepoint reverts them. */
  private static final String INPUT_SETTINGS_SQL =
      "SELECT pg_catalog.set_config('lc_monetary', 'C', true), pg_catalog.set_config('array_nulls', 'on', true),"
          + " pg_catalog.set_config('xmloption', 'content', true)";

  private UndoTrial() {}

  /**
   * Follows {@link UndoRecord#completeRecord}, with its {@code rows} and its result {@code
   * mayHideOrphans}. After a failure the caller must roll back.
   *
   * @throws SQLFeatureNotSupportedException if the undo fails or is not exact
   */
  public static void verifyUndo(
      Session session,
      Schema schema,
      UndoRecord record,
      List<WrittenRow> rows,
      boolean mayHideOrphans)
      throws SQLException {
    UncertainChanges.refuseMutableChecks(session, schema, record);
    if (mayHideOrphans || needsTrial(rows)) {
      runTrial(
          session, schema, record, /* fullRecord= */ null, /* checksDeferredConstraints= */ true);
      return;
    }
    boolean mayBeUncertain = false;
    for (WrittenRow row : rows) {
      mayBeUncertain |= UncertainChanges.hasUncertainConstraints(row.table());
    }
    UndoRecord uncertainChanges =
        mayBeUncertain ? UncertainChanges.selectChanges(session, schema, record) : null;
    if (uncertainChanges != null) {
      runTrial(
          session,
          schema,
          uncertainChanges,
          UncertainChanges.permitsFullTrial(session, schema, record) ? record : null,
          /* checksDeferredConstraints= */ false);
    }
  }

  /** Tries {@code fullRecord} if its part {@code record} fails: a check may read other tables. */
  private static void runTrial(
      Session session,
      Schema schema,
      UndoRecord record,
      @Nullable UndoRecord fullRecord,
      boolean checksDeferredConstraints)
      throws SQLException {
    if (session.takeDeferredWrite() != null) {
      throw new DeferredWriteException(
          new SQLException("A trial of the undo must follow the write"));
    }
    session.getWriteCounter().scheduleVerification(); // The server also counts the trial's rows.
    Dialect.SessionReset reset = session.getDialect().configureUndoTrial(session.getConnection());
    try {
      session.executeSql(SAVEPOINT);
      try {
        applyUndoInAnyOrder(session, schema, record, checksDeferredConstraints);
      } catch (SQLFeatureNotSupportedException refusal) {
        if (fullRecord == null) {
          throw refusal;
        }
        session.executeSql("ROLLBACK TO " + SAVEPOINT);
        applyUndoInAnyOrder(session, schema, fullRecord, checksDeferredConstraints);
      }
      session.executeSql("ROLLBACK TO " + SAVEPOINT);
      session.executeSql("RELEASE " + SAVEPOINT);
    } finally {
      reset.resetSession();
    }
  }

  private static void applyUndoInAnyOrder(
      Session session, Schema schema, UndoRecord record, boolean checksDeferredConstraints)
      throws SQLException {
    try {
      applyUndo(session, schema, record, /* reordersRows= */ false, checksDeferredConstraints);
    } catch (SQLFeatureNotSupportedException firstRefusal) {
      // As in phase two, only the second attempt needs to read the related tables.
      session.executeSql("ROLLBACK TO " + SAVEPOINT);
      applyUndo(session, schema, record, /* reordersRows= */ true, checksDeferredConstraints);
    }
  }

  private static void applyUndo(
      Session session,
      Schema schema,
      UndoRecord record,
      boolean reordersRows,
      boolean checksDeferredConstraints)
      throws SQLException {
    try {
      if (session.getDialect().getConstraintControl() == ConstraintControl.POSTGRESQL) {
        session.executeSql(INPUT_SETTINGS_SQL);
      }
      UndoPlanner.UndoPlan plan =
          UndoPlanner.planUndo(session, schema, record, /* skipsMissingCounters= */ false);
      if (!plan.report().isEmpty()) {
        throw new UndoConflictException(plan.report().formatSummary());
      }
      OrderApplier.applyPlan(session, plan, reordersRows, /* verifiesRows= */ true);
      if (checksDeferredConstraints
          && session.getDialect().getConstraintControl() == ConstraintControl.POSTGRESQL) {
        session.executeSql("SET CONSTRAINTS ALL IMMEDIATE");
      } else if (session.getDialect().getSingleWriter().isPresent()
          && plan.references().findViolatedKey() != null) {
        throw new UndoConflictException("The undo would violate a foreign key");
      }
    } catch (SQLException failure) {
      FailureKind kind = session.getDialect().classifyFailure(failure);
      if (failure instanceof StaleSchemaException
          || kind == FailureKind.CONNECTION
          || kind == FailureKind.LOCK_TIMEOUT
          || kind == FailureKind.TRANSACTION_ROLLBACK) {
        throw failure;
      }
      SQLException refusal =
          SqlErrors.createRefusal(
              "a write that it could not undo exactly. " + failure.getMessage());
      refusal.initCause(failure);
      throw refusal;
    }
  }

  private static boolean needsTrial(List<WrittenRow> rows) {
    Set<List<Object>> deletedRows = new CompactSet<>();
    for (WrittenRow row : rows) {
      Change.RowChange change = row.change();
      if (change.before() == null) {
        continue;
      }
      if (mayTriggerChangeData(row.table()) || changesGeneratedNumber(row.table(), change)) {
        return true;
      } else if (change.after() == null && mayNeedCyclicUpdate(row.table())) {
        deletedRows.add(getRowIdentity(change));
      }
    }
    return !deletedRows.isEmpty()
        && rows.stream()
            .map(WrittenRow::change)
            .anyMatch(
                change -> change.before() == null && deletedRows.contains(getRowIdentity(change)));
  }

  static List<Object> getRowIdentity(Change.RowChange change) {
    return List.of(change.layout().table(), change.getKey());
  }

  /**
   * If a delete would cascade or is restricted, the undo of exchanged keys exchanges the other
   * values instead, which a unique key or an identity can forbid.
   */
  private static boolean mayNeedCyclicUpdate(Table table) {
    return !table.getChildKeys().isEmpty();
  }

  private static boolean mayTriggerChangeData(Table table) {
    return !table.getPolicy().triggerColumns().isEmpty()
        && !table.getPolicy().hasSafeTriggers()
        && !table
            .getPolicy()
            .triggers()
            .modificationTimes()
            .containsAll(table.getPolicy().triggerColumns());
  }

  /** No UPDATE can assign a value to PostgreSQL's GENERATED ALWAYS identity. */
  private static boolean changesGeneratedNumber(Table table, Change.RowChange change) {
    if (table.getDialect().hasSingleWriter()
        || table.findColumnWith(Column.Trait.AUTO_INCREMENT) < 0) {
      return false; // SQLite's only such column is the key.
    }
    List<String> names = change.layout().columns();
    for (int position = change.layout().keyColumnCount();
        change.after() != null && position < names.size();
        position++) {
      int index = table.findColumn(new Identifier(names.get(position), true));
      if (index >= 0 && table.getColumn(index).hasTrait(Column.Trait.AUTO_INCREMENT)) {
        return true;
      }
    }
    return false;
  }
}
