package dev.quorate.jdbc.internal.proxy;

import dev.quorate.jdbc.internal.capture.Capture;
import dev.quorate.jdbc.internal.reads.ReadAnalyzer;
import dev.quorate.jdbc.internal.reads.ReadPlan;
import dev.quorate.jdbc.internal.session.Parameters;
import dev.quorate.jdbc.internal.session.Session;
import dev.quorate.jdbc.internal.sql.ParsedStatement.WaitPolicy;
import dev.quorate.jdbc.internal.sql.SqlErrors;
import dev.quorate.jdbc.internal.sql.Subqueries;
import dev.quorate.jdbc.internal.transaction.ReadTracker;
import dev.quorate.jdbc.internal.transaction.RecordedRead;
import dev.quorate.jdbc.internal.transaction.SessionHolder;
import dev.quorate.jdbc.internal.transaction.Step;
import dev.quorate.jdbc.internal.transaction.Step.Access;
import dev.quorate.jdbc.internal.transaction.WaitLimit;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A statement that runs as written, and whose reads are validated: a query or an uncaptured write.
 */
final class ValidatedStep implements Step, RecordedRead.Repetition {
  /** What a replay learns from comparing the statement's result. */
  enum Comparison {
    /** A valid result that is closed may have changed. */
    OPTIONAL,
    /** Like OPTIONAL if the transaction has locked its rows since, and otherwise CONCLUSIVE. */
    OPTIONAL_IF_SUPERSEDED,
    /** An equal result is as valid as the earlier one. */
    CONCLUSIVE,
    /** The statement stores what it reads in rows or variables, so every run is a new read. */
    INCONCLUSIVE,
    /** The statement reads no row, and its effect outlives a rollback, so it runs only once. */
    SKIPPED
  }

  private final SessionHolder holder;
  private final String namespace;
  private final ReadTracker tracker;
  private final DirectStep statement;
  private final ReadPlan plan;
  private final ReadAnalyzer analyzer;
  private final List<Parameters> parameterSets;
  private final Comparison comparison;
  private final RecordedRead read = new RecordedRead();

  ValidatedStep(
      LogicalConnection connection, DirectStep statement, ReadPlan plan, Comparison comparison) {
    this.statement = statement;
    this.plan = plan;
    analyzer = connection.getParticipant().readAnalyzer();
    this.comparison = comparison;
    parameterSets = statement.getRequest().parameterSets();
    holder = connection.getHolder();
    namespace = holder.getNamespace();
    tracker = connection.getTransaction().getReads();
    statement.getResults().setRead(read);
    if (statement.mayHaveFurtherResults()) {
      read.expectFurtherResults();
    }
    if (plan.accessesTablesDuringFetch() && (!plan.isEmpty() || plan.hasUncapturedWrites())) {
      statement.fetchAllRows(); // The validation follows the execution, and not each fetch.
    }
    if (plan.hasUncapturedWrites()) {
      tracker.requestScopeReads();
    }
    if (statement.getAccess() == Access.READ
        && comparison != Comparison.INCONCLUSIVE
        && !holder.isSessionModified()
        && !holder.readsGeneratedKey()) {
      read.setRepetition(this);
    }
  }

  ReadPlan getPlan() {
    return plan;
  }

  ReadTracker getTracker() {
    return tracker;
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
    avoidEarlySnapshot();
    beginRun();
    statement.runStatement();
    countWrittenRows(capture);
    expectUnreadRows();
  }

  @Override
  public boolean replay(Capture capture) throws SQLException {
    if (comparison == Comparison.SKIPPED) {
      // It may also have used a variable, whose value a replay can change.
      return statement.getResults().isClosed() && !statement.getRequest().sql().contains("@");
    }
    avoidEarlySnapshot();
    RecordedResultSet results = statement.getResults();
    boolean isOptional =
        comparison == Comparison.OPTIONAL
            || (comparison == Comparison.OPTIONAL_IF_SUPERSEDED && tracker.isSuperseded(read));
    if (isOptional && results.isClosed() && tracker.mayChangeInReplay(read)) {
      // It runs for the effects of its functions only.
      statement.runStatement();
      statement.closeCursor();
      return true;
    }
    beginRun();
    boolean isSame = statement.repeatStatement();
    countWrittenRows(capture);
    if (results.isFinished() && isResultConclusive()) {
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
  public boolean isRepeatable() {
    return statement.isRepeatable();
  }

  @Override
  public Object @Nullable [] copyRecordedResult() {
    return statement.isRepeatable() ? statement.copyRecordedResult() : null;
  }

  @Override
  public void limitMemory() {
    statement.getResults().discardExcessCalls();
  }

  @Override
  public boolean hasSameResult(SessionHolder other) throws SQLException {
    if (!statement.isRepeatable() || !other.getNamespace().equals(namespace)) {
      return false;
    }
    beginRun(other);
    return statement.repeatOnHolder(other);
  }

  /** A snapshot that the wrapper has taken would hide the commits that precede this query. */
  void avoidEarlySnapshot() throws SQLException {
    Session session = holder.getSession();
    if (getAccess() == Access.WRITE || holder.hasStatementSnapshots()) {
      return;
    }
    statement.setLocksReadRows(session.hasEarlySnapshot() && getAccess() == Access.READ);
    String sql = statement.getRequest().sql();
    // A locking clause does not cover subqueries and derived tables, which read the snapshot.
    boolean hasSnapshotSubquery =
        getAccess() == Access.LOCK && !Subqueries.addLocks(sql, session.getDialect()).equals(sql);
    if (!session.hasEarlySnapshot()) {
      if ((getAccess() == Access.READ || hasSnapshotSubquery) && !plan.isEmpty()) {
        session.recordApplicationSnapshot();
      }
    } else if (plan.readsThroughStoredCode() || hasSnapshotSubquery) {
      throw SqlErrors.createRefusal(
          "a read through a view, a routine or a locking read's subquery after a write whose capture has taken the snapshot; read before that write, or use READ COMMITTED");
    }
  }

  /** The only uncaptured write of a branch is that of a sequence table. */
  private void countWrittenRows(Capture capture) throws SQLException {
    if (getAccess() == Access.WRITE) {
      capture
          .getSession()
          .getWriteCounter()
          .addExpectedRows(Arrays.stream(statement.getUpdateCounts()).sum());
    }
  }

  /** The first result of a call does not show what else it returns. */
  private boolean isResultConclusive() {
    return comparison != Comparison.INCONCLUSIVE
        && (!statement.mayHaveFurtherResults() || statement.getResults().isClosed());
  }

  private void expectUnreadRows() throws SQLException {
    if (isResultConclusive()) {
      statement.getResults().expectUnreadRows();
    }
  }

  void beginRun() throws SQLException {
    beginRun(holder);
  }

  /** The keys of an outdated plan would match every writer. */
  private ReadPlan findCurrentPlan(SessionHolder current) throws SQLException {
    if (!plan.isOutdated()) {
      return plan;
    }
    String sql = statement.getRequest().sql();
    return getAccess() == Access.WRITE
        ? analyzer.planUncapturedWrite(current, namespace, sql)
        : analyzer.planReads(current, namespace, sql);
  }

  private void beginRun(SessionHolder current) throws SQLException {
    ReadPlan currentPlan = findCurrentPlan(current);
    read.beginRun(current);
    for (Parameters parameters :
        parameterSets.isEmpty() ? List.of(Parameters.NONE) : parameterSets) {
      read.addStatement(currentPlan, parameters);
    }
    if (statement.getRequest().options().limitsRows()) {
      read.skipRows();
    }
  }
}
