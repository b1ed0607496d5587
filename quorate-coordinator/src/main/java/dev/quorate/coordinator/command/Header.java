package dev.quorate.coordinator.command;

/** One word that holds, from the low end, 16 bits of flags and the lengths of two arrays. */
record Header(int flags, int firstLength, int secondLength) {
  private static final int FLAG_BITS = 16;
  private static final int LENGTH_BITS = 24;

  static Header readFrom(WordReader input) {
    long word = input.read();
    return new Header(
        (int) word & ((1 << FLAG_BITS) - 1),
        (int) (word >>> FLAG_BITS) & ((1 << LENGTH_BITS) - 1),
        (int) (word >>> (FLAG_BITS + LENGTH_BITS)));
  }

  /** Writes a header and then the two arrays. */
  static void writeWithArrays(WordWriter output, int flags, long[] first, long[] second) {
    output.write(
        flags
            | ((long) first.length << FLAG_BITS)
            | ((long) second.length << (FLAG_BITS + LENGTH_BITS)));
    output.writeAll(first);
    output.writeAll(second);
  }

  boolean hasFlag(int flag) {
    return (flags & flag) != 0;
  }
}
