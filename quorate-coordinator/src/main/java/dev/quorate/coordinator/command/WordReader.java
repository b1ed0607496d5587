package dev.quorate.coordinator.command;

import com.google.protobuf.ByteString;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Objects;

/** Reads what a {@link WordWriter} wrote. Reading past the end throws a runtime exception. */
public final class WordReader {
  private static final ByteBuffer NO_WORDS = ByteBuffer.allocate(0).asReadOnlyBuffer();

  private final ByteBuffer buffer;

  public WordReader(ByteString words) {
    buffer =
        words.isEmpty() ? NO_WORDS : words.asReadOnlyByteBuffer().order(ByteOrder.LITTLE_ENDIAN);
  }

  public boolean hasNext() {
    return buffer.hasRemaining();
  }

  long read() {
    return buffer.getLong();
  }

  long[] readArray(int count) {
    Objects.checkIndex(count, buffer.remaining() / Long.BYTES + 1);
    long[] words = count == 0 ? LongArrays.EMPTY_ARRAY : new long[count];
    for (int index = 0; index < count; index++) {
      words[index] = read();
    }
    return words;
  }
}
