package dev.quorate.jdbc.internal.proxy;

import dev.quorate.client.TransactionContext;
import dev.quorate.jdbc.internal.capture.Plan;
import dev.quorate.jdbc.internal.capture.Planner.PlannedStatement;
import dev.quorate.jdbc.internal.catalog.CallInspector;
import dev.quorate.jdbc.internal.catalog.UsedNames;
import dev.quorate.jdbc.internal.core.WriteScopes;
import dev.quorate.jdbc.internal.dialect.SqlSyntax;
import dev.quorate.jdbc.internal.reads.ReadPlan;
import dev.quorate.jdbc.internal.session.Session;
import dev.quorate.jdbc.internal.sql.FunctionCalls;
import dev.quorate.jdbc.internal.sql.ParsedStatement.Direct;
import dev.quorate.jdbc.internal.sql.ParsedStatement.Unsupported;
import dev.quorate.jdbc.internal.sql.SessionEffects;
import dev.quorate.jdbc.internal.sql.SqlErrors;
import dev.quorate.jdbc.internal.sql.TransactionControl;
import dev.quorate.jdbc.internal.transaction.Participant;
import dev.quorate.jdbc.internal.transaction.SessionHolder;
import java.sql.SQLException;
import java.sql.SQLFeatureNotSupportedException;
import java.sql.SQLSyntaxErrorException;
import java.util.List;
import java.util.Objects;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Decides whether a statement may run in the calling thread's transaction context. */
final class StatementAdmission {
  /**
   * An admitted statement.
   *
   * @param names null unless the statement could call a function that writes
   * @param control what the connection must do instead of running the statement
   */
  record Admission(
      PlannedStatement planned, @Nullable UsedNames names, @Nullable TransactionControl control) {}

  /** The server's parser knows neither JDBC escapes nor scripts, and SQLite's applies a PRAGMA. */
  private static final Pattern PARSABLE_STATEMENT =
      Pattern.compile("(?i)(?!\\s*PRAGMA)[^{;]*+[;\\s]*");

  private static final Pattern TEMPORARY_TABLE_CREATION =
      Pattern.compile("(?i)\\s*CREATE\\s+TEMPORARY\\s+TABLE\\b");

  private StatementAdmission() {}

  /** Plans {@code sql}, or refuses it and accounts for that in the connection's transaction. */
  static Admission admitStatement(
      LogicalConnection connection, @Nullable TransactionContext context, String sql)
      throws SQLException {
    Participant participant = connection.getParticipant();
    SessionHolder holder = connection.getHolder();
    ReplicaAdmission.checkContext(connection, context);
    if (holder.needsNamespace()) {
      resolveNamespace(connection, context, sql);
    } else if (holder.hasOpenPrediction() && startsBranch(connection, context, sql)) {
      try {
        holder.checkBranchCanBorrow(); // Planning may borrow a connection.
      } catch (SQLException failure) {
        throw connection.recordRefusal(failure);
      }
    }
    try {
      if (context == null) {
        return admitLocalStatement(participant, holder, sql);
      }
      PlannedStatement planned =
          participant.planner().planStatement(holder, holder.getNamespace(), sql);
      if (planned.statement() instanceof Direct direct
          && direct.kind() != Direct.Kind.READ
          && direct.kind() != Direct.Kind.SESSION) {
        if (TEMPORARY_TABLE_CREATION.matcher(sql).lookingAt()) {
          connection.getTransaction().getAdmittedStatements().recordRefusedCreation();
        }
        throw SqlErrors.createRefusal(direct.construct() + " in a global transaction");
      } else if (planned.findTableRefusal() != null) {
        // The reason for the refusal, such as a trigger, may have been removed.
        participant.catalog().invalidateSchema();
        planned = participant.planner().planStatement(holder, holder.getNamespace(), sql);
        String construct = planned.findTableRefusal();
        if (construct != null) {
          throw SqlErrors.createRefusal(construct);
        }
      }
      checkChangeCounts(connection, planned);
      connection.getTransaction().getAdmittedStatements().addStatement(sql);
      CallInspector inspector = participant.catalog().getSchema().getCallInspector();
      return new Admission(
          admitStoredCode(participant, holder, context, planned, sql),
          inspector.findUsedNames(
              holder.getNamespace(), sql, planned.calls(), planned.findWrittenTable()),
          null);
    } catch (SQLException refusal) {
      if (holder.hasOpenPrediction() && isRefusal(refusal)) {
        resolveNamespace(connection, context, sql); // Another namespace may permit the statement.
      }
      throw connection.recordRefusal(preferParseError(holder, sql, refusal));
    }
  }

