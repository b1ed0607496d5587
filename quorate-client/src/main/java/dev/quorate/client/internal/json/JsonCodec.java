package dev.quorate.client.internal.json;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JavaType;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.module.SimpleModule;
import com.fasterxml.jackson.databind.ser.std.ToStringSerializer;
import java.io.IOException;
import java.lang.reflect.Type;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.OffsetDateTime;
import java.time.ZonedDateTime;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.regex.Pattern;

/** Converts the values of one declared type. The JSON never names a class. It is thread-safe. */
public final class JsonCodec {
  private static final Pattern UNPAIRED_SURROGATE = Pattern.compile("\\p{Cs}");
  private static final int MAX_JSON_LENGTH = 65_536;

  /** Unknown fields are ignored, so that two versions of a service can share their records. */
  private static final ObjectMapper MAPPER =
      JsonMapper.builder()
          .disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
          .addModule(createModule())
          .build();

  private final JavaType type;

  public JsonCodec(Type type) {
    this.type = MAPPER.constructType(type);
  }

  /** Returns a codec for each type argument that {@code subclass} gives {@code genericType}. */
  public static List<JsonCodec> forTypeArguments(Class<?> subclass, Class<?> genericType) {
    return Arrays.stream(MAPPER.constructType(subclass).findTypeParameters(genericType))
        .map(JsonCodec::new)
        .toList();
  }

  /** Returns whether the declared type is {@code Object}. */
  public boolean isUntyped() {
    return type.isJavaLangObject();
  }

  public Object decodeValue(String json) throws IOException {
    return MAPPER.readValue(json, type);
  }

  /**
   * Also decodes the value: one that cannot be read after the commit must fail before it.
   *
   * @param subject names {@code value} at the beginning of an error message
   * @throws IllegalArgumentException unless the JSON decodes to an equal value
   */
  public String encodeValue(String subject, Object value) {
    Objects.requireNonNull(value, subject + " is null");
    try {
      String json = escapeUnpairedSurrogates(MAPPER.writerFor(type).writeValueAsString(value));
      if (json.length() > MAX_JSON_LENGTH) {
        throw new IllegalArgumentException(
            subject
                + " has "
                + json.length()
                + " JSON characters; the limit is "
                + MAX_JSON_LENGTH);
      }
      String difference =
          new DecodedValues(MAPPER).findDifference(value, MAPPER.readValue(json, type), type);
      if (difference != null) {
        throw new IllegalArgumentException(
            subject
                + " cannot be read back from JSON: "
                + difference
                + "; use a record with exact types");
      }
      return json;
    } catch (JsonProcessingException e) {
      throw new IllegalArgumentException(
          subject + " cannot be stored as JSON: " + e.getOriginalMessage(), e);
    }
  }

  /** A store may encode JSON as UTF-8, which has no unpaired surrogates. */
  private static String escapeUnpairedSurrogates(String json) {
    return UNPAIRED_SURROGATE
        .matcher(json)
        .replaceAll(match -> "\\\\u" + HexFormat.of().toHexDigits(match.group().charAt(0)));
  }

  private static SimpleModule createModule() {
    // A set keeps its iteration order.
    SimpleModule module = new SimpleModule().addAbstractTypeMapping(Set.class, LinkedHashSet.class);
    addTextType(module, Instant.class, Instant::parse);
    addTextType(module, Duration.class, Duration::parse);
    addTextType(module, LocalDate.class, LocalDate::parse);
    addTextType(module, LocalTime.class, LocalTime::parse);
    addTextType(module, LocalDateTime.class, LocalDateTime::parse);
    addTextType(module, OffsetDateTime.class, OffsetDateTime::parse);
    addTextType(module, ZonedDateTime.class, ZonedDateTime::parse);
    return module;
  }

  private static <T> void addTextType(
      SimpleModule module, Class<T> type, Function<String, T> parser) {
    module.addSerializer(type, ToStringSerializer.instance);
    module.addDeserializer(
        type,
        new JsonDeserializer<T>() {
          @Override
          public T deserialize(JsonParser input, DeserializationContext context)
              throws IOException {
            return parser.apply(input.getText());
          }
        });
  }
}
