package dev.quorate.jdbc.servers;

import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;

/** Reads the text files of this package. */
public final class TestResources {
  private TestResources() {}

  /** Returns the lines of {@code name} that are not comments. */
  public static List<String> readLines(String name) throws IOException {
    try (InputStream input = TestResources.class.getResourceAsStream(name)) {
      String text = new String(input.readAllBytes(), StandardCharsets.UTF_8);
      return text.lines().filter(line -> !line.startsWith("#")).toList();
    }
  }

  /** Returns the indented lines of {@code name} under the headings that name the dialect. */
  public static List<String> readStatements(String name, Engine engine) throws IOException {
    List<String> statements = new ArrayList<>();
    boolean isSelected = false;
    for (String line : readLines(name)) {
      if (!line.startsWith(" ")) {
        isSelected = line.contains(engine.getDialectName());
      } else if (isSelected) {
        statements.add(line.strip());
      }
    }
    return statements;
  }
}
