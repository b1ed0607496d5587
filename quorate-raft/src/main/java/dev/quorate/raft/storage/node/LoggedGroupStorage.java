package dev.quorate.raft.storage.node;

import com.google.protobuf.ByteString;
import dev.quorate.raft.storage.GroupStorage;
import dev.quorate.raft.storage.IncomingSnapshot;
import dev.quorate.raft.storage.LogEntry;
import dev.quorate.raft.storage.OutgoingSnapshot;
import dev.quorate.raft.storage.RecoveredState;
import dev.quorate.raft.storage.RecoveryReason;
import dev.quorate.raft.storage.SnapshotDescriptor;
import dev.quorate.raft.storage.log.LogRecord;
import dev.quorate.raft.storage.log.LogRetention;
import dev.quorate.raft.storage.log.ReplayedGroup;
import dev.quorate.raft.storage.snapshot.IncomingSnapshotFile;
import dev.quorate.raft.storage.snapshot.OutgoingSnapshotFile;
import dev.quorate.raft.storage.snapshot.StoredSnapshot;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A group's view of the shared log.
 *
 * <p>A checkpoint rewrites everything that the group needs from the log: the entries after a
 * snapshot, the snapshot's record and the hard state. Once it is durable, the group no longer pins
 * the segments before its start.
 */
final class LoggedGroupStorage implements GroupStorage {
  private final int groupId;
  private final OpenStorage storage;
  private final BufferedLogChannel channel;
  private final LogRetention.Pin pin;
  private @Nullable RecoveredState recoveredState;
  private @Nullable Runnable snapshotRequestHandler;
  private @Nullable RecoveryReason recoveryReason;
  private ByteString hardState;
  private StoredSnapshot snapshot;
  private long lastIndex;
  private boolean savingSnapshot;
  private boolean snapshotDamaged;
  private boolean dropped;

  private LoggedGroupStorage(
      int groupId, OpenStorage storage, BufferedLogChannel channel, ReplayedGroup replayed) {
    this.groupId = groupId;
    this.storage = storage;
    this.channel = channel;
    this.pin = storage.retention().acquirePin(groupId, storage.writer().getCurrentSegment());
    this.recoveredState = replayed.createRecoveredState();
    this.recoveryReason = recoveredState.recoveryReason().orElse(null);
    this.hardState = recoveredState.hardState();
    this.snapshot = replayed.getSnapshot();
    this.lastIndex = snapshot.descriptor().index() + recoveredState.entries().size();
  }

  static LoggedGroupStorage openGroup(
      int groupId, OpenStorage storage, BufferedLogChannel channel) {
    if (!storage.openGroupIds().add(groupId)) {
      throw new IllegalStateException("group " + groupId + " is already open");
    }
    ReplayedGroup replayed = storage.unopenedGroups().remove(groupId);
    if (replayed == null) {
      replayed = new ReplayedGroup();
      replayed.setState(ByteString.EMPTY, storage.writer().getUnknownGroupReason());
    }
    LoggedGroupStorage group = new LoggedGroupStorage(groupId, storage, channel, replayed);
    group.writeState();
    group.pin.snapshotRequester = () -> group.runOnLoop(group::requestSnapshotIfNeeded);
    return group;
  }

  @Override
  public RecoveredState takeRecoveredState() {
    RecoveredState state = recoveredState;
    if (state == null) {
      throw new IllegalStateException("the state of group " + groupId + " was already taken");
    }
    recoveredState = null;
    return state;
  }

  @Override
  public void setSnapshotRequestHandler(Runnable handler) {
    snapshotRequestHandler = handler;
  }

  @Override
  public void appendEntry(LogEntry entry) {
    requireIndex("entry", entry.index(), getSnapshot().index() + 1, lastIndex + 1);
    writeRecord(new LogRecord.Append(groupId, entry));
    lastIndex = entry.index();
  }

