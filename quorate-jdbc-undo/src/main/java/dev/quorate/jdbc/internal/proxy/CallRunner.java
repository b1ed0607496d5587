package dev.quorate.jdbc.internal.proxy;

import static java.util.Objects.requireNonNull;

import dev.quorate.jdbc.internal.dialect.Dialect;
import dev.quorate.jdbc.internal.proxy.StatementRouter.Execution;
import dev.quorate.jdbc.internal.session.BufferedRows;
import dev.quorate.jdbc.internal.session.Diagnostics;
import dev.quorate.jdbc.internal.session.Parameters;
import dev.quorate.jdbc.internal.session.Session;
import dev.quorate.jdbc.internal.sql.DiagnosticCalls;
import dev.quorate.jdbc.internal.sql.Scripts;
import dev.quorate.jdbc.internal.sql.SqlErrors;
import dev.quorate.jdbc.internal.sql.SqlFragment;
import dev.quorate.jdbc.internal.sql.TransactionControl;
import dev.quorate.jdbc.internal.transaction.SessionHolder;
import dev.quorate.jdbc.internal.transaction.WriteStep.Command;
import java.sql.BatchUpdateException;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.SQLFeatureNotSupportedException;
import java.sql.SQLWarning;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Runs the statements of one call, each with the diagnostics of the one before it. */
record CallRunner(StatementRouter router) {
  private static final Pattern WRITE_WITHOUT_ROWS =
      Pattern.compile(
          "(?is)\\s*(?:WITH\\b.*\\)\\s*)?(?:INSERT|UPDATE|DELETE|REPLACE)\\b"
              + "(?!.*\\bRETURNING\\b(?![`\"\\]][\\s,)=]))");
  private static final Pattern SELECT_PREFIX = Pattern.compile("(?i)\\s*SELECT\\b");

  /** What one statement or batch produced. */
  record Result(Execution execution, @Nullable SQLWarning warnings) {}

  /** Adds a result for each statement of {@code command} that succeeds. */
  void runCommand(Command command, Collection<Result> results) throws SQLException {
    Dialect dialect = router.connection().getParticipant().sessions().getDialect();
    List<SqlFragment> statements = Scripts.splitStatements(command.sql(), dialect.getSyntax());
    if (statements.isEmpty()
        || !dialect.acceptsScripts(router.connection().getHolder().getSession().getConnection())) {
      checkReturnsRows(command, dialect);
      results.add(runStatement(command));
    } else {
      runStatements(statements, command.parameters(), results);
    }
  }

  /** Only pgJDBC applies the write for which {@code executeQuery} then fails. */
  private void checkReturnsRows(Command command, Dialect dialect) throws SQLException {
    if (router.methodName().equals("executeQuery")
        && !dialect.returnsAllColumnsAsGeneratedKeys()
        && !SELECT_PREFIX.matcher(command.sql()).lookingAt()
        && WRITE_WITHOUT_ROWS
            .matcher(Scripts.maskCommentsAndStrings(command.sql(), dialect.getSyntax()))
            .lookingAt()) {
      throw router
          .connection()
          .recordRefusal(
              SqlErrors.createRefusal(
                  "executeQuery of a write without RETURNING; use executeUpdate"));
    }
  }

  Result runBatch(List<Command> commands) throws SQLException {
    boolean readsRowCount = false;
    for (Command command : router.isPrepared() ? commands.subList(0, 1) : commands) {
      readsRowCount |= isWriteOfRowCount(command) || callsFoundRows(command);
    }
    if (!readsRowCount) {
      try {
        return runCommands(commands, true);
      } catch (BatchUpdateException failure) {
        throw failure; // Its counts are those of the entries that stay applied.
      } catch (SQLException failure) {
        throw new FailedBatch(router, commands).applyKeptEntries(failure);
      }
    }
    recordReadOnlyCheck(commands.get(0));
    List<Long> updateCounts = new ArrayList<>();
    for (Command command : commands) {
      try {
        updateCounts.addAll(runStatement(command).execution().updateCounts());
      } catch (SQLException failure) {
        throw StatementRouter.createBatchFailure(failure, updateCounts);
      }
    }
    return new Result(new Execution(updateCounts, null, null, null), null);
  }

  /** See {@link Diagnostics#recordReadOnlyCheck}. */
  void recordReadOnlyCheck(Command command) throws SQLException {
    if (isWriteOfRowCount(command)) {
      Session session = router.connection().getHolder().getSession();
      session.getDiagnostics().recordReadOnlyCheck(session.getConnection());
    }
  }

