package dev.quorate.coordinator.command;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import it.unimi.dsi.fastutil.bytes.ByteArrays;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * Builds a sequence of little-endian 64-bit words. Each sequence has a new array, because a reused
 * one would have left the processor's cache.
 */
public final class WordWriter {
  private static final VarHandle WORD =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final int MIN_CAPACITY_BYTES = 96;
  private static final int MAX_INITIAL_CAPACITY_BYTES = 4 << 10;

  private byte[] bytes = ByteArrays.EMPTY_ARRAY;
  private int sizeBytes;
  private int initialCapacityBytes = MIN_CAPACITY_BYTES;

  void write(long word) {
    if (sizeBytes == bytes.length) {
      bytes = Arrays.copyOf(bytes, Math.max(initialCapacityBytes, 2 * sizeBytes));
    }
    WORD.set(bytes, sizeBytes, word);
    sizeBytes += Long.BYTES;
  }

  void writeAll(long[] words) {
    for (long word : words) {
      write(word);
    }
  }

  /** Returns the words written so far, and starts again. */
  public ByteString takeWords() {
    if (sizeBytes == 0) {
      return ByteString.EMPTY;
    }
    ByteString words = UnsafeByteOperations.unsafeWrap(bytes, 0, sizeBytes);
    initialCapacityBytes = Math.clamp(sizeBytes, MIN_CAPACITY_BYTES, MAX_INITIAL_CAPACITY_BYTES);
    bytes = ByteArrays.EMPTY_ARRAY;
    sizeBytes = 0;
    return words;
  }
}
