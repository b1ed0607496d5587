package dev.quorate.jdbc.proxy;

import dev.quorate.jdbc.capture.Capture;
import dev.quorate.jdbc.reads.ReadPlan;
import dev.quorate.jdbc.session.Parameters;
import dev.quorate.jdbc.sql.ParsedStatement.WaitPolicy;
import dev.quorate.jdbc.transaction.ReadTracker;
import dev.quorate.jdbc.transaction.RecordedRead;
import dev.quorate.jdbc.transaction.SessionHolder;
import dev.quorate.jdbc.transaction.Step;
import dev.quorate.jdbc.transaction.WaitLimit;
import java.sql.SQLException;
import java.util.List;

/**
 * A statement that runs as written, and whose reads are validated: a query or an uncaptured write.
 */
final class ValidatedStep implements Step, RecordedRead.Repetition {
  private final SessionHolder holder;
  private final String namespace;
  private final ReadTracker tracker;
  private final DirectStep statement;
  private final ReadPlan plan;
  private final List<Parameters> parameterSets;
  private final boolean mayChangeOnceClosed;
  private final RecordedRead read = new RecordedRead();

  /** With {@code mayChangeOnceClosed}, a replay need not compare a valid result that is closed. */
  ValidatedStep(
      LogicalConnection connection,
      DirectStep statement,
      ReadPlan plan,
      boolean mayChangeOnceClosed) {
    this.statement = statement;
    this.plan = plan;
    this.mayChangeOnceClosed = mayChangeOnceClosed;
    parameterSets = statement.getRequest().parameterSets();
    holder = connection.getHolder();
    namespace = holder.getNamespace();
    tracker = connection.getTransaction().getReads();
    statement.getResults().setRead(read);
    if (statement.getAccess() == Access.READ && !holder.isSessionModified()) {
      read.setRepetition(this);
    }
  }

  ReadPlan getPlan() {
    return plan;
  }

  DirectStep getStatement() {
    return statement;
  }

  @Override
  public Access getAccess() {
    return statement.getAccess();
  }

  @Override
  public RecordedRead getRead() {
    return read;
  }

  @Override
  public WaitLimit getWaitLimit() {
    return new WaitLimit(
        WaitPolicy.WAIT, statement.getRequest().options().getQueryTimeoutSeconds());
  }

  @Override
  public void execute(Capture capture) throws SQLException {
    beginRun(holder);
    statement.runStatement();
    expectUnreadRows();
  }

  @Override
  public boolean replay(Capture capture) throws SQLException {
    RecordedResultSet results = statement.getResults();
    if (mayChangeOnceClosed && results.isClosed() && tracker.mayChangeInReplay(read)) {
      // It runs for the effects of its functions only.
      statement.runStatement();
      statement.closeCursor();
      return true;
    }
    beginRun(holder);
    boolean isSame = statement.repeatStatement();
    if (results.isFinished() && getAccess() != Access.WRITE) {
      read.keepValidation();
    }
    expectUnreadRows();
    return isSame;
  }

  @Override
  public boolean isStreaming() throws SQLException {
    return statement.isStreaming();
  }

  @Override
  public void limitMemory() {
    statement.getResults().discardExcessCalls();
  }

  @Override
  public boolean hasSameResult(SessionHolder other) throws SQLException {
    if (!statement.getResults().isRepeatable() || !other.getNamespace().equals(namespace)) {
      return false;
    }
    beginRun(other);
    return statement.copyForHolder(other).repeatStatement();
  }

  /** The result of a write does not show what it has changed. */
  private void expectUnreadRows() throws SQLException {
    if (getAccess() != Access.WRITE) {
      statement.getResults().expectUnreadRows();
    }
  }

  private void beginRun(SessionHolder current) {
    read.beginRun(current);
    for (Parameters parameters :
        parameterSets.isEmpty() ? List.of(Parameters.NONE) : parameterSets) {
      read.addStatement(plan, parameters);
    }
    if (statement.getRequest().options().limitsRows()) {
      read.skipRows();
    }
  }
}
