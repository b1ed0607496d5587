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

  long getByteCount() throws IOException {
    return lastBytes.size() + (overflowFile == null ? 0 : overflowFile.size());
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
  }

  void writeTo(OutputStream target) throws IOException {
    if (overflowFile != null) {
      Channels.newInputStream(overflowFile.position(0)).transferTo(target);
    }
    lastBytes.writeTo(target);
  }

  void discardBytes() throws IOException {
    lastBytes.reset();
    try (FileChannel ignored = overflowFile) {
      overflowFile = null;
    }
  }
}
