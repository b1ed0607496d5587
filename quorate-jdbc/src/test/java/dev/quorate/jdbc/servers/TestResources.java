package dev.quorate.jdbc.servers;

import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.util.List;

/** Reads the text files of this package. */
final class TestResources {
  private TestResources() {}

  /** Returns the lines of {@code name} that are not comments. */
  static List<String> readLines(String name) throws IOException {
    try (InputStream input = TestResources.class.getResourceAsStream(name)) {
      String text = new String(input.readAllBytes(), StandardCharsets.UTF_8);
      return text.lines().filter(line -> !line.startsWith("#")).toList();
    }
  }
}
