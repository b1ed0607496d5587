package dev.quorate.server.config;

import com.fasterxml.jackson.databind.PropertyNamingStrategies.SnakeCaseStrategy;
import com.fasterxml.jackson.databind.node.TextNode;
import dev.quorate.coordinator.CoordinatorSettings;
import dev.quorate.protocol.toml.TomlTable;
import dev.quorate.raft.RaftSettings;
import dev.quorate.raft.storage.StorageSettings;
import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.RecordComponent;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The TOML form of a {@link NodeConfig}: a table for each record, and a snake_case field for each
 * component. A field is required unless it has a default or its component is {@link Nullable}.
 */
public final class NodeConfigFile {
  private static final SnakeCaseStrategy SNAKE_CASE = new SnakeCaseStrategy();

  /** The tables whose fields are all optional. */
  private static final Map<Class<?>, Record> DEFAULTS =
      Map.of(
          RuntimeConfig.class, RuntimeConfig.DEFAULTS,
          CoordinatorSettings.class, CoordinatorSettings.DEFAULTS,
          RaftSettings.class, RaftSettings.DEFAULTS,
          StorageSettings.class, StorageSettings.DEFAULTS);

  private NodeConfigFile() {}

  /** Reads {@code file}. Relative paths in it are relative to the directory that contains it. */
  public static NodeConfig read(Path file) throws ConfigException {
    try {
      return TomlTable.readFile(file, table -> parseRecord(table, NodeConfig.class))
          .resolveAgainst(file.toAbsolutePath().resolveSibling(""));
    } catch (IllegalArgumentException failure) {
      throw new ConfigException(String.valueOf(failure.getMessage()), failure);
    }
  }

  /** Writes {@code config} without the settings that are at their defaults. */
  public static void write(NodeConfig config, Path file) throws IOException {
    // Only its owner can read a temporary file.
    Path temporaryFile = Files.createTempFile(file.toAbsolutePath().resolveSibling(""), null, null);
    Files.writeString(temporaryFile, formatRecord(config, ""));
    Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
  }

  private static <T> T parseRecord(TomlTable table, Class<T> type) {
    List<RecordComponent> components = List.of(type.getRecordComponents());
    List<String> fields =
        new ArrayList<>(components.stream().map(NodeConfigFile::getField).toList());
    if (type == ClusterConfig.class && table.hasField("header_key")) {
      fields.add("header_key"); // Node files of release 0.2 have it.
    }
    table.checkFields(fields.toArray(String[]::new));
    Object[] values = components.stream().map(component -> parseField(table, component)).toArray();
    try {
      return type.getConstructor(
              components.stream().map(RecordComponent::getType).toArray(Class<?>[]::new))
          .newInstance(values);
    } catch (InvocationTargetException failure) {
      // A record of another module names its components in its messages.
      String message = String.valueOf(failure.getTargetException().getMessage());
      for (RecordComponent component : components) {
        message = message.replace(component.getName(), getField(component));
      }
      throw table.createError(message);
    } catch (ReflectiveOperationException failure) {
      throw new LinkageError(type + " has no public canonical constructor", failure);
    }
  }

  private static @Nullable Object parseField(TomlTable table, RecordComponent component) {
    String field = getField(component);
    if (!table.hasField(field)
        && (DEFAULTS.containsKey(component.getDeclaringRecord())
            || component.getAnnotatedType().isAnnotationPresent(Nullable.class))) {
      return getValue(DEFAULTS.get(component.getDeclaringRecord()), component);
    }
    return switch (component.getType().getSimpleName()) {
      case "int" -> table.getInteger(field, Integer.MIN_VALUE, Integer.MAX_VALUE);
      case "long" -> table.getLong(field);
      case "boolean" -> table.getBoolean(field, false);
      case "Duration" -> table.getDuration(field);
      case "String" -> table.getString(field);
      case "Path" -> parseText(table, field, Path::of);
      case "Address" -> parseText(table, field, Address::parse);
      case "List" ->
          table.getTables(field).stream()
              .map(node -> parseRecord(node, NodeEndpoint.class))
              .toList();
      default -> parseRecord(table.getTable(field), component.getType());
    };
  }

  private static Object parseText(TomlTable table, String field, Function<String, Object> parser) {
    String text = table.getString(field);
    try {
      return parser.apply(text);
    } catch (IllegalArgumentException failure) {
      throw table.createError(field, String.valueOf(failure.getMessage()));
    }
  }

  /** Formats {@code config} with a header for each nested table, as a person would write it. */
  private static String formatRecord(Object config, String prefix) {
    StringBuilder fields = new StringBuilder();
    StringBuilder tables = new StringBuilder();
    for (RecordComponent component : config.getClass().getRecordComponents()) {
      Object value = getValue(config, component);
      if (value == null || value.equals(getValue(DEFAULTS.get(config.getClass()), component))) {
        continue;
      }
      String name = prefix + getField(component);
      if (value instanceof List<?> elements) {
        elements.forEach(
            element -> tables.append("\n[[" + name + "]]\n" + formatRecord(element, name + ".")));
      } else if (!(value instanceof Record) || value instanceof Address) {
        fields.append(getField(component) + " = " + formatValue(value) + "\n");
      } else if (!value.equals(DEFAULTS.get(value.getClass()))) {
        tables.append("\n[" + name + "]\n" + formatRecord(value, name + "."));
      }
    }
    return fields.append(tables).toString();
  }

  private static String formatValue(Object value) {
    if (value instanceof Number || value instanceof Boolean) {
      return value.toString();
    }
    // The JSON form of a string is also valid TOML.
    return TextNode.valueOf(
            value instanceof Duration duration ? duration.toMillis() + "ms" : value.toString())
        .toString();
  }

  private static String getField(RecordComponent component) {
    return SNAKE_CASE.translate(component.getName());
  }

  private static @Nullable Object getValue(@Nullable Object config, RecordComponent component) {
    try {
      return config == null ? null : component.getAccessor().invoke(config);
    } catch (ReflectiveOperationException failure) {
      throw new LinkageError(component + " has no public accessor", failure);
    }
  }
}
