package dev.quorate.jdbc.internal.proxy;

import dev.quorate.client.TransactionContext;
import dev.quorate.jdbc.internal.dialect.Dialect;
import dev.quorate.jdbc.internal.dialect.FailureKind;
import dev.quorate.jdbc.internal.session.Session;
import dev.quorate.jdbc.internal.transaction.WriteStep.Command;
import java.sql.BatchUpdateException;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.stream.IntStream;

/**
 * A batch that has failed, and that the wrapper has rolled back as a whole. In autocommit mode, the
 * drivers of MariaDB and MySQL keep some of its entries, and their settings decide which.
 */
record FailedBatch(StatementRouter router, List<Command> commands) {
  /** Outside a global transaction, applies the entries that the driver keeps. Returns its error. */
  SQLException applyKeptEntries(SQLException failure) throws SQLException {
    LogicalConnection connection = router.connection();
    Dialect dialect = connection.getParticipant().sessions().getDialect();
    FailureKind kind = dialect.classifyFailure(failure);
    if (commands.size() == 1
        || !connection.isAutoCommit()
        || TransactionContext.getCurrent() != null
        || !dialect.hasDiagnosticsArea()
        || (kind != FailureKind.DUPLICATE_KEY && kind != FailureKind.CONSTRAINT)
        || dialect.wasRollbackIncomplete(
            connection.getHolder().getSession().getConnectionForSettings())) {
      return failure;
    }
    try {
      runAndRollBack(connection.getHolder().getSession());
      return failure;
    } catch (BatchUpdateException driverFailure) {
      int[] counts = driverFailure.getUpdateCounts();
      List<Command> kept =
          IntStream.range(0, counts.length)
              .filter(index -> counts[index] != Statement.EXECUTE_FAILED)
              .mapToObj(commands::get)
              .toList();
      if (!kept.isEmpty() && kept.size() < commands.size()) {
        applyEntries(kept);
      }
      return driverFailure;
    }
  }

  private void applyEntries(List<Command> entries) throws SQLException {
    DirectStep direct = router.executeCommands(entries, true).directStep();
    if (direct != null) {
      direct.closeCursor();
    }
  }

  private void runAndRollBack(Session session) throws SQLException {
    session.beginRead();
    Connection connection = session.getConnection();
    try (Statement statement =
        router.isPrepared()
            ? connection.prepareStatement(commands.get(0).sql())
            : connection.createStatement()) {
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
