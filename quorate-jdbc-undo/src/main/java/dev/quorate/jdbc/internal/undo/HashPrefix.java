package dev.quorate.jdbc.internal.undo;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.function.LongConsumer;

/**
 * The {@link WriteHashes} that precede the {@link UndoEncoding} in a payload, from format version 4
 * on. SQL can select them without the row images. Numbers are big-endian.
 *
 * <pre>
 * payload = [tag:8 hashCount:32 hash:64*] record
 * </pre>
 */
public final class HashPrefix {
  /** No record has this version, so an earlier release reports the payload as unreadable. */
  private static final byte TAG = 'H';

  private static final int HEADER_BYTES = 1 + Integer.BYTES;

  private HashPrefix() {}

  static int countBytes(WriteHashes hashes) {
    return HEADER_BYTES + hashes.getHashCount() * Long.BYTES;
  }

  /** Fills the first {@link #countBytes} of {@code payload}. */
  static void writePrefix(WriteHashes hashes, byte[] payload) {
    ByteBuffer output = ByteBuffer.wrap(payload).put(TAG).putInt(hashes.getHashCount());
    for (int index = 0; index < hashes.getHashCount(); index++) {
      output.putLong(hashes.getHash(index));
    }
  }

  /** Returns the prefix of {@code payload}, if any, followed by {@code record}. */
  static byte[] replaceRecord(byte[] payload, byte[] record) {
    int prefixBytes = measurePrefix(payload);
    byte[] result = Arrays.copyOf(payload, prefixBytes + record.length);
    System.arraycopy(record, 0, result, prefixBytes, record.length);
    return result;
  }

  /**
   * Returns the length of the prefix, or 0 if there is no valid one. {@code payload} may be
   * truncated.
   */
  static int measurePrefix(byte[] payload) {
    if (payload.length < HEADER_BYTES || payload[0] != TAG) {
      return 0;
    }
    long length =
        HEADER_BYTES + Integer.toUnsignedLong(ByteBuffer.wrap(payload).getInt(1)) * Long.BYTES;
    return length > Integer.MAX_VALUE ? 0 : (int) length;
  }

  /** {@code payload} must contain the whole prefix. */
  static void readHashes(byte[] payload, LongConsumer consumer) {
    ByteBuffer input = ByteBuffer.wrap(payload, 0, measurePrefix(payload)).position(HEADER_BYTES);
    while (input.hasRemaining()) {
      consumer.accept(input.getLong());
    }
  }
}
