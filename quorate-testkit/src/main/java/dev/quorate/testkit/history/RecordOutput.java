package dev.quorate.testkit.history;

import it.unimi.dsi.fastutil.longs.LongList;
import java.nio.ByteBuffer;
import java.util.Arrays;

/** A growing buffer of variable-length integers, for history files and branch-call frames. */
public final class RecordOutput {
  private static final int MAX_INTEGER_BYTES = 10;

  private byte[] bytes = new byte[4096];
  private int size;

  /** Writes any value; one of small magnitude takes one byte. */
  public RecordOutput writeLong(long value) {
    if (size + MAX_INTEGER_BYTES > bytes.length) {
      bytes = Arrays.copyOf(bytes, 2 * bytes.length);
    }
    long remaining = value << 1 ^ value >> 63;
    for (; (remaining & ~0x7FL) != 0; remaining >>>= 7) {
      bytes[size++] = (byte) (remaining | 0x80);
    }
    bytes[size++] = (byte) remaining;
    return this;
  }

  public RecordOutput writeBoolean(boolean value) {
    return writeLong(value ? 1 : 0);
  }

  /** Writes the ordinal, so new constants of a stored enum go at its end. */
  @SuppressWarnings("EnumOrdinal")
  public RecordOutput writeEnum(Enum<?> value) {
    return writeLong(value.ordinal());
  }

  /** Writes {@code timeUs}, which may be {@link HistoryClock#NEVER}, relative to {@code baseUs}. */
  public RecordOutput writeTime(long timeUs, long baseUs) {
    return writeLong(timeUs == HistoryClock.NEVER ? 0 : 2 * (timeUs - baseUs) + 1);
  }

  /** Writes each element as its difference from the previous one. */
  public RecordOutput writeLongs(LongList values) {
    writeLong(values.size());
    long previous = 0;
    for (int index = 0; index < values.size(); index++) {
      long value = values.getLong(index);
      writeLong(value - previous);
      previous = value;
    }
    return this;
  }

  public RecordOutput writeAscii(String text) {
    writeLong(text.length());
    for (int index = 0; index < text.length(); index++) {
      writeLong(text.charAt(index));
    }
    return this;
  }

  public int getSize() {
    return size;
  }

  /** Returns the content, which is valid until the next write, and empties this buffer. */
  public ByteBuffer takeContent() {
    ByteBuffer content = ByteBuffer.wrap(bytes, 0, size);
    size = 0;
    return content;
  }
}
