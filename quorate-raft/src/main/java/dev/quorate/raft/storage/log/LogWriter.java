package dev.quorate.raft.storage.log;

import dev.quorate.raft.storage.RecoveryReason;
import dev.quorate.raft.storage.StorageStatistics;
import dev.quorate.raft.storage.directory.Lifecycle;
import dev.quorate.raft.storage.directory.MarkerRenewal;
import dev.quorate.raft.storage.log.BatchHeader.LogState;
import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Group commit: everything that the event loops submitted during one fsync goes into the next
 * batch. One thread at a time calls {@link #runStep}; the other methods are thread-safe.
 */
public final class LogWriter implements Closeable {
  /** The records of one event-loop turn. */
  public interface Submission {
    RecordBuffer getRecords();

    /** Runs on the writer's thread once the records are durable, and takes the buffer back. */
    void reportDurable();
  }

  /** Includes the write in progress, so that the time grows while the disk stalls. */
  private record WriteTime(long completedNs, OptionalLong startTimeNs) {
    long computeTotalNs() {
      long nowNs = System.nanoTime();
      return completedNs + nowNs - startTimeNs.orElse(nowNs);
    }
  }

  /** The memory of a submission besides its records, so that tiny ones are bounded too. */
  private static final int SUBMISSION_OVERHEAD_BYTES = 512;

  /** A backup that is older than this names a marker that no longer exists. */
  private static final long MARKER_LIFETIME_NS = TimeUnit.SECONDS.toNanos(1);

  private final SegmentWriter segmentWriter;
  private final MarkerRenewal markers;
  private final SegmentPool pool;
  private final LogRetention retention;
  private final Lifecycle lifecycle;
  private final long maxPendingBytes;

  /** Bounded by {@link #isOverloaded}, on which the callers stop appending. */
  private final Queue<Submission> queue = new ConcurrentLinkedQueue<>();

  private final AtomicLong pendingBytes = new AtomicLong();
  private final AtomicLong batchCount = new AtomicLong();
  private final AtomicLong writtenBytes = new AtomicLong();
  private final List<Submission> submissions = new ArrayList<>();
  private final List<RecordBuffer> buffers = new ArrayList<>();
  private LogState state;
  private volatile @Nullable RecoveryReason unknownGroupReason;
  private volatile long currentSegment;
  private volatile boolean isSegmentFull;
  private volatile WriteTime writeTime = new WriteTime(0, OptionalLong.empty());
  private volatile @Nullable Thread thread;
  private volatile boolean threadStopping;

  public LogWriter(
      SegmentWriter segmentWriter,
      LogState state,
      MarkerRenewal markers,
      SegmentPool pool,
      LogRetention retention,
      Lifecycle lifecycle,
      long maxPendingBytes) {
    this.segmentWriter = segmentWriter;
    this.state = state;
    this.markers = markers;
    this.pool = pool;
    this.retention = retention;
    this.lifecycle = lifecycle;
    this.maxPendingBytes = maxPendingBytes;
    this.unknownGroupReason = state.unknownGroupReason();
    this.currentSegment = segmentWriter.getSegment().number();
  }

  public void submitRecords(Submission submission) {
    if (!lifecycle.isStopped()) {
      pendingBytes.addAndGet(submission.getRecords().getSizeBytes() + SUBMISSION_OVERHEAD_BYTES);
      queue.add(submission);
      LockSupport.unpark(thread);
    }
  }

  /** Returns a segment that is not after the one that the next submission will be written to. */
  public long getCurrentSegment() {
    return currentSegment;
  }

  public @Nullable RecoveryReason getUnknownGroupReason() {
    return unknownGroupReason;
  }

  /** Makes groups without records recovering, no later than with the next submission. */
  public void setUnknownGroupReason(RecoveryReason reason) {
    unknownGroupReason = reason;
  }

  public boolean isOverloaded() {
    return pendingBytes.get() > maxPendingBytes || retention.isLogFull();
  }

  /** Returns whether the segment filled before its successor was prepared, and no batch is due. */
  public boolean isSealOverdue() {
    return pendingBytes.get() == 0 && canSealFullSegment();
  }

  public boolean hasPendingWrites() {
    return !queue.isEmpty() && !lifecycle.isStopped();
  }

  public StorageStatistics getStatistics() {
    return new StorageStatistics(
        batchCount.get(),
        writtenBytes.get(),
        writeTime.computeTotalNs(),
        retention.getLogBytes(),
        pendingBytes.get(),
        retention.getSnapshotBytes());
  }

  /** Writes and syncs at most one batch, and reports its submissions as durable. */
  public void runStep() {
    lifecycle.runTask("write the log", this::commitSubmissions);
  }

  public synchronized void startThread() {
    if (thread != null) {
      throw new IllegalStateException("the log writer thread is already started");
    }
    Thread newThread = Thread.ofPlatform().name("quorate-log").daemon().unstarted(this::runLoop);
    thread = newThread;
    newThread.start();
  }

  /** Ends the writer thread after its current batch. */
  public void stopThread() {
    threadStopping = true;
    Thread writerThread = thread;
    if (writerThread == null || writerThread.equals(Thread.currentThread())) {
      return;
    }
    LockSupport.unpark(writerThread);
    // The wait is at most one fsync, and two threads must never write the log at once.
    boolean interrupted = false;
    while (writerThread.isAlive()) {
      try {
        writerThread.join();
      } catch (InterruptedException _) {
        interrupted = true;
      }
    }
    if (interrupted) {
      Thread.currentThread().interrupt();
    }
  }

  /**
   * Writes the submitted records without reporting them, because the loops may have ended. An empty
   * batch follows, so that damage to the last records is not mistaken for a torn write.
   */
  public void writeFinalBatches() {
    lifecycle.runTask(
        "write the log",
        () -> {
          while (!queue.isEmpty()) {
            takeSubmissions();
            writeBatch(state.firstSegment(), false);
          }
          buffers.clear();
          writeBatch(state.firstSegment(), false);
        });
  }

  @Override
  public void close() throws IOException {
    segmentWriter.close();
  }

  private void runLoop() {
    long renewalTimeNs = System.nanoTime();
    while (!threadStopping && !lifecycle.isStopped()) {
      if (queue.isEmpty()) {
        LockSupport.park(this);
      } else {
        long startTimeNs = System.nanoTime();
        writeTime = new WriteTime(writeTime.completedNs(), OptionalLong.of(startTimeNs));
        runStep();
        writeTime = new WriteTime(writeTime.computeTotalNs(), OptionalLong.empty());
        if (startTimeNs - renewalTimeNs >= 0) {
          renewalTimeNs = startTimeNs + MARKER_LIFETIME_NS;
          markers.startRenewal();
        }
      }
    }
  }

  private void commitSubmissions() throws IOException {
    int bodyBytes = takeSubmissions();
    long firstSegment = Math.max(state.firstSegment(), retention.findFirstSegment(currentSegment));
    if (bodyBytes > 0 || firstSegment > state.firstSegment() || canSealFullSegment()) {
      isSegmentFull = segmentWriter.isNearlyFull(bodyBytes);
      boolean sealed = canSealFullSegment();
      isSegmentFull = isSegmentFull && !sealed;
      updateRetention(writeBatch(firstSegment, sealed));
    }
    pendingBytes.addAndGet(-bodyBytes - (long) submissions.size() * SUBMISSION_OVERHEAD_BYTES);
    for (Submission submission : submissions) {
      submission.reportDurable();
    }
  }

  private boolean canSealFullSegment() {
    return isSegmentFull && pool.isPrepared(currentSegment + 1);
  }

  /** Moves queued submissions into the next batch and returns the size of their records. */
  private int takeSubmissions() {
    submissions.clear();
    buffers.clear();
    int bodyBytes = 0;
    while (bodyBytes < SegmentWriter.TARGET_BATCH_BYTES && !queue.isEmpty()) {
      Submission submission = queue.remove();
      submissions.add(submission);
      buffers.add(submission.getRecords());
      bodyBytes += submission.getRecords().getSizeBytes();
    }
    return bodyBytes;
  }

  private BatchHeader writeBatch(long firstSegment, boolean sealed) throws IOException {
    state =
        new LogState(state.logId(), markers.getNewestMarker(), firstSegment, unknownGroupReason);
    BatchHeader header = segmentWriter.writeBatch(buffers, state, sealed);
    markers.handleRecorded(state.marker());
    batchCount.incrementAndGet();
    writtenBytes.addAndGet(header.getEndOffset() - header.offset());
    return header;
  }

  private void updateRetention(BatchHeader header) {
    retention.releaseSegments(state.firstSegment());
    if (header.sealed()) {
      long sizeBytes = Math.max(header.segment().sizeBytes(), header.getEndOffset());
      retention.addSealedSegment(currentSegment, sizeBytes);
      currentSegment = segmentWriter.getSegment().number();
      pool.prepareSuccessor(segmentWriter.getSegment());
      markers.startRenewal();
    }
    retention.updateLogBytes(segmentWriter.getOffset());
    // A full log seals no segment for long, and a replica may have had to ignore the last request.
    if (header.sealed() || retention.isLogFull()) {
      retention.requestSnapshots();
    }
  }
}
