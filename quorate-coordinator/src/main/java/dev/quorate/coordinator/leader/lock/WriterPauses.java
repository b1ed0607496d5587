package dev.quorate.coordinator.leader.lock;

import static java.util.Objects.requireNonNull;

import dev.quorate.coordinator.leader.binding.Attachments;
import dev.quorate.coordinator.leader.context.LeaderContext;
import dev.quorate.coordinator.leader.session.ClientSession;
import dev.quorate.coordinator.leader.session.Request;
import dev.quorate.coordinator.resource.Participation;
import dev.quorate.coordinator.resource.Resource;
import dev.quorate.protocol.wire.AcquireRequest;
import dev.quorate.protocol.wire.CheckLocksRequest;
import dev.quorate.protocol.wire.ReadResult;
import dev.quorate.protocol.wire.Reply;
import dev.quorate.protocol.wire.Status;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/**
 * Gives reads of one resource an instant without undecided writers (V12). A pause defers the
 * acquires of new writers of its keys, answers each reader once their holders have ended, and lasts
 * until those readers have run. All waiting readers share it.
 *
 * <p>Nothing here is logged, and safety depends on none of it. See
 * journal/decisions/reads/busy-ranges.md.
 */
public final class WriterPauses {
  /** The time after a pause without another, as a multiple of its duration. */
  private static final int INTERVAL_FACTOR = 4;

  /** Bounds the pause for a reader that is slow, or whose instance stops. */
  private static final long MAX_HOLD_MS = 1_000;

  /** A holder is slow at this multiple of the holders' median age, within the next two limits. */
  private static final int SLOW_AGE_FACTOR = 8;

  private static final long MIN_SLOW_AGE_MS = 500;
  private static final long MAX_SLOW_AGE_MS = 4_000;
  private static final long SCAN_INTERVAL_MS = 2;

  /** The rate at which the ages of holders may be examined. */
  private static final int SCANNED_HOLDERS_PER_MS = 200;

  private static final int MAX_HOLDER_COUNT = 10_000;
  private static final int MAX_SAMPLE_SIZE = 16;
  private static final int MAX_READER_COUNT = 256;
  private static final int MAX_KEY_COUNT = 16_384;
  private static final long MAX_DEFERRED_BYTES = 4 << 20;
  private static final int MAX_DECLINED_COUNT = 50_000;

  private enum Phase {
    QUEUED,
    DRAINING,
    RUNNING
  }

  private static final class Reader {
    private final Request request;
    private final long transactionId;
    private final int keyCount;
    private final PausedKeys keys = new PausedKeys();
    private Phase phase = Phase.QUEUED;

    /** The end of the phase. */
    private long deadlineMs;

    private long slowAgeMs;

    Reader(Request request, long transactionId, int keyCount, long deadlineMs) {
      this.request = request;
      this.transactionId = transactionId;
      this.keyCount = keyCount;
      this.deadlineMs = deadlineMs;
    }
  }

  private record DeferredAcquire(
      Request request, AcquireRequest message, long arrivalMs, long deadlineMs) {}

  private final LeaderContext context;
  private final Resource resource;
  private final Attachments attachments;
  private final Map<Long, Reader> readersByPauseId = new LinkedHashMap<>();
  private final List<DeferredAcquire> deferredAcquires = new ArrayList<>();

  /** The transactions whose next request with a wait is deferred, whatever its keys are. */
  private final LongSet declinedIds = new LongOpenHashSet(0);

  private long deferredBytes;
  private int keyCount;
  private boolean isPaused;

  /** False once a reader of the pause is answered, so that later ones cannot prolong it. */
  private boolean acceptsReaders;

  private long pauseStartMs;
  private long nextPauseMs = Long.MIN_VALUE;
  private long nextScanMs = Long.MIN_VALUE;

  WriterPauses(LeaderContext context, Resource resource, Attachments attachments) {
    this.context = context;
    this.resource = resource;
    this.attachments = attachments;
  }

