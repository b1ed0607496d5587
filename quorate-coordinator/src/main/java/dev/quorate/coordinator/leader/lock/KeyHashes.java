package dev.quorate.coordinator.leader.lock;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import com.google.protobuf.ByteString;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import java.util.List;

/**
 * The lock table holds 64-bit hashes of keys. A collision can only make a transaction wait
 * needlessly. Hashes are logged, so the function is part of the stored format.
 */
final class KeyHashes {
  private static final Hasher64 XXH3 = Hashing.xxh3_64();

  private KeyHashes() {}

  static long hash(ByteString key) {
    return XXH3.hashBytesToLong(key.toByteArray());
  }

  /** Returns the sorted, distinct hashes of {@code keys} that {@code sortedExclusions} lacks. */
  static long[] hashAll(List<ByteString> keys, long[] sortedExclusions) {
    if (keys.isEmpty()) {
      return LongArrays.EMPTY_ARRAY;
    }
    long[] hashes = new long[keys.size()];
    for (int index = 0; index < hashes.length; index++) {
      hashes[index] = hash(keys.get(index));
    }
    Arrays.sort(hashes);
    int count = 0;
    for (long hash : hashes) {
      boolean isRepeated = count > 0 && hashes[count - 1] == hash;
      if (!isRepeated && Arrays.binarySearch(sortedExclusions, hash) < 0) {
        hashes[count++] = hash;
      }
    }
    return LongArrays.trim(hashes, count);
  }
}
