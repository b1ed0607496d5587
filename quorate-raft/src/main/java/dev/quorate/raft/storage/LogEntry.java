package dev.quorate.raft.storage;

import java.util.Arrays;
import java.util.Objects;

/**
 * One entry of a group's replicated log.
 *
 * @param index the position in the log, starting at 1
 * @param term the term of the leader that created the entry
 * @param timeMs the group time at which the leader created the entry
 * @param type a code from 0 to 255 that storage does not interpret
 * @param payload shared, not copied; nobody may modify it
 */
@SuppressWarnings("ArrayRecordComponent") // A defensive copy per entry is too costly.
public record LogEntry(long index, long term, long timeMs, int type, byte[] payload) {
  /** The largest payload that the log stores. */
  public static final int MAX_PAYLOAD_BYTES = 64 << 20;

  public LogEntry {
    if (index < 1 || type < 0 || type > 255 || payload.length > MAX_PAYLOAD_BYTES) {
      throw new IllegalArgumentException(
          "expected index >= 1, type in 0..255 and at most %d payload bytes, got %d, %d and %d"
              .formatted(MAX_PAYLOAD_BYTES, index, type, payload.length));
    }
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof LogEntry entry
        && index == entry.index
        && term == entry.term
        && timeMs == entry.timeMs
        && type == entry.type
        && Arrays.equals(payload, entry.payload);
  }

  @Override
  public int hashCode() {
    return Objects.hash(index, term, timeMs, type, Arrays.hashCode(payload));
  }

  @Override
  public String toString() {
    return "LogEntry[index=%d, term=%d, timeMs=%d, type=%d, payloadBytes=%d]"
        .formatted(index, term, timeMs, type, payload.length);
  }
}
