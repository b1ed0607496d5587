package dev.quorate.raft.storage.snapshot;

import dev.quorate.raft.storage.directory.CorruptDataException;
import dev.quorate.raft.storage.directory.NumberedFiles;
import dev.quorate.raft.storage.disk.DiskFile;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;

/** Reads verified chunks of a snapshot file. */
public final class SnapshotFileReader implements Closeable {
  private final SnapshotCodec codec;
  private final long sizeBytes;
  private final ByteBuffer chunk;
  private final DiskFile file;

  public SnapshotFileReader(
      NumberedFiles files, int groupId, StoredSnapshot snapshot, int chunkBytes)
      throws IOException {
    this.codec = new SnapshotCodec(groupId, snapshot.descriptor());
    this.sizeBytes = snapshot.sizeBytes();
    this.chunk = ByteBuffer.allocate(Math.clamp(sizeBytes, 0, chunkBytes));
    this.file = files.openFile(snapshot.fileNumber());
  }

  long getSizeBytes() {
    return sizeBytes;
  }

  int getHeaderBytes() {
    return codec.getHeader().length;
  }

  /** Returns the chunk at {@code offset}, in a buffer that the next call overwrites. */
  public ByteBuffer readChunk(long offset) throws IOException {
    if (file.getSize() != sizeBytes) {
      throw new CorruptDataException(
          "snapshot has %d bytes, expected %d".formatted(file.getSize(), sizeBytes));
    }
    file.read(chunk.clear().limit((int) Math.min(chunk.capacity(), sizeBytes - offset)), offset);
    boolean last = codec.verifyChunk(chunk.flip(), offset);
    if (last != (offset + chunk.limit() == sizeBytes)) {
      throw new CorruptDataException("the last snapshot block does not end at " + sizeBytes);
    }
    return chunk;
  }

  @Override
  public void close() throws IOException {
    file.close();
  }
}
