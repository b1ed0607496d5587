package dev.quorate.testkit.history;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/**
 * Reads a history directory. Streams are parallel and unordered, and hold little in memory.
 *
 * @param startTimeUs records that were flushed before this time are skipped; a record is written
 *     after its last event, so none with a later event is skipped
 */
public record History(Path directory, long startTimeUs) {
  private static final List<RecordFormat<?>> FORMATS =
      List.of(
          TransactionRecord.FORMAT,
          OutcomeRecord.FORMAT,
          DeliveryRecord.FORMAT,
          AcquireRecord.FORMAT,
          ProbeRecord.FORMAT,
          DatabaseEntry.FORMAT);

  /** Reads all records of {@code directory}. */
  public History(Path directory) {
    this(directory, Long.MIN_VALUE);
  }

  public Stream<TransactionRecord> streamTransactions() {
    return streamRecords(TransactionRecord.FORMAT);
  }

  public Stream<DeliveryRecord> streamDeliveries() {
    return streamRecords(DeliveryRecord.FORMAT);
  }

  public <T> Stream<T> streamRecords(RecordFormat<T> format) {
    return RecordReader.streamFiles(format, listFiles(format), startTimeUs).parallel().unordered();
  }

  public Settlements readSettlements() {
    return new Settlements(streamDeliveries());
  }

  /** Prints one line per record, behind the name of its file. */
  public void dumpText(PrintWriter output) {
    for (RecordFormat<?> format : FORMATS) {
      for (Path file : listFiles(format)) {
        RecordReader.streamFiles(format, List.of(file), startTimeUs)
            .forEach(record -> output.println(file.getFileName() + " " + record));
      }
    }
    output.flush();
  }

  /** Lists the files of one record type, sorted by name. */
  public List<Path> listFiles(RecordFormat<?> format) {
    try (Stream<Path> files = Files.list(directory)) {
      return files
          .filter(file -> file.toString().endsWith("." + format.extension()))
          .sorted()
          .toList();
    } catch (IOException failure) {
      throw new UncheckedIOException("Cannot list history directory " + directory, failure);
    }
  }
}
