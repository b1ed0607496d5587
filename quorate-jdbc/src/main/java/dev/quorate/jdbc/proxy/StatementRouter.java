package dev.quorate.jdbc.proxy;

import dev.quorate.client.TransactionContext;
import dev.quorate.jdbc.capture.KeyRequest;
import dev.quorate.jdbc.capture.LockingReadPlan;
import dev.quorate.jdbc.capture.Plan;
import dev.quorate.jdbc.capture.Planner.PlannedStatement;
import dev.quorate.jdbc.capture.WriteResult;
import dev.quorate.jdbc.catalog.UsedNames;
import dev.quorate.jdbc.proxy.StatementAdmission.Admission;
import dev.quorate.jdbc.reads.ReadPlan;
import dev.quorate.jdbc.session.BufferedRows;
import dev.quorate.jdbc.sql.ParsedStatement.Direct;
import dev.quorate.jdbc.sql.ParsedStatement.Insert;
import dev.quorate.jdbc.sql.SessionUse;
import dev.quorate.jdbc.transaction.CallCheckingStep;
import dev.quorate.jdbc.transaction.LocalTransaction;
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
    for (int index = 0; index < statements.size(); index++) {
      applyOwnCredits(statements.get(index), commands.get(index));
    }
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
    if (first.calls().takesTransactionLock()) {
      connection.getTransaction().getReads().recordAdvisoryLock();
    }
    Execution execution =
        areAllCaptured
            ? executeWrites(commands, usedNames, isBatch)
            : executeDirectly(first, commands, usedNames, isBatch);
    for (PlannedStatement planned : statements) {
      boolean advancesSequence =
          planned.plan() instanceof Plan.Unmodified && planned.calls().advancesSequence();
      holder.recordStatementUse(
          planned.calls().sessionUse(),
          planned.statement() instanceof Insert || advancesSequence,
          advancesSequence || execution.generatedKeys != null || execution.returnedRows != null);
    }
    return execution;
  }

  /** The plan of a write applies the credits of its own rows. */
  private void applyOwnCredits(PlannedStatement planned, Command command) throws SQLException {
    TransactionContext context = TransactionContext.getCurrent();
    if (context != null && connection.getParticipant().catalog().hasReservableColumns()) {
      ReadPlan reads = planReads(command);
      if (reads.readsBeyondTarget() || !(planned.plan() instanceof Plan.Write)) {
        connection.applyOwnCredits(context, reads);
      }
    }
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
            connection.getParticipant(),
            connection.getHolder(),
            connection.getTransaction().getReads(),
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
      PlannedStatement planned, List<Command> commands, List<UsedNames> usedNames, boolean isBatch)
      throws SQLException {
    DirectStep step;
    try {
      step =
          planned.plan() instanceof LockingReadPlan lockingRead
              ? runLockingRead(lockingRead, commands.get(0), usedNames)
              : runWithoutLocks(planned, commands, usedNames, isBatch);
    } catch (SQLException failure) {
      connection.getParticipant().sessions().recordFailure(failure);
      throw failure;
    }
    List<Long> updateCounts = new ArrayList<>(commands.size());
    for (long updateCount : step.getUpdateCounts()) {
      updateCounts.add(updateCount);
    }
    return new Execution(updateCounts, null, step.getGeneratedKeys(), step);
  }

  private DirectStep runLockingRead(
      LockingReadPlan plan, Command command, List<UsedNames> usedNames) throws SQLException {
    DirectStep step = createDirectStep(List.of(command), false, Access.LOCK, true);
    runStep(
        new LockingReadStep(
            connection.getParticipant().planner(),
            connection.getHolder().getNamespace(),
            command,
            plan.getStatement().waitPolicy(),
            new ValidatedStep(connection, step, planReads(command), false)),
        usedNames);
    return step;
  }

  private DirectStep runWithoutLocks(
      PlannedStatement planned, List<Command> commands, List<UsedNames> usedNames, boolean isBatch)
      throws SQLException {
    Direct.Kind kind =
        planned.plan() instanceof Plan.Unmodified unmodified ? unmodified.statement().kind() : null;
    if (kind == Direct.Kind.SESSION || kind == Direct.Kind.ADMINISTRATION) {
      return runCommand(kind, commands, usedNames, isBatch);
    }
    ReadPlan readPlan = planReads(commands.get(0));
    boolean isWrite = kind == null || readPlan.hasUncapturedWrites();
    boolean needsValidation =
        readPlan.hasUncapturedWrites()
            || (!readPlan.isEmpty() && (isWrite || TransactionContext.getCurrent() != null));
    boolean needsTransaction =
        needsValidation || !usedNames.isEmpty() || !connection.isAutoCommit();
    DirectStep step =
        createDirectStep(commands, isBatch, isWrite ? Access.WRITE : Access.READ, needsTransaction);
    if (!needsTransaction) {
      step.runStatement();
      return step;
    }
    if (!isWrite && !readPlan.isEmpty() && connection.getHolder().mayReadUncommitted()) {
      try {
        connection.getTransaction().recordUncommittedRead();
      } catch (SQLException refusal) {
        throw connection.recordRefusal(refusal);
      }
    }
    // No isolation level makes the time or a sequence's next value repeatable.
    boolean mayChangeOnceClosed =
        !isWrite
            && ((readPlan.isEmpty() && planned.calls().relations().isEmpty())
                || (connection.getTransaction().isReadOnly() && connection.isReadCommitted()));
    runStep(new ValidatedStep(connection, step, readPlan, mayChangeOnceClosed), usedNames);
    return step;
  }

  private DirectStep runCommand(
      Direct.Kind kind, List<Command> commands, List<UsedNames> usedNames, boolean isBatch)
      throws SQLException {
    boolean isAdministration = kind == Direct.Kind.ADMINISTRATION;
    boolean needsTransaction = !usedNames.isEmpty() || !connection.isAutoCommit();
    DirectStep step =
        createDirectStep(
            commands, isBatch, isAdministration ? Access.WRITE : Access.READ, needsTransaction);
    if (!needsTransaction) {
      step.runStatement();
    } else {
      if (isAdministration) {
        connection.getTransaction().recordSchemaChange();
      }
      runStep(step, usedNames);
    }
    if (isAdministration) {
      connection.getParticipant().catalog().invalidateSchema();
    }
    // DDL can create a temporary table.
    connection.getHolder().recordSessionStatement(commands.get(0).sql());
    return step;
  }

  private ReadPlan planReads(Command command) throws SQLException {
    SessionHolder holder = connection.getHolder();
    return connection
        .getParticipant()
        .readAnalyzer()
        .planReads(holder, holder.getNamespace(), command.sql());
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
      List<Command> commands, boolean isBatch, Access access, boolean needsTransaction) {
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
        new RecordedResultSet(statement, transaction));
  }
}
