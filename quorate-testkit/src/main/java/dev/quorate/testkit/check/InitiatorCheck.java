package dev.quorate.testkit.check;

import dev.quorate.testkit.history.BranchRecord;
import dev.quorate.testkit.history.BranchResult;
import dev.quorate.testkit.history.Catalog;
import dev.quorate.testkit.history.Ending;
import dev.quorate.testkit.history.History;
import dev.quorate.testkit.history.HistoryClock;
import dev.quorate.testkit.history.OutcomeRecord;
import dev.quorate.testkit.history.ProbeRecord;
import dev.quorate.testkit.history.RecordWriter;
import dev.quorate.testkit.history.TransactionRecord;
import dev.quorate.testkit.history.TransactionResult;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLongArray;
import org.jspecify.annotations.Nullable;

/**
 * Checks what the initiators' records show by themselves, and partitions their branches into one
 * file per database.
 */
final class InitiatorCheck {
  private static final int PAGE_WORD_COUNT = 1024;

  private final Catalog catalog;
  private final History history;
  private final Findings findings = new Findings("initiators");
  private final Long2ObjectOpenHashMap<OutcomeRecord> queriedOutcomes =
      new Long2ObjectOpenHashMap<>();
  private final Map<Long, AtomicLongArray> issuedIdPages = new ConcurrentHashMap<>();
  private final AtomicBoolean hasWrites = new AtomicBoolean();

  InitiatorCheck(Catalog catalog, History history) {
    this.catalog = catalog;
    this.history = history;
  }

  /** Returns the start of the names of the files that hold the branches of {@code database}. */
  static String getFilePrefix(Catalog.Database database) {
    return database.name() + "@";
  }

  CheckResult checkRecords(String partName) {
    history
        .streamRecords(OutcomeRecord.FORMAT)
        .sequential()
        .forEach(record -> queriedOutcomes.put(record.transactionId(), record));
    List<RecordWriter<BranchEvidence>> writers =
        catalog.listDatabases().stream()
            .map(
                database ->
                    new RecordWriter<>(
                        BranchEvidence.FORMAT,
                        history.directory(),
                        getFilePrefix(database) + partName))
            .toList();
    try {
      history
          .streamTransactions()
          .filter(TransactionRecord::hasBegun)
          .forEach(
              transaction ->
                  partitionBranches(transaction, checkTransaction(transaction), writers));
    } finally {
      writers.forEach(RecordWriter::close);
    }
    checkProbes();
    return findings.createResult();
  }

  /** Returns whether the databases must show the transaction as committed. */
  private boolean checkTransaction(TransactionRecord transaction) {
    long id = transaction.transactionId();
    if (!markIssued(id)) {
      findings.addViolation(SafetyCheck.ATOMICITY, id, "was returned by two begin requests");
    }
    TransactionResult queried = findQueriedResult(transaction);
    TransactionResult outcome =
        transaction.result().isDecided() || queried == null ? transaction.result() : queried;
    if (queried != null && queried != outcome) {
      findings.addViolation(
          SafetyCheck.ATOMICITY, id, "was answered " + outcome + " and later " + queried);
    }
    boolean isAbandoned = transaction.requestedEnding() == Ending.ABANDON;
    boolean isCommitted = outcome == TransactionResult.COMMITTED;
    if (isAbandoned && outcome != TransactionResult.ROLLED_BACK) {
      findings.addViolation(SafetyCheck.TIMEOUT, id, "was abandoned and its outcome is " + outcome);
    } else if (!outcome.isDecided()) {
      findings.addViolation(
          SafetyCheck.ATOMICITY,
          id,
          queried == null
              ? "has an unknown result and was not queried"
              : "has no definite outcome after the drain");
    } else if (isCommitted && transaction.requestedEnding() == Ending.ROLLBACK) {
      findings.addViolation(
          SafetyCheck.ATOMICITY, id, "committed although its initiator asked for rollback");
    } else if (isCommitted) {
      long latenessUs =
          transaction.requestTimeUs()
              - transaction.beginTimeUs()
              - transaction.timeoutMs() * 1_000L;
      if (latenessUs > TransactionRecord.TIMEOUT_TOLERANCE_US) {
        findings.addViolation(
            SafetyCheck.TIMEOUT,
            id,
            "committed on a request " + latenessUs / 1_000 + " ms after its timeout");
      }
    }
    return isCommitted;
  }

  /** Returns null without a query, or if a known outcome expired after the workload's retention. */
  private @Nullable TransactionResult findQueriedResult(TransactionRecord transaction) {
    OutcomeRecord query = queriedOutcomes.get(transaction.transactionId());
    if (query == null) {
      return null;
    }
    // A commit follows its request, but a branch or the timeout can cause a rollback earlier.
    long earliestDecisionUs =
        transaction.result() == TransactionResult.COMMITTED
            ? transaction.requestTimeUs()
            : transaction.arrivalTimeUs();
    boolean isValidExpiry =
        query.expiredReplyTimeUs() != HistoryClock.NEVER
            && catalog.getWorkload().outcomeRetention() instanceof Duration retention
            && query.expiredReplyTimeUs() - earliestDecisionUs >= retention.toMillis() * 1_000;
    return isValidExpiry && transaction.result().isDecided() ? null : query.result();
  }

  private void partitionBranches(
      TransactionRecord transaction,
      boolean isCommitted,
      List<RecordWriter<BranchEvidence>> writers) {
    for (int index = 0; index < transaction.branches().size(); index++) {
      BranchRecord branch = transaction.branches().get(index);
      if (isCommitted && branch.result() != BranchResult.SUCCEEDED) {
        findings.addViolation(
            SafetyCheck.ATOMICITY,
            transaction.transactionId(),
            "committed although branch " + index + " ended as " + branch.result());
      }
      if (branch.result() == BranchResult.SUCCEEDED && !hasWrites.get()) {
        hasWrites.set(true);
      }
      if (branch.result() != BranchResult.NOT_CALLED) {
        writers
            .get(branch.write().databaseIndex())
            .writeRecord(
                new BranchEvidence(
                    transaction.transactionId(),
                    index,
                    isCommitted,
                    transaction.beginTimeUs(),
                    transaction.requestTimeUs(),
                    branch.write(),
                    branch.result()));
      }
    }
  }

  private void checkProbes() {
    List<ProbeRecord> probes = history.streamRecords(ProbeRecord.FORMAT).toList();
    if (probes.isEmpty() && hasWrites.get()) {
      findings.addViolation(SafetyCheck.CLEANUP, "no written row was probed");
    }
    for (ProbeRecord probe : probes) {
      if (probe.result() != BranchResult.SUCCEEDED) {
        String row = Findings.formatRow(catalog.getTable(probe.tableIndex()), probe.row());
        findings.addViolation(
            SafetyCheck.CLEANUP, "the probe of " + row + " ended as " + probe.result());
      }
    }
  }

  /** Adds the id to a paged bitmap, and returns false if it was there. */
  private boolean markIssued(long transactionId) {
    long wordIndex = transactionId / Long.SIZE;
    long bit = 1L << (transactionId % Long.SIZE);
    AtomicLongArray page =
        issuedIdPages.computeIfAbsent(
            wordIndex / PAGE_WORD_COUNT, _ -> new AtomicLongArray(PAGE_WORD_COUNT));
    return (page.getAndAccumulate(
                (int) (wordIndex % PAGE_WORD_COUNT), bit, (word, mask) -> word | mask)
            & bit)
        == 0;
  }
}
