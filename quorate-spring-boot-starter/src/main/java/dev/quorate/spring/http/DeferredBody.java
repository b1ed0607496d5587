package dev.quorate.spring.http;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.ByteArrayOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import org.jspecify.annotations.Nullable;

/**
 * The unsent bytes of a request or a response. A large body overflows to a temporary file. Only
 * calls of {@link #writeTo} may be concurrent.
 */
final class DeferredBody {
  private static final int MAX_MEMORY_BYTES = 1 << 20;
  private static final int CHUNK_BYTES = 16 << 10;

  private final ByteArrayOutputStream lastBytes = new ByteArrayOutputStream();
  private @Nullable FileChannel overflowFile;
  private long overflowByteCount;

  long getByteCount() {
    return overflowByteCount + lastBytes.size();
  }

  boolean hasOverflowed() {
    return overflowFile != null;
  }

  void appendBytes(byte[] bytes, int offset, int length) throws IOException {
    if (length <= MAX_MEMORY_BYTES - lastBytes.size()) {
      lastBytes.write(bytes, offset, length);
      return;
    }
    if (overflowFile == null) {
      overflowFile =
          FileChannel.open(
              Files.createTempFile("quorate-body", null), READ, WRITE, DELETE_ON_CLOSE);
    }
    OutputStream file = Channels.newOutputStream(overflowFile);
    lastBytes.writeTo(file);
    lastBytes.reset();
    file.write(bytes, offset, length);
    overflowByteCount = overflowFile.size();
  }

  /** Keeps the first {@code byteCount} bytes. */
  void truncateBytes(long byteCount) throws IOException {
    byte[] bytes = lastBytes.toByteArray();
    lastBytes.reset();
    if (overflowFile != null && byteCount < overflowByteCount) {
      overflowFile.truncate(byteCount);
      overflowByteCount = byteCount;
    }
    lastBytes.write(bytes, 0, (int) Math.min(bytes.length, byteCount - overflowByteCount));
  }

  void writeTo(OutputStream target) throws IOException {
    FileChannel file = overflowFile;
    long fileByteCount = overflowByteCount;
    if (file != null) {
      ByteBuffer chunk = ByteBuffer.allocate(CHUNK_BYTES);
      for (long offset = 0; offset < fileByteCount; offset += chunk.position()) {
        if (file.read(chunk.clear(), offset) < 0) {
          throw new EOFException("The temporary file of a body ends at offset " + offset);
        }
        target.write(chunk.array(), 0, chunk.position());
      }
    }
    lastBytes.writeTo(target);
  }

  void discardBytes() throws IOException {
    lastBytes.reset();
    overflowByteCount = 0;
    try (FileChannel ignored = overflowFile) {
      overflowFile = null;
    }
  }
}
