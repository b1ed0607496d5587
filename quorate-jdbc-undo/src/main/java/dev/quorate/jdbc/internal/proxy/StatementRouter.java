package dev.quorate.jdbc.internal.proxy;

import dev.quorate.client.TransactionContext;
import dev.quorate.jdbc.internal.capture.Debit;
import dev.quorate.jdbc.internal.capture.KeyRequest;
import dev.quorate.jdbc.internal.capture.LockingReadPlan;
import dev.quorate.jdbc.internal.capture.Plan;
import dev.quorate.jdbc.internal.capture.Planner.PlannedStatement;
import dev.quorate.jdbc.internal.capture.WriteResult;
import dev.quorate.jdbc.internal.catalog.UsedNames;
import dev.quorate.jdbc.internal.proxy.StatementAdmission.Admission;
import dev.quorate.jdbc.internal.reads.ReadPlan;
import dev.quorate.jdbc.internal.session.BufferedRows;
import dev.quorate.jdbc.internal.session.NewCodeException;
import dev.quorate.jdbc.internal.session.Parameters;
import dev.quorate.jdbc.internal.session.ReplanException;
import dev.quorate.jdbc.internal.sql.ParsedStatement.Direct;
import dev.quorate.jdbc.internal.sql.SessionEffects;
import dev.quorate.jdbc.internal.sql.SessionUse;
import dev.quorate.jdbc.internal.sql.TransactionControl;
import dev.quorate.jdbc.internal.transaction.CallCheckingStep;
import dev.quorate.jdbc.internal.transaction.HotDebit;
import dev.quorate.jdbc.internal.transaction.HotRows;
import dev.quorate.jdbc.internal.transaction.Participant;
import dev.quorate.jdbc.internal.transaction.ReceivedColumns;
import dev.quorate.jdbc.internal.transaction.SessionHolder;
import dev.quorate.jdbc.internal.transaction.Step;
import dev.quorate.jdbc.internal.transaction.WriteStep;
import dev.quorate.jdbc.internal.transaction.WriteStep.Command;
import dev.quorate.jdbc.internal.undo.RecordBatch;
import java.sql.BatchUpdateException;
import java.sql.SQLException;
import java.sql.SQLFeatureNotSupportedException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Decides how one call of {@code execute} or {@code executeBatch} runs, or refuses it.
 *
 * @param context the global transaction in which the call began, if any
 */
