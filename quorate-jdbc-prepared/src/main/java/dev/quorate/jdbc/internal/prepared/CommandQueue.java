package dev.quorate.jdbc.internal.prepared;

import dev.quorate.client.PhaseTwoBatch;
import dev.quorate.client.PhaseTwoReport;
import dev.quorate.client.internal.participant.ReportBuilder;
import java.sql.SQLException;
import java.util.LinkedHashSet;
import java.util.Set;

/** The commits and rollbacks of one batch, which several connections take in turn. Thread-safe. */
final class CommandQueue {
  private final PhaseTwoBatch batch;
  private final ReportBuilder report = new ReportBuilder();
  private final Set<Long> unfinishedIds = new LinkedHashSet<>();
  private int nextIndex;
  private int runningCount;

  CommandQueue(PhaseTwoBatch batch) {
    this.batch = batch;
    batch.confirms().forEach(confirm -> unfinishedIds.add(confirm.transactionId()));
    batch.undos().forEach(undo -> unfinishedIds.add(undo.transactionId()));
  }

  long getTerm() {
    return batch.term();
  }

  synchronized int getRemainingCount() {
    return batch.confirms().size() + batch.undos().size() - nextIndex;
  }

  /** Applies commands until none is left. Commits go first, because an initiator waits for each. */
  void applyCommands(CommandApplier applier) throws SQLException {
    int confirmCount = batch.confirms().size();
    for (int index = takeIndex(); index >= 0; index = takeIndex()) {
      try {
        if (index < confirmCount) {
          PhaseTwoBatch.Confirm confirm = batch.confirms().get(index);
          addResult(confirm.transactionId(), applier.applyCommit(confirm, batch.binding()));
        } else {
          PhaseTwoBatch.Undo undo = batch.undos().get(index - confirmCount);
          addResult(undo.transactionId(), applier.applyRollback(undo));
        }
      } finally {
        endCommand();
      }
    }
  }

  /** Waits for the running commands. Those that have failed with their connection are blocked. */
  synchronized PhaseTwoReport.Applied awaitReport() {
    try {
      while (runningCount > 0) {
        wait();
      }
    } catch (InterruptedException interruption) {
      Thread.currentThread().interrupt();
    }
    unfinishedIds.forEach(report::addBlockedTransaction);
    return report.buildReport();
  }

  private synchronized int takeIndex() {
    if (getRemainingCount() == 0) {
      return -1;
    }
    runningCount++;
    return nextIndex++;
  }

  private synchronized void addResult(long transactionId, PhaseTwoReport.Applied result) {
    unfinishedIds.remove(transactionId);
    report.addReport(result);
  }

  private synchronized void endCommand() {
    runningCount--;
    notifyAll();
  }
}
