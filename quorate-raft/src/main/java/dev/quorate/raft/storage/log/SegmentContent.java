package dev.quorate.raft.storage.log;

import static dev.quorate.raft.storage.directory.Checksums.computeChecksum;
import static dev.quorate.raft.storage.log.BatchHeader.HEADER_BYTES;

import java.nio.ByteBuffer;
import java.util.List;

/**
 * A segment file read into memory.
 *
 * @param headers every valid header in the file, in order, including those after a damaged batch
 */
record SegmentContent(ByteBuffer bytes, List<BatchHeader> headers) {
  /** Returns whether all records of the batch are present and match its checksum. */
  boolean isComplete(BatchHeader header) {
    int bodyOffset = header.offset() + HEADER_BYTES;
    return header.bodyBytes() >= 0
        && header.bodyBytes() <= bytes.limit() - bodyOffset
        && header.bodyChecksum() == computeChecksum(bytes, bodyOffset, header.bodyBytes());
  }

  /** Returns the records of a complete batch. */
  ByteBuffer getBody(BatchHeader header) {
    return bytes.slice(header.offset() + HEADER_BYTES, header.bodyBytes());
  }

  /** Returns a copy of the header and the records of a complete batch. */
  ByteBuffer copyBatch(BatchHeader header) {
    ByteBuffer batch = bytes.slice(header.offset(), HEADER_BYTES + header.bodyBytes());
    return ByteBuffer.allocate(batch.limit()).put(batch).flip();
  }
}
