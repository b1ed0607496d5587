package dev.quorate.jdbc.internal.proxy;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.quorate.jdbc.internal.session.BufferedRows.Cell;
import java.io.ByteArrayInputStream;
import java.io.StringReader;
import java.lang.reflect.Array;
import java.math.BigDecimal;
import java.sql.Blob;
import java.sql.Date;
import java.sql.SQLDataException;
import java.sql.SQLException;
import java.sql.Time;
import java.sql.Timestamp;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.util.Locale;
import java.util.Set;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** The conversions of a result set's getters, from the driver's object and text of a value. */
final class CellConverter {
  private static final Set<String> TRUE_TEXTS = Set.of("t", "true", "y", "yes", "1");

  private CellConverter() {}

  static @Nullable Object convertCell(Cell cell, Class<?> type) throws SQLException {
    Object value = cell.value();
    if (value == null) {
      return type.isPrimitive() ? Array.get(Array.newInstance(type, 1), 0) : null;
    } else if (type.isInstance(value)) {
      return value;
    }
    try {
      return convertValue(value, String.valueOf(cell.text()), type);
    } catch (ArithmeticException | IllegalArgumentException | DateTimeException failure) {
      throw new SQLDataException(
          "A value of " + value.getClass().getName() + " is not a valid " + type.getName(),
          "22018",
          failure);
    }
  }

  private static Object convertValue(Object value, String text, Class<?> type) throws SQLException {
    return switch (type.getSimpleName().toLowerCase(Locale.ROOT)) {
      case "string" -> text;
      case "long" -> toDecimal(value, text).toBigInteger().longValueExact();
      case "int", "integer" -> toDecimal(value, text).toBigInteger().intValueExact();
      case "short" -> toDecimal(value, text).toBigInteger().shortValueExact();
      case "byte" -> toDecimal(value, text).toBigInteger().byteValueExact();
      case "double" ->
          value instanceof Number number ? number.doubleValue() : Double.parseDouble(text);
      case "float" -> value instanceof Number number ? number.floatValue() : Float.parseFloat(text);
      case "bigdecimal" -> toDecimal(value, text);
      case "biginteger" -> toDecimal(value, text).toBigInteger();
      case "boolean" ->
          (value instanceof Number || value instanceof Boolean)
              ? toDecimal(value, text).signum() != 0
              : TRUE_TEXTS.contains(text.toLowerCase(Locale.ROOT));
      case "byte[]" -> toBytes(value, text);
      case "inputstream" -> new ByteArrayInputStream(toBytes(value, text));
      case "reader" -> new StringReader(text);
      case "uuid" -> UUID.fromString(text);
      case "timestamp" -> toTimestamp(value, text);
      case "instant" -> toTimestamp(value, text).toInstant();
      case "offsetdatetime" -> toTimestamp(value, text).toInstant().atOffset(ZoneOffset.UTC);
      case "localdatetime" -> toLocalDateTime(value, text);
      case "localdate" -> toLocalDateTime(value, text).toLocalDate();
      case "date" -> Date.valueOf(toLocalDateTime(value, text).toLocalDate());
      case "localtime" -> LocalTime.parse(text);
      case "time" -> Time.valueOf(LocalTime.parse(text));
      default -> throw new IllegalArgumentException("There is no such conversion");
    };
  }

  private static BigDecimal toDecimal(Object value, String text) {
    if (value instanceof Boolean flag) {
      return flag ? BigDecimal.ONE : BigDecimal.ZERO;
    }
    return new BigDecimal(value instanceof Number ? value.toString() : text);
  }

  private static byte[] toBytes(Object value, String text) throws SQLException {
    if (value instanceof Blob blob) {
      return blob.getBytes(1, Math.toIntExact(blob.length()));
    }
    return value instanceof byte[] bytes ? bytes : text.getBytes(UTF_8);
  }

  private static Timestamp toTimestamp(Object value, String text) {
    if (value instanceof Timestamp timestamp) {
      return timestamp;
    } else if (value instanceof OffsetDateTime time) {
      return Timestamp.from(time.toInstant());
    }
    // The SQLite driver stores a timestamp as milliseconds since the epoch.
    return value instanceof Number epochMs
        ? Timestamp.from(Instant.ofEpochMilli(epochMs.longValue()))
        : Timestamp.valueOf(toLocalDateTime(value, text));
  }

  /** Prefers the text, which no daylight-saving gap of the JVM's time zone has shifted. */
  private static LocalDateTime toLocalDateTime(Object value, String text) {
    if (text.matches("\\d{4}-\\d\\d-\\d\\d")) {
      return LocalDate.parse(text).atStartOfDay();
    }
    return value instanceof Number || text.matches(".*[+-]\\d\\d(:\\d\\d)?")
        ? toTimestamp(
                value instanceof String ? OffsetDateTime.parse(text.replace(' ', 'T')) : value, "")
            .toLocalDateTime()
        : LocalDateTime.parse(text.replace(' ', 'T'));
  }
}
