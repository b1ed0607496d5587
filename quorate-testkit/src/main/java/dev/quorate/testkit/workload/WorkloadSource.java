package dev.quorate.testkit.workload;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * The text of a workload file with its command-line overrides. It serializes to JSON, and parsing
 * is deterministic, so this is the form in which a workload travels between processes.
 */
public record WorkloadSource(
    String toml,
    double scale,
    @Nullable Double ratePerS,
    @Nullable Double durationS,
    @Nullable Long seed) {

  /** Returns a source without overrides. */
  public static WorkloadSource fromText(String toml) {
    return new WorkloadSource(toml, 1, null, null, null);
  }

  /** Returns the text of {@code file}, or throws {@link WorkloadException}. */
  public static String readText(Path file) {
    try {
      return Files.readString(file);
    } catch (NoSuchFileException e) {
      throw new WorkloadException("workload file " + file + " does not exist", e);
    } catch (IOException e) {
      throw new WorkloadException("cannot read workload file " + file + ": " + e, e);
    }
  }

  /** Parses, validates and scales the workload, or throws {@link WorkloadException}. */
  public Workload parseWorkload() {
    return WorkloadParser.parseWorkload(this);
  }
}
