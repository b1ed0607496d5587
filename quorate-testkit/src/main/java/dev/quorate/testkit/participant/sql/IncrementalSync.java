package dev.quorate.testkit.participant.sql;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.channels.FileChannel;

/**
 * Writes a file's dirty pages to disk one range at a time. One fsync of 20 MB fills the device's
 * queue and delays every other fsync on that disk by 10 ms or more.
 */
final class IncrementalSync {
  private static final long MIN_RANGE_BYTES = 512 << 10;

  /** Bounds the work for a large file, because a clean range costs a device flush too. */
  private static final int MAX_RANGE_COUNT = 128;

  private IncrementalSync() {}

  /** {@code file} must be writable, and must not shrink meanwhile. */
  static void syncFile(FileChannel file) throws IOException {
    long fileBytes = file.size();
    long rangeBytes = Math.max(MIN_RANGE_BYTES, fileBytes / MAX_RANGE_COUNT);
    try (Arena arena = Arena.ofConfined()) {
      // Java syncs a range only through a mapping.
      MemorySegment content = file.map(FileChannel.MapMode.READ_WRITE, 0, fileBytes, arena);
      for (long offset = 0; offset < fileBytes; offset += rangeBytes) {
        content.asSlice(offset, Math.min(rangeBytes, fileBytes - offset)).force();
      }
    }
  }
}
