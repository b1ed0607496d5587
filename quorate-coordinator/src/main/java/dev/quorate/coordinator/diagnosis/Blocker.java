package dev.quorate.coordinator.diagnosis;

import com.google.protobuf.ByteString;
import dev.quorate.protocol.LockKey;
import dev.quorate.protocol.TransactionIds;
import it.unimi.dsi.fastutil.longs.LongCollection;
import org.jspecify.annotations.Nullable;

/**
 * What a request waits for.
 *
 * @param key empty if the request waits for the writers of rows that it read
 * @param transactionId the first transaction in its way, or 0
 */
public record Blocker(String key, long transactionId) {
  public static Blocker describeBlocker(@Nullable ByteString key, LongCollection transactionIds) {
    return new Blocker(
        key == null ? "" : new LockKey(key).toString(),
        transactionIds.isEmpty() ? 0 : transactionIds.iterator().nextLong());
  }

  /** Returns the explanation for the client whose wait has failed. */
  public String formatDetail() {
    return "it waited for "
        + (key.isEmpty() ? "rows that it read" : "row " + key)
        + (transactionId == 0
            ? ""
            : ", blocked by transaction " + TransactionIds.format(transactionId));
  }
}
