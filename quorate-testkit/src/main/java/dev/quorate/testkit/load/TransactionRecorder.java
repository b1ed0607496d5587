package dev.quorate.testkit.load;

import dev.quorate.testkit.history.BranchRecord;
import dev.quorate.testkit.history.BranchResult;
import dev.quorate.testkit.history.BranchWrite;
import dev.quorate.testkit.history.StripedRecordWriter;
import dev.quorate.testkit.history.TransactionRecord;
import dev.quorate.testkit.history.TransactionResult;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Writes finished transactions to the history, counts them, and keeps what the checks after the
 * drain need. It is thread-safe.
 */
final class TransactionRecorder implements AutoCloseable {
  /** Bounds the heap when the offered rate is far above what the cluster serves. */
  private static final long MAX_OPEN_COUNT = 2_000_000;

  /** One in this many definite replies is compared with a later outcome query. */
  private static final int QUERY_SAMPLING_INTERVAL = 61;

  private static final int PROBE_SAMPLE_SIZE = 256;

  private final StripedRecordWriter<TransactionRecord> writer;
  private final SourcePool sourcePool;
  private final AtomicLong arrivalCount = new AtomicLong();
  private final LongAdder committedCount = new LongAdder();
  private final LongAdder rolledBackCount = new LongAdder();
  private final LongAdder otherCount = new LongAdder();
  private final LongList queryTransactionIds = new LongArrayList();
  private final WriteSample committedWrites = new WriteSample(PROBE_SAMPLE_SIZE);
  private final WriteSample uncommittedWrites = new WriteSample(PROBE_SAMPLE_SIZE);
  private long lastAbandonedDeadlineUs;
  private volatile boolean isFull;
  private volatile @Nullable UncheckedIOException writeFailure;

  TransactionRecorder(SourcePool sourcePool, Path historyDirectory, String workerName) {
    this.sourcePool = sourcePool;
    writer = new StripedRecordWriter<>(TransactionRecord.FORMAT, historyDirectory, workerName);
  }

  /** Counts an arrival, and returns false if too many transactions are open to start it. */
  boolean admitArrival() {
    // Summing the counters reads a cache line of every event loop, so it is done rarely.
    if (arrivalCount.incrementAndGet() % 1024 == 0) {
      isFull = getCounters().openCount() > MAX_OPEN_COUNT;
    }
    return !isFull;
  }

  void recordTransaction(TransactionPlan plan, TransactionRecord record) {
    try {
      writer.writeRecord(record);
    } catch (UncheckedIOException failure) {
      writeFailure = failure;
    }
    boolean isCommitted = record.result() == TransactionResult.COMMITTED;
    boolean isEarly = plan.serialNumber() < PROBE_SAMPLE_SIZE;
    if (record.hasBegun()
        && (!record.result().isDecided()
            || isEarly
            || plan.serialNumber() % QUERY_SAMPLING_INTERVAL == 0
            || hasUnansweredCall(record))) {
      addToSamples(record);
    }
    if (isCommitted) {
      sourcePool.addCommitted(plan);
      committedCount.increment();
    } else {
      (record.result() == TransactionResult.ROLLED_BACK ? rolledBackCount : otherCount).increment();
    }
  }

  synchronized LoadCounters getCounters() {
    long committed = committedCount.sum();
    long rolledBack = rolledBackCount.sum();
    long other = otherCount.sum();
    return new LoadCounters(
        arrivalCount.get() - committed - rolledBack - other,
        committed,
        rolledBack,
        other,
        lastAbandonedDeadlineUs);
  }

  synchronized LongList listQueryTransactionIds() {
    return new LongArrayList(queryTransactionIds);
  }

  /** Lists writes to probe; as many of transactions that did not commit as of those that did. */
  synchronized List<BranchWrite> listProbeWrites() {
    return Stream.concat(committedWrites.streamWrites(), uncommittedWrites.streamWrites()).toList();
  }

  /** Throws the failure of an earlier write, which happened on a thread that cannot report it. */
  void flush() {
    UncheckedIOException failure = writeFailure;
    if (failure != null) {
      throw failure;
    }
    writer.flush();
  }

  @Override
  public void close() {
    writer.close();
  }

  private static boolean hasUnansweredCall(TransactionRecord record) {
    return record.result() != TransactionResult.COMMITTED
        && record.hasBranchResult(BranchResult.NO_RESPONSE);
  }

  private synchronized void addToSamples(TransactionRecord record) {
    queryTransactionIds.add(record.transactionId());
    if (!record.result().isDecided()) {
      lastAbandonedDeadlineUs =
          Math.max(lastAbandonedDeadlineUs, record.beginTimeUs() + record.timeoutMs() * 1_000L);
    }
    for (BranchRecord branch : record.branches()) {
      if (branch.result() != BranchResult.NOT_CALLED) {
        (record.result() == TransactionResult.COMMITTED ? committedWrites : uncommittedWrites)
            .addWrite(branch.write());
      }
    }
  }
}
