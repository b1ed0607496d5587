package dev.quorate.jdbc.internal.reads;

import dev.quorate.jdbc.internal.dialect.SqlBody;
import dev.quorate.jdbc.internal.dialect.SqlSyntax;
import dev.quorate.jdbc.internal.dialect.StoredCode;
import dev.quorate.jdbc.internal.sql.CommitScanner;
import dev.quorate.jdbc.internal.sql.FunctionCalls.Call;
import dev.quorate.jdbc.internal.sql.SqlEffects;
import java.sql.SQLException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Follows the procedure calls of one statement to a commit. No function or trigger can commit. */
final class CommitAnalysis {
  private final NameResolver resolver;
  private final Set<SqlBody> visitedBodies = new HashSet<>();

  CommitAnalysis(NameResolver resolver) {
    this.resolver = resolver;
  }

  /** Returns why {@code body}, which belongs to {@code owner}, may commit, or null. */
  @Nullable String findCause(SqlBody body, String owner) throws SQLException {
    if (!visitedBodies.add(body)) {
      return null;
    }
    String text = body.text();
    if (text == null) {
      return "the account cannot see the body of " + owner;
    }
    SqlSyntax syntax = resolver.dialect().getSyntax();
    SqlEffects effects = SqlEffects.findStaticEffects(body, syntax);
    if (effects == null) {
      return owner + " has dynamic SQL or SQL that cannot be parsed";
    } else if (CommitScanner.containsCommit(text, syntax)) {
      return owner + " has COMMIT or an implicit commit, such as START TRANSACTION or DDL";
    }
    for (Call call : effects.calls()) {
      String cause =
          effects.procedureNames().contains(call.name())
              ? findCallCause(call, body.schemas())
              : null;
      if (cause != null) {
        return cause;
      }
    }
    return null;
  }

  private @Nullable String findCallCause(Call call, List<String> schemas) throws SQLException {
    String name = resolver.dialect().foldIdentifier(call.name());
    if (resolver.schema().isSafeFunction(name)) {
      return null;
    }
    resolver.schema().invalidateRoutines(name); // A migration may have replaced the procedure.
    List<StoredCode.Function> routines = resolver.resolveRoutines(call, schemas);
    for (StoredCode.Function routine : routines) {
      String cause = findCause(routine.body(), "the procedure " + name);
      if (cause != null) {
        return cause;
      }
    }
    return routines.isEmpty() ? "the procedure " + name + " is missing or not visible" : null;
  }
}
