package dev.quorate.server.config;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.MapperFeature;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.exc.MismatchedInputException;
import com.fasterxml.jackson.databind.exc.ValueInstantiationException;
import com.fasterxml.jackson.databind.module.SimpleModule;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.ser.std.ToStringSerializer;
import com.fasterxml.jackson.dataformat.toml.TomlMapper;
import dev.quorate.protocol.toml.TomlReader;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;

/**
 * Maps TOML to records with snake_case field names. An unknown field is an error, and so is a
 * missing one unless it has a default or its component is {@link Nullable}.
 */
final class TomlRecords {
  private static final PropertyNamingStrategies.SnakeCaseStrategy SNAKE_CASE =
      new PropertyNamingStrategies.SnakeCaseStrategy();
  private static final TomlMapper MAPPER =
      TomlMapper.builder()
          .propertyNamingStrategy(SNAKE_CASE)
          .disable(MapperFeature.ALLOW_COERCION_OF_SCALARS)
          .disable(DeserializationFeature.ACCEPT_FLOAT_AS_INT)
          .defaultPropertyInclusion(JsonInclude.Value.ALL_NON_NULL)
          .addModule(
              new SimpleModule()
                  .addSerializer(Path.class, ToStringSerializer.instance)
                  .addSerializer(Duration.class, new DurationText.Serializer())
                  .addDeserializer(Duration.class, new DurationText.Deserializer()))
          .build();

  private TomlRecords() {}

  static ObjectNode convertToTable(Object value) {
    return MAPPER.valueToTree(value);
  }

  /** Reads {@code file} as a {@code type}, taking absent fields from {@code defaults}. */
  static <T extends Record> T read(Path file, ObjectNode defaults, Class<T> type)
      throws ConfigException {
    try {
      return TomlReader.readFile(file, table -> convertToRecord(table, defaults, type));
    } catch (IllegalArgumentException failure) {
      throw new ConfigException(String.valueOf(failure.getMessage()), failure);
    }
  }

  /** Formats {@code table} with a header for each nested table, as a person would write it. */
  static String format(ObjectNode table) {
    StringBuilder text = new StringBuilder();
    appendTable(text, table, "");
    return text.toString();
  }

  private static <T> T convertToRecord(ObjectNode table, ObjectNode defaults, Class<T> type) {
    addDefaults(table, defaults);
    checkFields(table, type, "");
    try {
      return MAPPER.treeToValue(table, type);
    } catch (JsonProcessingException failure) {
      throw new IllegalArgumentException(describeFailure(failure), failure);
    }
  }

  private static void appendTable(StringBuilder text, JsonNode table, String prefix) {
    for (Map.Entry<String, JsonNode> field : table.properties()) {
      if (field.getValue().isValueNode()) {
        // The JSON form of a string, number or boolean is also valid TOML.
        text.append(field.getKey()).append(" = ").append(field.getValue()).append('\n');
      }
    }
    for (Map.Entry<String, JsonNode> field : table.properties()) {
      String name = prefix + field.getKey();
      if (field.getValue().isArray()) {
        for (JsonNode element : field.getValue()) {
          appendTable(text.append("\n[[").append(name).append("]]\n"), element, name + ".");
        }
      } else if (!field.getValue().isEmpty()) {
        appendTable(text.append("\n[").append(name).append("]\n"), field.getValue(), name + ".");
      }
    }
  }

  private static void addDefaults(ObjectNode table, JsonNode defaults) {
    for (Map.Entry<String, JsonNode> field : defaults.properties()) {
      if (table.get(field.getKey()) instanceof ObjectNode nestedTable) {
        addDefaults(nestedTable, field.getValue());
      } else {
        table.putIfAbsent(field.getKey(), field.getValue().deepCopy());
      }
    }
  }

  private static void checkFields(JsonNode value, Type type, String prefix) {
    if (value.isArray() && type instanceof ParameterizedType list) {
      value.forEach(element -> checkFields(element, list.getActualTypeArguments()[0], prefix));
    } else if (value.isObject() && type instanceof Class<?> tableType && tableType.isRecord()) {
      if (tableType.getAnnotation(JsonIgnoreProperties.class)
          instanceof JsonIgnoreProperties ignored) {
        ((ObjectNode) value).remove(List.of(ignored.value()));
      }
      Map<String, RecordComponent> components = new LinkedHashMap<>();
      for (RecordComponent component : tableType.getRecordComponents()) {
        components.put(SNAKE_CASE.translate(component.getName()), component);
      }
      for (Map.Entry<String, JsonNode> field : value.properties()) {
        Settings.require(
            components.containsKey(field.getKey()),
            "unknown field %s%s; expected one of %s"
                .formatted(prefix, field.getKey(), String.join(", ", components.keySet())));
      }
      components.forEach(
          (name, component) -> {
            Settings.require(
                value.has(name) || component.getAnnotatedType().isAnnotationPresent(Nullable.class),
                "missing field " + prefix + name);
            Settings.require(
                !"".equals(value.path(name).textValue()), prefix + name + " must not be empty");
            checkFields(value.path(name), component.getGenericType(), prefix + name + ".");
          });
    }
  }

  private static String describeFailure(JsonProcessingException failure) {
    return switch (failure) {
      case MismatchedInputException mismatch ->
          describePath(mismatch) + "expected " + describeType(mismatch.getTargetType());
      case JsonMappingException invalid when invalid.getCause() != null ->
          describePath(invalid) + renameFields(invalid);
      default -> failure.getOriginalMessage();
    };
  }

  /** A record of another module names its components in its messages; the file has other names. */
  private static String renameFields(JsonMappingException failure) {
    String message = String.valueOf(Objects.requireNonNull(failure.getCause()).getMessage());
    if (failure instanceof ValueInstantiationException invalid
        && invalid.getType().isRecordType()) {
      for (RecordComponent component : invalid.getType().getRawClass().getRecordComponents()) {
        message = message.replace(component.getName(), SNAKE_CASE.translate(component.getName()));
      }
    }
    return message;
  }

  private static String describePath(JsonMappingException failure) {
    StringJoiner path = new StringJoiner(".", "", ": ").setEmptyValue("");
    for (JsonMappingException.Reference step : failure.getPath()) {
      if (step.getFieldName() != null) {
        path.add(step.getFieldName());
      }
    }
    return path.toString();
  }

  private static String describeType(@Nullable Class<?> type) {
    return switch (type == null ? "" : type.getSimpleName()) {
      case "int", "long", "Integer", "Long" -> "an integer";
      case "boolean", "Boolean" -> "true or false";
      case "String", "Path", "Address" -> "a string";
      case "Duration" -> "a duration such as \"500ms\", \"45s\", \"30m\" or \"2h\"";
      case "List", "ArrayList" -> "an array of tables";
      default -> "a table";
    };
  }
}
