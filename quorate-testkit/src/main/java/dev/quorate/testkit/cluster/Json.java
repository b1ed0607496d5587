package dev.quorate.testkit.cluster;

import com.fasterxml.jackson.annotation.JsonAutoDetect.Visibility;
import com.fasterxml.jackson.annotation.PropertyAccessor;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.SerializationFeature;
import com.fasterxml.jackson.databind.json.JsonMapper;
import java.io.UncheckedIOException;
import java.lang.reflect.Type;
import org.jspecify.annotations.Nullable;

/** The JSON form of the test kit's records: their components, with names in snake_case. */
public final class Json {
  private static final JsonMapper MAPPER =
      JsonMapper.builder()
          .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .visibility(PropertyAccessor.ALL, Visibility.NONE)
          .visibility(PropertyAccessor.FIELD, Visibility.ANY)
          .visibility(PropertyAccessor.CREATOR, Visibility.ANY)
          .disable(SerializationFeature.FAIL_ON_EMPTY_BEANS)
          .build();

  private Json() {}

  /** Formats {@code value} on one line. */
  public static String formatValue(@Nullable Object value) {
    return convertToTree(value).toString();
  }

  public static <T> T parseValue(String text, Class<T> type) {
    try {
      return MAPPER.readValue(text, type);
    } catch (JsonProcessingException e) {
      throw new UncheckedIOException("invalid JSON for " + type.getSimpleName(), e);
    }
  }

  public static JsonNode convertToTree(@Nullable Object value) {
    return MAPPER.valueToTree(value);
  }

  static @Nullable Object convertFromTree(JsonNode tree, Type type) {
    return type == void.class ? null : MAPPER.convertValue(tree, MAPPER.constructType(type));
  }
}
