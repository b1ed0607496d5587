package dev.quorate.jdbc.internal.transaction;

import dev.quorate.jdbc.internal.capture.Capture;
import dev.quorate.jdbc.internal.capture.Capture.BranchState;
import dev.quorate.jdbc.internal.session.SqlBuilder;
import dev.quorate.jdbc.internal.transaction.Step.Access;
import java.sql.SQLException;
import java.sql.Savepoint;
import org.jspecify.annotations.Nullable;

/** A savepoint in the database transaction and in its undo record. Global locks stay held. */
public final class SavepointStep implements Step, Savepoint {
  private final LocalTransaction owner;
  private final SessionHolder holder;
  private final int savepointId;
  private final @Nullable String name;

  /** The database never sees the application's name, which need not be an identifier. */
  private final String sql;

  private final int eventCount;
  private int statementCount;

  /** InnoDB ends its snapshot at a rollback to a savepoint that precedes every use of a table. */
  private boolean mayPrecedeSnapshot;

  SavepointStep(
      LocalTransaction owner, SessionHolder holder, int savepointId, @Nullable String name) {
    this.owner = owner;
    this.holder = holder;
    this.savepointId = savepointId;
    this.name = name;
    sql = "SAVEPOINT quorate_" + savepointId;
    eventCount = owner.getEvents().getEventCount();
  }

  /** Returns the number of events that were published before this savepoint. */
  int getEventCount() {
    return eventCount;
  }

  @Override
  public int getSavepointId() throws SQLException {
    if (name != null) {
      throw new SQLException("A named savepoint has no id", "3B000");
    }
    return savepointId;
  }

  @Override
  public String getSavepointName() throws SQLException {
    if (name == null) {
      throw new SQLException("Savepoint " + savepointId + " has no name", "3B000");
    }
    return name;
  }

  @Override
  public Access getAccess() {
    return Access.READ;
  }

  @Override
  public void execute(Capture capture) throws SQLException {
    // A later error would end the count, and leave the earlier writes in effect.
    capture.getSession().getWriteCounter().scheduleVerification();
    capture.getSession().executeUpdate(new SqlBuilder(sql));
    mayPrecedeSnapshot =
        capture.getSession().getDialect().locksBeyondSnapshot()
            && !holder.getSnapshotValidation().isSnapshotOpen();
    BranchState branch = capture.getBranch();
    statementCount = branch == null ? 0 : branch.getUndoRecord().statements().size();
  }

  @Override
  public boolean replay(Capture capture) throws SQLException {
    execute(capture);
    return true;
  }

  Step createRollback(LocalTransaction transaction) throws SQLException {
    checkOwner(transaction);
    return new Command(true);
  }

  Step createRelease(LocalTransaction transaction) throws SQLException {
    checkOwner(transaction);
    return new Command(false);
  }

  private void checkOwner(LocalTransaction transaction) throws SQLException {
    if (!owner.equals(transaction)) {
      throw new SQLException("Savepoint " + savepointId + " is of another transaction", "3B001");
    }
  }

  private final class Command implements Step {
    private final boolean isRollback;

    Command(boolean isRollback) {
      this.isRollback = isRollback;
    }

    @Override
    public Access getAccess() {
      return Access.READ;
    }

    @Override
    public void execute(Capture capture) throws SQLException {
      String verb = isRollback ? "ROLLBACK TO " : "RELEASE ";
      capture.getSession().executeUpdate(new SqlBuilder(verb + sql));
      if (isRollback) {
        capture.getSession().getDefinitionLocks().clearLocks();
        if (mayPrecedeSnapshot) {
          holder.recordSnapshotEnd();
        }
      }
      BranchState branch = capture.getBranch();
      if (isRollback && branch != null) {
        branch.getUndoRecord().truncateStatements(statementCount);
      }
    }

    @Override
    public boolean replay(Capture capture) throws SQLException {
      execute(capture);
      return true;
    }
  }
}
