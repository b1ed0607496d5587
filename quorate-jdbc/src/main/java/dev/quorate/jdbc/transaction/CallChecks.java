package dev.quorate.jdbc.transaction;

import dev.quorate.jdbc.capture.Capture;
import dev.quorate.jdbc.catalog.UsedNames;
import dev.quorate.jdbc.session.Session;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** What {@link CallCheckingStep} leaves to the commit of its local transaction. */
final class CallChecks {
  private final List<Capture.Action> commitChecks = new ArrayList<>(0);
  private final Set<UsedNames> usedNames = new HashSet<>();

  /** Makes the commit depend on {@code check}, even after a replay. */
  void addCommitCheck(Capture.Action check) {
    commitChecks.add(check);
  }

  /** Makes the commit fail if DDL has meanwhile given one of the statements an implicit call. */
  void recordUsedNames(List<UsedNames> statements) {
    usedNames.addAll(statements);
  }

  void runChecks(Participant participant, SessionHolder holder) throws SQLException {
    Session session = holder.getSession();
    if (!session.getDefinitionLocks().getUnverifiedNames().isEmpty()) {
      participant
          .catalog()
          .getSchema()
          .getCallInspector()
          .verifyReadNames(session, holder, holder.getNamespace());
    }
    if (!usedNames.isEmpty()) {
      participant.catalog().getSchema().getCallInspector().checkImplicitCalls(usedNames);
    }
    for (int index = 0; index < commitChecks.size(); index++) {
      commitChecks.get(index).runAction();
    }
  }
}
