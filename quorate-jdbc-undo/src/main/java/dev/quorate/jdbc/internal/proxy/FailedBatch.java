package dev.quorate.jdbc.internal.proxy;

import dev.quorate.jdbc.internal.dialect.Dialect;
import dev.quorate.jdbc.internal.product.FailureKind;
import dev.quorate.jdbc.internal.session.Session;
import dev.quorate.jdbc.internal.sql.SqlErrors;
import dev.quorate.jdbc.internal.sql.TransactionControl;
import dev.quorate.jdbc.internal.transaction.WriteStep.Command;
import java.sql.BatchUpdateException;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.SQLTimeoutException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * A batch that has failed, and that the wrapper has rolled back as a whole. In autocommit mode, the
 * drivers keep some of its entries, and their settings decide which.
 */
record FailedBatch(StatementRouter router, List<Command> commands) {
  /** Outside a global transaction, applies the entries that the driver keeps. Returns its error. */
  SQLException applyKeptEntries(SQLException failure) throws SQLException {
    LogicalConnection connection = router.connection();
    Dialect dialect = connection.getParticipant().sessions().getDialect();
    if (!mayKeepEntries(failure)) {
      return connection.isAutoCommit() ? discardCounts(failure) : failure;
    } else if (commands.stream()
            .map(Command::sql)
            .distinct()
            .anyMatch(sql -> TransactionControl.mayCommit(sql, dialect.getSyntax()))
        || dialect.wasRollbackIncomplete(
            connection.getHolder().getSession().getConnectionForSettings())) {
      return failure;
    } else if (dialect.getSingleWriter().isPresent()) {
      // SQLite's driver commits each entry, and stops at the first failure.
      return StatementRouter.createBatchFailure(
          failure, router.executeSeparately(commands).updateCounts());
    }
    try {
      runAndRollBack(connection.getHolder().getSession());
      return discardCounts(failure);
    } catch (BatchUpdateException driverFailure) {
      int[] counts = driverFailure.getUpdateCounts();
      if (dialect.hasDiagnosticsArea()) {
        applySeparately(findEntryCounts(driverFailure));
        return driverFailure;
      }
      List<Command> kept =
          IntStream.range(0, counts.length)
              .filter(index -> counts[index] != Statement.EXECUTE_FAILED)
              .mapToObj(commands::get)
              .toList();
      if (!kept.isEmpty() && kept.size() < commands.size()) {
        try {
          applyEntries(kept);
        } catch (SQLException keptFailure) {
          return discardCounts(keptFailure);
        }
      }
      return driverFailure;
    }
  }

  /**
   * Returns whether the driver would run the entries that follow a failed one at {@code
   * failedIndex}.
   */
  boolean continuesAfter(int failedIndex, SQLException failure) throws SQLException {
    LogicalConnection connection = router.connection();
    if (!mayKeepEntries(failure)
        || !connection.getParticipant().sessions().getDialect().hasDiagnosticsArea()) {
      return false;
    }
    try (Statement probe = connection.getHolder().getSession().getConnection().createStatement()) {
      for (int index = 0; index < commands.size(); index++) {
        probe.addBatch(index == failedIndex ? "SIGNAL SQLSTATE '45000'" : "DO 0");
      }
      probe.executeBatch();
      return false;
    } catch (BatchUpdateException expected) {
      int[] counts = expected.getUpdateCounts();
      return counts.length > failedIndex + 1 && counts[failedIndex + 1] != Statement.EXECUTE_FAILED;
    }
  }

  /** Returns whether the database has rejected one entry of a local batch in autocommit mode. */
  private boolean mayKeepEntries(SQLException failure) {
    LogicalConnection connection = router.connection();
    Dialect dialect = connection.getParticipant().sessions().getDialect();
    FailureKind kind = dialect.classifyFailure(failure);
    return commands.size() > 1
        && connection.isAutoCommit()
        && router.context() == null
        && (kind == FailureKind.DUPLICATE_KEY
            || kind == FailureKind.CONSTRAINT
            || (failure.getErrorCode() > 0
                && !(failure instanceof SQLTimeoutException)
                && !isCancellation(failure)
                && (kind == FailureKind.STATEMENT || kind == FailureKind.SCHEMA)));
  }

  private static boolean isCancellation(SQLException failure) {
    return "70100".equals(failure.getSQLState())
        || String.valueOf(failure.getMessage()).startsWith("[SQLITE_INTERRUPT]");
  }

  /** Returns an error that confirms no entry of a batch that was rolled back. */
  private static SQLException discardCounts(SQLException failure) {
    return failure instanceof BatchUpdateException
        ? StatementRouter.createBatchFailure(SqlErrors.unwrapBatchFailure(failure), List.of())
        : failure;
  }

  /** With server-side statements, MariaDB's driver has the entries' counts only in the cause. */
  private int[] findEntryCounts(BatchUpdateException failure) {
    if (failure.getCause() instanceof BatchUpdateException cause) {
      // A PREPARE and a bulk command have no count.
      int[] counts =
          Arrays.stream(cause.getUpdateCounts())
              .filter(count -> count != Statement.SUCCESS_NO_INFO)
              .toArray();
      if (counts.length == commands.size()) {
        return counts;
      }
    }
    return failure.getUpdateCounts();
  }

  /**
   * Commits each entry that {@code driverCounts} confirm. Connector/J reports -1 for the first
   * entry of a failed multi-statement query, whose entries stay applied up to the failed one.
   */
  private void applySeparately(int[] driverCounts) throws SQLException {
    List<Long> counts = new ArrayList<>();
    boolean precedesFailure = false;
    for (int count : driverCounts) {
      precedesFailure = count == -1 || (precedesFailure && count == Statement.EXECUTE_FAILED);
      try {
        if (precedesFailure || count != Statement.EXECUTE_FAILED) {
          applyEntries(List.of(commands.get(counts.size())));
        }
      } catch (SQLException failure) {
        if (!precedesFailure || !mayKeepEntries(failure)) {
          throw StatementRouter.createBatchFailure(SqlErrors.unwrapBatchFailure(failure), counts);
        }
        precedesFailure = false;
      }
      counts.add((long) count);
    }
  }

  private void applyEntries(List<Command> entries) throws SQLException {
    DirectStep direct = router.executeCommands(entries, true).directStep();
    if (direct != null) {
      direct.closeCursor();
    }
  }

  /** With a request for generated keys, a driver sends the batch differently. */
  private PreparedStatement prepareStatement(Connection connection) throws SQLException {
    String sql = commands.get(0).sql();
    return router.keyRequest().isRequested()
        ? router.options().prepareStatement(connection, sql, router.keyRequest())
        : connection.prepareStatement(sql);
  }

  private void runAndRollBack(Session session) throws SQLException {
    if (session.getDialect().runsScriptAtomically()) {
      // pgJDBC counts the entries before its last synchronization as kept only in autocommit mode.
      session.beginWithSql("BEGIN");
    }
    session.beginRead();
    Connection connection = session.getConnection();
    try (Statement statement =
        router.isPrepared() ? prepareStatement(connection) : connection.createStatement()) {
      for (Command command : commands) {
        if (router.isPrepared()) {
          command.parameters().bindAll((PreparedStatement) statement);
          ((PreparedStatement) statement).addBatch();
        } else {
          statement.addBatch(command.sql());
        }
      }
      statement.executeBatch();
    } finally {
      session.rollback();
    }
  }
}
