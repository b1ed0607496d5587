package dev.quorate.jdbc.internal.transaction;

import dev.quorate.jdbc.internal.capture.Capture;
import dev.quorate.jdbc.internal.capture.PendingCredits;
import dev.quorate.jdbc.internal.dialect.TableName;
import dev.quorate.jdbc.internal.reads.ReadPlan;
import dev.quorate.jdbc.internal.sql.SqlErrors;
import dev.quorate.jdbc.internal.undo.UndoRecord;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Lets a global transaction read its own deferred credits, by applying them before a statement that
 * reads their table. See journal/reservable-columns.md.
 */
public final class OwnCredits {
  /** Like a locking read, it is no write of the application: a local rollback defers them again. */
  private record CreditStep(Set<TableName> tables) implements Step {
    @Override
    public Access getAccess() {
      return Access.LOCK;
    }

    @Override
    public void execute(Capture capture) throws SQLException {
      for (TableName name : tables) {
        PendingCredits.applyCredits(capture, name);
      }
    }

    @Override
    public boolean replay(Capture capture) throws SQLException {
      execute(capture);
      return true;
    }
  }

  private final Participant participant;
  private final SessionHolder holder;
  private final LocalTransaction transaction;
  private final long transactionId;

  public OwnCredits(
      Participant participant,
      SessionHolder holder,
      LocalTransaction transaction,
      long transactionId) {
    this.participant = participant;
    this.holder = holder;
    this.transaction = transaction;
    this.transactionId = transactionId;
  }

  /** Returns the step that must precede a statement with {@code reads}, or null. */
  public @Nullable Step findStep(ReadPlan reads) throws SQLException {
    return reads.mayReadCounters() ? findStepForTables(reads::mayReadTable) : null;
  }

  /**
   * For a read-only connection, applies the credits in a branch on another one. Before a
   * transaction's only snapshot that concerns all tables, since its later reads are unknown.
   */
  public void applySeparately(ReadPlan reads, boolean hasStatementSnapshots) throws SQLException {
    boolean hasSnapshot = !hasStatementSnapshots && holder.isInTransaction();
    Step step =
        hasStatementSnapshots || hasSnapshot ? findStep(reads) : findStepForTables(table -> true);
    if (step == null) {
      return;
    } else if (hasSnapshot) {
      throw SqlErrors.createRefusal(
          "a read-only snapshot that cannot show its global transaction's deferred credit");
    } else if (!holder.isInUse() && !holder.isInTransaction()) {
      holder.releaseSession();
    }
    SessionHolder writer = new SessionHolder(participant);
    LocalTransaction branch = new LocalTransaction(participant, writer);
    try {
      branch.runStep(step, true);
      branch.commit();
    } finally {
      try {
        branch.rollback();
      } finally {
        writer.releaseSession();
      }
    }
  }

  private @Nullable Step findStepForTables(Predicate<TableName> isRead) throws SQLException {
    List<UndoRecord> records =
        new ArrayList<>(
            participant.undoTable().readRecords(holder.prepareSnapshot(), transactionId));
    records.add(transaction.getUndoRecord());
    Set<TableName> tables =
        UndoRecord.sumPendingCredits(records).keySet().stream()
            .map(counter -> counter.layout().table())
            .filter(isRead)
            .collect(Collectors.toSet());
    return tables.isEmpty() ? null : new CreditStep(tables);
  }
}
