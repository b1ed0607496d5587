package dev.quorate.raft.storage.snapshot;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.Objects;

/** Encodes a byte stream as snapshot blocks. Closing it has no effect. */
final class SnapshotOutputStream extends OutputStream {
  private final SnapshotCodec codec;
  private final SnapshotFileWriter writer;
  private final ByteBuffer data = ByteBuffer.allocate(SnapshotCodec.DATA_BYTES);
  private final ByteBuffer chunk;

  SnapshotOutputStream(SnapshotCodec codec, SnapshotFileWriter writer, int chunkBytes)
      throws IOException {
    this.codec = codec;
    this.writer = writer;
    this.chunk = ByteBuffer.allocate(chunkBytes);
    write(codec.getHeader());
  }

  @Override
  public void write(int value) throws IOException {
    if (!data.hasRemaining()) {
      writeBlock(false);
    }
    data.put((byte) value);
  }

  @Override
  public void write(byte[] bytes, int offset, int length) throws IOException {
    Objects.checkFromIndexSize(offset, length, bytes.length);
    int writtenBytes = 0;
    while (writtenBytes < length) {
      if (!data.hasRemaining()) {
        writeBlock(false);
      }
      int byteCount = Math.min(length - writtenBytes, data.remaining());
      data.put(bytes, offset + writtenBytes, byteCount);
      writtenBytes += byteCount;
    }
  }

  /** Writes the last block and makes the file durable. */
  void finishFile() throws IOException {
    writeBlock(true);
  }

  private void writeBlock(boolean last) throws IOException {
    codec.encodeBlock(data.flip(), last, writer.getSizeBytes() + chunk.position(), chunk);
    data.clear();
    if (last || !chunk.hasRemaining()) {
      writer.writeChunk(chunk.flip(), last);
      chunk.clear();
    }
  }
}