  @Override
  public void saveHardState(ByteString newHardState) {
    hardState = newHardState;
    writeState();
  }

  @Override
  public void markRecovering(RecoveryReason reason) {
    recoveryReason = reason;
    writeState();
  }

  @Override
  public void clearRecovering() {
    recoveryReason = null;
    writeState();
  }

  @Override
  public void runWhenDurable(Runnable callback) {
    channel.runWhenDurable(() -> runUnlessDropped(callback));
  }

  @Override
  public SnapshotDescriptor getSnapshot() {
    return snapshot.descriptor();
  }

  @Override
  public long getSnapshotSizeBytes() {
    return snapshot.sizeBytes();
  }

  @Override
  public boolean isSavingSnapshot() {
    return savingSnapshot;
  }

  @Override
  public void saveSnapshot(
      SnapshotDescriptor descriptor,
      SnapshotContent content,
      List<LogEntry> laterEntries,
      Runnable onFinished) {
    if (savingSnapshot) {
      throw new IllegalStateException("group " + groupId + " is already saving a snapshot");
    }
    requireIndex("snapshot", descriptor.index(), getSnapshot().index(), lastIndex);
    requireLaterEntries(descriptor.index(), laterEntries);
    savingSnapshot = true;
    long checkpointSegment = storage.writer().getCurrentSegment();
    long startBytes = channel.getBufferedBytes();
    laterEntries.forEach(this::appendEntry);
    pin.copiedBytes = channel.getBufferedBytes() - startBytes;
    if (descriptor.index() == getSnapshot().index() && !snapshotDamaged) {
      writeCheckpoint(new LogRecord.Compact(groupId, snapshot), snapshot, checkpointSegment);
      finishSaveWhenDurable(onFinished);
      return;
    }
    Consumer<StoredSnapshot> onWritten =
        written -> channel.runOnLoop(() -> adoptSnapshot(written, checkpointSegment, onFinished));
    storage.snapshots().writeSnapshot(groupId, descriptor, content, onWritten);
  }

  @Override
  public <T> void loadSnapshot(SnapshotLoader<T> loader, Consumer<T> onLoaded) {
    Consumer<T> onResult = result -> runOnLoop(() -> onLoaded.accept(result));
    storage.snapshots().loadSnapshot(groupId, requireSnapshotFile(), loader, onResult);
  }

  @Override
  public OutgoingSnapshot openOutgoingSnapshot() {
    StoredSnapshot source = requireSnapshotFile();
    return new OutgoingSnapshotFile(
        groupId, source, storage.snapshots(), this::runOnLoop, () -> reportDamage(source));
  }

  @Override
  public IncomingSnapshot openIncomingSnapshot(SnapshotDescriptor descriptor) {
    return new IncomingSnapshotFile(
        groupId, descriptor, storage.snapshots(), this::runOnLoop, this::installSnapshot);
  }

  @Override
  public void archiveGroup(
      SnapshotDescriptor descriptor,
      SnapshotContent content,
      List<LogEntry> laterEntries,
      Runnable onDropped) {
    dropped = true;
    ByteString archivedHardState = hardState;
    storage
        .archive()
        .writeGroup(
            groupId,
            copy -> {
              copy.saveHardState(archivedHardState);
              if (descriptor.index() > 0) {
                copy.storage
                    .snapshots()
                    .writeSnapshot(groupId, descriptor, content, copy::installSnapshot);
              }
              laterEntries.forEach(entry -> copy.writeRecord(new LogRecord.Append(groupId, entry)));
            },
            () -> channel.runOnLoop(() -> dropGroup(onDropped)));
  }

  @Override
  public void dropGroup(Runnable onDropped) {
    storage.writer().setUnknownGroupReason(RecoveryReason.DROPPED_GROUP);
    channel.addRecord(new LogRecord.Drop(groupId));
    dropped = true;
    channel.removeGroup(groupId);
    channel.runWhenDurable(
        () -> {
          storage.snapshots().deleteSnapshot(snapshot);
          storage.retention().releasePin(groupId);
          storage.openGroupIds().remove(groupId);
          channel.runWhenDurable(onDropped); // This batch releases the segments.
        });
  }

