package dev.quorate.coordinator.command;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/** Builds a sequence of little-endian 64-bit words. */
public final class WordWriter {
  private static final int INITIAL_BYTES = 256;
  private static final int MAX_RETAINED_BYTES = 64 << 10;

  private ByteBuffer buffer = allocate(INITIAL_BYTES);

  void write(long word) {
    if (!buffer.hasRemaining()) {
      buffer = allocate(2 * buffer.capacity()).put(buffer.flip());
    }
    buffer.putLong(word);
  }

  void writeAll(long[] words) {
    for (long word : words) {
      write(word);
    }
  }

  /** Returns the words written so far, and starts again. */
  public ByteString takeWords() {
    if (buffer.position() == 0) {
      return ByteString.EMPTY;
    }
    ByteString words = ByteString.copyFrom(buffer.flip());
    buffer = buffer.capacity() > MAX_RETAINED_BYTES ? allocate(INITIAL_BYTES) : buffer.clear();
    return words;
  }

  private static ByteBuffer allocate(int sizeBytes) {
    return ByteBuffer.allocate(sizeBytes).order(ByteOrder.LITTLE_ENDIAN);
  }
}