  /** Serves a check with a pause id, which withdraws any earlier request with that id. */
  void handleRequest(Request request, CheckLocksRequest message) {
    if (readersByPauseId.remove(message.getPauseId()) instanceof Reader earlier) {
      endReader(earlier);
      nextScanMs = Math.min(nextScanMs, context.nowMs + SCAN_INTERVAL_MS);
    }
    if (message.getReadsCount() != 1) {
      request.reply(Status.OK);
      return;
    }
    Reader reader =
        new Reader(
            request,
            message.getTransactionId(),
            message.getReads(0).getLockKeysCount() + message.getReads(0).getMarkPatternsCount(),
            context.nowMs + Integer.toUnsignedLong(message.getWaitMs()));
    keyCount += reader.keyCount;
    if (keyCount > MAX_KEY_COUNT || readersByPauseId.size() >= MAX_READER_COUNT) {
      endReader(reader);
      return;
    }
    reader.keys.addRead(message.getReads(0));
    readersByPauseId.put(message.getPauseId(), reader);
    request.session().reportWait(request.id());
  }

  /** Returns the number of unanswered readers and deferred acquires. */
  int countWaits() {
    return deferredAcquires.size()
        + (int)
            readersByPauseId.values().stream().filter(each -> each.phase != Phase.RUNNING).count();
  }

  boolean isActive() {
    return isPaused || !readersByPauseId.isEmpty();
  }

  /** Returns false if {@code acquire} is to be served now. It keeps half of a wait for its keys. */
  boolean tryDefer(ClientSession session, AcquireRequest acquire) {
    if (!isPaused || deferredBytes >= MAX_DEFERRED_BYTES || !isNewWriter(acquire)) {
      return false;
    }
    Request request = new Request(session, acquire.getRequestId());
    long waitMs = Integer.toUnsignedLong(acquire.getWaitMs());
    if (waitMs == 0 && acquire.getIsReplayable() && declinedIds.size() < MAX_DECLINED_COUNT) {
      // Its sender holds a connection, which the current holders may need in order to end.
      declinedIds.add(acquire.getTransactionId());
      request.reply(
          Reply.newBuilder()
              .setStatus(Status.LOCK_CONFLICT)
              .addAllReadResults(
                  Collections.nCopies(acquire.getReadsCount(), ReadResult.READ_UNDECIDED)));
    } else {
      deferredBytes += acquire.getSerializedSize();
      long deadlineMs = waitMs == 0 ? Long.MAX_VALUE : context.nowMs + waitMs / 2;
      deferredAcquires.add(new DeferredAcquire(request, acquire, context.nowMs, deadlineMs));
      session.reportWait(acquire.getRequestId());
    }
    return true;
  }

  /** Advances the pause, and passes the acquires whose deferral has ended to {@code locks}. */
  public void flush(LockService locks) {
    if (!isActive() || context.nowMs < nextScanMs) {
      return;
    }
    nextScanMs = context.nowMs + SCAN_INTERVAL_MS;
    removeReaders(
        reader ->
            reader.deadlineMs <= context.nowMs
                || !attachments.hasSession(reader.request.session()));
    if (isPaused ? acceptsReaders : context.nowMs >= nextPauseMs) {
      readersByPauseId.values().forEach(this::tryStartDrain);
    }
    readersByPauseId.values().forEach(this::tryStartRun);
    if (isPaused
        && readersByPauseId.values().stream().allMatch(each -> each.phase == Phase.QUEUED)) {
      isPaused = false;
      declinedIds.clear();
      nextPauseMs = context.nowMs + INTERVAL_FACTOR * (context.nowMs - pauseStartMs);
    }
    resumeAcquires(locks);
  }

  private boolean isNewWriter(AcquireRequest acquire) {
    long transactionId = acquire.getTransactionId();
    List<Reader> readers =
        readersByPauseId.values().stream().filter(each -> each.phase != Phase.QUEUED).toList();
    if (!(acquire.getWaitMs() != 0 && declinedIds.contains(transactionId))
        && readers.stream().noneMatch(each -> each.keys.matchesRequest(acquire))) {
      return false;
    }
    Participation holder = resource.find(transactionId);
    return readers.stream()
        .noneMatch(
            each ->
                each.transactionId == transactionId
                    || (holder != null && each.keys.matchesHolder(holder)));
  }

