package dev.quorate.raft.storage.simulation;

import dev.quorate.raft.storage.disk.FileIdentity;
import java.io.EOFException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;
import java.util.random.RandomGenerator;

/** The content of a simulated file, in the page cache and on the device. */
final class SimulatedInode {
  /** The unit that a power loss writes completely or not at all. */
  private static final int SECTOR_BYTES = 512;

  private final long number;
  private final BitSet dirtySectors = new BitSet();
  private byte[] cachedBytes = new byte[0];
  private byte[] durableBytes = new byte[0];
  private int size;
  private int durableSize;
  private long changeTimeNs;

  SimulatedInode(long number, long changeTimeNs) {
    this.number = number;
    this.changeTimeNs = changeTimeNs;
  }

  FileIdentity getIdentity() {
    return new FileIdentity(number, changeTimeNs);
  }

  void setChangeTime(long timeNs) {
    changeTimeNs = timeNs;
  }

  int getSize() {
    return size;
  }

  byte[] copyContent() {
    return Arrays.copyOf(cachedBytes, size);
  }

  /** Durably replaces the content. */
  void replaceContent(byte[] content) {
    cachedBytes = content.clone();
    durableBytes = content.clone();
    size = content.length;
    durableSize = size;
    dirtySectors.clear();
  }

  void read(ByteBuffer target, int offset) throws EOFException {
    if (target.remaining() > size - offset) {
      throw new EOFException("file ends at offset " + size);
    }
    target.put(cachedBytes, offset, target.remaining());
  }

  void write(ByteBuffer source, int offset) {
    int end = Math.addExact(offset, source.remaining());
    if (end > cachedBytes.length) {
      int capacity = Math.max(end, 2 * cachedBytes.length);
      cachedBytes = Arrays.copyOf(cachedBytes, capacity);
      durableBytes = Arrays.copyOf(durableBytes, capacity);
    }
    source.get(cachedBytes, offset, source.remaining());
    dirtySectors.set(offset / SECTOR_BYTES, Math.ceilDiv(end, SECTOR_BYTES));
    size = Math.max(size, end);
  }

  void force() {
    dirtySectors.stream().forEach(this::persistSector);
    dirtySectors.clear();
    durableSize = size;
  }

  /** Marks the dirty sectors clean without writing them, as Linux does when fsync fails. */
  void failForce() {
    dirtySectors.clear();
  }

  /** Keeps none, all or a random subset of the unsynced sectors, and drops the page cache. */
  void losePower(RandomGenerator random) {
    if (!dirtySectors.isEmpty()) {
      double keepProbability = Math.clamp(random.nextDouble(-0.5, 1.5), 0, 1);
      dirtySectors.stream()
          .filter(_ -> random.nextDouble() < keepProbability)
          .forEach(this::persistSector);
      if (random.nextDouble() < keepProbability) {
        durableSize = size;
      } else if (keepProbability > 0) {
        durableSize = random.nextInt(durableSize, size + 1);
      }
    }
    replaceContent(Arrays.copyOf(durableBytes, durableSize));
  }

  void flipBit(long bitOffset) {
    int offset = Math.toIntExact(bitOffset / Byte.SIZE);
    byte mask = (byte) (1 << (bitOffset % Byte.SIZE));
    cachedBytes[offset] ^= mask;
    durableBytes[offset] ^= mask;
  }

  private void persistSector(int sector) {
    int offset = sector * SECTOR_BYTES;
    int length = Math.min(SECTOR_BYTES, size - offset);
    System.arraycopy(cachedBytes, offset, durableBytes, offset, length);
  }
}
