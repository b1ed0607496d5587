package dev.quorate.server.admin;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.MapperFeature;
import com.fasterxml.jackson.databind.ObjectReader;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.TextNode;
import dev.quorate.protocol.TransactionIds;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Pattern;

/** The JSON form of admin requests and responses. Field names are in snake_case. */
public final class AdminCodec {
  private static final String RESULT = "result";
  private static final String REFUSAL = "refusal";
  private static final String TEMPORARY_FAILURE = "temporary_failure";
  private static final JsonMapper MAPPER =
      JsonMapper.builder()
          .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .disable(MapperFeature.AUTO_DETECT_IS_GETTERS)
          // A newer node may add fields.
          .disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
          .build();

  private static final ObjectReader REQUEST_READER =
      MAPPER
          .readerFor(AdminRequest.class)
          .with(
              DeserializationFeature.FAIL_ON_NULL_CREATOR_PROPERTIES,
              DeserializationFeature.FAIL_ON_MISSING_CREATOR_PROPERTIES);
  private static final Pattern LONG_ID_FIELD =
      Pattern.compile("(.*transaction|branch|resource)_ids?");

  private AdminCodec() {}

  /**
   * Formats a record, or a collection of them, on one line. 64-bit ids become hexadecimal strings,
   * as they are everywhere else, because many JSON tools round numbers of that size.
   */
  public static String formatJson(Object value) {
    JsonNode tree = MAPPER.valueToTree(value);
    return formatIds("", tree).toString();
  }

  /** Decodes a request, and refuses one with an unknown type or an invalid or missing field. */
  public static AdminRequest decodeRequest(byte[] frame) throws AdminException {
    try {
      AdminRequest request = REQUEST_READER.readValue(frame);
      if (request == null) {
        throw new IOException("it is null");
      }
      return request;
    } catch (IOException e) {
      Throwable cause = Objects.requireNonNullElse(e.getCause(), e);
      throw new AdminException("The request is invalid: " + cause.getMessage(), e);
    }
  }

  public static byte[] encodeResult(Object result) {
    return encode(Map.of(RESULT, result));
  }

  /** Encodes a failure. Only an {@link AdminException} tells the operator not to retry. */
  public static byte[] encodeFailure(Throwable failure) {
    String field = failure instanceof AdminException ? REFUSAL : TEMPORARY_FAILURE;
    return encode(
        Map.of(field, Objects.requireNonNullElse(failure.getMessage(), failure.toString())));
  }

  static byte[] encode(Object value) {
    try {
      return MAPPER.writeValueAsBytes(value);
    } catch (JsonProcessingException e) {
      throw new UncheckedIOException(e);
    }
  }

  static <R> R decodeResponse(byte[] frame, Class<R> resultType) throws IOException {
    JsonNode response = MAPPER.readTree(frame);
    if (response.has(REFUSAL)) {
      throw new AdminException(response.get(REFUSAL).asText());
    }
    if (!response.hasNonNull(RESULT)) {
      throw new IOException(response.path(TEMPORARY_FAILURE).asText("The response has no result"));
    }
    return MAPPER.treeToValue(response.get(RESULT), resultType);
  }

  private static JsonNode formatIds(String fieldName, JsonNode value) {
    if (value instanceof ObjectNode object) {
      object
          .properties()
          .forEach(field -> field.setValue(formatIds(field.getKey(), field.getValue())));
    } else if (value instanceof ArrayNode array) {
      for (int index = 0; index < array.size(); index++) {
        array.set(index, formatIds(fieldName, array.get(index)));
      }
    } else if (value.isIntegralNumber() && LONG_ID_FIELD.matcher(fieldName).matches()) {
      return TextNode.valueOf(TransactionIds.format(value.longValue()));
    }
    return value;
  }
}
