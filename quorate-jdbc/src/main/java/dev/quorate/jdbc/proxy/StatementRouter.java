package dev.quorate.jdbc.proxy;

import dev.quorate.jdbc.capture.KeyRequest;
import dev.quorate.jdbc.capture.LockingReadPlan;
import dev.quorate.jdbc.capture.Plan;
import dev.quorate.jdbc.capture.Planner.PlannedStatement;
import dev.quorate.jdbc.capture.WriteResult;
import dev.quorate.jdbc.catalog.UsedNames;
import dev.quorate.jdbc.proxy.StatementAdmission.Admission;
import dev.quorate.jdbc.session.BufferedRows;
import dev.quorate.jdbc.session.Parameters;
import dev.quorate.jdbc.session.Parameters.Argument;
import dev.quorate.jdbc.sql.ParsedStatement.Direct;
import dev.quorate.jdbc.sql.ParsedStatement.Insert;
import dev.quorate.jdbc.sql.SessionUse;
import dev.quorate.jdbc.sql.SqlFragment;
import dev.quorate.jdbc.transaction.CallCheckingStep;
import dev.quorate.jdbc.transaction.LocalTransaction;
import dev.quorate.jdbc.transaction.Participant;
import dev.quorate.jdbc.transaction.SessionHolder;
import dev.quorate.jdbc.transaction.Step;
import dev.quorate.jdbc.transaction.Step.Access;
import dev.quorate.jdbc.transaction.WriteStep;
import dev.quorate.jdbc.transaction.WriteStep.Command;
import java.sql.BatchUpdateException;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Decides how one call of {@code execute} or {@code executeBatch} runs, or refuses it. */
record StatementRouter(
    LogicalConnection connection,
    Statement statement,
    boolean isPrepared,
    StatementOptions options,
    KeyRequest keyRequest) {

  /**
   * What a call produced.
   *
   * @param updateCounts one per command; -1 for a result set
   * @param directStep the owner of the driver's statement and result set, if they are exposed
   */
  record Execution(
      List<Long> updateCounts,
      @Nullable BufferedRows returnedRows,
      @Nullable BufferedRows generatedKeys,
      @Nullable DirectStep directStep) {}

  Execution executeCommands(List<Command> commands, boolean isBatch) throws SQLException {
    List<PlannedStatement> statements = new ArrayList<>(1);
    List<UsedNames> usedNames = new ArrayList<>(0);
    boolean areAllCaptured = true;
    for (Command command : isPrepared ? commands.subList(0, 1) : commands) {
      Admission admission = StatementAdmission.admitStatement(connection, command.sql());
      PlannedStatement planned = admission.planned();
      UsedNames names = admission.names();
      if (names != null) {
        usedNames.add(names);
      }
      statements.add(planned);
      // Each statement of a batch that uses the session must see the effect of the one before it.
      areAllCaptured &=
          planned.plan() instanceof Plan.Write
              && (planned.calls().sessionUse() == SessionUse.NONE
                  || isPrepared
                  || commands.size() == 1);
    }
    if (!areAllCaptured && statements.size() > 1) {
      return executeSeparately(commands);
    }
    SessionHolder holder = connection.getHolder();
    PlannedStatement first = statements.get(0);
    try {
      holder.prepareStatementUse(first.calls().sessionUse());
    } catch (SQLException failure) {
      throw connection.recordRefusal(failure);
    }
    if (holder.readsUnrepeatableKey()) {
      connection
          .getTransaction()
          .getLog()
          .discardSteps("it reads the session's last generated key");
    }
    Execution execution =
        areAllCaptured
            ? executeWrites(commands, usedNames, isBatch)
            : executeDirectly(first.plan(), commands, usedNames, isBatch);
    for (PlannedStatement planned : statements) {
      holder.recordStatementUse(
          planned.calls().sessionUse(),
          planned.statement() instanceof Insert,
          execution.generatedKeys != null || execution.returnedRows != null);
    }
    return execution;
  }

  private Execution executeSeparately(List<Command> commands) throws SQLException {
    List<Long> updateCounts = new ArrayList<>();
    for (Command command : commands) {
      try {
        Execution part = executeCommands(List.of(command), true);
        updateCounts.addAll(part.updateCounts);
        if (part.directStep != null) {
          part.directStep.closeCursor();
        }
      } catch (SQLException failure) {
        throw createBatchFailure(failure, updateCounts);
      }
    }
    return new Execution(updateCounts, null, null, null);
  }

  /** {@code updateCounts} are those of the entries that stay applied. */
  static SQLException createBatchFailure(SQLException failure, List<Long> updateCounts) {
    if (failure instanceof BatchUpdateException) {
      return failure;
    }
    SQLException batchFailure =
        new BatchUpdateException(
            failure.getMessage(),
            failure.getSQLState(),
            failure.getErrorCode(),
            updateCounts.stream().mapToLong(Long::longValue).toArray(),
            failure);
    batchFailure.setNextException(failure);
    return batchFailure;
  }

  private Execution executeWrites(
      List<Command> commands, List<UsedNames> usedNames, boolean isBatch) throws SQLException {
    WriteStep step =
        new WriteStep(
            connection.getParticipant().planner(),
            connection.getHolder().getNamespace(),
            commands,
            keyRequest,
            options.getQueryTimeoutSeconds());
    if (connection.isAutoCommit() && usedNames.isEmpty()) {
      step.markAutoCommit();
    }
    runStep(step, usedNames);
    if (isBatch && !connection.isAutoCommit()) {
      connection.getTransaction().getLog().countEntries(commands.size());
    }
    List<Long> updateCounts = new ArrayList<>(commands.size());
    step.getResults().forEach(result -> updateCounts.add(result.updateCount()));
    BufferedRows rows = WriteResult.combineResults(step.getResults()).rows();
    return keyRequest.isRequested()
        ? new Execution(updateCounts, null, rows, null)
        : new Execution(updateCounts, isBatch ? null : rows, null, null);
  }

  private Execution executeDirectly(
      Plan plan, List<Command> commands, List<UsedNames> usedNames, boolean isBatch)
      throws SQLException {
    Command first = commands.get(0);
    DirectStep step;
    if (plan instanceof LockingReadPlan lockingRead) {
      SqlFragment replacement = lockingRead.getReplacementQuery().orElse(null);
      Command query = replacement == null ? first : bindFragment(replacement, first.parameters());
      step = createDirectStep(List.of(query), false, Access.LOCK, false, true);
      runStep(
          new LockingReadStep(
              connection.getParticipant().planner(),
              connection.getHolder().getNamespace(),
              first.sql(),
              first.parameters(),
              step),
          usedNames);
    } else {
      Direct.Kind kind =
          plan instanceof Plan.Unmodified unmodified ? unmodified.statement().kind() : null;
      boolean isWrite = kind == null || kind == Direct.Kind.ADMINISTRATION;
      boolean needsTransaction = !usedNames.isEmpty() || !connection.isAutoCommit();
      step =
          createDirectStep(
              commands,
              isBatch,
              isWrite ? Access.WRITE : Access.READ,
              kind == Direct.Kind.READ,
              needsTransaction);
      runWithoutLocks(step, usedNames, kind, needsTransaction);
    }
    List<Long> updateCounts = new ArrayList<>(commands.size());
    for (long updateCount : step.getUpdateCounts()) {
      updateCounts.add(updateCount);
    }
    return new Execution(updateCounts, null, step.getGeneratedKeys(), step);
  }

  private void runWithoutLocks(
      DirectStep step,
      List<UsedNames> usedNames,
      Direct.@Nullable Kind kind,
      boolean needsTransaction)
      throws SQLException {
    Participant participant = connection.getParticipant();
    try {
      if (!needsTransaction) {
        step.runStatement();
      } else {
        if (kind == Direct.Kind.ADMINISTRATION) {
          connection.getTransaction().recordSchemaChange();
        }
        runStep(step, usedNames);
      }
    } catch (SQLException failure) {
      participant.sessions().recordFailure(failure);
      throw failure;
    }
    if (kind == Direct.Kind.ADMINISTRATION) {
      participant.catalog().invalidateSchema();
    }
    // DDL can create a temporary table.
    if (kind == Direct.Kind.SESSION || kind == Direct.Kind.ADMINISTRATION) {
      connection.getHolder().markSessionModified();
    }
  }

  private void runStep(Step step, List<UsedNames> usedNames) throws SQLException {
    connection.runStep(
        usedNames.isEmpty()
            ? step
            : new CallCheckingStep(
                connection.getTransaction(),
                connection.getHolder(),
                step,
                usedNames,
                options.getQueryTimeoutSeconds()));
  }

  private DirectStep createDirectStep(
      List<Command> commands,
      boolean isBatch,
      Access access,
      boolean isPlainRead,
      boolean needsTransaction) {
    SessionHolder holder = connection.getHolder();
    LocalTransaction transaction = connection.getTransaction();
    if (!needsTransaction) {
      // The statement is its own transaction, which the driver commits.
      transaction = new LocalTransaction(connection.getParticipant(), holder);
      transaction.getLog().discardSteps("it has ended");
    }
    return new DirectStep(
        holder,
        new DirectStep.Request(
            commands.get(0).sql(),
            isPrepared ? commands.stream().map(Command::parameters).toList() : List.of(),
            isBatch,
            needsTransaction && connection.isAutoCommit(),
            options,
            keyRequest),
        access,
        transaction.getLog(),
        new RecordedResultSet(statement, transaction),
        isPlainRead && transaction.isReadOnly() && connection.isReadCommitted());
  }

  private static Command bindFragment(SqlFragment fragment, Parameters parameters)
      throws SQLException {
    List<@Nullable Argument> arguments = new ArrayList<>();
    for (int parameterIndex : fragment.parameterIndexes()) {
      arguments.add(parameters.getArgument(parameterIndex));
    }
    return new Command(fragment.text(), new Parameters(arguments));
  }
}
