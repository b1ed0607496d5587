package dev.quorate.jdbc.internal.transaction;

import dev.quorate.jdbc.internal.capture.Planner.PlannedStatement;
import dev.quorate.jdbc.internal.catalog.CallInspector;
import dev.quorate.jdbc.internal.catalog.UsedNames;
import dev.quorate.jdbc.internal.sql.SqlErrors;
import java.sql.SQLException;
import java.sql.SQLFeatureNotSupportedException;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * The statements that one local transaction has run in a global transaction, to explain a failure.
 */
public final class AdmittedStatements {
  private static final int MAX_STATEMENT_COUNT = 100;

  private final Set<String> statements = new LinkedHashSet<>();

  public void addStatement(String sql) {
    if (statements.size() < MAX_STATEMENT_COUNT) {
      statements.add(sql);
    }
  }

  /**
   * Follows the rollback. Returns the refusal that current definitions give, or else {@code
   * failure}.
   */
  SQLException explainUncapturedWrite(
      Participant participant, SessionHolder holder, SQLException failure) {
    String namespace = holder.getNamespace();
    try {
      for (String sql : statements) {
        PlannedStatement planned = participant.planner().planStatement(holder, namespace, sql);
        String construct = planned.findTableRefusal();
        if (construct != null) {
          return SqlErrors.createRefusal(construct);
        }
        CallInspector inspector = participant.catalog().getSchema().getCallInspector();
        UsedNames names =
            inspector.findUsedNames(namespace, sql, planned.calls(), planned.findWrittenTable());
        if (names != null) {
          inspector.checkCalls(holder.getSession(), holder, List.of(names));
        }
      }
    } catch (SQLFeatureNotSupportedException refusal) {
      return refusal;
    } catch (SQLException lookupFailure) {
      failure.addSuppressed(lookupFailure);
    }
    return failure;
  }
}
