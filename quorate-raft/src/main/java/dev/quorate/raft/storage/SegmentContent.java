package dev.quorate.raft.storage;

import static dev.quorate.raft.storage.BatchHeader.BLOCK_BYTES;
import static dev.quorate.raft.storage.BatchHeader.HEADER_BYTES;
import static dev.quorate.raft.storage.Checksums.computeChecksum;

import dev.quorate.raft.storage.disk.DiskFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * A segment file read into memory.
 *
 * @param headers every valid header in the file, in order, including those after a damaged batch
 */
record SegmentContent(ByteBuffer bytes, List<BatchHeader> headers) {
  /** The JDK reads through a temporary native buffer of the request's size, and caches it. */
  private static final int READ_BYTES = 1 << 20;

  static SegmentContent readSegment(NumberedFiles files, long number, long logId)
      throws IOException {
    ByteBuffer bytes;
    try (DiskFile file = files.openFile(number)) {
      bytes = ByteBuffer.allocate(Math.toIntExact(file.getSize()));
      for (int offset = 0; offset < bytes.limit(); offset += READ_BYTES) {
        file.read(bytes.slice(offset, Math.min(READ_BYTES, bytes.limit() - offset)), offset);
      }
    }
    List<BatchHeader> headers = new ArrayList<>();
    for (int offset = 0; offset < bytes.limit(); offset += BLOCK_BYTES) {
      BatchHeader header = BatchHeader.readFrom(bytes, offset, logId, number);
      if (header != null) {
        headers.add(header);
      }
    }
    return new SegmentContent(bytes, headers);
  }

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

  /** Returns the header and the records of a complete batch. */
  ByteBuffer getBatch(BatchHeader header) {
    return bytes.slice(header.offset(), HEADER_BYTES + header.bodyBytes());
  }
}
