package dev.quorate.testkit.history;

import it.unimi.dsi.fastutil.longs.LongImmutableList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.List;
import java.util.Objects;

/** Reads what a {@link RecordOutput} wrote. Reading past the end throws a runtime exception. */
public final class RecordInput {
  private final byte[] bytes;
  private int position;

  public RecordInput(byte[] bytes) {
    this.bytes = bytes;
  }

  public boolean hasRemaining() {
    return position < bytes.length;
  }

  public long readLong() {
    long encoded = 0;
    for (int shift = 0; ; shift += 7) {
      byte next = bytes[position++];
      encoded |= (next & 0x7FL) << shift;
      if (next >= 0) {
        return encoded >>> 1 ^ -(encoded & 1);
      }
    }
  }

  public int readInt() {
    return Math.toIntExact(readLong());
  }

  public boolean readBoolean() {
    return readLong() != 0;
  }

  public <E extends Enum<E>> E readEnum(List<E> constants) {
    return constants.get(readInt());
  }

  public long readTime(long baseUs) {
    long encoded = readLong();
    return encoded == 0 ? HistoryClock.NEVER : baseUs + (encoded >> 1);
  }

  /** Reads the size of a list whose elements take at least one byte each. */
  public int readCount() {
    return Objects.checkIndex(readInt(), bytes.length - position + 1);
  }

  public LongList readLongs() {
    long[] values = new long[readCount()];
    long previous = 0;
    for (int index = 0; index < values.length; index++) {
      previous += readLong();
      values[index] = previous;
    }
    return new LongImmutableList(values);
  }

  public String readAscii() {
    char[] characters = new char[readCount()];
    for (int index = 0; index < characters.length; index++) {
      characters[index] = (char) readInt();
    }
    return new String(characters);
  }
}