  private boolean isWriteOfRowCount(Command command) throws SQLException {
    Dialect dialect = router.connection().getParticipant().sessions().getDialect();
    return dialect.hasDiagnosticsArea()
        && DiagnosticCalls.isWriteOfRowCount(command.sql(), dialect.getSyntax());
  }

  private Result runCommands(List<Command> commands, boolean isBatch) throws SQLException {
    Execution execution;
    try {
      execution = executeCommands(router, commands, isBatch);
    } catch (SQLException failure) {
      findDiagnostics().ifPresent(diagnostics -> diagnostics.recordFailure(failure));
      throw failure;
    }
    Diagnostics diagnostics = findDiagnostics().orElse(null);
    if (diagnostics == null) {
      return new Result(execution, null);
    }
    long lastCount = execution.updateCounts().get(execution.updateCounts().size() - 1);
    if (lastCount != -1 || execution.returnedRows() != null) {
      List<Long> counts = execution.updateCounts();
      for (int index = 0; index < Math.min(commands.size(), counts.size()); index++) {
        diagnostics.recordUpdate(commands.get(index).sql(), counts.get(index));
      }
    } else {
      diagnostics.clearLaterStatements();
      DirectStep query = execution.directStep();
      router.connection().recordQuery(query == null ? null : query.getResults().getRead());
    }
    diagnostics.recordRowCount(execution.returnedRows() == null ? lastCount : -1);
    return new Result(execution, diagnostics.takeWarnings());
  }

  private void runStatements(
      List<SqlFragment> statements, Parameters parameters, Collection<Result> results)
      throws SQLException {
    LogicalConnection connection = router.connection();
    try {
      for (SqlFragment statement : statements) {
        connection.beginImplicitTransaction();
        results.add(
            runStatement(new Command(statement.text(), parameters.selectArguments(statement))));
      }
      connection.endImplicitTransaction(TransactionControl.Kind.COMMIT);
    } finally {
      connection.endImplicitTransaction(TransactionControl.Kind.ROLLBACK);
    }
  }

  private Result runStatement(Command command) throws SQLException {
    SessionHolder holder = router.connection().getHolder();
    Dialect dialect = router.connection().getParticipant().sessions().getDialect();
    if (dialect.hasDiagnosticsArea()
        && DiagnosticCalls.isGetDiagnostics(command.sql(), dialect.getSyntax())) {
      throw router
          .connection()
          .recordRefusal(
              SqlErrors.createRefusal(
                  "GET DIAGNOSTICS, which would describe its own statements; use ROW_COUNT() or SHOW WARNINGS"));
    } else if (callsFoundRows(command)) {
      router.connection().checkFoundRowCount();
      holder.getSession(); // The diagnostics of a newly borrowed session refuse the call.
    }
    Diagnostics diagnostics = findDiagnostics().orElse(null);
    if (diagnostics == null) {
      return runCommands(List.of(command), false);
    }
    BufferedRows warningRows = diagnostics.findResult(command.sql());
    if (warningRows != null) {
      return new Result(new Execution(List.of(-1L), warningRows, null, null), null);
    }
    Connection connection = requireNonNull(holder.findSession()).getConnectionForSettings();
    String sql;
    try {
      sql = diagnostics.substituteValues(command.sql(), connection);
    } catch (SQLFeatureNotSupportedException refusal) {
      throw router.connection().recordRefusal(refusal);
    }
    diagnostics.verifyConditions(sql, connection);
    return runCommands(List.of(new Command(sql, command.parameters())), false);
  }

  private boolean callsFoundRows(Command command) throws SQLException {
    Dialect dialect = router.connection().getParticipant().sessions().getDialect();
    String sql = command.sql();
    return dialect.hasDiagnosticsArea()
        && !DiagnosticCalls.substituteValue(sql, dialect.getSyntax(), DiagnosticCalls.FOUND_ROWS, 0)
            .equals(sql);
  }

  private Optional<Diagnostics> findDiagnostics() {
    return Optional.ofNullable(router.connection().getHolder().findSession())
        .map(Session::getDiagnostics);
  }

  /** The queries that plan a statement run outside its step, and can end the transaction too. */
  private static Execution executeCommands(
      StatementRouter router, List<Command> commands, boolean isBatch) throws SQLException {
    try {
      return router.executeCommands(commands, isBatch);
    } catch (SQLException failure) {
      if (!router.connection().isAutoCommit()) {
        router.connection().getTransaction().abortIfRolledBack(failure);
        throw router
            .connection()
            .getTransaction()
            .getAdmittedStatements()
            .translateFailure(failure);
      }
      throw failure;
    }
  }
}
