package dev.quorate.client.core;

import com.google.protobuf.ByteString;
import dev.quorate.client.ErrorCode;
import dev.quorate.client.QuorateException;
import dev.quorate.protocol.Limits;
import dev.quorate.protocol.LockKey;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A copy of a caller's keys, in the form that requests carry. */
record EncodedKeys(List<ByteString> values, int maxKeyBytes) {
  static final EncodedKeys EMPTY = new EncodedKeys(List.of(), 0);

  static EncodedKeys copyOf(Collection<LockKey> keys) {
    if (keys.isEmpty()) {
      return EMPTY;
    }
    List<ByteString> values = new ArrayList<>(keys.size());
    int maxKeyBytes = 0;
    for (LockKey key : keys) {
      values.add(key.encoded());
      maxKeyBytes = Math.max(maxKeyBytes, key.encoded().size());
    }
    return new EncodedKeys(values, maxKeyBytes);
  }

  /** Returns the failure of a request with both sets if it exceeds a limit, and otherwise null. */
  static @Nullable QuorateException findLimitViolation(EncodedKeys first, EncodedKeys second) {
    int keyCount = first.values.size() + second.values.size();
    int keyBytes = Math.max(first.maxKeyBytes, second.maxKeyBytes);
    if (keyCount > Limits.MAX_KEY_COUNT) {
      return new QuorateException(
          ErrorCode.LIMIT_EXCEEDED,
          "A request has " + keyCount + " keys, and the limit is " + Limits.MAX_KEY_COUNT);
    }
    if (keyBytes > Limits.MAX_KEY_BYTES) {
      return new QuorateException(
          ErrorCode.LIMIT_EXCEEDED,
          "A key has " + keyBytes + " bytes, and the limit is " + Limits.MAX_KEY_BYTES);
    }
    return null;
  }
}
