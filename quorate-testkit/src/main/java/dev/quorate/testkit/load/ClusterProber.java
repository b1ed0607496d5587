package dev.quorate.testkit.load;

import dev.quorate.client.ErrorCode;
import dev.quorate.client.GlobalTransaction;
import dev.quorate.client.Outcome;
import dev.quorate.client.OutgoingCall;
import dev.quorate.client.QuorateClient;
import dev.quorate.client.QuorateException;
import dev.quorate.testkit.history.BranchResult;
import dev.quorate.testkit.history.BranchWrite;
import dev.quorate.testkit.history.HistoryClock;
import dev.quorate.testkit.history.OutcomeRecord;
import dev.quorate.testkit.history.ProbeRecord;
import dev.quorate.testkit.history.RecordWriter;
import dev.quorate.testkit.history.TransactionResult;
import dev.quorate.testkit.participant.BranchCall;
import dev.quorate.testkit.workload.Statement;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Collects the evidence that only a drained cluster gives: final outcomes and free locks. */
record ClusterProber(
    List<QuorateClient> clients, BranchRouter router, Path historyDirectory, String workerName) {
  private static final Logger LOGGER = LoggerFactory.getLogger(ClusterProber.class);
  private static final int QUERY_BATCH_SIZE = 8_192;
  private static final long RETRY_DELAY_NS = 200_000_000;
  private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(20);

  /** Queries each transaction until it has an outcome or {@code deadlineUs} has passed. */
  void recordOutcomes(LongList transactionIds, long deadlineUs) {
    try (RecordWriter<OutcomeRecord> writer =
        new RecordWriter<>(OutcomeRecord.FORMAT, historyDirectory, workerName)) {
      LongList undecidedIds = queryOutcomes(transactionIds, writer);
      while (!undecidedIds.isEmpty() && HistoryClock.getTimeUs() < deadlineUs) {
        LockSupport.parkNanos(RETRY_DELAY_NS);
        undecidedIds = queryOutcomes(undecidedIds, writer);
      }
      undecidedIds.forEach(
          id -> writer.writeRecord(new OutcomeRecord(id, TransactionResult.UNKNOWN)));
    }
  }

  /** Locks the first row of each write in a transaction of its own, which then rolls back. */
  void recordProbes(List<BranchWrite> writes) {
    List<CompletableFuture<ProbeRecord>> probes =
        writes.stream()
            .map(
                write ->
                    new BranchWrite(
                        write.databaseIndex(),
                        write.tableIndex(),
                        Statement.ABSOLUTE_UPDATE,
                        0,
                        LongList.of(write.rows().getLong(0))))
            .distinct()
            .map(this::probeRow)
            .toList();
    try (RecordWriter<ProbeRecord> writer =
        new RecordWriter<>(ProbeRecord.FORMAT, historyDirectory, workerName)) {
      probes.forEach(probe -> writer.writeRecord(probe.join()));
    }
  }

  /** Returns the transactions that are undecided or got no reply. */
  private LongList queryOutcomes(LongList transactionIds, RecordWriter<OutcomeRecord> writer) {
    LongList undecidedIds = new LongArrayList();
    for (int start = 0; start < transactionIds.size(); start += QUERY_BATCH_SIZE) {
      LongList batch =
          transactionIds.subList(start, Math.min(transactionIds.size(), start + QUERY_BATCH_SIZE));
      List<CompletableFuture<Outcome>> replies =
          batch
              .longStream()
              .mapToObj(
                  id ->
                      clients
                          .getFirst()
                          .queryOutcomeAsync(id)
                          .exceptionally(_ -> Outcome.UNDECIDED))
              .toList();
      for (int index = 0; index < batch.size(); index++) {
        long id = batch.getLong(index);
        switch (replies.get(index).join()) {
          case COMMITTED -> writer.writeRecord(new OutcomeRecord(id, TransactionResult.COMMITTED));
          case ROLLED_BACK ->
              writer.writeRecord(new OutcomeRecord(id, TransactionResult.ROLLED_BACK));
          case EXPIRED ->
              writer.writeRecord(
                  new OutcomeRecord(id, TransactionResult.UNKNOWN, HistoryClock.getTimeUs()));
          case UNDECIDED -> undecidedIds.add(id);
        }
      }
    }
    return undecidedIds;
  }

  private CompletableFuture<ProbeRecord> probeRow(BranchWrite write) {
    return beginProbe(HistoryClock.getTimeUs() + TimeUnit.MICROSECONDS.convert(PROBE_TIMEOUT))
        .thenCompose(
            transaction -> {
              CompletableFuture<BranchResult> result = new CompletableFuture<>();
              OutgoingCall outgoingCall = transaction.getContext().beginCall();
              router.routeCall(
                  new BranchCall(
                      transaction.getId(),
                      outgoingCall.getHeaderValue(),
                      BranchCall.PROBE_BRANCH_INDEX,
                      write,
                      0),
                  outgoingCall,
                  HistoryClock.getTimeUs() + TimeUnit.MICROSECONDS.convert(PROBE_TIMEOUT),
                  (_, _, branchResult) -> result.complete(branchResult));
              return result.thenCompose(
                  branchResult -> transaction.rollbackAsync().thenApply(_ -> branchResult));
            })
        .exceptionally(
            failure -> {
              LOGGER.warn("The probe of {} failed: {}", write, failure.toString());
              return BranchResult.FAILED;
            })
        .thenApply(result -> new ProbeRecord(write.tableIndex(), write.rows().getLong(0), result));
  }

  /** Repeats a refused begin: shedding can outlast the load, and says nothing about a lock. */
  private CompletableFuture<GlobalTransaction> beginProbe(long deadlineUs) {
    return clients
        .getFirst()
        .beginAsync(PROBE_TIMEOUT)
        .exceptionallyComposeAsync(
            failure ->
                failure instanceof QuorateException refusal
                        && refusal.getCode() == ErrorCode.OVERLOADED
                        && HistoryClock.getTimeUs() < deadlineUs
                    ? beginProbe(deadlineUs)
                    : CompletableFuture.failedFuture(failure),
            CompletableFuture.delayedExecutor(RETRY_DELAY_NS, TimeUnit.NANOSECONDS));
  }
}
