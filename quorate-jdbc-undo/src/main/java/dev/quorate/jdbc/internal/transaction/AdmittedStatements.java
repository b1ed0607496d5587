package dev.quorate.jdbc.internal.transaction;

import dev.quorate.jdbc.internal.capture.Planner.PlannedStatement;
import dev.quorate.jdbc.internal.catalog.CallInspector;
import dev.quorate.jdbc.internal.catalog.UsedNames;
import dev.quorate.jdbc.internal.collection.CompactSet;
import dev.quorate.jdbc.internal.sql.SqlErrors;
import java.sql.SQLException;
import java.sql.SQLFeatureNotSupportedException;
import java.util.List;
import java.util.Set;

/**
 * The statements that one local transaction has run in a global transaction, to explain a failure.
 */
public final class AdmittedStatements {
  private static final int MAX_STATEMENT_COUNT = 100;

  private final Set<String> statements = new CompactSet<>();
  private boolean hasRefusedCreation;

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

  /** Notes that a statement that creates a temporary table was refused. */
  public void recordRefusedCreation() {
    hasRefusedCreation = true;
  }

  /** Names the cause of a missing table, because Hibernate ignores the error of its creation. */
  public SQLException translateFailure(SQLException failure) {
    if (!hasRefusedCreation || !"42S02".equals(failure.getSQLState())) {
      return failure;
    }
    SQLException refusal =
        SqlErrors.createRefusal(
            "a temporary table in a global transaction. Hibernate needs one for a bulk update or delete of an entity with several tables; write each entity, or use native SQL");
    refusal.addSuppressed(failure);
    return refusal;
  }
}
