package dev.quorate.jdbc.internal.transaction;

import static java.util.Objects.requireNonNull;

import dev.quorate.client.ReadKey;
import dev.quorate.jdbc.internal.capture.Capture;
import dev.quorate.jdbc.internal.capture.KeyRequest;
import dev.quorate.jdbc.internal.capture.Plan;
import dev.quorate.jdbc.internal.capture.Planner.PlannedStatement;
import dev.quorate.jdbc.internal.capture.WriteResult;
import dev.quorate.jdbc.internal.catalog.LockSet;
import dev.quorate.jdbc.internal.dialect.TableMetadata;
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
import dev.quorate.jdbc.internal.undo.Change;
import dev.quorate.protocol.LockKey;
import java.sql.SQLException;
import java.sql.SQLFeatureNotSupportedException;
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

  private final Participant participant;
  private final SessionHolder holder;
  private final ReadTracker tracker;
  private final RecordedRead read = new RecordedRead();
  private final ReceivedColumns receivedKeys = new ReceivedColumns();
  private final String namespace;
  private final List<Command> commands;
  private final KeyRequest keyRequest;
  private final int queryTimeoutSeconds;
  private List<WriteResult> results = List.of();
  private @Nullable Effect effect;
  private boolean mayDeferWrite;
  private boolean isRefused;
  private boolean hasRepeatableResult;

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
    this.namespace = holder.getNamespace();
    this.commands = commands;
    this.keyRequest = keyRequest;
    this.queryTimeoutSeconds = queryTimeoutSeconds;
  }

  /** Notes that the step is its whole transaction, whose results are read after the commit. */
  public void markAutoCommit() {
    mayDeferWrite = commands.size() == 1 && queryTimeoutSeconds == 0;
  }

  public ReceivedColumns getReceivedKeys() {
    return receivedKeys;
  }

  /** Returns the result of each command. */
  public List<WriteResult> getResults() {
    return results;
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
  public WaitLimit getWaitLimit() {
    return new WaitLimit(WaitPolicy.WAIT, queryTimeoutSeconds);
  }

  /** A reservable column is declared for a row whose database lock must be held briefly. */
  @Override
  public boolean expectsContention(Capture capture) throws SQLException {
    ContendedRows contended = participant.contendedRows();
    for (Command command : commands) {
      Plan.Write plan = getPlan(capture, planCommand(capture, command));
      if (!plan.getTable().getPolicy().lowerBounds().isEmpty()
          || (!contended.isEmpty() && contended.containsRows(computeReadKeys(capture, command)))) {
        return true;
      }
    }
    return false;
  }

  @Override
  public void recordContention(Capture capture, Set<LockKey> lockedKeys) throws SQLException {
    if (effect != null && !Collections.disjoint(effect.writeKeys, lockedKeys)) {
      for (Command command : commands) {
        participant.contendedRows().addRows(computeReadKeys(capture, command));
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
    for (Command command : commands) {
      PlannedStatement planned = planCommand(capture, command);
      getPlan(capture, planned).predictLocks(capture, command.parameters, mayRead);
      tracker.recordCounterAssignment(planReads(capture, command).getAssignedCounterTables());
      isOverwrite |= isOverwrite(planned);
    }
    tracker.recordWrittenRows(capture.getLocks().getWriteKeys(), isOverwrite);
  }

  @Override
  public void prepareSession(Capture capture) throws SQLException {
    Session session = capture.getSession();
    if (session.getDialect().getDefinitionProbes() == null) {
      return;
    }
    TableMetadata table =
        getPlan(capture, planCommand(capture, commands.get(0))).getTable().getMetadata();
    session.getWrittenTables().ensureProbe(table);
    if (capture.getBranch() != null) {
      session.setQueryTimeout(queryTimeoutSeconds);
      try {
        session.getDefinitionLocks().beginWithProbe(table);
      } finally {
        session.setQueryTimeout(0);
      }
    }
  }

  @Override
  public void execute(Capture capture) throws SQLException {
    if (mayDeferWrite) {
      mayDeferWrite = false; // A further attempt must get the write's own result or error.
      capture.markPrecedesCommit();
    }
    try {
      results = runCommands(capture, false);
    } catch (SQLFeatureNotSupportedException refusal) {
      isRefused = true;
      throw refusal;
    }
  }

  @Override
  public boolean isRefused() {
    return isRefused;
  }

  @Override
  public boolean replay(Capture capture) throws SQLException {
    return hasSameResults(runCommands(capture, true));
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
    boolean isCaptured = true;
    hasRepeatableResult = true;
    Session session = capture.getSession();
    List<WriteResult> newResults = new ArrayList<>(commands.size());
    session.setQueryTimeout(queryTimeoutSeconds);
    try {
      for (Command command : commands) {
        PlannedStatement planned = planCommand(capture, command);
        Plan.Write plan = getPlan(capture, planned);
        ReadPlan readPlan = planReads(capture, command);
        StatementRead statementRead = read.addStatement(readPlan, command.parameters);
        tracker.recordCounterAssignment(readPlan.getAssignedCounterTables());
        isOverwrite |= isOverwrite(planned);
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
        if (isReplay) {
          plan = plan.createReplayPlan(results.get(newResults.size()));
        }
        TableMetadata table = plan.getTable().getMetadata();
        RelationName name = table.validityCondition() == null ? null : planned.findWrittenTable();
        if (name != null) {
          session.getDefinitionLocks().setTarget(table, new Spelling(namespace, name));
        }
        capture.prepareWrite(plan.getTable());
        WriteResult result = executePlan(capture, planned, plan, command);
        statementRead.recordUpdateCount(result.updateCount());
        hasRepeatableResult &= isRepeatable(planned, result);
        newResults.add(result);
      }
    } finally {
      session.getDefinitionLocks().endStatement();
      session.setQueryTimeout(0);
    }
    LockSet locks = capture.getLocks();
    tracker.recordWrittenRows(locks.getWriteKeys(), isOverwrite);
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

  private WriteResult executePlan(
      Capture capture, PlannedStatement planned, Plan.Write plan, Command command)
      throws SQLException {
    WriteResult result = null;
    try {
      result = plan.execute(capture, command.parameters, keyRequest);
      return result;
    } finally {
      if ((result == null || result.updateCount() == 0) && addsToColumn(planned)) {
        read.recordFailedDebit();
      }
    }
  }

  /** Returns whether the result is a count of found rows, or the key of one inserted row. */
  private boolean isRepeatable(PlannedStatement planned, WriteResult result) {
    BufferedRows rows = result.rows();
    return result.updateCount() > 0
        && (rows == null
            || (planned.statement() instanceof Insert insert
                && insert.conflictAction() == ConflictAction.FAIL
                && rows.rows().size() == 1
                && (keyRequest.isRequested() || rows.columns().size() == 1)));
  }

  private Set<ReadKey> computeReadKeys(Capture capture, Command command) throws SQLException {
    return planReads(capture, command).beginRead(command.parameters).computeKeys(capture).getKeys();
  }

  private static boolean addsToColumn(PlannedStatement planned) {
    return planned.statement() instanceof Modification modification
        && modification.assignments().stream()
            .anyMatch(assignment -> assignment.value() instanceof Operand.Delta);
  }

  private static boolean isOverwrite(PlannedStatement planned) {
    return planned.statement() instanceof Modification modification
        && !modification.assignments().isEmpty()
        && !addsToColumn(planned);
  }

  private ReadPlan planReads(Capture capture, Command command) throws SQLException {
    return participant.readAnalyzer().planReads(capture, namespace, command.sql);
  }

  private PlannedStatement planCommand(Capture capture, Command command) throws SQLException {
    return participant
        .planner()
        .planStatement(capture, capture.getSchema(), namespace, command.sql);
  }

  private static Plan.Write getPlan(Capture capture, PlannedStatement planned) throws SQLException {
    if (planned.plan() instanceof Plan.Write write
        && (capture.getBranch() == null || planned.findTableRefusal() == null)) {
      return write;
    }
    throw SqlErrors.createRefusal(requireNonNull(planned.findTableRefusal()));
  }
}
