package dev.quorate.jdbc.proxy;

import dev.quorate.client.TransactionContext;
import dev.quorate.jdbc.capture.Plan;
import dev.quorate.jdbc.capture.Planner.PlannedStatement;
import dev.quorate.jdbc.sql.ParsedStatement.Direct;
import dev.quorate.jdbc.sql.ParsedStatement.Insert;
import dev.quorate.jdbc.sql.SqlErrors;
import dev.quorate.jdbc.transaction.Participant;
import dev.quorate.jdbc.transaction.SessionHolder;
import java.sql.SQLException;
import org.jspecify.annotations.Nullable;

/** Decides whether a statement may run in the calling thread's transaction context. */
final class StatementAdmission {
  private StatementAdmission() {}

  /** Plans {@code sql}, or refuses it and accounts for that in the connection's transaction. */
  static PlannedStatement admitStatement(LogicalConnection connection, String sql)
      throws SQLException {
    Participant participant = connection.getParticipant();
    SessionHolder holder = connection.getHolder();
    try {
      PlannedStatement planned =
          participant.planner().planStatement(holder, holder.getNamespace(), sql);
      if (TransactionContext.getCurrent() == null) {
        checkLocalStatement(planned.plan(), participant.isStrict());
      } else if (findRefusedConstruct(planned, participant, holder) != null) {
        // The reason for the refusal, such as a trigger, may have been removed.
        participant.catalog().invalidateSchema();
        planned = participant.planner().planStatement(holder, holder.getNamespace(), sql);
        String construct = findRefusedConstruct(planned, participant, holder);
        if (construct != null) {
          throw SqlErrors.createRefusal(construct);
        }
      }
      return planned;
    } catch (SQLException refusal) {
      throw connection.recordRefusal(refusal);
    }
  }

  private static void checkLocalStatement(Plan plan, boolean isStrict) throws SQLException {
    if (isStrict
        && (plan instanceof Plan.Write
            || (plan instanceof Plan.Uncaptured uncaptured && !uncaptured.isExcluded()))) {
      throw SqlErrors.createRefusal("a write outside a global transaction, in strict mode");
    }
  }

  /** Returns what a global transaction could not undo, or null. */
  private static @Nullable String findRefusedConstruct(
      PlannedStatement planned, Participant participant, SessionHolder holder) throws SQLException {
    if (planned.plan() instanceof Plan.Uncaptured uncaptured) {
      return uncaptured.construct();
    } else if (planned.statement() instanceof Direct direct
        && direct.kind() != Direct.Kind.READ
        && direct.kind() != Direct.Kind.SESSION) {
      return direct.construct() + " in a global transaction";
    }
    String insertedTable =
        planned.statement() instanceof Insert insert ? insert.table().name().text() : null;
    return participant
        .catalog()
        .getSchema()
        .getWritingFunctions(holder)
        .findCall(planned.calls(), insertedTable);
  }
}
