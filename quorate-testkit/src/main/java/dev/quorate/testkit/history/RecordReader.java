package dev.quorate.testkit.history;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Reads the files of {@link RecordWriter}. Errors surface as {@link UncheckedIOException}. */
public final class RecordReader {
  private record Block(Path file, long offset, int length, int checksum) {}

  private RecordReader() {}

  /** Returns a sequential stream of the records of {@code file}, in the order of their writing. */
  public static <T> Stream<T> streamFile(RecordFormat<T> format, Path file) {
    return streamFiles(format, List.of(file), Long.MIN_VALUE);
  }

  /** Streams the blocks of {@code files} that were written at or after {@code startTimeUs}. */
  static <T> Stream<T> streamFiles(RecordFormat<T> format, List<Path> files, long startTimeUs) {
    List<Block> blocks = new ArrayList<>();
    for (Path file : files) {
      try (FileChannel channel = FileChannel.open(file)) {
        listBlocks(file, channel, startTimeUs, blocks);
      } catch (IOException failure) {
        throw createReadFailure(file, failure);
      }
    }
    return blocks.stream()
        .mapMulti(
            (block, consumer) -> {
              RecordInput input = readBlock(block);
              while (input.hasRemaining()) {
                consumer.accept(format.decoder().apply(input));
              }
            });
  }

  /**
   * An incomplete last block belongs to a writer that is running or was killed, and is left out.
   */
  private static void listBlocks(
      Path file, FileChannel channel, long startTimeUs, List<Block> blocks) throws IOException {
    long fileBytes = channel.size();
    if (fileBytes == 0) {
      return;
    }
    ByteBuffer fileHeader = readBytes(channel, 0, RecordFormat.FILE_HEADER_BYTES);
    if (fileHeader.getInt() != RecordFormat.MAGIC_NUMBER) {
      throw new IOException("it is not a history file");
    }
    int version = fileHeader.getInt();
    if (version != RecordFormat.VERSION) {
      throw new IOException(
          "its format version is " + version + ", expected " + RecordFormat.VERSION);
    }
    long offset = RecordFormat.FILE_HEADER_BYTES;
    while (offset + RecordFormat.BLOCK_HEADER_BYTES <= fileBytes) {
      ByteBuffer header = readBytes(channel, offset, RecordFormat.BLOCK_HEADER_BYTES);
      Block block = new Block(file, offset + header.capacity(), header.getInt(), header.getInt());
      if (block.length() <= 0) {
        throw new IOException("the block at offset " + offset + " has length " + block.length());
      }
      offset = block.offset() + block.length();
      if (offset <= fileBytes && header.getLong() >= startTimeUs) {
        blocks.add(block);
      }
    }
  }

  private static RecordInput readBlock(Block block) {
    try (FileChannel channel = FileChannel.open(block.file())) {
      ByteBuffer content = readBytes(channel, block.offset(), block.length());
      if (RecordFormat.computeChecksum(content) != block.checksum()) {
        throw new IOException("the block at offset " + block.offset() + " fails its checksum");
      }
      byte[] bytes = new byte[block.length()];
      content.get(bytes);
      return new RecordInput(bytes);
    } catch (IOException failure) {
      throw createReadFailure(block.file(), failure);
    }
  }

  private static ByteBuffer readBytes(FileChannel channel, long offset, int length)
      throws IOException {
    ByteBuffer buffer = ByteBuffer.allocate(length);
    while (buffer.hasRemaining()) {
      if (channel.read(buffer, offset + buffer.position()) < 0) {
        throw new IOException("it ends before offset " + (offset + length));
      }
    }
    return buffer.flip();
  }

  private static UncheckedIOException createReadFailure(Path file, IOException cause) {
    return new UncheckedIOException(
        "Cannot read history file " + file + ": " + cause.getMessage(), cause);
  }
}
