package dev.quorate.jdbc.internal.transaction;

import static java.util.Objects.requireNonNull;

import dev.quorate.client.ReadKey;
import dev.quorate.jdbc.internal.capture.Capture;
import dev.quorate.jdbc.internal.capture.ChildTableLocks;
import dev.quorate.jdbc.internal.capture.ConcurrentInsertException;
import dev.quorate.jdbc.internal.capture.Debit;
import dev.quorate.jdbc.internal.capture.KeyRequest;
import dev.quorate.jdbc.internal.capture.MarkTiming;
import dev.quorate.jdbc.internal.capture.Plan;
import dev.quorate.jdbc.internal.capture.Planner.PlannedStatement;
import dev.quorate.jdbc.internal.capture.WriteResult;
import dev.quorate.jdbc.internal.catalog.LockSet;
import dev.quorate.jdbc.internal.collection.CompactSet;
import dev.quorate.jdbc.internal.dialect.TableMetadata;
import dev.quorate.jdbc.internal.product.TableName;
import dev.quorate.jdbc.internal.reads.ReadPlan;
import dev.quorate.jdbc.internal.reads.StatementRead;
import dev.quorate.jdbc.internal.session.BufferedRows;
import dev.quorate.jdbc.internal.session.DefinitionLocks.Spelling;
import dev.quorate.jdbc.internal.session.Parameters;
import dev.quorate.jdbc.internal.session.Session;
import dev.quorate.jdbc.internal.sql.FunctionCalls.RelationName;
import dev.quorate.jdbc.internal.sql.Operand;
import dev.quorate.jdbc.internal.sql.ParsedStatement.ConflictAction;
import dev.quorate.jdbc.internal.sql.ParsedStatement.Insert;
import dev.quorate.jdbc.internal.sql.ParsedStatement.Modification;
import dev.quorate.jdbc.internal.sql.ParsedStatement.WaitPolicy;
import dev.quorate.jdbc.internal.sql.SqlErrors;
import dev.quorate.jdbc.internal.transaction.Step.Access;
import dev.quorate.jdbc.internal.undo.Change;
import dev.quorate.protocol.LockKey;
import java.sql.SQLException;
import java.sql.SQLFeatureNotSupportedException;
import java.sql.SQLIntegrityConstraintViolationException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A captured write, or a batch of them, whose locks are requested together. */
public final class WriteStep implements Step {
  /** One execution of a statement. */
  public record Command(String sql, Parameters parameters) {}

  /**
   * What a run has done. The changes are left out if the locked rows determine them, because those
   * rows hold no undecided write.
   */
  private record Effect(
      Set<LockKey> writeKeys, Set<LockKey> reservationKeys, List<Change> changes) {}

  /** Consecutive executions of one statement. */
  private static final class Group {
    final String sql;
    final List<Parameters> entries = new ArrayList<>(1);
    @Nullable PlannedStatement planned;

    /** It is discarded whenever {@link #planned} is replaced. */
    @Nullable ReadPlan readPlan;

    Group(String sql) {
      this.sql = sql;
    }
  }

  private final Participant participant;
  private final SessionHolder holder;
  private final ReadTracker tracker;
  private final RecordedRead read = new RecordedRead();
  private final ReceivedColumns receivedKeys = new ReceivedColumns();
  private final String namespace;
  private final List<Group> groups = new ArrayList<>(1);
  private final KeyRequest keyRequest;
  private final int queryTimeoutSeconds;
  private List<WriteResult> results = List.of();
  private @Nullable Effect effect;
  private boolean mayDeferWrite;
  private boolean isRefused;
  private boolean hasRepeatableResult;
  private @Nullable Debit sharedDebit;

  /** If present, the statement never runs, and a replay gives this result too. */
  private EqualDebitQueue.@Nullable Failure adoptedFailure;

