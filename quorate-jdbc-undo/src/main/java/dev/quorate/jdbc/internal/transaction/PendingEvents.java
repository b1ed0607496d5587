package dev.quorate.jdbc.internal.transaction;

import dev.quorate.client.Mark;
import dev.quorate.jdbc.internal.capture.Capture;
import dev.quorate.jdbc.internal.core.EventRow;
import dev.quorate.jdbc.internal.session.Session;
import dev.quorate.jdbc.internal.sql.SqlErrors;
import dev.quorate.jdbc.internal.undo.EventRows;
import dev.quorate.protocol.LockKey;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The events of an open local transaction. They are inserted directly before its commit, when it
 * has all its locks, so their sequence numbers exceed those of every earlier holder of these locks.
 */
public final class PendingEvents {
  /** No read matches it. */
  private static final Mark EVENT_MARK =
      Mark.ofValue(LockKey.inNamespace(EventRow.TABLE_NAME).build());

  private static final class MarkStep implements Step {
    @Override
    public Access getAccess() {
      return Access.WRITE;
    }

    @Override
    public void predictLocks(Capture capture, boolean mayRead) {
      execute(capture);
    }

    @Override
    public void execute(Capture capture) {
      capture.getLocks().addMark(EVENT_MARK);
    }

    @Override
    public boolean replay(Capture capture) {
      execute(capture);
      return true;
    }
  }

  private final List<EventRow> rows = new ArrayList<>();

  PendingEvents() {}

  /** Refuses {@code statement}, which could separate the events from the earlier writes. */
  public void checkEmpty(String statement) throws SQLException {
    if (!rows.isEmpty()) {
      throw SqlErrors.createRefusal(
          statement + " in a local transaction that has published an event; publish it afterwards");
    }
  }

  void addEvent(EventRow row) {
    rows.add(row);
  }

  int getEventCount() {
    return rows.size();
  }

  /** Discards the events after the first {@code eventCount}. */
  void truncateEvents(int eventCount) {
    rows.subList(Math.min(eventCount, rows.size()), rows.size()).clear();
  }

  /** Gives a branch that has nothing but events the lock request by which it becomes a member. */
  void requireMembership(LocalTransaction transaction, BranchLocks branch) throws SQLException {
    if (!rows.isEmpty() && branch.getUndoRecord().statements().isEmpty()) {
      transaction.runStep(new MarkStep(), /* precedesCommit= */ true);
    }
  }

  /** Inserts the events, and notes them in the undo record of a branch. */
  void insertEvents(SessionHolder holder, @Nullable GlobalLocks locks) throws SQLException {
    if (rows.isEmpty()) {
      return;
    }
    holder.saveGeneratedKey();
    Session session = holder.getSession();
    if (locks instanceof BranchLocks branch) {
      long transactionId = branch.getTransactionId();
      EventRows.insertEvents(session, transactionId, rows)
          .ifPresent(holder.getLastKey()::recordEvent);
      branch
          .getUndoRecord()
          .statements()
          .add(List.of(EventRows.createChange(session, transactionId)));
    } else {
      EventRows.insertEvents(session, 0, rows).ifPresent(holder.getLastKey()::recordEvent);
    }
  }
}
