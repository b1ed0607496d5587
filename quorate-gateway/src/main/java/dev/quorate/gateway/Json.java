package dev.quorate.gateway;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.cfg.JsonNodeFeature;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;

/**
 * Reads and writes bodies. Numbers keep their exact values. Bad input is an {@link
 * IllegalArgumentException}.
 */
final class Json {
  private static final JsonMapper MAPPER =
      JsonMapper.builder()
          .enable(
              DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS,
              DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
          .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
          .disable(JsonNodeFeature.STRIP_TRAILING_BIGDECIMAL_ZEROES)
          .build();

  private Json() {}

  static ObjectNode createObject() {
    return MAPPER.createObjectNode();
  }

  /** Returns a missing node for an empty {@code body}. */
  static JsonNode parseValue(byte[] body) {
    try {
      return MAPPER.readTree(body);
    } catch (IOException failure) {
      throw new IllegalArgumentException(
          "The body is not JSON: "
              + (failure instanceof JsonProcessingException malformed
                  ? malformed.getOriginalMessage()
                  : failure.getMessage()),
          failure);
    }
  }

  /** Returns UTF-8, in which an unpaired surrogate is an escape sequence. */
  static byte[] formatValue(JsonNode value) {
    try {
      return MAPPER.writeValueAsBytes(value);
    } catch (JsonProcessingException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  /** Fails unless {@code value} is an object that has only {@code knownFields}. */
  static void checkFields(JsonNode value, String... knownFields) {
    List<String> known = List.of(knownFields);
    if (!value.isObject()) {
      throw new IllegalArgumentException("Expected a JSON object with the fields " + known);
    }
    value
        .fieldNames()
        .forEachRemaining(
            field -> {
              if (!known.contains(field)) {
                throw new IllegalArgumentException(
                    "Unknown field " + field + "; expected one of " + known);
              }
            });
  }

  static String getText(JsonNode object, String field) {
    if (!object.path(field).isTextual()) {
      throw new IllegalArgumentException("The field " + field + " must be a string");
    }
    return object.get(field).textValue();
  }
}
