package dev.quorate.raft.storage.log;

import java.nio.ByteBuffer;

/** A growable buffer of encoded records. */
public final class RecordBuffer {
  private static final int INITIAL_CAPACITY_BYTES = 256;
  private static final int MAX_RETAINED_BYTES = 1 << 20;

  private ByteBuffer buffer = ByteBuffer.allocate(INITIAL_CAPACITY_BYTES);

  public void addRecord(LogRecord record) {
    int requiredBytes = Math.addExact(buffer.position(), RecordCodec.estimateSize(record));
    if (requiredBytes > buffer.capacity()) {
      int capacityBytes = Math.max(requiredBytes, 2 * buffer.capacity());
      buffer = ByteBuffer.allocate(capacityBytes).put(buffer.flip());
    }
    RecordCodec.encodeRecord(record, buffer);
  }

  public int getSizeBytes() {
    return buffer.position();
  }

  void copyTo(ByteBuffer target) {
    target.put(buffer.array(), 0, buffer.position());
  }

  /** Removes all records, and releases the memory that a burst allocated. */
  public void clearRecords() {
    buffer =
        buffer.capacity() > MAX_RETAINED_BYTES
            ? ByteBuffer.allocate(INITIAL_CAPACITY_BYTES)
            : buffer.clear();
  }
}
