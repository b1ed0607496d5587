package dev.quorate.raft.storage.log;

import dev.quorate.raft.storage.LogEntry;
import dev.quorate.raft.storage.RecoveryReason;
import dev.quorate.raft.storage.directory.CorruptDataException;
import dev.quorate.raft.storage.directory.DataDirectory;
import dev.quorate.raft.storage.directory.Marker;
import dev.quorate.raft.storage.directory.NumberedFiles;
import dev.quorate.raft.storage.disk.DiskFile;
import dev.quorate.raft.storage.log.BatchHeader.LogState;
import dev.quorate.raft.storage.snapshot.SnapshotFileReader;
import dev.quorate.raft.storage.snapshot.StoredSnapshot;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.NavigableSet;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Brings the log to a durable, writable state at startup.
 *
 * <p>Evidence of lost state is removed only together with, or after, the batch that marks the
 * groups as recovering, so a crash at any step leaves either the evidence or the mark.
 */
public final class LogRecovery {
  private static final Logger LOGGER = LoggerFactory.getLogger(LogRecovery.class);

  /** A log whose last batch is durable, records {@code state} and ends at the given position. */
  public record RecoveredLog(
      long segmentNumber,
      int offset,
      LogState state,
      NavigableMap<Integer, ReplayedGroup> groups) {}

  private final DataDirectory directory;
  private final NumberedFiles segments;
  private final NumberedFiles markers;
  private final long logId;
  private final int chunkBytes;
  private final LogReplay replay;
  private final NavigableMap<Integer, ReplayedGroup> groups;
  private final List<Integer> resetGroupIds = new ArrayList<>();

  private LogRecovery(DataDirectory directory, long logId, int chunkBytes) throws IOException {
    this.directory = directory;
    this.segments = directory.getSegmentFiles();
    this.markers = directory.getMarkerFiles();
    this.logId = logId;
    this.chunkBytes = chunkBytes;
    this.replay = LogReplay.replayLog(segments, logId);
    this.groups = replay.getGroups();
  }

  /** Durably deletes the segments that an interrupted format left. */
  public static void deleteSegments(DataDirectory directory) throws IOException {
    NumberedFiles segments = directory.getSegmentFiles();
    for (long number : segments.listNumbers()) {
      segments.deleteFile(number);
      segments.forceDirectory();
    }
  }

  /** Creates the log of a new directory. */
  public static void formatLog(DataDirectory directory, long logId, boolean founding)
      throws IOException {
    NumberedFiles segments = directory.getSegmentFiles();
    createSubdirectories(directory);
    Marker marker = Marker.createMarker(directory.getMarkerFiles(), 0);
    RecoveryReason reason = founding ? null : RecoveryReason.EMPTY_DIRECTORY;
    try (SegmentWriter writer = SegmentWriter.createSegment(segments, 1)) {
      writer.writeBatch(List.of(), new LogState(logId, marker, 1, reason), false);
    }
  }

  public static RecoveredLog recoverLog(DataDirectory directory, long logId, int chunkBytes)
      throws IOException {
    createSubdirectories(directory);
    LogRecovery recovery = new LogRecovery(directory, logId, chunkBytes);
    recovery.verifySnapshots();
    LogReplay.Tail tail = recovery.replay.getTail();
    return tail == null || recovery.replay.getDamage() != null
        ? recovery.rewriteLog()
        : recovery.continueLog(tail);
  }

  /** Returns the groups that {@link #recoverLog} would return, without changing any file. */
  public static NavigableMap<Integer, ReplayedGroup> readGroups(
      DataDirectory directory, long logId, int chunkBytes) throws IOException {
    LogRecovery recovery = new LogRecovery(directory, logId, chunkBytes);
    recovery.verifySnapshots();
    return recovery.groups;
  }

  private static void createSubdirectories(DataDirectory directory) throws IOException {
    directory.disk().createDirectories(directory.getSegmentFiles().directory());
    directory.disk().createDirectories(directory.getSnapshotFiles().directory());
  }

  private void verifySnapshots() throws IOException {
    for (var entry : groups.entrySet()) {
      ReplayedGroup group = entry.getValue();
      if (group.getSnapshot().hasFile() && !isSnapshotValid(entry.getKey(), group.getSnapshot())) {
        group.resetLog(StoredSnapshot.NONE);
        group.markRecovering(RecoveryReason.DAMAGED_SNAPSHOT);
        resetGroupIds.add(entry.getKey());
      }
    }
  }

  private boolean isSnapshotValid(int groupId, StoredSnapshot snapshot) throws IOException {
    try (SnapshotFileReader reader =
        new SnapshotFileReader(directory.getSnapshotFiles(), groupId, snapshot, chunkBytes)) {
      for (long offset = 0; offset < snapshot.sizeBytes(); offset += chunkBytes) {
        reader.readChunk(offset);
      }
      return true;
    } catch (CorruptDataException | NoSuchFileException exception) {
      LOGGER.warn(
          "The snapshot of group {} in {} is unusable, so the replica recovers from its peers: {}",
          groupId,
          directory.root(),
          exception.toString());
      return false;
    }
  }

