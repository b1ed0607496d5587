package dev.quorate.jdbc.internal.transaction;

import dev.quorate.client.TransactionContext;
import java.sql.SQLException;

/** Validates the reads that make an object-relational mapper omit a later query or write. */
public final class CachedReads {
  private CachedReads() {}

  /** Makes {@code context} validate the earlier queries of the calling thread's request. */
  public static void addRequestReads(
      Participant participant, SessionHolder holder, TransactionContext context)
      throws SQLException {
    ReadTracker tracker = new ReadTracker(participant, holder);
    tracker.requestScopeReads();
    tracker.addScopeReads();
    for (RecordedRead read : tracker.listReads()) {
      ContextReads.forContext(participant, context).getEndedReads().addRead(read);
    }
  }

  /** Precedes the commit of {@code transaction}, and validates what a write in it would. */
  public static void validateOmittedWrite(LocalTransaction transaction) throws SQLException {
    if (transaction.isReadOnly()) {
      transaction.getReads().requestScopeReads();
      transaction.runStep(new EmptyStep(Step.Access.WRITE), /* precedesCommit= */ true);
    }
  }
}