  public WriteStep(
      Participant participant,
      SessionHolder holder,
      ReadTracker tracker,
      List<Command> commands,
      KeyRequest keyRequest,
      int queryTimeoutSeconds) {
    this.participant = participant;
    this.holder = holder;
    this.tracker = tracker;
    tracker.requestScopeReads(commands);
    this.namespace = holder.getNamespace();
    for (Command command : commands) {
      if (groups.isEmpty() || !groups.get(groups.size() - 1).sql.equals(command.sql)) {
        groups.add(new Group(command.sql));
      }
      groups.get(groups.size() - 1).entries.add(command.parameters);
    }
    this.keyRequest = keyRequest;
    this.queryTimeoutSeconds = queryTimeoutSeconds;
  }

  /** Notes that the step is its whole transaction, whose results are read after the commit. */
  public void markAutoCommit() {
    mayDeferWrite = hasOneCommand() && queryTimeoutSeconds == 0;
  }

  /** Notes that the step is {@code debit}, whose failure does not depend on its connection. */
  public void setSharedDebit(Debit debit) {
    sharedDebit = debit;
  }

  @Nullable Debit findSharedDebit() {
    return sharedDebit;
  }

  /** Makes the result of an equal debit that of this step. */
  void adoptFailure(EqualDebitQueue.Failure failure) {
    adoptedFailure = failure;
    effect = null;
    hasRepeatableResult = false;
    read.discardKeys();
  }

  public boolean hasAdoptedFailure() {
    return adoptedFailure != null;
  }

  /** Follows {@link #adoptFailure}, and needs no connection. */
  void reportAdoptedFailure() throws SQLException {
    SQLException violation = requireNonNull(adoptedFailure).violation();
    if (violation != null) {
      throw new SQLIntegrityConstraintViolationException(
          violation.getMessage(), violation.getSQLState(), violation.getErrorCode());
    }
    results = List.of(new WriteResult(0, null));
  }

  boolean hasOneCommand() {
    return groups.size() == 1 && groups.get(0).entries.size() == 1;
  }

  public ReceivedColumns getReceivedKeys() {
    return receivedKeys;
  }

  /** Returns the result of each command. */
  public List<WriteResult> getResults() {
    return results;
  }

  /** Returns null until the last statement is planned. */
  @Nullable MarkTiming findMarkTiming() {
    PlannedStatement planned = groups.isEmpty() ? null : groups.get(groups.size() - 1).planned;
    return planned == null ? null : planned.markTiming();
  }

  /** Returns whether the last run has succeeded with a positive count. */
  boolean hasCountedRows() {
    return effect != null && results.stream().anyMatch(result -> result.updateCount() > 0);
  }

  @Override
  public Access getAccess() {
    return Access.WRITE;
  }

  @Override
  public RecordedRead getRead() {
    return read;
  }

  @Override
  public WriteStep findWrite() {
    return this;
  }

  @Override
  public WaitLimit getWaitLimit() {
    return new WaitLimit(WaitPolicy.WAIT, queryTimeoutSeconds);
  }

  /** A reservable column is declared for a row whose database lock must be held briefly. */
  @Override
  public boolean expectsContention(Capture capture) throws SQLException {
    ContendedRows contended = participant.contendedRows();
    for (Group group : groups) {
      if (!getPlan(capture, planGroup(capture, group))
          .getTable()
          .getPolicy()
          .lowerBounds()
          .isEmpty()) {
        return true;
      }
      for (Parameters parameters : contended.isEmpty() ? List.<Parameters>of() : group.entries) {
        if (contended.containsRows(computeReadKeys(capture, group, parameters))) {
          return true;
        }
      }
    }
    return false;
  }

  @Override
  public boolean onlyInserts(Capture capture) throws SQLException {
    for (Group group : groups) {
      if (!(planGroup(capture, group).statement() instanceof Insert insert
          && insert.conflictAction() == ConflictAction.FAIL)) {
        return false;
      }
    }
    return true;
  }