  /** Continues after the last complete batch, which overwrites a torn one. */
  private RecoveredLog continueLog(LogReplay.Tail tail) throws IOException {
    BatchHeader header = tail.header();
    RecoveryReason unknownGroupReason = header.state().unknownGroupReason();
    if (isRestoredCopy(header)) {
      LOGGER.warn("{} is a restored copy, so its replicas recover from peers", directory.root());
      unknownGroupReason = RecoveryReason.RESTORED_COPY;
      groups.values().forEach(group -> group.markRecovering(RecoveryReason.RESTORED_COPY));
    }
    long segmentNumber = header.segment().number() + (header.sealed() ? 1 : 0);
    makeTailDurable(tail, segmentNumber);
    for (long unusedNumber : segments.listNumbers().tailSet(segmentNumber, false)) {
      segments.deleteFile(unusedNumber);
    }
    Marker marker = Marker.createMarker(markers, header.state().marker().number());
    LogState state = new LogState(logId, marker, header.state().firstSegment(), unknownGroupReason);
    RecordBuffer records = new RecordBuffer();
    resetGroupIds.forEach(id -> records.addRecord(new LogRecord.Reset(id, StoredSnapshot.NONE)));
    groups.forEach((id, group) -> records.addRecord(group.createStateRecord(id)));
    int offset = header.sealed() ? 0 : header.getEndOffset();
    try (SegmentWriter writer = new SegmentWriter(segments, segmentNumber, offset)) {
      offset = writer.writeBatch(List.of(records), state, false).getEndOffset();
    }
    return finishRecovery(state, segmentNumber, offset);
  }

  private boolean isRestoredCopy(BatchHeader header) throws IOException {
    Path segmentPath = segments.getPath(header.segment().number());
    return !header.state().marker().isUnchanged(markers)
        || directory.disk().getFileIdentity(segmentPath).inode() != header.segment().inode();
  }

  /**
   * The last batch may exist only in the page cache. It is written again because after a failed
   * fsync its pages are marked clean, and another fsync alone would skip them.
   */
  private void makeTailDurable(LogReplay.Tail tail, long currentSegment) throws IOException {
    try (DiskFile file = segments.openFile(tail.header().segment().number())) {
      file.write(tail.bytes().duplicate(), tail.header().offset());
      file.force();
    }
    if (tail.header().sealed()) {
      try (DiskFile file = segments.openFile(currentSegment)) {
        file.force();
      }
    }
  }

  /** Copies the salvaged state to a new segment, and sets the damaged segments aside. */
  private RecoveredLog rewriteLog() throws IOException {
    LOGGER.warn(
        "The log in {} is damaged, so its replicas recover from peers: {}",
        directory.root(),
        replay.getDamage());
    RecoveryReason reason = RecoveryReason.DAMAGED_LOG;
    groups.values().forEach(group -> group.markRecovering(reason));
    NavigableSet<Long> oldNumbers = segments.listNumbers();
    // Skipping a number keeps the new segment from replacing a missing one, which would hide the
    // damage if this node crashed before the copy is complete.
    long segmentNumber = segments.findLastNumber() + 2;
    LogReplay.Tail tail = replay.getTail();
    long oldFirstSegment = tail == null ? 0 : tail.header().state().firstSegment();
    LogState state = new LogState(logId, Marker.createMarker(markers, 0), oldFirstSegment, reason);
    int offset;
    try (SegmentWriter writer = SegmentWriter.createSegment(segments, segmentNumber)) {
      copyGroups(writer, state);
      state = state.withFirstSegment(segmentNumber);
      offset = writer.writeBatch(List.of(), state, false).getEndOffset();
    }
    segments.quarantineFiles(oldNumbers);
    return finishRecovery(state, segmentNumber, offset);
  }

  private void copyGroups(SegmentWriter writer, LogState state) throws IOException {
    RecordBuffer records = new RecordBuffer();
    for (var entry : groups.entrySet()) {
      ReplayedGroup group = entry.getValue();
      records.addRecord(group.createStateRecord(entry.getKey()));
      records.addRecord(new LogRecord.Compact(entry.getKey(), group.getSnapshot()));
      for (LogEntry logEntry : group.getEntries()) {
        records.addRecord(new LogRecord.Append(entry.getKey(), logEntry));
        if (records.getSizeBytes() >= SegmentWriter.TARGET_BATCH_BYTES) {
          writer.writeBatch(List.of(records), state, false);
          records.clearRecords();
        }
      }
    }
    writer.writeBatch(List.of(records), state, false);
  }

  private RecoveredLog finishRecovery(LogState state, long segmentNumber, int offset)
      throws IOException {
    state.marker().deleteOlderMarkers(markers);
    removeUnusedSnapshots();
    return new RecoveredLog(segmentNumber, offset, state, groups);
  }

  private void removeUnusedSnapshots() throws IOException {
    NumberedFiles snapshots = directory.getSnapshotFiles();
    NavigableSet<Long> unusedNumbers = snapshots.listNumbers();
    groups.values().forEach(group -> unusedNumbers.remove(group.getSnapshot().fileNumber()));
    if (replay.getDamage() != null || !resetGroupIds.isEmpty()) {
      snapshots.quarantineFiles(unusedNumbers);
      return;
    }
    for (long number : unusedNumbers) {
      snapshots.deleteFile(number);
    }
  }
}
