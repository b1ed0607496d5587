package dev.quorate.protocol;

/**
 * SipHash-2-4 (Aumasson and Bernstein, 2012) of one 64-bit word: a pseudorandom function with a
 * 128-bit key, and so a message authentication code. It is immutable.
 */
public final class SipHash {
  private static final int COMPRESSION_ROUND_COUNT = 2;
  private static final int FINALIZATION_ROUND_COUNT = 4;

  /** The last block of a message of eight bytes has only that length. */
  private static final long LENGTH_BLOCK = (long) Long.BYTES << 56;

  private final long key0;
  private final long key1;

  public SipHash(long key0, long key1) {
    this.key0 = key0;
    this.key1 = key1;
  }

  /** Returns the hash of the little-endian bytes of {@code word}. */
  public long computeHash(long word) {
    long v0 = key0 ^ 0x736f6d6570736575L;
    long v1 = key1 ^ 0x646f72616e646f6dL;
    long v2 = key0 ^ 0x6c7967656e657261L;
    long v3 = key1 ^ 0x7465646279746573L;
    for (int step = 0; step < 3; step++) {
      boolean isFinalization = step == 2;
      long block = isFinalization ? 0 : step == 0 ? word : LENGTH_BLOCK;
      v2 ^= isFinalization ? 0xff : 0;
      v3 ^= block;
      int roundCount = isFinalization ? FINALIZATION_ROUND_COUNT : COMPRESSION_ROUND_COUNT;
      for (int round = 0; round < roundCount; round++) {
        v0 += v1;
        v1 = Long.rotateLeft(v1, 13) ^ v0;
        v0 = Long.rotateLeft(v0, 32);
        v2 += v3;
        v3 = Long.rotateLeft(v3, 16) ^ v2;
        v0 += v3;
        v3 = Long.rotateLeft(v3, 21) ^ v0;
        v2 += v1;
        v1 = Long.rotateLeft(v1, 17) ^ v2;
        v2 = Long.rotateLeft(v2, 32);
      }
      v0 ^= block;
    }
    return v0 ^ v1 ^ v2 ^ v3;
  }
}
