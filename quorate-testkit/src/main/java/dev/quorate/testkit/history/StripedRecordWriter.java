package dev.quorate.testkit.history;

import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;

/** Spreads the records of many threads over a few files, so that the threads rarely contend. */
public final class StripedRecordWriter<T> implements AutoCloseable {
  private static final int STRIPE_COUNT = 32;

  private final List<RecordWriter<T>> stripes;

  /** Creates files whose names start with {@code namePrefix}, which is unique within a history. */
  public StripedRecordWriter(RecordFormat<T> format, Path directory, String namePrefix) {
    stripes =
        IntStream.range(0, STRIPE_COUNT)
            .mapToObj(index -> new RecordWriter<>(format, directory, namePrefix + "-" + index))
            .toList();
  }

  public void writeRecord(T record) {
    stripes.get((int) (Thread.currentThread().threadId() % STRIPE_COUNT)).writeRecord(record);
  }

  public void flush() {
    stripes.forEach(RecordWriter::flush);
  }

  @Override
  public void close() {
    stripes.forEach(RecordWriter::close);
  }
}