  /** SQLite also counts the undo record with which the previous local transaction has committed. */
  private static void checkChangeCounts(LogicalConnection connection, PlannedStatement planned)
      throws SQLException {
    if (connection.getParticipant().sessions().getDialect().getSingleWriter().isEmpty()
        || !connection.getTransaction().isReadOnly()) {
      return;
    }
    for (FunctionCalls.Call call : planned.calls().calls()) {
      String name = call.name().text();
      if (name.equalsIgnoreCase("changes") || name.equalsIgnoreCase("total_changes")) {
        throw SqlErrors.createRefusal(
            name
                + "() in a global transaction, unless a write of the same local transaction precedes it; use the update count");
      }
    }
  }

  /** A query that gets no connection does not fail its global transaction. */
  static void resolveNamespace(
      LogicalConnection connection, @Nullable TransactionContext context, String sql)
      throws SQLException {
    boolean startsBranch = startsBranch(connection, context, sql);
    try {
      connection.getHolder().confirmPrediction(startsBranch);
      connection.getHolder().resolveNamespace(startsBranch);
    } catch (SQLException failure) {
      throw startsBranch ? connection.recordRefusal(failure) : failure;
    }
  }

  private static boolean startsBranch(
      LogicalConnection connection, @Nullable TransactionContext context, String sql) {
    return context != null && connection.getParticipant().planner().mayLockRows(sql);
  }

  private static PlannedStatement admitStoredCode(
      Participant participant,
      SessionHolder holder,
      @Nullable TransactionContext context,
      PlannedStatement planned,
      String sql)
      throws SQLException {
    FunctionCalls calls = planned.calls();
    boolean mayRunStoredCode =
        planned.statement() instanceof Direct direct
            ? direct.kind() != Direct.Kind.ADMINISTRATION
                && !(calls.calls().isEmpty() && calls.relations().isEmpty())
            : !(planned.statement() instanceof Unsupported
                && TransactionControl.mayCommit(
                    sql, participant.sessions().getDialect().getSyntax()));
    if (!mayRunStoredCode) {
      return planned;
    }
    ReadPlan reads = participant.readAnalyzer().planReads(holder, holder.getNamespace(), sql);
    if (reads.callsWritingRoutine()
        && !(planned.plan() instanceof Plan.Uncaptured)
        && context == null) {
      WriteScopes.checkLocalWrite(
          participant.isStrict(), () -> "a call of a routine that may write");
    }
    // A global transaction refuses a writing routine anyway, with a better remedy.
    if (context == null || !reads.callsWritingRoutine()) {
      checkCounterWrites(participant, reads);
    }
    SessionEffects effects = reads.getSessionEffects();
    return effects.equals(SessionEffects.NONE)
        ? planned
        : new PlannedStatement(
            planned.statement(),
            calls.addEffects(effects),
            planned.namespace(),
            planned.schema(),
            planned.plan(),
            planned.writeRefusal());
  }

  static void checkCounterWrites(Participant participant, ReadPlan plan) throws SQLException {
    String refusal = plan.findCounterRefusal();
    if (refusal != null) {
      participant.catalog().invalidateSchema(); // A CHECK may be new.
      throw SqlErrors.createRefusal(refusal);
    }
  }

  private static FunctionCalls findCalls(String sql, SqlSyntax syntax) throws SQLException {
    try {
      return FunctionCalls.findCalls(sql, syntax);
    } catch (SQLFeatureNotSupportedException unreadable) {
      return new FunctionCalls(
          List.of(),
          List.of(),
          false,
          SessionEffects.createEffects(SessionEffects.Kind.CALLS_UNKNOWN_CODE));
    }
  }

