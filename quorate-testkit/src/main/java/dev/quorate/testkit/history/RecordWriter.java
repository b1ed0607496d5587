package dev.quorate.testkit.history;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/**
 * Appends records to one file. It is thread-safe. Flushed records survive the death of the process,
 * but not a power loss. I/O errors surface as {@link UncheckedIOException}.
 */
public final class RecordWriter<T> implements AutoCloseable {
  private static final int BLOCK_BYTES = 64 << 10;

  private final RecordFormat<T> format;
  private final Path file;
  private final FileChannel channel;
  private final RecordOutput block = new RecordOutput();

  /** Creates or replaces the file {@code name} in {@code directory}. */
  public RecordWriter(RecordFormat<T> format, Path directory, String name) {
    this.format = format;
    file = format.resolveFile(directory, name);
    try {
      Files.createDirectories(directory);
      channel =
          FileChannel.open(
              file,
              StandardOpenOption.CREATE,
              StandardOpenOption.WRITE,
              StandardOpenOption.TRUNCATE_EXISTING);
    } catch (IOException failure) {
      throw new UncheckedIOException("Cannot create history file " + file, failure);
    }
    writeBuffers(
        ByteBuffer.allocate(RecordFormat.FILE_HEADER_BYTES)
            .putInt(RecordFormat.MAGIC_NUMBER)
            .putInt(RecordFormat.VERSION)
            .flip());
  }

  public synchronized void writeRecord(T record) {
    format.encoder().accept(record, block);
    if (block.getSize() >= BLOCK_BYTES) {
      flush();
    }
  }

  public synchronized void flush() {
    if (block.getSize() > 0) {
      ByteBuffer content = block.takeContent();
      ByteBuffer header =
          ByteBuffer.allocate(RecordFormat.BLOCK_HEADER_BYTES)
              .putInt(content.remaining())
              .putInt(RecordFormat.computeChecksum(content))
              .putLong(HistoryClock.getTimeUs())
              .flip();
      writeBuffers(header, content);
    }
  }

  @Override
  public synchronized void close() {
    try (channel) {
      flush();
    } catch (IOException failure) {
      throw new UncheckedIOException("Cannot close history file " + file, failure);
    }
  }

  private void writeBuffers(ByteBuffer... buffers) {
    try {
      while (buffers[buffers.length - 1].hasRemaining()) {
        channel.write(buffers);
      }
    } catch (IOException failure) {
      throw new UncheckedIOException("Cannot write history file " + file, failure);
    }
  }
}
