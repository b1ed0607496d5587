package dev.quorate.coordinator.command;

import com.google.protobuf.ByteOutput;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import it.unimi.dsi.fastutil.bytes.ByteArrays;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Objects;

/** Reads what a {@link WordWriter} wrote. Reading past the end throws a runtime exception. */
public final class WordReader {
  private static final VarHandle WORD =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private byte[] bytes;
  private int offset;
  private int end;

  /**
   * Reads the array behind {@code words} in place. A buffer's view would cost more than they do.
   */
  public WordReader(ByteString words) {
    bytes = ByteArrays.EMPTY_ARRAY;
    try {
      if (!words.isEmpty()) {
        UnsafeByteOperations.unsafeWriteTo(words, new ArrayReceiver());
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    if (end - offset != words.size()) {
      bytes = words.toByteArray();
      offset = 0;
      end = bytes.length;
    }
  }

  public boolean hasNext() {
    return offset < end;
  }

  long read() {
    Objects.checkIndex(offset + Long.BYTES - 1, end);
    long word = (long) WORD.get(bytes, offset);
    offset += Long.BYTES;
    return word;
  }

  long[] readArray(int count) {
    Objects.checkIndex(count, (end - offset) / Long.BYTES + 1);
    long[] words = count == 0 ? LongArrays.EMPTY_ARRAY : new long[count];
    for (int index = 0; index < count; index++) {
      words[index] = read();
    }
    return words;
  }

  /** Keeps the last array range. The constructor copies a string that has any other form. */
  private final class ArrayReceiver extends ByteOutput {
    @Override
    public void writeLazy(byte[] value, int start, int length) {
      bytes = value;
      offset = start;
      end = start + length;
    }

    @Override
    public void writeLazy(ByteBuffer value) {}

    @Override
    public void write(byte value) {}

    @Override
    public void write(byte[] value, int start, int length) {}

    @Override
    public void write(ByteBuffer value) {}
  }
}