  @Override
  public void recordContention(Capture capture, Set<LockKey> lockedKeys) throws SQLException {
    if (effect != null && !Collections.disjoint(effect.writeKeys, lockedKeys)) {
      for (Group group : groups) {
        for (Parameters parameters : group.entries) {
          participant.contendedRows().addRows(computeReadKeys(capture, group, parameters));
        }
      }
    }
  }

  @Override
  public boolean hasRepeatableResult() {
    return hasRepeatableResult;
  }

  @Override
  public void predictLocks(Capture capture, boolean mayRead) throws SQLException {
    boolean isOverwrite = false;
    for (Group group : groups) {
      PlannedStatement planned = planGroup(capture, group);
      // A reservation would have to become a write lock, and two such upgrades deadlock.
      boolean mayReturnCounter =
          keyRequest.isRequested()
              && addsToColumn(planned)
              && !getPlan(capture, planned).getTable().getPolicy().lowerBounds().isEmpty()
              && participant.sessions().getDialect().returnsAllColumnsAsGeneratedKeys();
      for (Parameters parameters : mayReturnCounter ? List.<Parameters>of() : group.entries) {
        getPlan(capture, planned).predictLocks(capture, parameters, mayRead);
      }
      tracker.recordCounterAssignment(planReads(capture, group).getAssignedCounterTables());
      isOverwrite |= isOverwrite(planned);
    }
    tracker.recordWrittenRows(capture.getLocks().getWriteKeys(), isOverwrite);
  }

  TableMetadata getFirstTable(Capture capture) throws SQLException {
    return getPlan(capture, planGroup(capture, groups.get(0))).getTable().getMetadata();
  }

  @Override
  public void prepareSession(Capture capture) throws SQLException {
    Session session = capture.getSession();
    if (session.getDialect().getDefinitionProbes() == null) {
      return;
    }
    TableMetadata table = getFirstTable(capture);
    session.getWrittenTables().ensureProbe(table);
    session.setQueryTimeout(queryTimeoutSeconds);
    try {
      session.getDefinitionLocks().beginWithProbe(table);
    } finally {
      session.setQueryTimeout(0);
    }
  }

  @Override
  public void execute(Capture capture) throws SQLException {
    if (adoptedFailure != null) {
      reportAdoptedFailure();
      return;
    } else if (mayDeferWrite) {
      mayDeferWrite = false; // A further attempt must get the write's own result or error.
      capture.markPrecedesCommit();
    }
    try {
      results = runCommands(capture, false);
    } catch (SQLFeatureNotSupportedException refusal) {
      isRefused = true;
      throw refusal;
    } catch (ConcurrentInsertException failure) {
      // Outside a global transaction, the statement can run without a capture.
      if (capture.getBranch() == null
          && failure.getCause() instanceof SQLFeatureNotSupportedException refusal) {
        isRefused = true;
        throw refusal;
      }
      throw failure;
    }
  }

  @Override
  public boolean isRefused() {
    return isRefused;
  }

  @Override
  public boolean replay(Capture capture) throws SQLException {
    return adoptedFailure != null || hasSameResults(runCommands(capture, true));
  }

  private boolean hasSameResults(List<WriteResult> replayed) {
    return IntStream.range(0, results.size())
        .allMatch(
            index ->
                receivedKeys
                    .selectColumns(results.get(index))
                    .hasSameValues(receivedKeys.selectColumns(replayed.get(index))));
  }

