package dev.quorate.coordinator.command;

import com.google.protobuf.ByteString;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Objects;

/** Reads what a {@link WordWriter} wrote. Reading past the end throws a runtime exception. */
public final class WordReader {
  static final VarHandle WORD =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private final byte[] bytes;
  private int offset;

  /** A copy of the few words of a usual delivery is smaller than a buffer's view of them. */
  public WordReader(ByteString words) {
    bytes = words.toByteArray();
  }

  public boolean hasNext() {
    return offset < bytes.length;
  }

  long read() {
    long word = (long) WORD.get(bytes, offset);
    offset += Long.BYTES;
    return word;
  }

  long[] readArray(int count) {
    Objects.checkIndex(count, (bytes.length - offset) / Long.BYTES + 1);
    long[] words = count == 0 ? LongArrays.EMPTY_ARRAY : new long[count];
    for (int index = 0; index < count; index++) {
      words[index] = read();
    }
    return words;
  }
}
