package dev.quorate.jdbc.internal.proxy;

import dev.quorate.jdbc.internal.capture.Capture;
import dev.quorate.jdbc.internal.product.FailureKind;
import dev.quorate.jdbc.internal.session.Session;
import dev.quorate.jdbc.internal.transaction.RecordedRead;
import dev.quorate.jdbc.internal.transaction.ReplayLog;
import dev.quorate.jdbc.internal.transaction.Step;
import dev.quorate.jdbc.internal.transaction.WaitLimit;
import java.sql.SQLException;

/**
 * A write outside a global transaction that may end the transaction, such as DDL or a procedure. No
 * replay follows that, so it first waits for the writers that it may meet.
 */
record OpaqueStep(ValidatedStep write, ReplayLog log, Kind kind) implements Step {
  /** How the statement can end the transaction. */
  enum Kind {
    /** Only by a rollback, so its remaining writes can still be validated. */
    ROUTINE,
    /** Only by a commit, and then it has changed no rows. */
    OTHER,
    /** Likewise, and it changes the schema. */
    DDL
  }

  private static final String SAVEPOINT_SQL = "SAVEPOINT quorate_opaque";

  /** Returns the step that must precede this one, and confirm all conditions of a commit. */
  Step createWait() {
    return new Wait(write);
  }

  @Override
  public Access getAccess() {
    return Access.WRITE;
  }

  @Override
  public RecordedRead getRead() {
    return write.getRead();
  }

  @Override
  public WaitLimit getWaitLimit() {
    return write.getWaitLimit();
  }

  @Override
  public void execute(Capture capture) throws SQLException {
    Session session = capture.getSession();
    session.executeSql(SAVEPOINT_SQL);
    try {
      write.execute(capture);
    } catch (SQLException failure) {
      log.discardSteps("a statement that may have committed has failed");
      throw failure;
    }
    try {
      session.executeSql("RELEASE " + SAVEPOINT_SQL);
    } catch (SQLException missingSavepoint) {
      if (session.getDialect().classifyFailure(missingSavepoint) == FailureKind.CONNECTION) {
        throw missingSavepoint;
      }
      log.discardSteps("one of its statements has ended the transaction");
      if (kind != Kind.ROUTINE) {
        getRead().discardKeys();
      }
      if ("3B001".equals(missingSavepoint.getSQLState())) {
        session.rollback(); // The error has aborted PostgreSQL's new, empty transaction.
      }
    }
  }

  /** Whether it would commit this time is unknown. */
  @Override
  public boolean replay(Capture capture) {
    return false;
  }

  private record Wait(ValidatedStep write) implements Step {
    @Override
    public Access getAccess() {
      return Access.WRITE;
    }

    @Override
    public RecordedRead getRead() {
      return write.getRead();
    }

    @Override
    public WaitLimit getWaitLimit() {
      return write.getWaitLimit();
    }

    @Override
    public void execute(Capture capture) throws SQLException {
      write.beginRun();
      getRead().keepValidation();
    }

    @Override
    public boolean replay(Capture capture) {
      return true;
    }
  }
}
