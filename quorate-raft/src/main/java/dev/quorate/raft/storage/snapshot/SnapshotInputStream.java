package dev.quorate.raft.storage.snapshot;

import dev.quorate.raft.storage.directory.Lifecycle;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.Objects;

/** Decodes the content of a snapshot file. Closing it has no effect. */
final class SnapshotInputStream extends InputStream {
  private final SnapshotFileReader reader;
  private final Lifecycle lifecycle;
  private ByteBuffer chunk = ByteBuffer.allocate(0);
  private ByteBuffer data = ByteBuffer.allocate(0);
  private long nextChunkOffset;
  private int nextBlockOffset;

  SnapshotInputStream(SnapshotFileReader reader, Lifecycle lifecycle) throws IOException {
    this.reader = reader;
    this.lifecycle = lifecycle;
    skipNBytes(reader.getHeaderBytes());
  }

  @Override
  public int read() throws IOException {
    return fillData() ? Byte.toUnsignedInt(data.get()) : -1;
  }

  @Override
  public int read(byte[] bytes, int offset, int length) throws IOException {
    Objects.checkFromIndexSize(offset, length, bytes.length);
    if (length == 0) {
      return 0;
    }
    if (!fillData()) {
      return -1;
    }
    int byteCount = Math.min(length, data.remaining());
    data.get(bytes, offset, byteCount);
    return byteCount;
  }

  /** Makes at least one byte available, or returns false at the end of the file. */
  private boolean fillData() throws IOException {
    while (!data.hasRemaining()) {
      if (nextBlockOffset >= chunk.limit()) {
        if (nextChunkOffset == reader.getSizeBytes()) {
          return false;
        }
        lifecycle.checkRunning();
        chunk = reader.readChunk(nextChunkOffset);
        nextChunkOffset += chunk.limit();
        nextBlockOffset = 0;
      }
      data = SnapshotCodec.getBlockData(chunk, nextBlockOffset);
      nextBlockOffset += SnapshotCodec.BLOCK_BYTES;
    }
    return true;
  }
}
