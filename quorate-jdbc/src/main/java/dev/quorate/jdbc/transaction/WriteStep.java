package dev.quorate.jdbc.transaction;

import static java.util.Objects.requireNonNull;

import dev.quorate.jdbc.capture.Capture;
import dev.quorate.jdbc.capture.KeyRequest;
import dev.quorate.jdbc.capture.Plan;
import dev.quorate.jdbc.capture.Planner;
import dev.quorate.jdbc.capture.Planner.PlannedStatement;
import dev.quorate.jdbc.capture.WriteResult;
import dev.quorate.jdbc.dialect.TableMetadata;
import dev.quorate.jdbc.session.DefinitionLocks.Spelling;
import dev.quorate.jdbc.session.Parameters;
import dev.quorate.jdbc.session.Session;
import dev.quorate.jdbc.sql.FunctionCalls.RelationName;
import dev.quorate.jdbc.sql.ParsedStatement.ConflictAction;
import dev.quorate.jdbc.sql.ParsedStatement.Insert;
import dev.quorate.jdbc.sql.SqlErrors;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** A captured write, or a batch of them, whose locks are requested together. */
public final class WriteStep implements Step {
  /** One execution of a statement. */
  public record Command(String sql, Parameters parameters) {}

  private final Planner planner;
  private final String namespace;
  private final List<Command> commands;
  private final KeyRequest keyRequest;
  private final int queryTimeoutSeconds;
  private List<WriteResult> results = List.of();
  private boolean mayDeferWrite;
  private boolean isAtomic;

  public WriteStep(
      Planner planner,
      String namespace,
      List<Command> commands,
      KeyRequest keyRequest,
      int queryTimeoutSeconds) {
    this.planner = planner;
    this.namespace = namespace;
    this.commands = commands;
    this.keyRequest = keyRequest;
    this.queryTimeoutSeconds = queryTimeoutSeconds;
  }

  /** Notes that the step is its whole transaction, whose results are read after the commit. */
  public void markAutoCommit() {
    mayDeferWrite = commands.size() == 1 && queryTimeoutSeconds == 0;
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
  public void predictLocks(Capture capture, boolean mayRead) throws SQLException {
    for (Command command : commands) {
      getPlan(capture, planCommand(capture, command))
          .predictLocks(capture, command.parameters, mayRead);
    }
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
    results = runCommands(capture, false);
  }

  @Override
  public boolean replay(Capture capture) throws SQLException {
    List<WriteResult> replayed = runCommands(capture, true);
    return IntStream.range(0, results.size())
        .allMatch(index -> results.get(index).hasSameValues(replayed.get(index)));
  }

  @Override
  public boolean isAtomic() {
    return isAtomic;
  }

  private List<WriteResult> runCommands(Capture capture, boolean isReplay) throws SQLException {
    Session session = capture.getSession();
    List<WriteResult> newResults = new ArrayList<>(commands.size());
    session.setQueryTimeout(queryTimeoutSeconds);
    try {
      for (Command command : commands) {
        PlannedStatement planned = planCommand(capture, command);
        Plan.Write plan = getPlan(capture, planned);
        if (planned.statement() instanceof Insert insert) {
          isAtomic = commands.size() == 1 && insert.conflictAction() != ConflictAction.UPDATE;
          if (insert.conflictAction() != ConflictAction.FAIL) {
            session.getWrittenTables().recordUpsert();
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
        newResults.add(plan.execute(capture, command.parameters, keyRequest));
      }
    } finally {
      session.getDefinitionLocks().endStatement();
      session.setQueryTimeout(0);
    }
    return newResults;
  }

  private PlannedStatement planCommand(Capture capture, Command command) throws SQLException {
    return planner.planStatement(capture, capture.getSchema(), namespace, command.sql);
  }

  private static Plan.Write getPlan(Capture capture, PlannedStatement planned) throws SQLException {
    if (planned.plan() instanceof Plan.Write write
        && (capture.getBranch() == null || planned.findTableRefusal() == null)) {
      return write;
    }
    throw SqlErrors.createRefusal(requireNonNull(planned.findTableRefusal()));
  }
}