  private static boolean isRefusal(SQLException failure) {
    return failure instanceof SQLFeatureNotSupportedException
        || failure instanceof SQLSyntaxErrorException;
  }

  /** Frameworks recognize a mistyped statement by the database's own error codes. */
  private static SQLException preferParseError(
      SessionHolder holder, String sql, SQLException refusal) {
    if (!isRefusal(refusal)
        || String.valueOf(refusal.getMessage()).contains("a call of the function")
        || !PARSABLE_STATEMENT.matcher(sql).matches()) {
      return refusal;
    }
    try {
      Session session = holder.getSession();
      return Objects.requireNonNullElse(
          session.getDialect().findParseError(session.getConnection(), sql), refusal);
    } catch (SQLException failure) {
      return failure;
    }
  }

  /** A statement that cannot be captured runs as written. */
  private static Admission admitLocalStatement(
      Participant participant, SessionHolder holder, String sql) throws SQLException {
    PlannedStatement planned;
    TransactionControl control = null;
    try {
      // A refusal must not discard the cached definitions here: it recurs with every execution.
      planned =
          participant
              .planner()
              .planStatement(holder, participant.catalog().getSchema(), holder.getNamespace(), sql);
    } catch (SQLFeatureNotSupportedException refusal) {
      control =
          TransactionControl.parseControl(sql, participant.sessions().getDialect().getSyntax());
      if (control != null && control.kind() == TransactionControl.Kind.OTHER) {
        throw refusal;
      }
      String construct = String.valueOf(refusal.getMessage());
      planned =
          new PlannedStatement(
              new Unsupported(construct, List.of()),
              findCalls(sql, participant.sessions().getDialect().getSyntax()),
              holder.getNamespace(),
              participant.catalog().getSchema(),
              new Plan.Uncaptured(construct, false),
              null);
    }
    if (control == null) {
      ReplicaAdmission.checkPlan(participant.queryValidator().getRouting(), planned.plan());
      checkLocalStatement(planned.plan(), participant.isStrict());
    }
    return new Admission(
        control == null ? admitStoredCode(participant, holder, null, planned, sql) : planned,
        null,
        control);
  }

  /** Returns whether {@code sql} is a write that {@link #admitLocalStatement} permits anywhere. */
  static boolean writesOnlyExcludedTables(LogicalConnection connection, String sql)
      throws SQLException {
    Participant participant = connection.getParticipant();
    SessionHolder holder = connection.getHolder();
    if (holder.needsNamespace()) {
      resolveNamespace(connection, null, sql);
    }
    String namespace = holder.getNamespace();
    try {
      Plan plan =
          participant
              .planner()
              .planStatement(holder, participant.catalog().getSchema(), namespace, sql)
              .plan();
      return plan instanceof Plan.Write write
          ? hasOnlyLocalTables(write)
              && !participant.readAnalyzer().planReads(holder, namespace, sql).callsWritingRoutine()
          : plan instanceof Plan.Uncaptured uncaptured && uncaptured.isExcluded();
    } catch (SQLFeatureNotSupportedException refusal) {
      return false;
    }
  }

  /** An exclusion needs no scope even before all instances agree on it, as in a rolling upgrade. */
  private static boolean hasOnlyLocalTables(Plan.Write write) {
    return write.listTables().stream()
        .allMatch(table -> table.getPolicy().agreement().isLocalOnly(table.getName()));
  }

  private static void checkLocalStatement(Plan plan, boolean isStrict) throws SQLException {
    if (plan instanceof Plan.Write write && !hasOnlyLocalTables(write)) {
      WriteScopes.checkLocalWrite(isStrict, () -> "table " + write.getTable());
    } else if (plan instanceof Plan.Uncaptured uncaptured && !uncaptured.isExcluded()) {
      WriteScopes.checkLocalWrite(
          isStrict, () -> "not possible in a global transaction: " + uncaptured.construct());
    }
  }
}
