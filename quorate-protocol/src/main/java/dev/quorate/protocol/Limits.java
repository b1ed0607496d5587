package dev.quorate.protocol;

import com.google.protobuf.ByteString;
import dev.quorate.protocol.wire.Read;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Limits of the protocol. A client checks them before it sends, and a node checks them again. */
public final class Limits {
  public static final int MAX_GROUP_COUNT = 1 << TransactionIds.GROUP_BITS;

  /** The size of a frame between a client and a node, without its length prefix. */
  public static final int MAX_FRAME_BYTES = 16 << 20;

  /** Keys that one transaction locks in one resource, and so also keys in one request. */
  public static final int MAX_KEY_COUNT = 100_000;

  /** The size of an encoded {@link LockKey}; a longer key is shortened with a digest. */
  public static final int MAX_KEY_BYTES = 128;

  /** Marks of one transaction in one resource, and marks and mark patterns in one request. */
  public static final int MAX_MARK_COUNT = 400_000;

  /** An escrow amount counts as this many marks of a request. */
  public static final int MARKS_PER_AMOUNT = 3;

  /** Patterns of every table in one request. Each costs a leader one step per written table. */
  public static final int MAX_EVERY_TABLE_PATTERN_COUNT = 1_000;

  /** Callees of one transaction that have a receipt, and make a call without one. */
  public static final int MAX_EXECUTION_KEY_COUNT = 10_000;

  public static final int MAX_BRANCH_COUNT = 1_000;

  /** Branches that a decision request adds to {@link #MAX_BRANCH_COUNT}. Later ones acquire. */
  public static final int MAX_COVERED_BRANCH_COUNT = 100;

  public static final int MAX_TIMEOUT_MS = 3_600_000;
  public static final int MAX_RESOURCE_NAME_LENGTH = 128;

  /** Characters of a failure or conflict description that a node retains. */
  public static final int MAX_DESCRIPTION_LENGTH = 8_192;

  /** How long a database claim waits for proof that the bound server is still in use. */
  public static final Duration TAKEOVER_DELAY = Duration.ofSeconds(2);

  /** The encoded declarations of one resource. */
  public static final int MAX_DECLARATION_BYTES = 256 << 10;

  /** The transactions that a reply lists as the holders of marks. */
  public static final int MAX_LISTED_HOLDER_COUNT = 10_000;

  /** A read with more related keys counts as a continuation (V11). */
  public static final int MAX_RELATED_KEY_COUNT = 64;

  private Limits() {}

  /** Describes the limit that an acquire or a check exceeds, or returns null. */
  public static @Nullable String findSizeViolation(
      List<ByteString> keys, List<ByteString> reservationKeys, int markCount, List<Read> reads) {
    int keyCount = keys.size() + reservationKeys.size();
    int keyBytes = Math.max(findMaxSize(keys), findMaxSize(reservationKeys));
    int hashCount = markCount;
    int everyTableCount = 0;
    for (int readIndex = 0; readIndex < reads.size(); readIndex++) {
      Read read = reads.get(readIndex);
      keyCount += read.getLockKeysCount();
      keyBytes = Math.max(keyBytes, findMaxSize(read.getLockKeysList()));
      // A read's position and framing take the space of two hashes.
      hashCount += read.getMarkPatternsCount() + 2;
      for (int index = 0; index < read.getMarkPatternsCount(); index++) {
        everyTableCount += read.getMarkPatterns(index) == MarkHashes.EVERY_TABLE ? 1 : 0;
      }
    }
    if (everyTableCount > MAX_EVERY_TABLE_PATTERN_COUNT) {
      return "A request has %d reads of every table, and the limit is %d"
          .formatted(everyTableCount, MAX_EVERY_TABLE_PATTERN_COUNT);
    }
    if (keyCount > MAX_KEY_COUNT) {
      return "A request has " + keyCount + " keys, and the limit is " + MAX_KEY_COUNT;
    }
    if (hashCount > MAX_MARK_COUNT) {
      return "A request has " + hashCount + " marks, and the limit is " + MAX_MARK_COUNT;
    }
    return keyBytes > MAX_KEY_BYTES
        ? "A key has " + keyBytes + " bytes, and the limit is " + MAX_KEY_BYTES
        : null;
  }

  private static int findMaxSize(List<ByteString> keys) {
    int maxBytes = 0;
    for (int index = 0; index < keys.size(); index++) {
      maxBytes = Math.max(maxBytes, keys.get(index).size());
    }
    return maxBytes;
  }
}
