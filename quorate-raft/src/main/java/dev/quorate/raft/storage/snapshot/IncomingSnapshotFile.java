package dev.quorate.raft.storage.snapshot;

import com.google.protobuf.ByteString;
import dev.quorate.raft.storage.IncomingSnapshot;
import dev.quorate.raft.storage.SnapshotDescriptor;
import dev.quorate.raft.storage.directory.CorruptDataException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Verifies and stores the blocks of a peer's snapshot file. */
public final class IncomingSnapshotFile implements IncomingSnapshot {
  private final SnapshotDescriptor descriptor;
  private final SnapshotCodec codec;
  private final SnapshotStore store;
  private final Executor loop;
  private final Consumer<StoredSnapshot> installer;
  private final String operation;
  private final long fileNumber;

  // State of the loop.
  private long nextOffset;
  private @Nullable StoredSnapshot completeSnapshot;
  private boolean closed;

  // State of the file tasks.
  private @Nullable SnapshotFileWriter writer;
  private Status fileStatus = Status.INCOMPLETE;

  public IncomingSnapshotFile(
      int groupId,
      SnapshotDescriptor descriptor,
      SnapshotStore store,
      Executor loop,
      Consumer<StoredSnapshot> installer) {
    this.descriptor = descriptor;
    this.codec = new SnapshotCodec(groupId, descriptor);
    this.store = store;
    this.loop = loop;
    this.installer = installer;
    this.operation = "receive a snapshot of group " + groupId;
    this.fileNumber = store.allocateFileNumber();
  }

  @Override
  public long getNextOffset() {
    return nextOffset;
  }

  @Override
  public void writeChunk(ByteString chunk, Consumer<Status> onWritten) {
    if (closed) {
      throw new IllegalStateException("cannot " + operation + ": the transfer is closed");
    }
    long offset = nextOffset;
    nextOffset += chunk.size();
    store.submitFileTask(
        operation,
        () -> {
          Status status = storeChunk(chunk.asReadOnlyByteBuffer().slice(), offset);
          fileStatus = status;
          loop.execute(() -> reportStatus(status, offset + chunk.size(), onWritten));
        });
  }

  @Override
  public void install() {
    if (closed || completeSnapshot == null) {
      throw new IllegalStateException("cannot install a closed or incomplete snapshot");
    }
    installer.accept(completeSnapshot);
    closed = true;
  }

  @Override
  public void close() {
    if (!closed) {
      closed = true;
      store.submitFileTask(operation, this::closeWriter);
      store.deleteFile(fileNumber);
    }
  }

  private Status storeChunk(ByteBuffer chunk, long offset) throws IOException {
    if (fileStatus != Status.INCOMPLETE) {
      return Status.CORRUPT;
    }
    boolean last;
    try {
      last = codec.verifyChunk(chunk, offset);
    } catch (CorruptDataException _) {
      return Status.CORRUPT;
    }
    if (writer == null) {
      writer = store.openWriter(fileNumber);
    }
    writer.writeChunk(chunk, last);
    if (last) {
      closeWriter();
    }
    return last ? Status.COMPLETE : Status.INCOMPLETE;
  }

  private void reportStatus(Status status, long endOffset, Consumer<Status> onWritten) {
    if (status == Status.COMPLETE) {
      completeSnapshot = new StoredSnapshot(descriptor, fileNumber, endOffset);
    }
    if (!closed) {
      onWritten.accept(status);
    }
  }

  private void closeWriter() throws IOException {
    if (writer != null) {
      store.closeFile(writer);
    }
  }
}
