package dev.quorate.jdbc.internal.undo;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;

/**
 * Writes the scalars of Protocol Buffers to one growing array. A {@code CodedOutputStream} needs
 * the size in advance, or a second buffer.
 */
final class RecordOutput {
  private static final int INITIAL_BYTES = 128;
  private static final int MAX_VARINT_BYTES = 10;

  private byte[] buffer;
  private int size;

  /** Leaves the first {@code offset} bytes of the result to the caller. */
  RecordOutput(int offset) {
    buffer = new byte[offset + INITIAL_BYTES];
    size = offset;
  }

  void writeUnsigned(long value) {
    reserveBytes(MAX_VARINT_BYTES);
    long remaining = value;
    for (; (remaining & ~0x7FL) != 0; remaining >>>= 7) {
      buffer[size++] = (byte) (remaining | 0x80);
    }
    buffer[size++] = (byte) remaining;
  }

  void writeSigned(long value) {
    writeUnsigned((value << 1) ^ (value >> 63));
  }

  void writeDouble(double value) {
    reserveBytes(Double.BYTES);
    long bits = Double.doubleToRawLongBits(value);
    for (int shift = 0; shift < Long.SIZE; shift += Byte.SIZE) {
      buffer[size++] = (byte) (bits >>> shift);
    }
  }

  void writeText(String text) {
    writeBytes(text.getBytes(UTF_8));
  }

  void writeBytes(byte[] bytes) {
    writeUnsigned(bytes.length);
    reserveBytes(bytes.length);
    System.arraycopy(bytes, 0, buffer, size, bytes.length);
    size += bytes.length;
  }

  byte[] toByteArray() {
    return Arrays.copyOf(buffer, size);
  }

  private void reserveBytes(int byteCount) {
    if (buffer.length - size < byteCount) {
      int requiredBytes = Math.addExact(size, byteCount);
      buffer = Arrays.copyOf(buffer, Math.max(requiredBytes, buffer.length + buffer.length / 2));
    }
  }
}