  private List<WriteResult> runCommands(Capture capture, boolean isReplay) throws SQLException {
    read.beginRun(holder);
    Effect previousEffect = effect;
    effect = null;
    boolean isOverwrite = false;
    boolean readsOtherRows = false;
    boolean assignsValues = false;
    Set<TableName> writtenTables = new CompactSet<>();
    boolean isCaptured = true;
    hasRepeatableResult = true;
    Session session = capture.getSession();
    List<WriteResult> newResults = new ArrayList<>(1);
    session.setQueryTimeout(queryTimeoutSeconds);
    try {
      if (capture.getBranch() == null) {
        prepareLocalCodeCheck(capture, session);
      }
      for (Group group : groups) {
        PlannedStatement planned = planGroup(capture, group);
        Plan.Write plan = getPlan(capture, planned);
        ReadPlan readPlan = planReads(capture, group);
        List<StatementRead> statementReads = new ArrayList<>(group.entries.size());
        group.entries.forEach(entry -> statementReads.add(read.addStatement(readPlan, entry)));
        tracker.recordCounterAssignment(readPlan.getAssignedCounterTables());
        isOverwrite |= isOverwrite(planned);
        for (Parameters entry : group.entries) {
          if (plan.dependsOnDebits(entry)) {
            tracker.recordCounterAssignment(Set.of(plan.getTable().getName()));
          }
        }
        assignsValues |= assignsValues(planned);
        writtenTables.add(plan.getTable().getName());
        readsOtherRows |= !readPlan.readsOnlyLockedRows();
        isCaptured &= !readPlan.hasUncapturedWrites();
        if (planned.statement() instanceof Insert insert) {
          if (capture.getBranch() instanceof BranchLocks branch) {
            branch.recordInsert(insert, plan.getTable());
          }
          if (insert.conflictAction() != ConflictAction.FAIL) {
            session.getWriteCounter().recordUpsert();
          }
        }

        TableMetadata table = plan.getTable().getMetadata();
        RelationName name = table.validityCondition() == null ? null : planned.findWrittenTable();
        if (name != null) {
          session.getDefinitionLocks().setTarget(table, new Spelling(namespace, name));
        }
        capture.prepareWrite(plan.getTable());
        ChildTableLocks.lockChildTables(session, plan, planned.statement());
        int startIndex = newResults.size();
        List<WriteResult> previous =
            isReplay ? results.subList(startIndex, startIndex + group.entries.size()) : List.of();
        for (WriteResult result : executePlan(capture, planned, group, previous)) {
          statementReads
              .get(newResults.size() - startIndex)
              .recordUpdateCount(result.updateCount());
          hasRepeatableResult &= isRepeatable(planned, result);
          newResults.add(result);
        }
      }
    } finally {
      session.getDefinitionLocks().endStatement();
      session.setCodeGuard(null);
      session.setQueryTimeout(0);
    }
    LockSet locks = capture.getLocks();
    if (capture.getChanges().isEmpty()
        && !locks.getWriteKeys().isEmpty()
        && newResults.stream().anyMatch(result -> result.updateCount() > 0)) {
      writtenTables.forEach(capture::recordLockedTable);
    }
    tracker.recordWrittenRows(locks.getWriteKeys(), isOverwrite);
    participant.recentQueries().recordWrite(tracker, capture, writtenTables, locks, assignsValues);
    effect =
        new Effect(
            locks.getWriteKeys(),
            locks.getReservationKeys(),
            readsOtherRows ? capture.getChanges() : List.of());
    if (isCaptured && effect.equals(previousEffect) && hasSameResults(newResults)) {
      read.keepValidation();
    }
    return newResults;
  }

  /** In a branch, {@link CallCheckingStep} has done that. */
  private void prepareLocalCodeCheck(Capture capture, Session session) throws SQLException {
    boolean mayUseGuard = hasOneCommand() && capture.isReplayable();
    session.setCodeGuard(
        mayUseGuard ? holder.findCodeGuard(groups.get(0).sql, /* isGlobal= */ false) : null);
    if (!session.hasCodeGuard()) {
      tracker.scheduleOverloadCheck(capture.getSchema());
    }
  }

