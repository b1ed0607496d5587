package dev.quorate.testkit.history;

import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.zip.CRC32C;

/**
 * How one type of record is stored.
 *
 * <p>A file starts with a magic number and the format version. Blocks of whole records follow, each
 * behind its length, its CRC-32C and the time at which it was written. A reader can therefore
 * decode blocks in parallel and skip those that precede the interval that it needs.
 *
 * @param extension the suffix of the files that hold this type, without the dot
 */
public record RecordFormat<T>(
    String extension, BiConsumer<T, RecordOutput> encoder, Function<RecordInput, T> decoder) {
  static final int MAGIC_NUMBER = 0x51484953;
  static final int VERSION = 1;
  static final int FILE_HEADER_BYTES = 2 * Integer.BYTES;
  static final int BLOCK_HEADER_BYTES = 2 * Integer.BYTES + Long.BYTES;

  public Path resolveFile(Path directory, String name) {
    return directory.resolve(name + "." + extension);
  }

  static int computeChecksum(ByteBuffer content) {
    CRC32C checksum = new CRC32C();
    checksum.update(content.duplicate());
    return (int) checksum.getValue();
  }
}
