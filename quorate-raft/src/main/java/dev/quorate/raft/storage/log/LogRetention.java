package dev.quorate.raft.storage.log;

import dev.quorate.raft.storage.StorageSettings;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentSkipListMap;
import org.jspecify.annotations.Nullable;

/**
 * Decides which segments the log still needs, and requests snapshots when it needs too many.
 *
 * <p>Snapshots start when the log is a multiple of their size, within the bounds of the settings.
 * Unapplied entries are in addition to those bounds: only a commit can release them, and a full log
 * prevents commits.
 */
public final class LogRetention {
  /** A byte of a snapshot costs several times the CPU of a byte of the log. */
  private static final int LOG_BYTES_PER_SNAPSHOT_BYTE = 8;

  /** A group's hold on the log. The group's loop writes it and the log writer reads it. */
  public static final class Pin {
    /** The oldest segment with records that the group needs. */
    public volatile long firstSegment;

    public volatile long snapshotBytes;

    /** The size of the unapplied entries that the group's last checkpoint has copied. */
    public volatile long copiedBytes;

    /** Passes a snapshot request to the group's loop; null until the group is opened. */
    public volatile @Nullable Runnable snapshotRequester;
  }

  private final StorageSettings settings;
  private final SegmentPool pool;
  private final NavigableMap<Integer, Pin> pins = new ConcurrentSkipListMap<>();

  /** The sizes of the sealed segments that are still needed. Only the log writer accesses it. */
  private final NavigableMap<Long, Long> sealedSegments = new TreeMap<>();

  private long sealedBytes;
  private volatile long logBytes;
  private volatile long lastExcessSegment;

  public LogRetention(StorageSettings settings, SegmentPool pool) {
    this.settings = settings;
    this.pool = pool;
  }

  /** Returns the group's pin; a new one holds {@code firstSegment} and all later segments. */
  public Pin acquirePin(int groupId, long firstSegment) {
    Pin newPin = new Pin();
    newPin.firstSegment = firstSegment;
    return pins.computeIfAbsent(groupId, _ -> newPin);
  }

  public void releasePin(int groupId) {
    pins.remove(groupId);
  }

  public NavigableSet<Integer> getGroupIds() {
    return new TreeSet<>(pins.keySet());
  }

  long getLogBytes() {
    return logBytes;
  }

  long getSnapshotBytes() {
    return pins.values().stream().mapToLong(pin -> pin.snapshotBytes).sum();
  }

  public boolean isLogFull() {
    long excessBytes = logBytes - settings.maxLogBytes() - settings.maxLogBytes() / 2;
    return excessBytes > 0 && excessBytes > computeUnreleasableBytes();
  }

  /** Returns whether {@code pin} keeps the log above its target size. */
  public boolean isSnapshotNeeded(Pin pin) {
    return pin.firstSegment <= lastExcessSegment;
  }

  /** Returns the oldest segment that any group needs, at most {@code currentSegment}. */
  long findFirstSegment(long currentSegment) {
    long firstSegment = currentSegment;
    for (Pin pin : pins.values()) {
      firstSegment = Math.min(firstSegment, pin.firstSegment);
    }
    return firstSegment;
  }

  public void addSealedSegment(long number, long sizeBytes) {
    sealedSegments.put(number, sizeBytes);
    sealedBytes += sizeBytes;
  }

  /** Recycles the segments before {@code firstSegment}, which a durable batch has recorded. */
  public void releaseSegments(long firstSegment) {
    while (!sealedSegments.isEmpty() && sealedSegments.firstKey() < firstSegment) {
      var segment = sealedSegments.pollFirstEntry();
      sealedBytes -= segment.getValue();
      long maxSpareBytes = computeTargetBytes() + 2L * settings.maxSegmentBytes();
      pool.releaseSegment(segment.getKey(), segment.getValue(), maxSpareBytes);
    }
  }

  public void updateLogBytes(int currentSegmentBytes) {
    logBytes = sealedBytes + currentSegmentBytes;
  }

  /** Requests snapshots of the groups that pin the segments in excess of the target size. */
  public void requestSnapshots() {
    long excessBytes = logBytes - computeTargetBytes() - computeUnreleasableBytes();
    for (var segment : sealedSegments.entrySet()) {
      if (excessBytes <= 0) {
        break;
      }
      excessBytes -= segment.getValue();
      lastExcessSegment = segment.getKey();
    }
    for (Pin pin : pins.values()) {
      Runnable requester = pin.snapshotRequester;
      if (requester != null && isSnapshotNeeded(pin)) {
        requester.run();
      }
    }
  }

  /** During a checkpoint, the log has each unapplied entry twice. */
  private long computeUnreleasableBytes() {
    return 2 * pins.values().stream().mapToLong(pin -> pin.copiedBytes).sum();
  }

  private long computeTargetBytes() {
    return Math.clamp(
        LOG_BYTES_PER_SNAPSHOT_BYTE * getSnapshotBytes(),
        settings.minLogBytes(),
        settings.maxLogBytes());
  }
}
