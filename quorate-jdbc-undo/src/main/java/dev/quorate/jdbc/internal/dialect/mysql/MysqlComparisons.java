package dev.quorate.jdbc.internal.dialect.mysql;

import dev.quorate.jdbc.internal.dialect.Comparison;
import dev.quorate.jdbc.internal.dialect.ValueCodec;
import dev.quorate.jdbc.internal.dialect.support.ParameterConverter;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.LocalDate;
import java.time.format.DateTimeParseException;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Chooses the {@link Comparison} of a type. Thread-safe. */
final class MysqlComparisons {
  /** An ENUM may take such text for the index of a member. */
  private static final Pattern NUMBER = Pattern.compile("\\s*[-+]?[0-9]");

  private final MysqlCodecs codecs;
  private final Map<String, CollationWeights> weightsByCollation = new ConcurrentHashMap<>();

  MysqlComparisons(MysqlCodecs codecs) {
    this.codecs = codecs;
  }

  @Nullable Comparison findComparison(Connection connection, MysqlType type, ValueCodec codec)
      throws SQLException {
    if (type.isExactNumeric()) {
      return Comparison.compareIntegers(codec);
    }
    return switch (type.name()) {
      case "binary", "varbinary" ->
          new Comparison(
              "bytes", codec::convertParameter, null, value -> mayConvertValue(type, value));
      case "uuid" -> new Comparison("uuid", ParameterConverter.acceptUuids()::convertParameter);
      case "date" ->
          new Comparison(
              "date", Comparison.compareDates().converter(), null, MysqlComparisons::isInvalidDate);
      case "char", "varchar", "tinytext", "text", "mediumtext", "longtext", "enum" ->
          compareText(connection, type, codec.getLockCodec());
      default -> null;
    };
  }

  private Comparison compareText(
      Connection connection, MysqlType type, @Nullable ValueCodec lockCodec) throws SQLException {
    String collation = String.valueOf(type.collation());
    boolean isEnum = type.name().equals("enum");
    ParameterConverter storedText =
        ParameterConverter.acceptStrings(text -> !isEnum || !NUMBER.matcher(text).lookingAt());
    if (lockCodec == null) {
      return new Comparison(
          collation, storedText::convertParameter, null, value -> mayConvertValue(type, value));
    }
    String keyQuery =
        "SELECT %s FROM (SELECT %s AS content) AS sought"
            .formatted(lockCodec.formatSelection("content"), type.formatTextConversion("?"));
    CollationWeights cached = weightsByCollation.get(collation);
    CollationWeights weights =
        cached != null
            ? cached
            : CollationWeights.readWeights(connection, type, codecs.getWeight(), keyQuery);
    weightsByCollation.put(collation, weights);
    return new Comparison(
        collation,
        value -> {
          String text = storedText.convertParameter(value);
          return text == null ? null : weights.computeKey(text);
        },
        isEnum ? null : keyQuery,
        value -> mayConvertValue(type, value));
  }

  /** IGNORE and a non-strict sql_mode store the zero date instead. */
  private static boolean isInvalidDate(Object value) {
    try {
      return LocalDate.parse(value.toString()).getYear() == 0;
    } catch (DateTimeParseException invalid) {
      return true;
    }
  }

  /**
   * IGNORE and a non-strict sql_mode truncate a long value, and replace a character that the column
   * cannot encode. No branch can write a row with the error value of an ENUM.
   */
  private static boolean mayConvertValue(MysqlType type, Object value) {
    if (value instanceof String text) {

      String characterSet = String.valueOf(type.characterSet());
      int maxCodePoint = characterSet.startsWith("utf8") ? Character.MAX_VALUE : Byte.MAX_VALUE;
      if (!characterSet.equals("utf8mb4")
          && text.codePoints().anyMatch(codePoint -> codePoint > maxCodePoint)) {
        return true;
      }
      // The length of a TEXT or binary type is in bytes, and a character takes at most four.
      long unitsPerCharacter =
          type.name().endsWith("text") || type.name().endsWith("binary") ? 4 : 1;
      return unitsPerCharacter * text.codePointCount(0, text.length()) > type.maxLength();
    }
    return value instanceof byte[] bytes && bytes.length > type.maxLength();
  }
}