record StatementRouter(
    LogicalConnection connection,
    @Nullable TransactionContext context,
    Statement statement,
    boolean isPrepared,
    StatementOptions options,
    KeyRequest keyRequest,
    String methodName) {
  private static final int MAX_PLAN_COUNT = 4;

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
      @Nullable DirectStep directStep,
      ReceivedColumns receivedKeys) {
    Execution(
        List<Long> updateCounts,
        @Nullable BufferedRows returnedRows,
        @Nullable BufferedRows generatedKeys,
        @Nullable DirectStep directStep) {
      this(updateCounts, returnedRows, generatedKeys, directStep, new ReceivedColumns());
    }
  }

  Execution executeCommands(List<Command> commands, boolean isBatch) throws SQLException {
    SessionHolder holder = connection.getHolder();
    for (int attemptCount = 1; ; attemptCount++) {
      if (attemptCount == 1 && (isPrepared || commands.size() == 1)) {
        holder.beginPrediction();
      }
      try {
        Execution execution = routeCommands(commands, isBatch);
        if (attemptCount > 1 && connection.isAutoCommit()) {
          // The new plan may not have needed the transaction that the former one has begun.
          connection.applyControl(TransactionControl.Kind.COMMIT);
        }
        return execution;
      } catch (ReplanException failure) {
        if (failure.getCause() instanceof NewCodeException) {
          connection.getParticipant().catalog().invalidateSchema();
        }
        if (attemptCount == MAX_PLAN_COUNT) {
          throw connection.abortTransaction(failure);
        }
      } catch (SQLException failure) {
        throw attemptCount > 1 && connection.isAutoCommit()
            ? connection.abortTransaction(failure)
            : failure;
      } finally {
        holder.endPrediction();
      }
    }
  }

  private Execution routeCommands(List<Command> commands, boolean isBatch) throws SQLException {
    String firstSql = connection.substituteDetachedRowCount(commands.get(0).sql());
    if (commands.size() == 1 && !firstSql.equals(commands.get(0).sql())) {
      return executeCommands(List.of(new Command(firstSql, commands.get(0).parameters())), isBatch);
    }
    if (!connection.isAutoCommit()) {
      Participant participant = connection.getParticipant();
      participant.pendingUndos().prepareTransaction(connection.getHolder());
      participant.pendingReleases().prepareTransaction(participant, connection.getHolder());
    }
    List<PlannedStatement> statements = new ArrayList<>(1);
    List<UsedNames> usedNames = new ArrayList<>(0);
    boolean areAllCaptured = true;
    boolean runsSeparately = false;
    for (Command command : isPrepared ? commands.subList(0, 1) : commands) {
      Admission admission = StatementAdmission.admitStatement(connection, context, command.sql());
      TransactionControl control = admission.control();
      if (!canVerifyNamespace(admission)) {
        StatementAdmission.resolveNamespace(connection, context, command.sql());
      }
      if (control != null && commands.size() == 1) {
        return executeControl(control, command);
      }
      PlannedStatement planned = admission.planned();
      runsSeparately |= control != null;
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
    if (runsSeparately || (!areAllCaptured && statements.size() > 1)) {
      return executeSeparately(commands);
    }
    SessionHolder holder = connection.getHolder();
    PlannedStatement first = statements.get(0);
    SessionEffects effects = first.calls().sessionEffects();
    for (int index = 1; index < statements.size(); index++) {
      effects = effects.addEffects(statements.get(index).calls().sessionEffects());
    }
    boolean isQuery = first.plan() instanceof Plan.Unmodified;
    // A replay could change the value of a variable.
    boolean isEarlyRelease =
        isQuery
            && first.statement() instanceof Direct query
            && query.kind() == Direct.Kind.READ
            && !connection.isAutoCommit()
            && first.calls().onlyReleasesSessionLock()
            && !firstSql.contains("@")
            && connection.getTransaction().isReadOnly();
    try {
      holder.prepareStatementUse(effects);
      // A query in autocommit mode may run without a transaction, which would then not end.
      if (!isEarlyRelease && (!connection.isAutoCommit() || !isQuery)) {
        recordSessionEffects(first, effects);
      }
    } catch (SQLException failure) {
      throw connection.recordRefusal(failure);
    }
    boolean storesValues =
        !isQuery
            || (!connection.isAutoCommit()
                && (effects.hasKind(SessionEffects.Kind.CHANGES_STATE)
                    || effects.hasKind(SessionEffects.Kind.LOCKS_ROWS)));
    if (holder.readsUnrepeatableKey(storesValues)
        || (storesValues && !effects.readSequences().isEmpty())) {
      connection
          .getTransaction()
          .getLog()
          .discardSteps("it reads the session's last generated key");
    }
    if (effects.hasKind(SessionEffects.Kind.TAKES_ADVISORY_LOCK)
        || effects.hasKind(SessionEffects.Kind.CALLS_UNKNOWN_CODE)
        || (isQuery && effects.hasKind(SessionEffects.Kind.LOCKS_ROWS))) {
      connection.getTransaction().getReads().recordAdvisoryLock();
    }
    Execution execution;
    try {
      execution =
          areAllCaptured
              ? executeWrites(statements, commands, usedNames, isBatch)
              : createDirectRunner(commands, usedNames, isBatch).runStatement(first);
    } catch (SQLException failure) {
      holder.recordStatementFailure(effects);
      if (isEarlyRelease) {
        connection.getTransaction().getLog().discardSteps("it failed to release a session lock");
      }
      throw holder.getLastKey().translateFailure(failure);
    }
    if (isEarlyRelease) {
      connection.getTransaction().getLog().omitLockRelease();
    }
    for (PlannedStatement planned : statements) {
      holder.recordStatementUse(
          planned.calls().sessionEffects(),
          isQuery
              || (keyRequest.isRequested() && execution.generatedKeys != null)
              || execution.returnedRows != null);
    }
    return execution;
  }

  /** Returns whether a statement can verify a predicted namespace, and be planned again. */
  private boolean canVerifyNamespace(Admission admission) {
    PlannedStatement planned = admission.planned();
    return !connection.getHolder().hasOpenPrediction()
        || (admission.control() == null
            && planned.calls().sessionEffects().isIndependentOfSession()
            && connection.getTransaction().getLog().isEmpty()
            && (planned.plan() instanceof Plan.Write
                || planned.plan() instanceof LockingReadPlan
                || (planned.statement() instanceof Direct query
                    && query.kind() == Direct.Kind.READ
                    && !query.construct().equals("CALL")
                    && !planned.calls().relations().isEmpty())));
  }

  void recordSessionEffects(PlannedStatement planned, SessionEffects effects) throws SQLException {
    Direct.Kind kind = planned.statement() instanceof Direct direct ? direct.kind() : null;
    // DDL only stores the code that it contains.
    if (kind != Direct.Kind.ADMINISTRATION && !DirectRunner.isSkippedInReplay(planned)) {
      connection
          .getTransaction()
          .getLog()
          .recordSessionEffects(effects, kind == Direct.Kind.SESSION, connection.getHolder());
    }
  }

  Execution executeSeparately(List<Command> commands) throws SQLException {
    List<Long> updateCounts = new ArrayList<>();
    SQLException firstFailure = null;
    int keptCount = 0;
    try {
      for (Command command : commands) {
        connection.beginImplicitTransaction();
        try {
          Execution part = executeCommands(List.of(command), true);
          updateCounts.addAll(part.updateCounts);
          if (part.directStep != null) {
            part.directStep.closeCursor();
          }
        } catch (SQLException failure) {
          if (!new FailedBatch(this, commands).continuesAfter(updateCounts.size(), failure)) {
            throw createBatchFailure(failure, updateCounts.subList(0, keptCount));
          }
          firstFailure = firstFailure == null ? failure : firstFailure;
          updateCounts.add((long) Statement.EXECUTE_FAILED);
        }
        keptCount = connection.isInImplicitTransaction() ? keptCount : updateCounts.size();
      }
      connection.endImplicitTransaction(TransactionControl.Kind.COMMIT);
    } finally {
      connection.endImplicitTransaction(TransactionControl.Kind.ROLLBACK);
    }
    if (firstFailure != null) {
      throw createBatchFailure(firstFailure, updateCounts);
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
      List<PlannedStatement> statements,
      List<Command> commands,
      List<UsedNames> usedNames,
      boolean isBatch)
      throws SQLException {
    WriteStep step =
        new WriteStep(
            connection.getParticipant(),
            connection.getHolder(),
            connection.getTransaction().getReads(),
            commands,
            keyRequest,
            options.getQueryTimeoutSeconds());

    try {
      if (!tryPostponeDebit(step, commands, usedNames)) {
        if (connection.isAutoCommit()
            && usedNames.isEmpty()
            && connection.getTransaction().getLog().isRecording()) {
          step.markAutoCommit();
        }
        runStep(step, usedNames);
      } else if (step.getResults().isEmpty()) {
        connection.recordRowCount(1);
        return new Execution(List.of(1L), null, null, null);
      }
    } catch (SQLFeatureNotSupportedException refusal) {
      if (context != null || !step.isRefused()) {
        throw refusal;
      }
      return isPrepared || commands.size() == 1
          ? createDirectRunner(commands, usedNames, isBatch).runUncapturedWrite()
          : executeSeparately(commands);
    }
    if (step.hasAdoptedFailure()) {
      connection.recordRowCount(0);
    }
    if (isBatch && !connection.isAutoCommit()) {
      connection.getTransaction().getLog().countEntries(commands.size());
    }
    List<Long> updateCounts = new ArrayList<>(commands.size());
    step.getResults().forEach(result -> updateCounts.add(result.updateCount()));
    DriverKeys keys =
        new DriverKeys(this, connection.getParticipant().sessions().getDialect(), statements);
    return new Execution(
        updateCounts,
        isBatch || keys.areRowsKeys() ? null : WriteResult.combineResults(step.getResults()).rows(),
        keys.selectKeys(step.getResults(), isBatch),
        null,
        keys.areRowsKeys() ? step.getReceivedKeys() : new ReceivedColumns());
  }

  /** In autocommit mode, also commits a debit that it has postponed. */
  private boolean tryPostponeDebit(
      WriteStep step, List<Command> commands, List<UsedNames> usedNames) throws SQLException {
    try {
      Debit debit = commands.size() == 1 ? findDebit(commands.get(0)) : null;
      if (debit == null) {
        return false;
      }
      if (connection.writesLatestRows()) {
        step.setSharedDebit(debit);
      }
      HotRows hotRows = connection.getParticipant().hotRows();
      boolean hasFailed = hotRows.hasFailed(debit);
      boolean mayPostpone =
          !hasFailed
              && RecordBatch.isSupported(connection.getParticipant().sessions().getDialect())
              && connection.isInterchangeable();
      if (hasFailed || (mayPostpone && hotRows.hasDebit(debit.getTarget()))) {
        // Another transaction's connection may run it.
        connection.getHolder().confirmPrediction(/* releasesSession= */ true);
      }
      if (!mayPostpone
          || !HotDebit.tryPostponeDebit(
              connection.getParticipant(),
              connection.getTransaction(),
              debit,
              step,
              each -> addCallCheck(each, usedNames),
              connection.isAutoCommit(),
              /* isNamespaceKnown= */ !connection.getHolder().hasOpenPrediction())) {
        return false;
      }
    } catch (SQLException failure) {
      throw connection.recordRefusal(failure);
    }
    if (connection.isAutoCommit()) {
      connection.applyControl(TransactionControl.Kind.COMMIT);
    }
    return true;
  }

  private @Nullable Debit findDebit(Command command) throws SQLException {
    Participant participant = connection.getParticipant();
    if (!participant.catalog().hasReservableColumns()
        || context == null
        || keyRequest.isRequested()
        || options.getQueryTimeoutSeconds() > 0
        || !(connection.writesLatestRows() || connection.isInterchangeable())) {
      return null;
    }
    SessionHolder holder = connection.getHolder();
    PlannedStatement planned =
        participant.planner().planStatement(holder, holder.getNamespace(), command.sql());
    ReadPlan reads = planReads(command);
    Debit debit =
        reads.readsBeyondTarget()
                || reads.usesStoredCode()
                || reads.hasUncapturedWrites()
                || planned.calls().sessionUse() != SessionUse.NONE
            ? null
            : Debit.findDebit(planned.plan(), command.parameters());
    return debit != null && participant.hotRows().mayCombine(debit) ? debit : null;
  }

  private DirectRunner createDirectRunner(
      List<Command> commands, List<UsedNames> usedNames, boolean isBatch) {
    return new DirectRunner(this, commands, usedNames, isBatch);
  }

  private Execution executeControl(TransactionControl control, Command command)
      throws SQLException {
    if (control.kind() == TransactionControl.Kind.SAVEPOINT) {
      return connection.runSavepointCommand(createDirectRunner(List.of(command), List.of(), false));
    }
    connection.applyControl(control.kind());
    return control.modes().isEmpty()
        ? new Execution(List.of(0L), null, null, null)
        : executeCommands(
            List.of(new Command("SET TRANSACTION " + control.modes(), Parameters.NONE)), false);
  }

  ReadPlan planReads(Command command) throws SQLException {
    SessionHolder holder = connection.getHolder();
    return connection
        .getParticipant()
        .readAnalyzer()
        .planReads(holder, holder.getNamespace(), command.sql());
  }

  void runStep(Step step, List<UsedNames> usedNames) throws SQLException {
    connection.runStep(addCallCheck(step, usedNames));
  }

  Step addCallCheck(Step step, List<UsedNames> usedNames) {
    return usedNames.isEmpty()
        ? step
        : new CallCheckingStep(
            connection.getTransaction(),
            connection.getHolder(),
            step,
            usedNames,
            options.getQueryTimeoutSeconds());
  }
}
