package dev.quorate.testkit.participant;

import dev.quorate.client.PhaseTwoBatch;
import dev.quorate.client.PhaseTwoHandler;
import dev.quorate.client.PhaseTwoReport;
import dev.quorate.testkit.history.DeliveryRecord;
import dev.quorate.testkit.history.HistoryClock;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Records every batch that an instance receives, and fails it while phase two is blocked. */
public record RecordingPhaseTwoHandler(
    PhaseTwoHandler delegate,
    int databaseIndex,
    InstanceFaults faults,
    Consumer<DeliveryRecord> recorder)
    implements PhaseTwoHandler {
  @Override
  public CompletionStage<PhaseTwoReport> applyBatch(PhaseTwoBatch batch) {
    CompletionStage<PhaseTwoReport> result =
        faults.isPhaseTwoBlocked()
            ? CompletableFuture.completedFuture(
                new PhaseTwoReport.Failed("Phase two is blocked by a fault"))
            : delegate.applyBatch(batch);
    return result.whenComplete((report, _) -> recorder.accept(createRecord(batch, report)));
  }

  private DeliveryRecord createRecord(PhaseTwoBatch batch, @Nullable PhaseTwoReport report) {
    DeliveryRecord.Result result =
        switch (report) {
          case PhaseTwoReport.Applied _ -> DeliveryRecord.Result.ACCEPTED;
          case PhaseTwoReport.Fenced _ -> DeliveryRecord.Result.FENCED;
          case null, default -> DeliveryRecord.Result.FAILED;
        };
    LongList transactionIds =
        report instanceof PhaseTwoReport.Applied applied
            ? listAppliedTransactions(batch, applied)
            : LongList.of();
    return new DeliveryRecord(
        HistoryClock.getTimeUs(), databaseIndex, batch.term(), result, transactionIds);
  }

  private static LongList listAppliedTransactions(
      PhaseTwoBatch batch, PhaseTwoReport.Applied report) {
    LongList transactionIds = new LongArrayList(batch.cleanupTransactionIds());
    transactionIds.addAll(batch.confirmTransactionIds());
    batch.undos().forEach(undo -> transactionIds.add(undo.transactionId()));
    if (!report.blockedTransactionIds().isEmpty() || !report.conflicts().isEmpty()) {
      LongSet unappliedIds = new LongOpenHashSet(report.blockedTransactionIds());
      report.conflicts().forEach(conflict -> unappliedIds.add(conflict.transactionId()));
      transactionIds.removeAll(unappliedIds);
    }
    return transactionIds;
  }
}
