package dev.quorate.jdbc.internal.session;

import dev.quorate.jdbc.internal.dialect.SingleWriter;
import dev.quorate.jdbc.internal.product.FailureKind;
import java.sql.SQLException;
import java.time.Duration;

/** Begins and ends the transactions of a single-writer database by SQL. */
final class SingleWriterTransactions {
  private SingleWriterTransactions() {}

  /** Returns true with the writer's permit, or false if the open transaction cannot write. */
  static boolean beginWrite(Session session, SingleWriter writer, Duration timeout)
      throws SQLException {
    writer.acquirePermit(timeout);
    boolean hasBegun = false;
    try {
      session.executeUpdate(
          new SqlBuilder(session.isInTransaction() ? writer.upgradeSql() : writer.beginWriteSql()));
      hasBegun = true;
    } catch (SQLException failure) {
      if (!session.isInTransaction()
          || session.getDialect().classifyFailure(failure) != FailureKind.LOCK_TIMEOUT) {
        throw failure;
      }
    } finally {
      if (!hasBegun) {
        writer.writerPermit().release();
      }
    }
    return hasBegun;
  }

  static void rollBackTransaction(Session session) throws SQLException {
    try {
      session.executeUpdate(new SqlBuilder("ROLLBACK"));
    } catch (SQLException failure) {
      // ROLLBACK fails if an error has ended the transaction. BEGIN succeeds only in that case.
      session.executeUpdate(new SqlBuilder("BEGIN"));
      session.executeUpdate(new SqlBuilder("ROLLBACK"));
    }
  }
}
