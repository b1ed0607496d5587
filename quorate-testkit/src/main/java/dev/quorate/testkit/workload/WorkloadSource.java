package dev.quorate.testkit.workload;

import dev.quorate.protocol.toml.TomlReader;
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

  /** Returns the text of {@code file}, or throws {@link IllegalArgumentException}. */
  public static String readText(Path file) {
    return TomlReader.readText(file);
  }

  /** Parses, validates and scales the workload, or throws {@link IllegalArgumentException}. */
  public Workload parseWorkload() {
    return WorkloadParser.parseWorkload(this);
  }
}
