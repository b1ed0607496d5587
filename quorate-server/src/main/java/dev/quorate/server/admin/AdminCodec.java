package dev.quorate.server.admin;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.MapperFeature;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.json.JsonMapper;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Map;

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

  private AdminCodec() {}

  /** Formats a status record, or a collection of them, on one line. */
  public static String formatJson(Object value) {
    return MAPPER.valueToTree(value).toString();
  }

  public static AdminRequest decodeRequest(byte[] frame) throws IOException {
    AdminRequest request = MAPPER.readValue(frame, AdminRequest.class);
    if (request == null) {
      throw new IOException("The request is null");
    }
    return request;
  }

  public static byte[] encodeResult(Object result) {
    return encode(Map.of(RESULT, result));
  }

  /** Encodes a failure. Only an {@link AdminException} tells the operator not to retry. */
  public static byte[] encodeFailure(Throwable failure) {
    String field = failure instanceof AdminException ? REFUSAL : TEMPORARY_FAILURE;
    return encode(Map.of(field, String.valueOf(failure.getMessage())));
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
}
