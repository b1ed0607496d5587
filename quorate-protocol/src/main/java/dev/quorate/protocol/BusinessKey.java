package dev.quorate.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.quorate.protocol.wire.BusinessKeyHash;
import java.nio.ByteBuffer;

/** The application's name for an operation that commits at most once (K1). */
public record BusinessKey(String value) {
  public static final int MAX_LENGTH = 1_024;

  /** How long a leader holds a begin whose key has an undecided transaction. */
  public static final long MAX_LEADER_WAIT_MS = 1_000;

  public BusinessKey {
    if (value.isEmpty() || value.length() > MAX_LENGTH || !UTF_8.newEncoder().canEncode(value)) {
      throw new IllegalArgumentException(
          "A business key must be valid Unicode of 1 to %d characters; this one has %d"
              .formatted(MAX_LENGTH, value.length()));
    }
  }

  /** Returns the form that the cluster receives and stores. */
  public BusinessKeyHash computeHash() {
    ByteBuffer digest = ByteBuffer.wrap(Digests.computeSha256(value.getBytes(UTF_8)));
    return BusinessKeyHash.newBuilder().setHigh(digest.getLong()).setLow(digest.getLong()).build();
  }

  /**
   * Returns the home group of all transactions with the key. {@code foundingGroupCount} is the
   * number of groups with which the cluster was created, so a key never moves.
   */
  public static int computeGroupId(BusinessKeyHash hash, int foundingGroupCount) {
    return (int) Long.remainderUnsigned(hash.getHigh(), foundingGroupCount);
  }
}
