package dev.quorate.protocol.toml;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.dataformat.toml.TomlMapper;
import java.io.IOException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Parses TOML. Every error is an {@link IllegalArgumentException} with a message for the user. */
public final class TomlReader {
  private static final String BYTE_ORDER_MARK = "\uFEFF";

  /** Code fences, typographic quotes and invisible characters, which come with pasted text. */
  private static final Pattern PASTED_CHARACTER =
      Pattern.compile("[`\\p{Pi}\\p{Pf}\\p{Cf}\\p{Zs}&&[^ ]]");

  private TomlReader() {}

  /** Returns what {@code parser} makes of the root table of {@code file}. Errors name the file. */
  static <T> T readFile(Path file, Function<ObjectNode, T> parser) {
    String toml = readText(file);
    try {
      return parser.apply(parseDocument(toml));
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException(file + ": " + e.getMessage(), e);
    }
  }

  /** Returns the content of {@code file} without parsing it. Errors name the file. */
  public static String readText(Path file) {
    try {
      return Files.readString(file);
    } catch (NoSuchFileException e) {
      throw new IllegalArgumentException(file + ": the file does not exist", e);
    } catch (CharacterCodingException e) {
      throw new IllegalArgumentException(file + ": the file is not UTF-8 text", e);
    } catch (IOException e) {
      throw new IllegalArgumentException(file + ": the file is not readable: " + e, e);
    }
  }

  /** Parses a TOML document and returns its root table. */
  static ObjectNode parseDocument(String toml) {
    String text = toml.startsWith(BYTE_ORDER_MARK) ? toml.substring(1) : toml;
    try {
      return (ObjectNode) new TomlMapper().readTree(text);
    } catch (JsonProcessingException e) {
      String position =
          e.getLocation() == null ? "" : describeLine(text, e.getLocation().getLineNr());
      throw new IllegalArgumentException(
          "invalid TOML" + position + ": " + e.getOriginalMessage(), e);
    }
  }

  /** Does not quote the line, which may hold a secret. */
  private static String describeLine(String text, int lineNumber) {
    String line = text.lines().skip(Math.max(0, lineNumber - 1)).findFirst().orElse("");
    Matcher match = PASTED_CHARACTER.matcher(line);
    String position = " at line " + lineNumber;
    return match.find()
        ? position + ", which contains " + Character.getName(match.group().codePointAt(0))
        : position;
  }
}
