import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;

/** Appends events to a file, one JSON array of a type and a record per line. It is thread-safe. */
final class History implements AutoCloseable {
  private static final ObjectMapper MAPPER = new ObjectMapper();
  private static final long OFFSET_US =
      System.currentTimeMillis() * 1000 - System.nanoTime() / 1000;

  private final Writer writer;
  private boolean isClosed;

  History(Path file) throws IOException {
    writer = Files.newBufferedWriter(file);
  }

  /** Returns microseconds since the epoch. The clock is monotonic, so it orders all events. */
  static long getTimeUs() {
    return OFFSET_US + System.nanoTime() / 1000;
  }

  void appendEvent(Record event) {
    try {
      appendLine(MAPPER.writeValueAsString(new Object[] {event.getClass().getSimpleName(), event}));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private synchronized void appendLine(String line) throws IOException {
    if (!isClosed) {
      writer.write(line + "\n");
    }
  }

  @Override
  public synchronized void close() throws IOException {
    isClosed = true;
    writer.close();
  }
}
