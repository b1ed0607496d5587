package dev.quorate.client.internal.participant;

import dev.quorate.client.PhaseTwoBatch.EndedBranch;
import dev.quorate.client.PhaseTwoReport.Applied;
import dev.quorate.client.PhaseTwoReport.Conflict;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** Merges the results of the parts of a batch. */
public final class ReportBuilder {
  final Set<Long> blockedIds = new LinkedHashSet<>();
  final List<Conflict> conflicts = new ArrayList<>();
  final List<Long> missingIds = new ArrayList<>();
  final List<EndedBranch> appliedBranches = new ArrayList<>();
  private int lateSuccessCount;

  public void addReport(Applied part) {
    blockedIds.addAll(part.blockedTransactionIds());
    conflicts.addAll(part.conflicts());
    missingIds.addAll(part.missingRecordTransactionIds());
    appliedBranches.addAll(part.appliedBranches());
  }

  public void addBlockedTransaction(long transactionId) {
    blockedIds.add(transactionId);
  }

  public void setLateSuccessCount(int count) {
    lateSuccessCount = count;
  }

  public Applied buildReport() {
    return new Applied(
        List.copyOf(blockedIds), conflicts, missingIds, appliedBranches, lateSuccessCount);
  }
}
