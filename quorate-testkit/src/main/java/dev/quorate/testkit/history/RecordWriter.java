package dev.quorate.testkit.history;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;

/**
 * Appends records to one file. It is thread-safe. Flushed records survive the death of the process,
 * but not a power loss. I/O errors surface as {@link UncheckedIOException}.
 */
public final class RecordWriter<T> implements AutoCloseable {
  private static final int BLOCK_BYTES = 64 << 10;

  /**
   * Linux would write back 30 s of history at once, and the coordinators' fsyncs would queue behind
   * it. See journal/latency-tail.md.
   */
  private static final int SYNC_INTERVAL_BYTES = 256 << 10;

  private static final Executor SYNC_THREAD =
      Executors.newSingleThreadExecutor(
          Thread.ofPlatform().name("history-sync").daemon().factory());

  private final RecordFormat<T> format;
  private final Path file;
  private final FileChannel channel;
  private final RecordOutput block = new RecordOutput();
  private int unsyncedBytes;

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
      unsyncedBytes += content.remaining();
      writeBuffers(header, content);
      if (unsyncedBytes >= SYNC_INTERVAL_BYTES) {
        unsyncedBytes = 0;
        SYNC_THREAD.execute(this::syncFile);
      }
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

  private void syncFile() {
    try {
      channel.force(false);
    } catch (IOException failure) {
      if (channel.isOpen()) {
        throw new UncheckedIOException("Cannot sync history file " + file, failure);
      }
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
