package dev.quorate.raft.storage.snapshot;

import com.google.protobuf.ByteString;
import dev.quorate.raft.storage.OutgoingSnapshot;
import dev.quorate.raft.storage.SnapshotDescriptor;
import dev.quorate.raft.storage.directory.CorruptDataException;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads the blocks of a snapshot file for a peer, which stores them unchanged. */
public final class OutgoingSnapshotFile implements OutgoingSnapshot {
  private static final Logger LOGGER = LoggerFactory.getLogger(OutgoingSnapshotFile.class);

  private final int groupId;
  private final StoredSnapshot snapshot;
  private final SnapshotStore store;
  private final Executor loop;
  private final Runnable onDamage;
  private final String operation;
  private boolean closed;

  /** Only file tasks access it; null if the file is missing. */
  private @Nullable SnapshotFileReader reader;

  public OutgoingSnapshotFile(
      int groupId, StoredSnapshot snapshot, SnapshotStore store, Executor loop, Runnable onDamage) {
    this.groupId = groupId;
    this.snapshot = snapshot;
    this.store = store;
    this.loop = loop;
    this.onDamage = onDamage;
    this.operation = "read the snapshot of group " + groupId;
    store.submitFileTask(operation, this::openReader);
  }

  @Override
  public SnapshotDescriptor getDescriptor() {
    return snapshot.descriptor();
  }

  @Override
  public long getSizeBytes() {
    return snapshot.sizeBytes();
  }

  @Override
  public void readChunk(long offset, Consumer<Optional<ByteString>> onRead) {
    if (closed) {
      throw new IllegalStateException("the snapshot transfer of group " + groupId + " is closed");
    }
    if (offset < 0 || offset >= getSizeBytes() || offset % SnapshotCodec.BLOCK_BYTES != 0) {
      throw new IllegalArgumentException(
          "offset %d is not a chunk boundary in %d bytes".formatted(offset, getSizeBytes()));
    }
    store.submitFileTask(
        operation,
        () -> {
          Optional<ByteString> chunk = readVerifiedChunk(offset);
          loop.execute(() -> deliverChunk(chunk, onRead));
        });
  }

  @Override
  public void close() {
    closed = true;
    store.submitFileTask(
        operation,
        () -> {
          if (reader != null) {
            store.closeFile(reader);
          }
        });
  }

  private void openReader() throws IOException {
    try {
      reader = store.openReader(groupId, snapshot);
    } catch (NoSuchFileException exception) {
      LOGGER.warn("The snapshot of group {} is missing: {}", groupId, exception.getMessage());
    }
  }

  private Optional<ByteString> readVerifiedChunk(long offset) throws IOException {
    if (reader == null) {
      return Optional.empty();
    }
    try {
      return Optional.of(ByteString.copyFrom(reader.readChunk(offset)));
    } catch (CorruptDataException exception) {
      LOGGER.warn("The snapshot of group {} is damaged: {}", groupId, exception.getMessage());
      return Optional.empty();
    }
  }

  private void deliverChunk(Optional<ByteString> chunk, Consumer<Optional<ByteString>> onRead) {
    if (chunk.isEmpty()) {
      onDamage.run();
    }
    if (!closed) {
      onRead.accept(chunk);
    }
  }
}
