package dev.quorate.raft.storage.directory;

import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/** The checksum of every stored format. */
public final class Checksums {
  private Checksums() {}

  /** Returns the CRC32C of {@code length} bytes at {@code offset}, without moving the position. */
  public static int computeChecksum(ByteBuffer buffer, int offset, int length) {
    CRC32C checksum = new CRC32C();
    checksum.update(buffer.slice(offset, length));
    return (int) checksum.getValue();
  }
}
