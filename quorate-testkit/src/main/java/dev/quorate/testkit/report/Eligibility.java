package dev.quorate.testkit.report;

import dev.quorate.testkit.history.BranchRecord;
import dev.quorate.testkit.history.BranchResult;
import dev.quorate.testkit.history.BranchWrite;
import dev.quorate.testkit.history.TransactionRecord;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;

/** Decides which arrivals the system is expected to commit. */
final class Eligibility {
  private record Row(int tableIndex, long row) {}

  /** A lock that a rolled-back transaction kept while a fault blocked its undo. */
  private record BlockedLock(long transactionId, Interval interval) {}

  private final Set<Long> invalidRejectionIds;
  private final List<IntervalSet> databaseFaults;
  private final Map<Row, BlockedLock> blockedLocks = new ConcurrentHashMap<>();

  Eligibility(DrainAnalysis drains, int databaseCount, Set<Long> invalidRejectionIds) {
    this.invalidRejectionIds = invalidRejectionIds;
    databaseFaults =
        IntStream.range(0, databaseCount)
            .mapToObj(
                index ->
                    new IntervalSet(
                        drains.streamFaults(index).map(FaultEvent.DatabaseFault::interval)))
            .toList();
  }

  /** Must see every transaction before {@link #isEligible} is called. Thread-safe. */
  void recordTransaction(Observation observation) {
    TransactionRecord transaction = observation.transaction();
    if (observation.isCommitted() || !transaction.hasBegun()) {
      return;
    }
    Interval undo = new Interval(observation.getDecisionTimeUs(), observation.getSettledEndUs());
    for (BranchRecord branch : transaction.branches()) {
      BranchWrite write = branch.write();
      if (branch.result() == BranchResult.SUCCEEDED
          && databaseFaults
              .get(write.databaseIndex())
              .overlapsRange(undo.startUs(), undo.endUs())) {
        write
            .rows()
            .forEach(
                row ->
                    blockedLocks.merge(
                        new Row(write.tableIndex(), row),
                        new BlockedLock(transaction.transactionId(), undo),
                        (first, second) ->
                            first.interval().getDurationUs() > second.interval().getDurationUs()
                                ? first
                                : second));
      }
    }
  }

  boolean isEligible(Observation observation) {
    TransactionRecord transaction = observation.transaction();
    boolean isValidRejection =
        transaction.hasBranchResult(BranchResult.REJECTED)
            && !invalidRejectionIds.contains(transaction.transactionId());
    return transaction.isExpectedToCommit()
        && !isValidRejection
        && !waitsForBlockedUndo(observation);
  }

  private boolean waitsForBlockedUndo(Observation observation) {
    if (blockedLocks.isEmpty()) {
      return false;
    }
    TransactionRecord transaction = observation.transaction();
    for (BranchRecord branch : transaction.branches()) {
      for (int index = 0;
          branch.result() != BranchResult.NOT_CALLED && index < branch.write().rows().size();
          index++) {
        BlockedLock lock =
            blockedLocks.get(
                new Row(branch.write().tableIndex(), branch.write().rows().getLong(index)));
        if (lock != null
            && lock.transactionId() != transaction.transactionId()
            && lock.interval()
                .overlapsRange(transaction.arrivalTimeUs(), observation.getActiveEndUs())) {
          return true;
        }
      }
    }
    return false;
  }
}