  /** The drain does not start while a holder is slow, and ends when one would become so. */
  private void tryStartDrain(Reader reader) {
    if (reader.phase != Phase.QUEUED) {
      return;
    }
    long[] agesMs =
        reader
            .keys
            .findHolders(resource.getLocks(), reader.transactionId, MAX_HOLDER_COUNT)
            .longStream()
            .map(id -> context.nowMs - requireNonNull(resource.find(id)).firstGrantMs())
            .sorted()
            .toArray();
    nextScanMs += agesMs.length / SCANNED_HOLDERS_PER_MS;
    long medianAgeMs = agesMs.length == 0 ? 0 : agesMs[(agesMs.length - 1) / 2];
    long maxAgeMs = agesMs.length == 0 ? 0 : agesMs[agesMs.length - 1];
    long slowAgeMs = Math.clamp(SLOW_AGE_FACTOR * medianAgeMs, MIN_SLOW_AGE_MS, MAX_SLOW_AGE_MS);
    if (agesMs.length == MAX_HOLDER_COUNT || maxAgeMs >= slowAgeMs) {
      return;
    }
    if (!isPaused) {
      isPaused = true;
      acceptsReaders = true;
      pauseStartMs = context.nowMs;
    }
    reader.phase = Phase.DRAINING;
    reader.deadlineMs = pauseStartMs + slowAgeMs;
    reader.slowAgeMs = slowAgeMs;
  }

  private void tryStartRun(Reader reader) {
    if (reader.phase != Phase.DRAINING) {
      return;
    }
    LongSet holderIds =
        reader.keys.findHolders(resource.getLocks(), reader.transactionId, MAX_SAMPLE_SIZE);
    if (holderIds.isEmpty()) {
      acceptsReaders = false;
      reader.phase = Phase.RUNNING;
      reader.deadlineMs = context.nowMs + MAX_HOLD_MS;
      reader.request.reply(Status.OK);
    }
    for (long holderId : holderIds) {
      long firstGrantMs = requireNonNull(resource.find(holderId)).firstGrantMs();
      reader.deadlineMs = Math.min(reader.deadlineMs, firstGrantMs + reader.slowAgeMs);
    }
  }

  private void removeReaders(Predicate<Reader> isEnded) {
    readersByPauseId.values().stream().filter(isEnded).forEach(this::endReader);
    readersByPauseId.values().removeIf(isEnded);
  }

  private void endReader(Reader reader) {
    keyCount -= reader.keyCount;
    acceptsReaders &= reader.phase == Phase.QUEUED;
    if (reader.phase != Phase.RUNNING) {
      reader.request.reply(Reply.newBuilder().addReadResults(ReadResult.READ_UNDECIDED));
    }
  }

  private void resumeAcquires(LockService locks) {
    Predicate<DeferredAcquire> isDue =
        deferred -> !isPaused || deferred.deadlineMs <= context.nowMs;
    List<DeferredAcquire> dueAcquires = deferredAcquires.stream().filter(isDue).toList();
    deferredAcquires.removeIf(isDue);
    for (DeferredAcquire deferred : dueAcquires) {
      AcquireRequest acquire = deferred.message;
      deferredBytes -= acquire.getSerializedSize();
      if (acquire.getWaitMs() != 0) {
        long remainingMs =
            deferred.arrivalMs + Integer.toUnsignedLong(acquire.getWaitMs()) - context.nowMs;
        acquire = acquire.toBuilder().setWaitMs((int) Math.max(1, remainingMs)).build();
      }
      if (!attachments.hasSession(deferred.request.session())) {
        deferred.request.refuse(
            Status.PERMISSION_DENIED, "The connection was closed or superseded");
      } else if (isPaused) {
        locks.serveAcquire(deferred.request.session(), acquire);
      } else {
        locks.handleAcquire(deferred.request.session(), acquire);
      }
    }
  }
}
