package dev.quorate.raft.storage.node;

import dev.quorate.raft.storage.StorageSettings;
import dev.quorate.raft.storage.directory.DataDirectory;
import dev.quorate.raft.storage.directory.Lifecycle;
import dev.quorate.raft.storage.directory.MarkerRenewal;
import dev.quorate.raft.storage.directory.MarkerWitness;
import dev.quorate.raft.storage.directory.NumberedFiles;
import dev.quorate.raft.storage.directory.TaskQueue;
import dev.quorate.raft.storage.disk.DiskFile;
import dev.quorate.raft.storage.log.LogRecovery.RecoveredLog;
import dev.quorate.raft.storage.log.LogRetention;
import dev.quorate.raft.storage.log.LogWriter;
import dev.quorate.raft.storage.log.ReplayedGroup;
import dev.quorate.raft.storage.log.SegmentPool;
import dev.quorate.raft.storage.log.SegmentWriter;
import dev.quorate.raft.storage.snapshot.SnapshotStore;
import java.io.IOException;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;

/**
 * The thread-safe components that all channels and groups of a node share.
 *
 * @param unopenedGroups the replayed state of the stored groups that no channel has opened yet
 */
record OpenStorage(
    LogWriter writer,
    LogRetention retention,
    SnapshotStore snapshots,
    GroupArchive archive,
    Map<Integer, ReplayedGroup> unopenedGroups,
    Set<Integer> openGroupIds) {

  /** Connects the components to a recovered log and starts to prepare its next segment. */
  static OpenStorage startComponents(
      DataDirectory directory,
      RecoveredLog log,
      MarkerWitness witness,
      StorageSettings settings,
      Executor background,
      Lifecycle lifecycle)
      throws IOException {
    NumberedFiles snapshotFiles = directory.getSnapshotFiles();
    SnapshotStore snapshots =
        new SnapshotStore(
            snapshotFiles,
            snapshotFiles.findLastNumber(),
            settings.snapshotChunkBytes(),
            background,
            lifecycle);
    NumberedFiles segments = directory.getSegmentFiles();
    SegmentPool pool = new SegmentPool(segments, settings, new TaskQueue(background, lifecycle));
    LogRetention retention = createRetention(segments, log, settings, pool);
    SegmentWriter segmentWriter = new SegmentWriter(segments, log.segmentNumber(), log.offset());
    MarkerRenewal markers =
        new MarkerRenewal(
            directory.getMarkerFiles(),
            log.state().marker(),
            witness,
            new TaskQueue(background, lifecycle));
    LogWriter writer =
        new LogWriter(
            segmentWriter,
            log.state(),
            markers,
            pool,
            retention,
            lifecycle,
            settings.maxPendingBytes());
    retention.releaseSegments(log.state().firstSegment());
    retention.updateLogBytes(log.offset());
    retention.requestSnapshots();
    pool.prepareSuccessor(segmentWriter.getSegment());
    return new OpenStorage(
        writer,
        retention,
        snapshots,
        new GroupArchive(directory, new TaskQueue(background, lifecycle)),
        new ConcurrentHashMap<>(log.groups()),
        ConcurrentHashMap.newKeySet());
  }

  private static LogRetention createRetention(
      NumberedFiles segments, RecoveredLog log, StorageSettings settings, SegmentPool pool)
      throws IOException {
    LogRetention retention = new LogRetention(settings, pool);
    for (var group : log.groups().entrySet()) {
      LogRetention.Pin pin = retention.acquirePin(group.getKey(), log.state().firstSegment());
      pin.snapshotBytes = group.getValue().getSnapshot().sizeBytes();
    }
    for (long number : segments.listNumbers().headSet(log.segmentNumber())) {
      try (DiskFile file = segments.openFile(number)) {
        retention.addSealedSegment(number, file.getSize());
      }
    }
    return retention;
  }
}
