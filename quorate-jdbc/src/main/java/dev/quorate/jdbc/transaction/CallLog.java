package dev.quorate.jdbc.transaction;

import dev.quorate.jdbc.catalog.CallInspector;
import dev.quorate.jdbc.catalog.UnverifiedCalls;
import dev.quorate.jdbc.sql.FunctionCalls.RelationName;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The functions that one local transaction has called and the relations that it has read, by
 * namespace. It outlives a replay. See journal/definition-changes.md.
 */
public final class CallLog {
  private final Map<String, UnverifiedCalls> callsByNamespace = new HashMap<>();

  public void recordCalls(String namespace, UnverifiedCalls calls) {
    callsByNamespace
        .computeIfAbsent(namespace, absent -> UnverifiedCalls.createEmpty())
        .addAll(calls);
  }

  /**
   * Follows a captured write. The earlier reads of {@code table} have locked it since, so the
   * verification of its definition covers them.
   */
  public void recordWrite(String namespace, @Nullable RelationName table) {
    UnverifiedCalls calls = callsByNamespace.get(namespace);
    if (calls != null) {
      calls.relations().remove(table);
    }
  }

  /** See {@link CallInspector#verifyCalls}. */
  void verifyCalls(Participant participant, SessionHolder holder) throws SQLException {
    for (Map.Entry<String, UnverifiedCalls> entry : callsByNamespace.entrySet()) {
      String namespace = entry.getKey();
      Connection connection =
          namespace.equals(holder.getNamespace()) ? holder.getSession().getConnection() : null;
      participant
          .catalog()
          .getSchema()
          .getCallInspector()
          .verifyCalls(holder, connection, namespace, entry.getValue());
    }
  }
}