  void requestSnapshotIfNeeded() {
    boolean needed = snapshotDamaged || storage.retention().isSnapshotNeeded(pin);
    if (needed && !savingSnapshot && !dropped && snapshotRequestHandler != null) {
      snapshotRequestHandler.run();
    }
  }

  private void adoptSnapshot(StoredSnapshot written, long checkpointSegment, Runnable onFinished) {
    if (dropped || written.descriptor().index() < getSnapshot().index()) {
      storage.snapshots().deleteSnapshot(written);
    } else {
      writeCheckpoint(new LogRecord.Compact(groupId, written), written, checkpointSegment);
    }
    finishSaveWhenDurable(onFinished);
  }

  private void installSnapshot(StoredSnapshot received) {
    requireIndex("snapshot", received.descriptor().index(), getSnapshot().index(), Long.MAX_VALUE);
    long checkpointSegment = storage.writer().getCurrentSegment();
    writeCheckpoint(new LogRecord.Reset(groupId, received), received, checkpointSegment);
    lastIndex = received.descriptor().index();
  }

  private void writeCheckpoint(LogRecord record, StoredSnapshot newSnapshot, long firstSegment) {
    writeRecord(record);
    writeState();
    StoredSnapshot oldSnapshot = snapshot;
    snapshot = newSnapshot;
    snapshotDamaged = false;
    pin.snapshotBytes = newSnapshot.sizeBytes();
    channel.runWhenDurable(
        () -> {
          if (!oldSnapshot.equals(newSnapshot)) {
            storage.snapshots().deleteSnapshot(oldSnapshot);
          }
          pin.firstSegment = Math.max(pin.firstSegment, firstSegment);
          channel.runWhenDurable(() -> {}); // Lets the writer release segments on an idle node.
        });
  }

  private void finishSaveWhenDurable(Runnable onFinished) {
    runWhenDurable(
        () -> {
          savingSnapshot = false;
          onFinished.run();
        });
  }

  private void reportDamage(StoredSnapshot damaged) {
    if (damaged.equals(snapshot)) {
      snapshotDamaged = true;
      requestSnapshotIfNeeded();
    }
  }

  private void writeState() {
    writeRecord(new LogRecord.State(groupId, hardState, recoveryReason));
  }

  private void writeRecord(LogRecord record) {
    if (dropped) {
      throw new IllegalStateException("group " + groupId + " was dropped");
    }
    channel.addRecord(record);
  }

  private void runOnLoop(Runnable task) {
    channel.runOnLoop(() -> runUnlessDropped(task));
  }

  private void runUnlessDropped(Runnable task) {
    if (!dropped) {
      channel.reportCallback(groupId);
      task.run();
    }
  }

  private StoredSnapshot requireSnapshotFile() {
    if (dropped || !snapshot.hasFile()) {
      throw new IllegalStateException("group " + groupId + " has no snapshot");
    }
    return snapshot;
  }

  private void requireLaterEntries(long snapshotIndex, List<LogEntry> laterEntries) {
    long expectedIndex = snapshotIndex + 1;
    for (LogEntry entry : laterEntries) {
      requireIndex("later entry", entry.index(), expectedIndex, expectedIndex);
      expectedIndex++;
    }
    requireIndex("last later entry", expectedIndex - 1, lastIndex, lastIndex);
  }

  private void requireIndex(String subject, long index, long minimum, long maximum) {
    if (index < minimum || index > maximum) {
      throw new IllegalArgumentException(
          "%s index of group %d must be in %d..%d, got %d"
              .formatted(subject, groupId, minimum, maximum, index));
    }
  }
}
