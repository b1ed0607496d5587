package dev.quorate.jdbc.internal.transaction;

import dev.quorate.client.TransactionContext;
import java.sql.SQLException;
import java.util.List;

/** Validates the reads that make an object-relational mapper omit a later query or write. */
public final class CachedReads {
  private CachedReads() {}

  /**
   * Makes {@code context} validate the earlier queries of the calling thread's request. If it does
   * not commit, that thread must run {@code failureActions}, so that a new query can replace a
   * rejected one.
   */
  public static void addRequestReads(
      Participant participant,
      SessionHolder holder,
      TransactionContext context,
      List<Runnable> failureActions)
      throws SQLException {
    ReadTracker tracker = new ReadTracker(participant, holder);
    tracker.requestScopeReads();
    tracker.addScopeReads();
    addFailureActions(participant, holder, failureActions);
    for (RecordedRead read : tracker.listReads()) {
      ContextReads.forContext(participant, context).getEndedReads().addRead(read);
    }
  }

  /** Adds only the {@code failureActions} of {@link #addRequestReads}. */
  public static void addFailureActions(
      Participant participant, SessionHolder holder, List<Runnable> failureActions) {
    for (ReadScope scope : participant.recentQueries().listScopes(holder)) {
      failureActions.add(scope::recordFailure);
    }
  }

  /** Precedes the commit of {@code transaction}, and validates what a write in it would. */
  public static void validateOmittedWrite(LocalTransaction transaction) throws SQLException {
    transaction.getReads().requestScopeReads();
    transaction.runStep(new EmptyStep(Step.Access.WRITE), /* precedesCommit= */ true);
  }
}
