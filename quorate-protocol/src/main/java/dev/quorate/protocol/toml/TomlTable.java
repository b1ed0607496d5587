package dev.quorate.protocol.toml;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Typed access to one TOML table. Every error is an {@link IllegalArgumentException} that names the
 * full path of the field.
 */
public final class TomlTable {
  private static final Pattern DURATION = Pattern.compile("([0-9]{1,12})(ms|s|m|h)");

  private final JsonNode node;
  private final String path;

  private TomlTable(JsonNode node, String path) {
    this.node = node;
    this.path = path;
  }

  /** Returns what {@code parser} makes of the root table of {@code file}. Errors name the file. */
  public static <T> T readFile(Path file, Function<TomlTable, T> parser) {
    return TomlReader.readFile(file, root -> parser.apply(new TomlTable(root, "")));
  }

  /** Parses a TOML document and returns its root table. */
  public static TomlTable parseDocument(String toml) {
    return new TomlTable(TomlReader.parseDocument(toml), "");
  }

  /** Returns the spelling of {@code constant} in files and reports. */
  public static String formatConstant(Enum<?> constant) {
    return constant.name().toLowerCase(Locale.ROOT);
  }

  /** Throws if the table has a field that is not in {@code knownFields}; returns this table. */
  public TomlTable checkFields(String... knownFields) {
    Set<String> known = new LinkedHashSet<>(Arrays.asList(knownFields));
    for (String field : listFields()) {
      if (!known.contains(field)) {
        throw createError(field, "unknown field; expected one of " + String.join(", ", known));
      }
    }
    return this;
  }

  public List<String> listFields() {
    List<String> fields = new ArrayList<>();
    node.fieldNames().forEachRemaining(fields::add);
    return fields;
  }

  public boolean hasField(String field) {
    return node.has(field);
  }

  public IllegalArgumentException createError(String field, String problem) {
    return new IllegalArgumentException(path + field + ": " + problem);
  }

  /** Returns an error about this table as a whole. */
  public IllegalArgumentException createError(String problem) {
    return new IllegalArgumentException(
        path.isEmpty() ? problem : path.substring(0, path.length() - 1) + ": " + problem);
  }

  /** Returns a nested table, which is empty if the field is absent. */
  public TomlTable getTable(String field) {
    return toTable(
        hasField(field) ? node.get(field) : JsonNodeFactory.instance.objectNode(), field);
  }

  /** Returns an array of tables, which is empty if the field is absent. */
  public List<TomlTable> getTables(String field) {
    List<TomlTable> tables = new ArrayList<>();
    for (JsonNode element : getArray(field)) {
      tables.add(toTable(element, field + "[" + tables.size() + "]"));
    }
    return tables;
  }

  /** Returns an array of integers in {@code minimum..maximum}, which is empty if absent. */
  public List<Integer> getIntegers(String field, int minimum, int maximum) {
    List<Integer> values = new ArrayList<>();
    getArray(field).forEach(element -> values.add((int) toLong(element, field, minimum, maximum)));
    return List.copyOf(values);
  }

  /** Returns an array of strings, which is empty if the field is absent. */
  public List<String> getStrings(String field) {
    List<String> values = new ArrayList<>();
    getArray(field).forEach(element -> values.add(toText(element, field)));
    return List.copyOf(values);
  }

  public String getString(String field) {
    return toText(getRequired(field), field);
  }

  private String toText(JsonNode value, String field) {
    if (!value.isTextual() || value.textValue().isEmpty()) {
      throw createError(field, "expected a non-empty string, found " + value);
    }
    return value.textValue();
  }

  public <E extends Enum<E>> E getConstant(String field, Class<E> type) {
    String text = getString(field);
    List<String> names =
        Arrays.stream(type.getEnumConstants()).map(TomlTable::formatConstant).toList();
    if (!names.contains(text)) {
      throw createError(
          field, "expected one of " + String.join(", ", names) + ", found \"" + text + "\"");
    }
    return type.getEnumConstants()[names.indexOf(text)];
  }

  public boolean getBoolean(String field, boolean defaultValue) {
    if (hasField(field) && !node.get(field).isBoolean()) {
      throw createError(field, "expected true or false, found " + node.get(field));
    }
    return node.path(field).asBoolean(defaultValue);
  }

  public int getInteger(String field, int minimum, int maximum) {
    return (int) toLong(getRequired(field), field, minimum, maximum);
  }

  public long getLong(String field) {
    return toLong(getRequired(field), field, Long.MIN_VALUE, Long.MAX_VALUE);
  }

  /** Returns a duration that is written as a whole number and a unit, such as {@code "30m"}. */
  public Duration getDuration(String field) {
    Matcher parts = DURATION.matcher(getRequired(field).asText());
    if (!parts.matches()) {
      throw createError(
          field,
          "expected a duration such as \"500ms\", \"45s\", \"30m\" or \"2h\", found "
              + node.get(field));
    }
    long amount = Long.parseLong(parts.group(1));
    return switch (parts.group(2)) {
      case "ms" -> Duration.ofMillis(amount);
      case "s" -> Duration.ofSeconds(amount);
      case "m" -> Duration.ofMinutes(amount);
      default -> Duration.ofHours(amount);
    };
  }

  public double getDouble(String field, double minimum, double maximum) {
    return toDouble(getRequired(field), field, minimum, maximum);
  }

  /** Returns the two bounds of a range {@code [a, b]} of integers. One integer is both bounds. */
  public List<Long> getLongBounds(String field, long minimum, long maximum) {
    return getBounds(field).stream().map(bound -> toLong(bound, field, minimum, maximum)).toList();
  }

  /** Returns the two bounds of a range {@code [a, b]} of numbers. One number is both bounds. */
  public List<Double> getDoubleBounds(String field, double minimum, double maximum) {
    return getBounds(field).stream()
        .map(bound -> toDouble(bound, field, minimum, maximum))
        .toList();
  }

  private List<JsonNode> getBounds(String field) {
    JsonNode value = getRequired(field);
    if (!value.isArray()) {
      return List.of(value, value);
    }
    if (value.size() != 2 || value.get(0).asDouble() > value.get(1).asDouble()) {
      throw createError(field, "expected a range [a, b] with a <= b, found " + value);
    }
    return List.of(value.get(0), value.get(1));
  }

  private JsonNode getRequired(String field) {
    if (!hasField(field)) {
      throw createError(field, "required field is missing");
    }
    return node.get(field);
  }

  private JsonNode getArray(String field) {
    if (hasField(field) && !node.get(field).isArray()) {
      throw createError(field, "expected an array, found " + node.get(field));
    }
    return node.path(field);
  }

  private TomlTable toTable(JsonNode value, String field) {
    if (!value.isObject()) {
      throw createError(field, "expected a table, found " + value);
    }
    return new TomlTable(value, path + field + ".");
  }

  private long toLong(JsonNode value, String field, long minimum, long maximum) {
    if (!value.isIntegralNumber() || !value.canConvertToLong()) {
      throw createError(field, "expected an integer, found " + value);
    }
    if (value.longValue() < minimum || value.longValue() > maximum) {
      throw createError(
          field, "expected an integer in " + minimum + ".." + maximum + ", found " + value);
    }
    return value.longValue();
  }

  private double toDouble(JsonNode value, String field, double minimum, double maximum) {
    if (!value.isNumber() || !(value.doubleValue() >= minimum && value.doubleValue() <= maximum)) {
      String range = maximum >= 1e9 ? "of at least " + minimum : "in " + minimum + ".." + maximum;
      throw createError(field, "expected a number " + range + ", found " + value);
    }
    return value.doubleValue();
  }
}
