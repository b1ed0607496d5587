package dev.quorate.jdbc.internal.proxy;

import static java.util.Objects.requireNonNull;

import dev.quorate.client.internal.participant.HeaderVerification;
import dev.quorate.jdbc.internal.capture.LockingReadPlan;
import dev.quorate.jdbc.internal.capture.Planner.PlannedStatement;
import dev.quorate.jdbc.internal.catalog.UsedNames;
import dev.quorate.jdbc.internal.dialect.Dialect;
import dev.quorate.jdbc.internal.product.FailureKind;
import dev.quorate.jdbc.internal.proxy.StatementRouter.Execution;
import dev.quorate.jdbc.internal.proxy.ValidatedStep.Comparison;
import dev.quorate.jdbc.internal.reads.ReadPlan;
import dev.quorate.jdbc.internal.reads.ValidationLevel;
import dev.quorate.jdbc.internal.session.Parameters;
import dev.quorate.jdbc.internal.sql.DiagnosticCalls;
import dev.quorate.jdbc.internal.sql.ParsedStatement.Direct;
import dev.quorate.jdbc.internal.sql.ParsedStatement.Unsupported;
import dev.quorate.jdbc.internal.sql.SessionEffects;
import dev.quorate.jdbc.internal.sql.SessionUse;
import dev.quorate.jdbc.internal.sql.StatementParser;
import dev.quorate.jdbc.internal.sql.TransactionControl;
import dev.quorate.jdbc.internal.transaction.LocalTransaction;
import dev.quorate.jdbc.internal.transaction.Participant;
import dev.quorate.jdbc.internal.transaction.ReadRunner;
import dev.quorate.jdbc.internal.transaction.ReadTracker;
import dev.quorate.jdbc.internal.transaction.RecentQueries;
import dev.quorate.jdbc.internal.transaction.SchemaClaimCheck;
import dev.quorate.jdbc.internal.transaction.SessionHolder;
import dev.quorate.jdbc.internal.transaction.Step.Access;
import dev.quorate.jdbc.internal.transaction.WriteStep.Command;
import dev.quorate.jdbc.internal.undo.MigrationGuard;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.SQLFeatureNotSupportedException;
import java.sql.SQLTransactionRollbackException;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Runs the statements of one call that reach the database as written. */
record DirectRunner(
    StatementRouter router, List<Command> commands, List<UsedNames> usedNames, boolean isBatch) {
  /** PostgreSQL's error for a statement that cannot run in a transaction block. */
  private static final String ACTIVE_TRANSACTION_STATE = "25001";

  /** PostgreSQL's error for a CALL or a DO that tries to end a transaction block. */
  private static final String INVALID_TERMINATION_STATE = "2D000";

  /** No isolation level makes the time, a random value or a sequence's next value repeatable. */
  private static final Pattern UNREPEATABLE_VALUE =
      Pattern.compile(
          "(?i)\\b(?:nextval|next\\s+value|now|\\w*(?:timestamp|uuid)\\w*|rand|random)\\b");

  Execution runStatement(PlannedStatement planned) throws SQLException {
    try {
      if (planned.plan() instanceof LockingReadPlan lockingRead) {
        return runLockingRead(lockingRead);
      } else if (planned.statement() instanceof Direct direct) {
        return switch (direct.kind()) {
          case READ -> runVerifiedQuery(planned, direct);
          case SESSION -> runSessionStatement(planned, direct);
          case ADMINISTRATION -> runCommittingStatement();
        };
      } else if (!(planned.statement() instanceof Unsupported)) {
        return runWrite(router.planReads(commands.get(0)));
      } else if (!TransactionControl.mayCommit(commands.get(0).sql(), getDialect().getSyntax())) {
        return runUncapturedWrite();
      }
      return runCommittingStatement();
    } catch (SQLException failure) {
      Participant participant = getConnection().getParticipant();
      if (participant.sessions().recordFailure(failure) == FailureKind.SCHEMA) {
        participant.catalog().invalidateSchema(); // A migration may yet create what it lacks.
      }
      throw failure;
    }
  }

  private Execution runCommittingStatement() throws SQLException {
    getHolder().prepareIsolationChange(); // It may be DO or EXECUTE.
    Execution execution =
        getDialect().canProcedureCommitCaller()
            ? getConnection().getMysqlCommandRunner().runCommand(this, commands.get(0).sql())
            : runOtherCommand();
    getHolder().markSessionModified();
    return execution;
  }

  /** Runs a local write that cannot be captured although its table can. */
  Execution runUncapturedWrite() throws SQLException {
    return runWrite(planUncapturedWrite());
  }

  Execution runCommand(Direct.Kind kind) throws SQLException {
    boolean isAdministration = kind == Direct.Kind.ADMINISTRATION;
    DirectStep step = createStep(isAdministration ? Access.WRITE : Access.READ, isInTransaction());
    if (isAdministration) {
      runAdministration(step);
      getConnection().getParticipant().catalog().invalidateSchema();
    } else if (isInTransaction()) {
      router.runStep(step, usedNames);
    } else {
      step.runStatement();
    }
    // DDL can create a temporary table.
    getHolder().recordSessionStatement(commands.get(0).sql());
    return createExecution(step);
  }

  private void runAdministration(DirectStep step) throws SQLException {
    if (isInTransaction()) {
      getConnection().getTransaction().recordSchemaChange();
    }
    MigrationGuard guard =
        GuardedDdlStep.prepareGuard(getConnection(), step, commands.get(0).sql());
    if (isInTransaction()) {
      router.runStep(guard == null ? step : new GuardedDdlStep(step, guard), usedNames);
    } else if (guard == null) {
      step.runStatement();
    } else {
      guard.runStatement(/* isInTransaction= */ false, step::runStatement);
    }
  }

  private Execution runLockingRead(LockingReadPlan plan) throws SQLException {
    Command command = commands.get(0);
    DirectStep step = createStep(Access.LOCK, true);
    ValidatedStep validated =
        new ValidatedStep(getConnection(), step, router.planReads(command), Comparison.CONCLUSIVE);
    LocalCodeCheck.prepareQuery(getConnection(), validated);
    router.runStep(
        new LockingReadStep(
            getConnection().getParticipant().planner(),
            getHolder().getNamespace(),
            command,
            plan.getStatement().waitPolicy(),
            validated),
        usedNames);
    LocalCodeCheck.verifyRun(getConnection(), validated);
    getConnection()
        .getParticipant()
        .recentQueries()
        .addDecidedQuery(getHolder(), validated.getPlan(), command, validated.getRead());
    return createExecution(step);
  }

  private Execution runVerifiedQuery(PlannedStatement planned, Direct query) throws SQLException {
    ReadPlan plan = router.planReads(commands.get(0));
    if (!getConnection().isAutoCommit()) {
      ReadRunner.renewOutdatedSnapshot(getConnection().getTransaction(), getHolder(), plan);
    }
    Execution execution = runQuery(planned, query, plan);
    Participant participant = getConnection().getParticipant();
    try {
      if (!plan.hasUncapturedWrites()) { // A write is verified before its commit.
        participant
            .exclusionLease()
            .verifyExclusions(participant, getHolder(), plan, /* mayBeAborted= */ false);
        SchemaClaimCheck.verifyClaims(
            participant, getHolder(), plan.getSecondSchemas(), /* mayBeAborted= */ false);
      }
    } catch (SQLException failure) {
      if (execution.directStep() != null) {
        execution.directStep().closeCursor();
      }
      if (!getConnection().isAutoCommit()) {
        getConnection().getTransaction().abort(failure);
      }
      throw failure;
    }
    return execution;
  }

  private Execution runQuery(PlannedStatement planned, Direct query, ReadPlan plan)
      throws SQLException {
    LogicalConnection connection = getConnection();
    boolean isCall = query.construct().equals("CALL");
    boolean isLocalCall = isCall && router.context() == null;
    if (isLocalCall) {
      checkCannotCommit(commands.get(0).sql());
    }
    boolean needsTransaction = isInTransaction() || (!plan.isEmpty() && router.context() != null);
    if (connection.isAutoCommit() && (needsTransaction || plan.hasUncapturedWrites())) {
      router.recordSessionEffects(planned, planned.calls().sessionEffects());
    }
    if (plan.hasUncapturedWrites()) {
      return isLocalCall ? runOpaqueWrite(plan, OpaqueStep.Kind.ROUTINE) : runWrite(plan);
    }
    plan.checkResource();
    awaitUndos(plan);
    if (needsDecidedResult(plan)) {
      return runDecidedQuery(planned, query, plan);
    }
    DirectStep step = createStep(Access.READ, needsTransaction);
    if (isCall) {
      step.expectFurtherResults();
    }
    RecentQueries recentQueries = connection.getParticipant().recentQueries();
    if (!needsTransaction) {
      ValidatedStep recorded =
          new ValidatedStep(connection, step, plan, chooseComparison(planned, query, plan));
      getHolder().prepareSnapshot();
      LocalCodeCheck.prepareQuery(connection, recorded);
      recorded.beginRun();
      step.runStatement();
      LocalCodeCheck.verifyRun(connection, recorded);
      recentQueries.addQuery(getHolder(), null, plan, commands.get(0), recorded.getRead());
      return createExecution(step);
    }
    if (!plan.isEmpty() && getHolder().mayReadUncommitted()) {
      try {
        connection.getTransaction().getReads().recordUncommittedRead();
      } catch (SQLException refusal) {
        throw connection.recordRefusal(refusal);
      }
    }
    ReadTracker reads = connection.getTransaction().getReads();
    markIfRepeatable(planned, query);
    try {
      ValidatedStep validated =
          new ValidatedStep(connection, step, plan, chooseComparison(planned, query, plan));
      LocalCodeCheck.prepareQuery(connection, validated);
      router.runStep(validated, usedNames);
      LocalCodeCheck.verifyRun(connection, validated);
      recentQueries.addQuery(getHolder(), reads, plan, commands.get(0), validated.getRead());
    } catch (SQLException failure) {
      if (isSkippedInReplay(planned) && !connection.isAutoCommit()) {
        connection
            .getTransaction()
            .getLog()
            .discardSteps("it failed to take a lock of its session");
      }
      if (!reads.needsRepeat()) {
        throw failure;
      }
      step.closeCursor();
      return router.executeCommands(commands, isBatch);
    }
    return createExecution(step);
  }

  private void markIfRepeatable(PlannedStatement planned, Direct query) {
    if (getConnection().isAutoCommit()
        && query.kind() != Direct.Kind.SESSION
        && planned.calls().sessionUse() == SessionUse.NONE) {
      getConnection().getTransaction().getReads().markRepeatable();
    }
  }

  private boolean needsDecidedResult(ReadPlan plan) {
    // DDL may have made a view or a routine read a table.
    return (!plan.isEmpty() || plan.hasDefinitions())
        && !isBatch
        && plan.getValidationLevel() != ValidationLevel.PROVISIONAL
        && !getHolder().mayReadUncommitted();
  }

  private Execution runDecidedQuery(PlannedStatement planned, Direct query, ReadPlan plan)
      throws SQLException {
    LogicalConnection connection = getConnection();
    Command command = commands.get(0);
    SessionEffects effects = planned.calls().sessionEffects();
    boolean hasSideEffect =
        effects.hasKind(SessionEffects.Kind.CHANGES_STATE)
            || effects.hasKind(SessionEffects.Kind.CHANGES_SESSION_LOCK)
            || effects.hasKind(SessionEffects.Kind.CALLS_UNKNOWN_CODE)
            || plan.writesThroughStoredCode()
            || DiagnosticCalls.mayContain(command.sql(), "pg_notify");
    boolean needsTransaction = isInTransaction() || router.context() != null;
    // In autocommit mode, each run has its own transaction.
    AtomicReference<ValidatedStep> lastStep = new AtomicReference<>();
    Supplier<ValidatedStep> stepFactory =
        () -> {
          DirectStep step = createStep(Access.READ, needsTransaction);
          if (needsTransaction) {
            markIfRepeatable(planned, query);
          }
          if (query.construct().equals("CALL")) {
            step.expectFurtherResults();
          }
          lastStep.set(
              new ValidatedStep(connection, step, plan, chooseComparison(planned, query, plan)));
          return requireNonNull(lastStep.get());
        };
    QueryRun run;
    try {
      run =
          new DecidedQuery(
                  router,
                  plan,
                  command,
                  hasSideEffect,
                  stepFactory,
                  step -> router.addCallCheck(step, usedNames))
              .runQuery();
    } catch (SQLException failure) {
      ValidatedStep failedStep = lastStep.get();
      if (failedStep == null || !failedStep.getTracker().needsRepeat()) {
        throw failure;
      }
      failedStep.getStatement().closeCursor();
      failedStep.getRead().discardKeys();
      return router.executeCommands(commands, isBatch);
    }
    run.getStep().getTracker().validateLateReads();
    RecentQueries recentQueries = connection.getParticipant().recentQueries();
    if (run.isDecided()) {
      recentQueries.addDecidedQuery(getHolder(), plan, command, run.getRead());
    } else {
      ReadTracker reads = needsTransaction ? run.getStep().getTracker() : null;
      recentQueries.addQuery(getHolder(), reads, plan, command, run.getRead());
    }
    return createExecution(run.getStep().getStatement());
  }

  private void awaitUndos(ReadPlan plan) throws SQLException {
    Participant participant = getConnection().getParticipant();
    Duration timeout = Duration.ofSeconds(router.options().getQueryTimeoutSeconds());
    if (timeout.isZero() || timeout.compareTo(participant.lockWaitTimeout()) > 0) {
      timeout = participant.lockWaitTimeout();
    }
    try {
      participant
          .pendingUndos()
          .prepareQuery(getHolder(), plan, commands.get(0).parameters(), timeout);
    } catch (SQLTransactionRollbackException failure) {
      if (!getConnection().isAutoCommit()) {
        getConnection().getTransaction().abort(failure);
      }
      throw failure;
    }
  }

  static boolean isSkippedInReplay(PlannedStatement planned) {
    return planned.statement() instanceof Direct query
        && query.kind() == Direct.Kind.READ
        && planned.calls().onlyAcquiresSessionLock();
  }

  private Comparison chooseComparison(PlannedStatement planned, Direct query, ReadPlan plan) {
    if (isSkippedInReplay(planned)) {
      return Comparison.SKIPPED;
    }
    if (query.kind() == Direct.Kind.SESSION
        || planned.calls().sessionUse() == SessionUse.CHANGES_STATE) {
      return Comparison.INCONCLUSIVE;
    }
    // Any query may return a variable, whose value a replay can change.
    if (getHolder().isSessionModified() || planned.calls().sessionUse() != SessionUse.NONE) {
      return Comparison.CONCLUSIVE;
    }
    if (plan.isEmpty() && planned.calls().relations().isEmpty()) {
      return UNREPEATABLE_VALUE.matcher(commands.get(0).sql()).find()
          ? Comparison.OPTIONAL
          : Comparison.CONCLUSIVE;
    }
    LogicalConnection connection = getConnection();
    if (!connection.getTransaction().isReadOnly()) {
      return Comparison.CONCLUSIVE;
    } else if (connection.isReadCommitted()) {
      return Comparison.OPTIONAL;
    }
    return getDialect().locksBeyondSnapshot()
            && getHolder().getIsolationLevel() == Connection.TRANSACTION_REPEATABLE_READ
        ? Comparison.OPTIONAL_IF_SUPERSEDED
        : Comparison.CONCLUSIVE;
  }

  /** Runs DDL, or another statement that changes no rows if it commits by itself. */
  Execution runOtherCommand() throws SQLException {
    if (!StatementParser.isAdministration(commands.get(0).sql(), getDialect().getSyntax())) {
      return runOpaqueWrite(planUncapturedWrite(), OpaqueStep.Kind.OTHER);
    }
    ReadPlan plan = router.planReads(commands.get(0));
    if (plan.isEmpty()) {
      return runCommand(Direct.Kind.ADMINISTRATION);
    }
    Execution execution = runOpaqueWrite(plan, OpaqueStep.Kind.DDL); // It copies rows.
    getConnection().getParticipant().catalog().invalidateSchema();
    return execution;
  }

  /** MySQL's SET can assign the result of a query to a variable. */
  private Execution runSessionStatement(PlannedStatement planned, Direct statement)
      throws SQLException {
    if (planned.calls().relations().isEmpty() && planned.calls().calls().isEmpty()) {
      return runCommand(Direct.Kind.SESSION);
    }
    Execution execution = runVerifiedQuery(planned, statement);
    getHolder().recordSessionStatement(commands.get(0).sql());
    return execution;
  }

  void checkCounterWrites(ReadPlan plan) throws SQLException {
    try {
      StatementAdmission.checkCounterWrites(getConnection().getParticipant(), plan);
    } catch (SQLException refusal) {
      throw getConnection().recordRefusal(refusal);
    }
  }

  private Execution runWrite(ReadPlan plan) throws SQLException {
    checkCounterWrites(plan);
    boolean needsTransaction =
        isInTransaction()
            || plan.hasUncapturedWrites()
            || !plan.isEmpty()
            || plan.usesExcludedTable()
            || HeaderVerification.isUnverified(router.context());
    DirectStep step = createStep(Access.WRITE, needsTransaction);
    if (needsTransaction) {
      try {
        router.runStep(
            new ValidatedStep(getConnection(), step, plan, Comparison.INCONCLUSIVE), usedNames);
      } catch (SQLException failure) {
        throw new FailedBatch(router, commands).applyKeptEntries(failure);
      }
    } else {
      step.runStatement();
    }
    return createExecution(step);
  }

  OpaqueStep createOpaqueStep(DirectStep step, ReadPlan plan, OpaqueStep.Kind kind) {
    return new OpaqueStep(
        new ValidatedStep(getConnection(), step, plan, Comparison.INCONCLUSIVE),
        getConnection().getTransaction().getLog(),
        kind);
  }

  Execution runOpaqueWrite(ReadPlan plan, OpaqueStep.Kind kind) throws SQLException {
    checkCounterWrites(plan);
    LogicalConnection connection = getConnection();
    DirectStep step = createStep(Access.WRITE, true);
    OpaqueStep write = createOpaqueStep(step, plan, kind);
    connection.runUncommittedStep(write.createWait(), /* precedesCommit= */ true);
    if (kind == OpaqueStep.Kind.DDL) {
      connection.getTransaction().recordSchemaChange();
    }
    try {
      connection.runStep(write);
    } catch (SQLException failure) {
      if (INVALID_TERMINATION_STATE.equals(failure.getSQLState())) {
        throw createCommitRefusal("it has reached a COMMIT or a ROLLBACK", failure);
      }
      if (!connection.isAutoCommit() || !ACTIVE_TRANSACTION_STATE.equals(failure.getSQLState())) {
        throw failure;
      }
      step = createStep(Access.WRITE, false);
      step.runStatement();
    }
    if (getDialect().getSingleWriter().isEmpty()) { // A statement of SQLite has only one result.
      step.expectFurtherResults();
    }
    return createExecution(step);
  }

  /** A commit inside the statement would precede the validation of its reads and writes. */
  void checkCannotCommit(String sql) throws SQLException {
    String cause =
        getConnection()
            .getParticipant()
            .readAnalyzer()
            .findCommitCause(getHolder(), getHolder().getNamespace(), sql);
    if (cause != null) {
      throw createCommitRefusal(cause, null);
    }
  }

  private static SQLException createCommitRefusal(String cause, @Nullable SQLException failure) {
    return new SQLFeatureNotSupportedException(
        "Quorate refuses a procedure or an anonymous block that may commit by itself: "
            + cause
            + ". Let the caller commit, or name the procedure in declareFunctionSafe if it uses no"
            + " table that global transactions write.",
        "0A000",
        failure);
  }

  ReadPlan planUncapturedWrite() throws SQLException {
    return getConnection()
        .getParticipant()
        .readAnalyzer()
        .planUncapturedWrite(getHolder(), getHolder().getNamespace(), commands.get(0).sql());
  }

  private boolean isInTransaction() {
    return !usedNames.isEmpty() || !getConnection().isAutoCommit();
  }

  DirectStep createStep(Access access, boolean needsTransaction) {
    LogicalConnection connection = getConnection();
    LocalTransaction transaction = connection.getTransaction();
    if (!needsTransaction) {
      // The statement is its own transaction, which the driver commits.
      transaction = new LocalTransaction(connection.getParticipant(), getHolder());
      transaction.getLog().discardSteps("it has ended");
    }
    return new DirectStep(
        getHolder(),
        new DirectStep.Request(
            commands.get(0).sql(),
            listParameterSets(),
            isBatch && access != Access.LOCK,
            needsTransaction && connection.isAutoCommit(),
            router.options(),
            router.keyRequest()),
        access,
        transaction.getLog(),
        new RecordedResultSet(router.statement(), transaction));
  }

  private List<Parameters> listParameterSets() {
    if (!router.isPrepared()) {
      return List.of();
    }
    return commands.size() == 1
        ? List.of(commands.get(0).parameters())
        : commands.stream().map(Command::parameters).toList();
  }

  static Execution createExecution(DirectStep step) {
    long[] counts = step.getUpdateCounts();
    return new Execution(
        counts.length == 1 ? List.of(counts[0]) : Arrays.stream(counts).boxed().toList(),
        step.getReturnedRows(),
        step.getGeneratedKeys(),
        step);
  }

  private LogicalConnection getConnection() {
    return router.connection();
  }

  private SessionHolder getHolder() {
    return getConnection().getHolder();
  }

  private Dialect getDialect() {
    return getConnection().getParticipant().sessions().getDialect();
  }
}
