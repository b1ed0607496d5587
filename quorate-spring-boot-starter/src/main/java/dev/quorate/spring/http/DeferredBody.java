package dev.quorate.spring.http;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import org.jspecify.annotations.Nullable;

/** The unsent bytes of a response. A large body overflows to a temporary file. Not thread-safe. */
final class DeferredBody {
  private static final int MAX_MEMORY_BYTES = 1 << 20;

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
              Files.createTempFile("quorate-response", null), READ, WRITE, DELETE_ON_CLOSE);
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
    if (overflowFile != null) {
      Channels.newInputStream(overflowFile.position(0)).transferTo(target);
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
