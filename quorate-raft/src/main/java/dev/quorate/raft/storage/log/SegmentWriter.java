package dev.quorate.raft.storage.log;

import static dev.quorate.raft.storage.directory.Checksums.computeChecksum;
import static dev.quorate.raft.storage.log.BatchHeader.BLOCK_BYTES;
import static dev.quorate.raft.storage.log.BatchHeader.HEADER_BYTES;

import dev.quorate.raft.storage.directory.NumberedFiles;
import dev.quorate.raft.storage.disk.DiskFile;
import dev.quorate.raft.storage.log.BatchHeader.LogState;
import dev.quorate.raft.storage.log.BatchHeader.Segment;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * Writes batches to the end of the log. A batch that does not fit extends the segment, which costs
 * a slower fsync but means that the writer never waits for the next segment.
 */
public final class SegmentWriter implements Closeable {
  /** The size of a batch above which further records go into the next one. */
  public static final int TARGET_BATCH_BYTES = 4 << 20;

  private static final byte[] PADDING = new byte[BLOCK_BYTES];

  private final NumberedFiles files;
  private ByteBuffer batch = ByteBuffer.allocate(BLOCK_BYTES);
  private DiskFile file;
  private Segment segment;
  private int offset;

  /** Continues segment {@code number}, whose size must be durable, at {@code offset}. */
  public SegmentWriter(NumberedFiles files, long number, int offset) throws IOException {
    this.files = files;
    this.file = openSegment(files, number);
    this.segment = describeSegment(files, number, file);
    this.offset = offset;
  }

  /** Creates the empty segment {@code number} durably and starts at its beginning. */
  static SegmentWriter createSegment(NumberedFiles files, long number) throws IOException {
    try (DiskFile file = files.createFile(number)) {
      file.forceWithMetadata();
    }
    files.forceDirectory();
    return new SegmentWriter(files, number, 0);
  }

  public Segment getSegment() {
    return segment;
  }

  int getOffset() {
    return offset;
  }

  /** Returns whether the batch after one of {@code bodyBytes} might not fit in the segment. */
  boolean isNearlyFull(int bodyBytes) {
    long endOffset = (long) offset + BatchHeader.computeBatchBytes(bodyBytes);
    return endOffset >= segment.sizeBytes() - segment.sizeBytes() / 16;
  }

  /**
   * Writes {@code buffers} as one batch and waits until it is durable.
   *
   * @param sealed whether to continue in the next segment afterwards, which must exist durably
   */
  BatchHeader writeBatch(List<RecordBuffer> buffers, LogState state, boolean sealed)
      throws IOException {
    int bodyBytes = 0;
    for (RecordBuffer buffer : buffers) {
      bodyBytes = Math.addExact(bodyBytes, buffer.getSizeBytes());
    }
    resetBatch(BatchHeader.computeBatchBytes(bodyBytes));
    for (RecordBuffer buffer : buffers) {
      buffer.copyTo(batch);
    }
    batch.put(PADDING, 0, batch.remaining());
    int bodyChecksum = computeChecksum(batch, HEADER_BYTES, bodyBytes);
    BatchHeader header = new BatchHeader(segment, offset, sealed, bodyBytes, bodyChecksum, state);
    header.writeTo(batch);
    file.write(batch.flip(), offset);
    file.force();
    offset = header.getEndOffset();
    if (sealed) {
      file.close();
      file = openSegment(files, segment.number() + 1);
      segment = describeSegment(files, segment.number() + 1, file);
      offset = 0;
    }
    return header;
  }

  @Override
  public void close() throws IOException {
    file.close();
  }

  private void resetBatch(int batchBytes) {
    if (batchBytes > batch.capacity()) {
      batch = ByteBuffer.allocate(Math.max(batchBytes, 2 * batch.capacity()));
    }
    batch.limit(batchBytes).position(HEADER_BYTES);
  }

  private static DiskFile openSegment(NumberedFiles files, long number) throws IOException {
    return files.disk().openFileForBlockWrites(files.getPath(number), BLOCK_BYTES);
  }

  private static Segment describeSegment(NumberedFiles files, long number, DiskFile file)
      throws IOException {
    long inode = files.disk().getFileIdentity(files.getPath(number)).inode();
    return new Segment(number, inode, Math.toIntExact(file.getSize()));
  }
}
