package dev.quorate.jdbc.internal.proxy;

import dev.quorate.client.ReadKey;
import dev.quorate.client.ReadStatus;
import dev.quorate.client.TransactionContext;
import dev.quorate.jdbc.internal.catalog.CodeGuards;
import dev.quorate.jdbc.internal.catalog.RoutineVersions;
import dev.quorate.jdbc.internal.dialect.PlanMarker;
import dev.quorate.jdbc.internal.dialect.StoredCode;
import dev.quorate.jdbc.internal.reads.ReadPlan;
import dev.quorate.jdbc.internal.transaction.QueryWait;
import dev.quorate.jdbc.internal.transaction.SessionHolder;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Notices that a query outside global transactions has run stored code that its read plan does not
 * know, such as a new overload. That run depends on every writer. See
 * journal/decisions/migrations/new-overloads.md.
 */
final class LocalCodeCheck {
  private LocalCodeCheck() {}

  /** Precedes the first run of {@code query}. */
  static void prepareQuery(LogicalConnection connection, ValidatedStep query) {
    ReadPlan plan = query.getPlan();
    DirectStep statement = query.getStatement();
    StoredCode storedCode = connection.getParticipant().sessions().getDialect().getStoredCode();
    if (storedCode == null || TransactionContext.getCurrent() != null) {
      return;
    }
    String condition = plan.formatCodeCondition();
    if (condition != null
        && (plan.hasDefinitions() || storedCode.mayCallImplicitly(statement.getRequest().sql()))) {
      // A guard also passes after a table has replaced a view, whose tables the plan still names.
      statement.setCodeCondition(condition, /* mayUseGuard= */ !plan.hasDefinitions());
    }
  }

  /**
   * Follows {@link #prepareQuery}. Under a fixed snapshot, only another connection can verify a
   * run, which the returned marker limits to those that the server has planned.
   */
  static @Nullable PlanMarker markQuery(LogicalConnection connection, ValidatedStep query)
      throws SQLException {
    SessionHolder holder = connection.getHolder();
    DirectStep statement = query.getStatement();
    if (!statement.hasCodeCondition()
        || holder.getIsolationLevel() <= Connection.TRANSACTION_READ_COMMITTED
        || connection.isAutoCommit()
        || query.getPlan().usesStoredCode()) {
      return null;
    }
    PlanMarker marker =
        getGuards(connection)
            .findMarker(holder.getSession(), holder.getNamespace(), statement.getRequest().sql());
    if (marker != null) {
      statement.setPlanMarker(marker);
    }
    return marker;
  }

  /** Follows a run with a marker that has failed, and so may have left an unverified plan. */
  static void discardMarker(LogicalConnection connection) {
    getGuards(connection).discardMarker(connection.getHolder().getNamespace());
  }

  private static CodeGuards getGuards(LogicalConnection connection) {
    return connection.getParticipant().catalog().getCodeGuards();
  }

  /** Follows a run of {@code query}, and returns whether it may have read any table. */
  static boolean hasRunUnknownCode(
      LogicalConnection connection, ValidatedStep query, @Nullable PlanMarker marker)
      throws SQLException {
    SessionHolder holder = connection.getHolder();
    boolean isConfirmed =
        !query.getStatement().isConditionUnconfirmed()
            && (marker == null || getGuards(connection).isCurrent(holder.getNamespace(), marker));
    if (isConfirmed || query.getPlan().computeRedefinitionKeys(holder).isEmpty()) {
      return false;
    }
    RoutineVersions routines = query.getPlan().findUnverifiedRoutines();
    return routines == null || holder.readCatalog(routines::hasFirstOverload);
  }

  /** Follows the only run of {@code query}, and fails unless its reads are known or decided. */
  static void verifyRun(LogicalConnection connection, ValidatedStep query) throws SQLException {
    try {
      if (hasRunUnknownCode(connection, query, null)) {
        QueryWait wait =
            new QueryWait(
                connection.getParticipant(),
                connection.getHolder(),
                connection.getTransaction(),
                query.getWaitLimit().queryTimeoutSeconds(),
                /* isRepeatable= */ false);
        ReadStatus status =
            wait.awaitWithConnection(
                query.getRead(),
                Set.of(ReadKey.EVERY_WRITER),
                /* holdsLocks= */ !connection.getTransaction().isReadOnly());
        if (status != ReadStatus.VALID) {
          throw wait.createFailure(status);
        }
      }
    } catch (SQLException failure) {
      query.getStatement().closeCursor();
      if (!connection.isAutoCommit()) {
        connection.getTransaction().abort(failure);
      }
      throw failure;
    }
  }
}
