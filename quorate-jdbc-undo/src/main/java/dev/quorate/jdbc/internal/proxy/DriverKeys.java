package dev.quorate.jdbc.internal.proxy;

import dev.quorate.jdbc.internal.capture.Plan;
import dev.quorate.jdbc.internal.capture.Planner.PlannedStatement;
import dev.quorate.jdbc.internal.capture.WriteResult;
import dev.quorate.jdbc.internal.dialect.Column;
import dev.quorate.jdbc.internal.dialect.Dialect;
import dev.quorate.jdbc.internal.session.BufferedRows;
import dev.quorate.jdbc.internal.sql.ParsedStatement.ConflictAction;
import dev.quorate.jdbc.internal.sql.ParsedStatement.Insert;
import dev.quorate.jdbc.internal.sql.ParsedStatement.Modification;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Selects the generated keys of captured writes. Those of a driver depend on the method that the
 * application has called, and the capture may have called another.
 *
 * @param statements one per result, or a single one for all
 */
record DriverKeys(StatementRouter router, Dialect dialect, List<PlannedStatement> statements) {
  /** Returns whether the rows of the results are generated keys rather than a result set. */
  boolean areRowsKeys() {
    return router.keyRequest().isRequested()
        && (dialect.returnsAllColumnsAsGeneratedKeys() || !hasReturning(statements.get(0)));
  }

  @Nullable BufferedRows selectKeys(List<WriteResult> results, boolean isBatch) {
    boolean isSqlite = dialect.getSingleWriter().isPresent();
    boolean needsNoRequest =
        isBatch ? dialect.hasDiagnosticsArea() && !router.isPrepared() : isSqlite;
    if (!areRowsKeys() && !needsNoRequest) {
      return null;
    }
    List<BufferedRows> parts = new ArrayList<>(results.size());
    for (int index = 0; index < results.size(); index++) {
      PlannedStatement planned = statements.get(statements.size() == 1 ? 0 : index);
      WriteResult result = results.get(index);
      BufferedRows keys = areRowsKeys() ? result.rows() : findCounterKeys(planned, result);
      if (keys != null) {
        parts.add(hasSingleKey(planned) ? keys.selectRows(0, 1) : keys);
      } else if (!areRowsKeys()) {
        return null; // The remaining keys would have the indexes of other entries.
      }
    }
    if (parts.isEmpty()) {
      return null;
    }
    BufferedRows keys = BufferedRows.concatenate(parts);
    return isSqlite && !isBatch ? keys.selectRows(Math.max(0, keys.rows().size() - 1), 1) : keys;
  }

  /**
   * Connector/J derives one key per affected row, and an updated row counts twice. It limits an
   * upsert to one key, except in {@code PreparedStatement.executeUpdate}.
   */
  private boolean hasSingleKey(PlannedStatement planned) {
    return dialect.hasDiagnosticsArea()
        && planned.statement() instanceof Insert insert
        && insert.conflictAction() == ConflictAction.UPDATE
        && !(router.isPrepared() && router.methodName().endsWith("Update"));
  }

  /** Returns the keys that a replay repeats, or null if the write may have others. */
  private @Nullable BufferedRows findCounterKeys(PlannedStatement planned, WriteResult result) {
    if (planned.statement() instanceof Insert && planned.plan() instanceof Plan.Write write) {
      int columnIndex = write.getTable().findColumnWith(Column.Trait.AUTO_INCREMENT);
      if (columnIndex >= 0 && result.updateCount() != 0) {
        return result.counterValues().isEmpty()
            ? null
            : BufferedRows.createKeys(
                dialect.getGeneratedKeyLabel(write.getTable().getColumn(columnIndex)),
                result.counterValues());
      }
    }
    return BufferedRows.EMPTY;
  }

  private static boolean hasReturning(PlannedStatement planned) {
    return (planned.statement() instanceof Insert insert && !insert.returningList().isEmpty())
        || (planned.statement() instanceof Modification write && !write.returningList().isEmpty());
  }
}
