package dev.quorate.raft.storage.log;

import static dev.quorate.raft.storage.directory.Checksums.computeChecksum;

import dev.quorate.raft.storage.RecoveryReason;
import dev.quorate.raft.storage.StorageSettings;
import dev.quorate.raft.storage.directory.CorruptDataException;
import dev.quorate.raft.storage.directory.DataDirectory;
import dev.quorate.raft.storage.directory.Marker;
import dev.quorate.raft.storage.disk.FileIdentity;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The header of a batch: the records that one write and one fsync add to a segment.
 *
 * <p>A header is valid only at the position that it names, so the stale content of a recycled
 * segment never reads as a batch. It repeats the node-wide state, so the last batch alone tells
 * recovery which files must exist.
 *
 * @param segment the segment that contains the batch
 * @param offset the position of the batch in that segment
 * @param sealed whether the log continues in the next segment, which then exists durably
 * @param bodyBytes the size of the records that follow the header
 * @param bodyChecksum their CRC32C
 * @param state the node-wide state after this batch
 */
public record BatchHeader(
    Segment segment, int offset, boolean sealed, int bodyBytes, int bodyChecksum, LogState state) {

  /** Batches start at multiples of this, so a torn write cannot damage an earlier batch. */
  public static final int BLOCK_BYTES = StorageSettings.BLOCK_BYTES;

  public static final int HEADER_BYTES = 84;

  private static final int MAGIC = 0x5157414c; // "QWAL"
  private static final int CHECKSUM_OFFSET = HEADER_BYTES - Integer.BYTES;

  /**
   * A segment file as the writer opened it.
   *
   * @param sizeBytes its durable size at that time; a shorter file has been truncated
   */
  record Segment(long number, long inode, int sizeBytes) {}

  /**
   * The node-wide state of the log.
   *
   * @param firstSegment the number of the oldest segment that replay needs
   * @param unknownGroupReason why a group without records is recovering; null if it is not
   */
  public record LogState(
      long logId, Marker marker, long firstSegment, @Nullable RecoveryReason unknownGroupReason) {

    LogState withFirstSegment(long number) {
      return new LogState(logId, marker, number, unknownGroupReason);
    }
  }

  /** Returns the size on disk of a batch with {@code bodyBytes} of records. */
  static int computeBatchBytes(int bodyBytes) {
    return Math.ceilDiv(Math.addExact(HEADER_BYTES, bodyBytes), BLOCK_BYTES) * BLOCK_BYTES;
  }

  int getEndOffset() {
    return Math.addExact(offset, computeBatchBytes(bodyBytes));
  }

  /** Writes this header to the start of {@code batch}, without moving its position. */
  void writeTo(ByteBuffer batch) {
    batch
        .slice(0, HEADER_BYTES)
        .putInt(MAGIC)
        .putShort((short) DataDirectory.FORMAT_VERSION)
        .putLong(state.logId())
        .putLong(segment.number())
        .putInt(offset)
        .putLong(segment.inode())
        .putInt(segment.sizeBytes())
        .put((byte) (sealed ? 1 : 0))
        .putInt(bodyBytes)
        .putInt(bodyChecksum)
        .putLong(state.marker().number())
        .putLong(state.marker().identity().inode())
        .putLong(state.marker().identity().changeTimeNs())
        .putLong(state.firstSegment())
        .put(RecordCodec.encodeReason(state.unknownGroupReason()));
    batch.putInt(CHECKSUM_OFFSET, computeChecksum(batch, 0, CHECKSUM_OFFSET));
  }

  /** Returns the header at {@code offset} of a segment's {@code content}, or null if invalid. */
  static @Nullable BatchHeader readFrom(
      ByteBuffer content, int offset, long logId, long segmentNumber) throws CorruptDataException {
    if (content.limit() - offset < HEADER_BYTES) {
      return null;
    }
    ByteBuffer input = content.slice(offset, HEADER_BYTES);
    if (input.getInt() != MAGIC
        || input.getShort() != DataDirectory.FORMAT_VERSION
        || input.getLong() != logId
        || input.getLong() != segmentNumber
        || input.getInt() != offset
        || input.getInt(CHECKSUM_OFFSET) != computeChecksum(input, 0, CHECKSUM_OFFSET)) {
      return null;
    }
    Segment segment = new Segment(segmentNumber, input.getLong(), input.getInt());
    boolean sealed = input.get() != 0;
    int bodyBytes = input.getInt();
    int bodyChecksum = input.getInt();
    Marker marker = new Marker(input.getLong(), new FileIdentity(input.getLong(), input.getLong()));
    LogState state =
        new LogState(logId, marker, input.getLong(), RecordCodec.decodeReason(input.get()));
    return new BatchHeader(segment, offset, sealed, bodyBytes, bodyChecksum, state);
  }
}
