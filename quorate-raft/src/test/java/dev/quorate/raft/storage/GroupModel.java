package dev.quorate.raft.storage;

import static dev.quorate.raft.storage.TestNode.createBytes;
import static dev.quorate.raft.storage.TestNode.createDescriptor;
import static dev.quorate.raft.storage.TestNode.createEntry;

import com.google.protobuf.ByteString;
import dev.quorate.raft.storage.snapshot.SnapshotCodec;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.random.RandomGenerator;

/** Drives one group with random operations and records every state that it submitted. */
final class GroupModel {
  private final int groupId;
  private final GroupStorage storage;
  private final RandomGenerator random;
  private final NavigableMap<Long, LogEntry> entries = new TreeMap<>();
  private final List<RecoveredState> history = new ArrayList<>();
  private int durablePosition;
  private ByteString hardState;
  private Optional<RecoveryReason> recoveryReason;
  private long commitIndex;
  private long term;
  private boolean receivingSnapshot;

  GroupModel(int groupId, GroupStorage storage, RandomGenerator random) {
    this.groupId = groupId;
    this.storage = storage;
    this.random = random;
    RecoveredState state = storage.takeRecoveredState();
    history.add(state);
    state.entries().forEach(entry -> entries.put(entry.index(), entry));
    hardState = state.hardState();
    recoveryReason = state.recoveryReason();
    commitIndex = state.snapshot().index();
    term = random.nextLong(1, 1L << 40);
    storage.setSnapshotRequestHandler(this::saveSnapshot);
  }

  static byte[] createSnapshotContent(SnapshotDescriptor descriptor) {
    return createBytes(descriptor.index(), (int) (descriptor.index() * 2741 % 10_000));
  }

  GroupStorage getStorage() {
    return storage;
  }

  RecoveredState getInitialState() {
    return history.getFirst();
  }

  List<RecoveredState> getHistory() {
    return history;
  }

  /** Returns the last acknowledged state and the later ones, which a crash may or may not keep. */
  List<RecoveredState> getPermittedStates() {
    return history.subList(durablePosition, history.size());
  }

  void runRandomOperation() {
    int choice = random.nextInt(100);
    if (choice < 60) {
      appendEntry(getLastIndex() + 1);
    } else if (choice < 68) {
      term++;
      appendEntry(random.nextLong(commitIndex, getLastIndex() + 1) + 1);
    } else if (choice < 85) {
      commitIndex = random.nextLong(commitIndex, getLastIndex() + 1);
    } else if (choice < 93) {
      hardState = ByteString.copyFrom(createBytes(random.nextLong(), random.nextInt(40)));
      storage.saveHardState(hardState);
    } else if (choice < 96) {
      saveSnapshot();
    } else if (choice < 98) {
      receiveSnapshot();
    } else if (recoveryReason.isPresent()) {
      recoveryReason = Optional.empty();
      storage.clearRecovering();
    } else {
      recoveryReason = Optional.of(RecoveryReason.EXTERNAL_EVIDENCE);
      storage.markRecovering(RecoveryReason.EXTERNAL_EVIDENCE);
    }
  }

  /** Records the current state; call it just before the channel is flushed. */
  void recordState() {
    SnapshotDescriptor snapshot = storage.getSnapshot();
    entries.headMap(snapshot.index(), true).clear();
    RecoveredState state =
        new RecoveredState(hardState, snapshot, List.copyOf(entries.values()), recoveryReason);
    if (!state.equals(history.getLast())) {
      int position = history.size();
      history.add(state);
      storage.runWhenDurable(() -> durablePosition = position);
    }
  }

  private long getLastIndex() {
    return entries.isEmpty() ? storage.getSnapshot().index() : entries.lastKey();
  }

  private void appendEntry(long index) {
    LogEntry entry = createEntry(index, term, random.nextInt(random.nextInt(20) == 0 ? 9000 : 200));
    entries.tailMap(index).clear();
    entries.put(index, entry);
    storage.appendEntry(entry);
  }

  private void saveSnapshot() {
    if (!storage.isSavingSnapshot()) {
      SnapshotDescriptor descriptor = createDescriptor(commitIndex, term);
      storage.saveSnapshot(
          descriptor,
          output -> output.write(createSnapshotContent(descriptor)),
          List.copyOf(entries.tailMap(commitIndex, false).values()),
          () -> {});
    }
  }

  private void receiveSnapshot() {
    if (receivingSnapshot) {
      return;
    }
    receivingSnapshot = true;
    SnapshotDescriptor descriptor = createDescriptor(commitIndex + random.nextInt(1, 30), term);
    IncomingSnapshot incoming = storage.openIncomingSnapshot(descriptor);
    incoming.writeChunk(
        encodeSnapshotFile(descriptor),
        status -> {
          if (status != IncomingSnapshot.Status.COMPLETE) {
            throw new AssertionError("expected COMPLETE, got " + status);
          }
          if (descriptor.index() > commitIndex) {
            incoming.install();
            entries.clear();
            commitIndex = descriptor.index();
          }
          incoming.close();
          receivingSnapshot = false;
        });
  }

  private ByteString encodeSnapshotFile(SnapshotDescriptor descriptor) {
    SnapshotCodec codec = new SnapshotCodec(groupId, descriptor);
    ByteArrayOutputStream stream = new ByteArrayOutputStream();
    stream.writeBytes(codec.getHeader());
    stream.writeBytes(createSnapshotContent(descriptor));
    ByteBuffer data = ByteBuffer.wrap(stream.toByteArray());
    ByteBuffer file = ByteBuffer.allocate(2 * data.limit());
    for (int offset = 0; offset < data.limit(); offset += SnapshotCodec.DATA_BYTES) {
      int length = Math.min(SnapshotCodec.DATA_BYTES, data.limit() - offset);
      boolean last = offset + length == data.limit();
      codec.encodeBlock(data.slice(offset, length), last, file.position(), file);
    }
    return ByteString.copyFrom(file.flip());
  }
}
