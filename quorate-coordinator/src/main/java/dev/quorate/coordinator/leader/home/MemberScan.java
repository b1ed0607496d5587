package dev.quorate.coordinator.leader.home;

import dev.quorate.coordinator.command.MemberList;
import dev.quorate.coordinator.command.WordReader;
import dev.quorate.coordinator.format.ScanReport;
import dev.quorate.coordinator.home.Transaction;
import dev.quorate.coordinator.leader.context.LeaderContext;
import dev.quorate.protocol.Timeouts;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.BitSet;
import java.util.List;

/**
 * Asks every resource group for the members that a home leader of release 0.2 may have accepted
 * without the log (M2). A rollback reaches each group after its own report, so an unreachable group
 * retains no locks in the others.
 */
public final class MemberScan {

  private final LeaderContext context;
  private final OutcomeSender outcomeSender;
  private final LongSet transactionIds = new LongLinkedOpenHashSet();
  private final BitSet unreportedGroupIds = new BitSet();

  /** The groups whose reports are applied, and not only appended. */
  private final BitSet scannedGroupIds = new BitSet();

  private long retransmitMs;

  MemberScan(LeaderContext context, OutcomeSender outcomeSender) {
    this.context = context;
    this.outcomeSender = outcomeSender;
  }

  /** Adds an inherited transaction, before the first {@link #flush}. */
  void addTransaction(long transactionId) {
    transactionIds.add(transactionId);
    unreportedGroupIds.set(0, context.groupCount);
  }

  public boolean isAwaitingReport(int groupId) {
    return unreportedGroupIds.get(groupId);
  }

  /** Asks the group {@code groupId} for its report, unless that has arrived. */
  public void requestReport(int groupId) {
    if (isAwaitingReport(groupId)) {
      context
          .channels
          .get(groupId)
          .getMessage()
          .clearScanTransactionIds()
          .addAllScanTransactionIds(transactionIds);
    }
  }

  public void handleReport(int groupId, ScanReport report) {
    if (report.getHomeTerm() != context.term || !isAwaitingReport(groupId)) {
      return;
    }
    unreportedGroupIds.clear(groupId);
    for (WordReader lists = new WordReader(report.getMemberLists()); lists.hasNext(); ) {
      context.proposals.addMemberList(MemberList.readFrom(lists));
    }
    context.proposals.runAfterApply(() -> finishGroup(groupId));
    if (unreportedGroupIds.isEmpty()) {
      for (long transactionId : transactionIds.toLongArray()) {
        context.proposals.addMemberList(
            new MemberList(transactionId, /* isComplete= */ true, List.of()));
      }
    }
  }

  /** Sends the outcome to the groups in which all members of {@code rolledBack} are known. */
  void sendToScannedGroups(Transaction rolledBack) {
    if (transactionIds.contains(rolledBack.getId())) {
      outcomeSender.sendToGroups(rolledBack, scannedGroupIds::get);
    }
  }

  void flush() {
    if (!unreportedGroupIds.isEmpty() && context.nowMs >= retransmitMs) {
      retransmitMs = context.nowMs + Timeouts.PROBE_MS;
      unreportedGroupIds.stream().forEach(this::requestReport);
    }
  }

  private void finishGroup(int groupId) {
    scannedGroupIds.set(groupId);
    for (long transactionId : transactionIds.toLongArray()) {
      if (context.state.getTransactions().find(transactionId) instanceof Transaction transaction
          && transaction.isDecided()
          && !transaction.hasAllMembers()) {
        outcomeSender.sendToGroups(transaction, each -> each == groupId);
      }
    }
  }
}
