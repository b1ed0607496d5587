package dev.quorate.raft.storage.snapshot;

import static dev.quorate.raft.storage.directory.Checksums.computeChecksum;

import dev.quorate.raft.storage.SnapshotDescriptor;
import dev.quorate.raft.storage.StorageSettings;
import dev.quorate.raft.storage.directory.CorruptDataException;
import dev.quorate.raft.storage.directory.DataDirectory;
import java.nio.ByteBuffer;

/**
 * The format of one snapshot file: a header and the content, split into checksummed blocks.
 *
 * <p>Every block but the last has the same size, so any chunk can be verified alone, by the sender
 * and by the receiver. A checksum also covers the file's header and the block's offset, so a block
 * of another snapshot or from another position does not pass.
 */
public final class SnapshotCodec {
  static final int BLOCK_BYTES = StorageSettings.BLOCK_BYTES;

  /** A block is a flag that marks the last one, the data, and a checksum. */
  public static final int DATA_BYTES = BLOCK_BYTES - 1 - Integer.BYTES;

  private static final int MAGIC = 0x51534e50; // "QSNP"
  private static final int FIXED_HEADER_BYTES = 4 * Integer.BYTES + 3 * Long.BYTES;

  private final ByteBuffer header;
  private final int headerChecksum;

  public SnapshotCodec(int groupId, SnapshotDescriptor descriptor) {
    header = ByteBuffer.allocate(FIXED_HEADER_BYTES + descriptor.metadata().size());
    header.putInt(MAGIC).putInt(DataDirectory.FORMAT_VERSION).putInt(groupId);
    encodeDescriptor(descriptor, header);
    headerChecksum = computeChecksum(header, 0, header.position());
  }

  public static void encodeDescriptor(SnapshotDescriptor descriptor, ByteBuffer output) {
    output.putLong(descriptor.index()).putLong(descriptor.term()).putLong(descriptor.timeMs());
    descriptor.metadata().copyTo(output.putInt(descriptor.metadata().size()));
  }

  /** Returns the bytes that precede the content. */
  public byte[] getHeader() {
    return header.array().clone();
  }

  /** Adds the remainder of {@code data} to {@code chunk} as the block at {@code fileOffset}. */
  public void encodeBlock(ByteBuffer data, boolean last, long fileOffset, ByteBuffer chunk) {
    int start = chunk.position();
    chunk.put((byte) (last ? 1 : 0)).put(data);
    chunk.putInt(computeBlockChecksum(chunk, start, chunk.position() - start, fileOffset));
  }

  /**
   * Verifies the blocks of {@code chunk}, which starts at {@code fileOffset}.
   *
   * @return whether the chunk ends with the last block of the file
   */
  boolean verifyChunk(ByteBuffer chunk, long fileOffset) throws CorruptDataException {
    boolean last = false;
    for (int start = 0; start < chunk.limit(); start += BLOCK_BYTES) {
      int length = Math.min(BLOCK_BYTES, chunk.limit() - start) - Integer.BYTES;
      if (last
          || length < 1
          || chunk.getInt(start + length)
              != computeBlockChecksum(chunk, start, length, fileOffset + start)) {
        throw new CorruptDataException("invalid snapshot block at offset " + (fileOffset + start));
      }
      last = chunk.get(start) != 0;
    }
    return last;
  }

  /** Returns the data of the block at {@code start} of a verified chunk. */
  static ByteBuffer getBlockData(ByteBuffer chunk, int start) {
    int blockBytes = Math.min(BLOCK_BYTES, chunk.limit() - start);
    return chunk.slice(start + 1, blockBytes - 1 - Integer.BYTES);
  }

  private int computeBlockChecksum(ByteBuffer chunk, int start, int length, long fileOffset) {
    return computeChecksum(chunk, start, length)
        ^ headerChecksum
        ^ (int) (fileOffset / BLOCK_BYTES);
  }
}
