package dev.quorate.jdbc.internal.catalog;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.quorate.jdbc.internal.catalog.Declarations.Counter;
import dev.quorate.jdbc.internal.catalog.Declarations.ModificationTime;
import dev.quorate.jdbc.internal.catalog.Declarations.Version;
import dev.quorate.jdbc.internal.product.TableName;
import java.math.BigDecimal;
import java.net.URLDecoder;
import java.net.URLEncoder;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The declarations on which all instances of a resource must agree.
 *
 * <p>Their logged text has one line for each: a kind, a table and the kind's arguments, URL-encoded
 * and separated by spaces. The lines are sorted, so equal sets have equal text. A later release
 * adds a kind or an argument, and an instance refuses the table of any line that it cannot
 * interpret.
 *
 * @param endingExclusions the tables whose exclusion has been removed, while an instance may still
 *     rely on it
 * @param unsupportedLines the lines of a later release
 */
public record SharedDeclarations(
    List<Counter> counters,
    List<Version> versions,
    List<ModificationTime> modificationTimes,
    List<String> excludedTables,
    List<String> endingExclusions,
    List<String> unsupportedLines) {
  public SharedDeclarations(
      List<Counter> counters,
      List<Version> versions,
      List<ModificationTime> modificationTimes,
      List<String> excludedTables) {
    this(counters, versions, modificationTimes, excludedTables, List.of(), List.of());
  }

  public static SharedDeclarations decodeText(String text) {
    SharedDeclarations decoded =
        new SharedDeclarations(
            new ArrayList<>(),
            new ArrayList<>(),
            new ArrayList<>(),
            new ArrayList<>(),
            new ArrayList<>(),
            new ArrayList<>());
    text.lines().forEach(decoded::addLine);
    return decoded;
  }

  public String encodeText() {
    SortedSet<String> lines = new TreeSet<>(unsupportedLines);
    for (Counter counter : counters) {
      List<String> words =
          new ArrayList<>(
              List.of(
                  "reservable",
                  counter.table(),
                  counter.column(),
                  counter.lowerBound().toPlainString()));
      if (counter.upperBound() != null) {
        words.addAll(List.of("upper-bound", counter.upperBound().toPlainString()));
      } else if (counter.upperBoundColumn() != null) {
        words.addAll(List.of("upper-bound-column", counter.upperBoundColumn()));
      }
      lines.add(encodeLine(words.stream()));
    }
    for (Version version : versions) {
      lines.add(
          encodeLine(
              Stream.concat(
                  Stream.of("version", version.table(), version.column()),
                  version.secondaryTables().stream().sorted())));
    }
    modificationTimes.forEach(
        time -> lines.add(encodeLine(Stream.of("modification-time", time.table(), time.column()))));
    excludedTables.forEach(table -> lines.add(encodeLine(Stream.of("excluded", table))));
    endingExclusions.forEach(table -> lines.add(encodeLine(Stream.of("ending-exclusion", table))));
    return String.join("\n", lines);
  }

  /**
   * Adds {@code added}, which replace the versions of their tables. Mappers declare versions one at
   * a time, so the absence of one means nothing unless {@code unversionedTables} lists its table.
   */
  public SharedDeclarations mergeVersions(List<Version> added, List<String> unversionedTables) {
    List<String> replacedTables =
        Stream.concat(added.stream().map(Version::table), unversionedTables.stream()).toList();
    Stream<Version> retained =
        versions.stream().filter(version -> !containsName(replacedTables, version.table()));
    return new SharedDeclarations(
        counters,
        Stream.concat(added.stream(), retained).toList(),
        modificationTimes,
        excludedTables,
        endingExclusions,
        unsupportedLines);
  }

  /**
   * Adds the versions and modification times of {@code own}, which replace those of their tables.
   */
  public SharedDeclarations mergeColumns(SharedDeclarations own) {
    List<String> tables = own.modificationTimes.stream().map(ModificationTime::table).toList();
    Stream<ModificationTime> retained =
        modificationTimes.stream().filter(time -> !containsName(tables, time.table()));
    return new SharedDeclarations(
            counters,
            versions,
            Stream.concat(own.modificationTimes.stream(), retained).toList(),
            excludedTables,
            endingExclusions,
            unsupportedLines)
        .mergeVersions(own.versions, List.of());
  }

  /**
   * Keeps the versions and modification times, and takes the rest from {@code proposed}. Other
   * exclusions start to end.
   */
  public SharedDeclarations replaceBy(SharedDeclarations proposed) {
    List<String> ending =
        Stream.concat(excludedTables.stream(), endingExclusions.stream())
            .filter(table -> !containsName(proposed.excludedTables, table))
            .toList();
    return new SharedDeclarations(
        proposed.counters, versions, modificationTimes, proposed.excludedTables, ending, List.of());
  }

  public SharedDeclarations removeEndingExclusions() {
    return new SharedDeclarations(
        counters, versions, modificationTimes, excludedTables, List.of(), unsupportedLines);
  }

  /** Returns whether a read matches every write that it would match under {@code earlier}. */
  boolean hasReadKeysOf(SharedDeclarations earlier) {
    return counters.containsAll(earlier.counters)
        && earlier.excludedTables.containsAll(excludedTables);
  }

  /** Returns a line of a later release that names {@code table}, or no table at all. */
  Optional<String> findUnsupportedLine(TableName table) {
    return unsupportedLines.stream()
        .filter(
            line ->
                !line.contains(" ") || Declarations.matchesTable(decodeLine(line).get(1), table))
        .findFirst();
  }

  private void addLine(String line) {
    List<String> words = decodeLine(line);
    String kind = words.get(0);
    Counter counter = kind.equals("reservable") ? decodeCounter(words) : null;
    if (counter != null) {
      counters.add(counter);
    } else if (kind.equals("version") && words.size() >= 3) {
      versions.add(new Version(words.get(1), words.get(2), words.subList(3, words.size())));
    } else if (kind.equals("modification-time") && words.size() == 3) {
      modificationTimes.add(new ModificationTime(words.get(1), words.get(2)));
    } else if (kind.equals("excluded") && words.size() == 2) {
      excludedTables.add(words.get(1));
    } else if (kind.equals("ending-exclusion") && words.size() == 2) {
      endingExclusions.add(words.get(1));
    } else {
      unsupportedLines.add(line);
    }
  }

  private static @Nullable Counter decodeCounter(List<String> words) {
    BigDecimal lowerBound = words.size() < 4 ? null : decodeNumber(words.get(3));
    String boundKind = words.size() == 6 ? words.get(4) : "";
    BigDecimal upperBound = boundKind.equals("upper-bound") ? decodeNumber(words.get(5)) : null;
    String upperBoundColumn = boundKind.equals("upper-bound-column") ? words.get(5) : null;
    return lowerBound == null
            || (words.size() > 4 && upperBound == null && upperBoundColumn == null)
        ? null
        : new Counter(words.get(1), words.get(2), lowerBound, upperBound, upperBoundColumn);
  }

  private static @Nullable BigDecimal decodeNumber(String word) {
    return word.matches("-?\\d+(\\.\\d+)?") ? new BigDecimal(word) : null;
  }

  private static String encodeLine(Stream<String> words) {
    return words.map(word -> URLEncoder.encode(word, UTF_8)).collect(Collectors.joining(" "));
  }

  private static List<String> decodeLine(String line) {
    return Stream.of(line.split(" ", -1)).map(word -> URLDecoder.decode(word, UTF_8)).toList();
  }

  private static boolean containsName(List<String> names, String name) {
    return names.stream().anyMatch(name::equalsIgnoreCase);
  }
}
