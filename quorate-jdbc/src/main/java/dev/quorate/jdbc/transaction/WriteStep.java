package dev.quorate.jdbc.transaction;

import dev.quorate.jdbc.capture.Capture;
import dev.quorate.jdbc.capture.KeyRequest;
import dev.quorate.jdbc.capture.Plan;
import dev.quorate.jdbc.capture.Planner;
import dev.quorate.jdbc.capture.WriteResult;
import dev.quorate.jdbc.session.Parameters;
import dev.quorate.jdbc.session.Session;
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
      getPlan(capture, command).predictLocks(capture, command.parameters, mayRead);
    }
  }

  @Override
  public void execute(Capture capture) throws SQLException {
    results = runCommands(capture, false);
  }

  @Override
  public boolean replay(Capture capture) throws SQLException {
    List<WriteResult> replayed = runCommands(capture, true);
    return IntStream.range(0, results.size())
        .allMatch(index -> results.get(index).hasSameValues(replayed.get(index)));
  }

  private List<WriteResult> runCommands(Capture capture, boolean isReplay) throws SQLException {
    Session session = capture.getSession();
    List<WriteResult> newResults = new ArrayList<>(commands.size());
    session.setQueryTimeout(queryTimeoutSeconds);
    try {
      for (Command command : commands) {
        Plan.Write plan = getPlan(capture, command);
        if (isReplay) {
          plan = plan.createReplayPlan(results.get(newResults.size()));
        }
        newResults.add(plan.execute(capture, command.parameters, keyRequest));
      }
    } finally {
      session.setQueryTimeout(0);
    }
    return newResults;
  }

  private Plan.Write getPlan(Capture capture, Command command) throws SQLException {
    Plan plan = planner.planStatement(capture, capture.getSchema(), namespace, command.sql).plan();
    if (plan instanceof Plan.Write write) {
      return write;
    }
    throw SqlErrors.createRefusal(((Plan.Uncaptured) plan).construct());
  }
}
