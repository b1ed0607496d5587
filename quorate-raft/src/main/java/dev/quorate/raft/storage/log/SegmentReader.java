package dev.quorate.raft.storage.log;

import dev.quorate.raft.storage.directory.NumberedFiles;
import dev.quorate.raft.storage.disk.DiskFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * Reads whole segments into one reused buffer, because page faults on fresh heap memory cost more
 * at startup than reading and verifying does.
 */
final class SegmentReader {
  /** The JDK reads through a temporary native buffer of the request's size, and caches it. */
  private static final int READ_BYTES = 1 << 20;

  private final NumberedFiles files;
  private final long logId;
  private ByteBuffer buffer = ByteBuffer.allocate(0);

  SegmentReader(NumberedFiles files, long logId) {
    this.files = files;
    this.logId = logId;
  }

  /** Returns the content of segment {@code number}, which is valid until the next call. */
  SegmentContent readSegment(long number) throws IOException {
    ByteBuffer bytes = readFile(number);
    List<BatchHeader> headers = new ArrayList<>();
    for (int offset = 0; offset < bytes.limit(); offset += BatchHeader.BLOCK_BYTES) {
      BatchHeader header = BatchHeader.readFrom(bytes, offset, logId, number);
      if (header != null) {
        headers.add(header);
      }
    }
    return new SegmentContent(bytes, headers);
  }

  private ByteBuffer readFile(long number) throws IOException {
    try (DiskFile file = files.openFile(number)) {
      int sizeBytes = Math.toIntExact(file.getSize());
      if (sizeBytes > buffer.capacity()) {
        buffer = ByteBuffer.allocate(sizeBytes);
      }
      for (int offset = 0; offset < sizeBytes; offset += READ_BYTES) {
        file.read(buffer.slice(offset, Math.min(READ_BYTES, sizeBytes - offset)), offset);
      }
      return buffer.slice(0, sizeBytes);
    }
  }
}