  /** {@code previous} has the results that a replay must repeat, and is otherwise empty. */
  private List<WriteResult> executePlan(
      Capture capture, PlannedStatement planned, Group group, List<WriteResult> previous)
      throws SQLException {
    Plan.Write plan = getPlan(capture, planned);
    List<WriteResult> current = new ArrayList<>(group.entries.size());
    try {
      if (previous.isEmpty()
          || previous.stream().allMatch(result -> result.counterValues().isEmpty())) {
        current.addAll(plan.executeBatch(capture, group.entries, keyRequest));
      }
      for (int index = current.size(); index < previous.size(); index++) {
        current.add(
            plan.createReplayPlan(previous.get(index))
                .execute(capture, group.entries.get(index), keyRequest));
      }
      return current;
    } finally {
      boolean hasMissedRow = current.size() < group.entries.size();
      for (WriteResult result : current) {
        hasMissedRow |= result.updateCount() <= 0;
      }
      if (hasMissedRow && addsToColumn(planned)) {
        read.recordFailedDebit();
      }
    }
  }

  /** Returns whether the result is a count of found rows, or the key of one inserted row. */
  private boolean isRepeatable(PlannedStatement planned, WriteResult result) {
    // Except for PostgreSQL's upsert, the count of such an insert shows whether the row existed.
    if (planned.statement() instanceof Insert insert
        && insert.conflictAction() != ConflictAction.FAIL
        && (insert.conflictAction() == ConflictAction.SKIP
            || participant.sessions().getDialect().hasDiagnosticsArea())) {
      return false;
    }
    BufferedRows rows = result.rows();
    return result.updateCount() > 0
        && (rows == null
            || (planned.statement() instanceof Insert insert
                && insert.conflictAction() == ConflictAction.FAIL
                && rows.rows().size() == 1
                && (keyRequest.isRequested() || rows.columns().size() == 1)));
  }

  private Set<ReadKey> computeReadKeys(Capture capture, Group group, Parameters parameters)
      throws SQLException {
    return planReads(capture, group).beginRead(parameters).computeKeys(capture).getKeys();
  }

  private static boolean addsToColumn(PlannedStatement planned) {
    return planned.statement() instanceof Modification modification
        && countDeltas(modification) > 0;
  }

  private static int countDeltas(Modification modification) {
    int deltaCount = 0;
    for (var assignment : modification.assignments()) {
      deltaCount += assignment.value() instanceof Operand.Delta ? 1 : 0;
    }
    return deltaCount;
  }

  /** Returns whether it can give a column of an existing row a value from the application. */
  private static boolean assignsValues(PlannedStatement planned) {
    if (planned.statement() instanceof Insert insert) {
      return insert.conflictAction() != ConflictAction.FAIL
          && insert.conflictAction() != ConflictAction.SKIP;
    }
    return !(planned.statement() instanceof Modification modification)
        || modification.assignments().isEmpty() // A delete discards every value.
        || countDeltas(modification) < modification.assignments().size();
  }

  private static boolean isOverwrite(PlannedStatement planned) {
    return planned.statement() instanceof Modification modification
        && !modification.assignments().isEmpty()
        && !addsToColumn(planned);
  }

  private ReadPlan planReads(Capture capture, Group group) throws SQLException {
    if (group.planned == null || !group.planned.schema().equals(capture.getSchema())) {
      return participant.readAnalyzer().planReads(capture, namespace, group.sql);
    } else if (group.readPlan == null) {
      group.readPlan = participant.readAnalyzer().planReads(capture, namespace, group.sql);
    }
    return group.readPlan;
  }

  private PlannedStatement planGroup(Capture capture, Group group) throws SQLException {
    if (group.planned == null || !group.planned.schema().equals(capture.getSchema())) {
      group.readPlan = null;
      group.planned =
          participant.planner().planStatement(capture, capture.getSchema(), namespace, group.sql);
    }
    return group.planned;
  }

  private static Plan.Write getPlan(Capture capture, PlannedStatement planned) throws SQLException {
    if (planned.plan() instanceof Plan.Write write
        && (capture.getBranch() == null || planned.findTableRefusal() == null)) {
      return write;
    }
    throw SqlErrors.createRefusal(requireNonNull(planned.findTableRefusal()));
  }
}
