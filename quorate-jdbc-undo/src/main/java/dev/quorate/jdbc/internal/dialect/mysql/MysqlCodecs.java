package dev.quorate.jdbc.internal.dialect.mysql;

import static dev.quorate.jdbc.internal.dialect.mysql.MysqlTextCodec.UNRESTORABLE_SQL;

import dev.quorate.jdbc.internal.dialect.SqlTemplate;
import dev.quorate.jdbc.internal.dialect.ValueCodec;
import dev.quorate.jdbc.internal.dialect.support.BinaryCodec;
import dev.quorate.jdbc.internal.dialect.support.DecimalCodec;
import dev.quorate.jdbc.internal.dialect.support.IntegerCodec;
import dev.quorate.jdbc.internal.dialect.support.ParameterConverter;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the codec of a type. The server converts every value, because the drivers' conversions
 * depend on options and time zones.
 */
final class MysqlCodecs {
  /** In a row comparison, MySQL gives a bare prepared parameter the signed range. */
  private static final String UNSIGNED_PLACEHOLDER = "CAST(CAST(? AS DECIMAL(20)) AS UNSIGNED)";

  static final String UTF8_PARAMETER = "CONVERT(CAST(? AS BINARY) USING utf8mb4)";
  private static final SqlTemplate CAST_TO_UNSIGNED = new SqlTemplate("CAST({} AS UNSIGNED)");

  /** Dates, times, UUIDs and addresses, whose text is ASCII and canonical. */
  private static final ValueCodec CANONICAL_TEXT_CODEC =
      new MysqlTextCodec(
          new SqlTemplate("CAST(CAST({} AS CHAR CHARACTER SET ascii) AS BINARY)"),
          UTF8_PARAMETER,
          ParameterConverter.NONE,
          "a value whose text is not ASCII",
          null);

  private static final ValueCodec JSON_CODEC = new JsonCodec();

  private final SqlTemplate weight;
  private final ValueCodec weightCodec;
  private final long maxPacketBytes;

  MysqlCodecs(ServerSettings settings) {
    maxPacketBytes = settings.maxPacketBytes();
    // Padding is removed by its weight, which several characters have. MariaDB pads each level.
    weight =
        new SqlTemplate(settings.isMariadb() ? "WEIGHT_STRING({} LEVEL 1)" : "WEIGHT_STRING({})");
    weightCodec =
        BinaryCodec.createOpaque(
            new SqlTemplate(
                "TRIM(TRAILING %s FROM %s)"
                    .formatted(
                        weight.formatSql("CONCAT(LEFT({}, 0), ' ')"),
                        weight.formatSql("CONCAT({})"))));
  }

  /** Returns the weights of a text, of which {@link #getWeightCodec} removes the padding. */
  SqlTemplate getWeight() {
    return weight;
  }

  /** Returns a codec for lock keys alone, which accepts an expression of any type. */
  ValueCodec getWeightCodec() {
    return weightCodec;
  }

  /**
   * Returns null for an unknown type.
   *
   * @param isKeyColumn whether the column is part of a primary, unique or foreign key
   */
  @Nullable ValueCodec createCodec(MysqlType type, boolean isKeyColumn) {
    if (type.getIntegerBitCount() > 0) {
      return createIntegerCodec(type);
    }
    return switch (type.name()) {
      case "bit" ->
          IntegerCodec.createUnsigned(CAST_TO_UNSIGNED, UNSIGNED_PLACEHOLDER, type.precision());
      case "year" -> new IntegerCodec(CAST_TO_UNSIGNED, "?", 1901, 2155);
      case "decimal" ->
          new DecimalCodec(
              new SqlTemplate("CAST({} AS CHAR)"),
              "CAST(? AS DECIMAL(%s, %s))".formatted(type.precision(), type.scale()),
              new DecimalCodec.Limits(type.precision(), type.scale(), type.isUnsigned()));
      case "float", "double" -> new FloatingPointCodec();
      case "timestamp" -> new TimestampCodec(isKeyColumn);
      case "date", "datetime", "time", "uuid", "inet4", "inet6" -> CANONICAL_TEXT_CODEC;
      case "json" -> JSON_CODEC;
      case "binary" -> new BinaryCodec(SqlTemplate.IDENTITY, type.maxLength(), type.maxLength());
      case "varbinary", "tinyblob", "blob", "mediumblob", "longblob" ->
          new BinaryCodec(SqlTemplate.IDENTITY, 0, type.maxLength());
      case "geometry",
          "point",
          "linestring",
          "polygon",
          "multipoint",
          "multilinestring",
          "multipolygon",
          "geometrycollection",
          "geomcollection" ->
          BinaryCodec.createOpaque(SqlTemplate.IDENTITY);
      case "vector" -> BinaryCodec.createOpaque(new SqlTemplate("CAST({} AS BINARY)"));
      case "char", "varchar", "tinytext", "text", "mediumtext", "longtext", "enum", "set" ->
          createStringCodec(type, isKeyColumn);
      default -> null;
    };
  }

  private static ValueCodec createIntegerCodec(MysqlType type) {
    // The drivers treat TINYINT(1) as a boolean.
    SqlTemplate selection =
        type.name().equals("tinyint") ? new SqlTemplate("({} + 0)") : SqlTemplate.IDENTITY;
    return type.isUnsigned()
        ? IntegerCodec.createUnsigned(
            selection,
            type.getIntegerBitCount() == Long.SIZE ? UNSIGNED_PLACEHOLDER : "?",
            type.getIntegerBitCount())
        : IntegerCodec.createSigned(selection, type.getIntegerBitCount());
  }

  private ValueCodec createStringCodec(MysqlType type, boolean isKeyColumn) {
    boolean isComparedByBytes = type.collation() != null && type.collation().endsWith("_bin");
    // PAD_CHAR_TO_FULL_LENGTH would make a CHAR depend on the session.
    String text =
        "CONVERT(" + (type.name().equals("char") ? "RTRIM({})" : "{}") + " USING utf8mb4)";
    // The server parses each function of each image query, and this cast cannot lose anything.
    boolean isShortUtf8 =
        type.name().equals("varchar") && isUtf8(type) && 4 * type.maxLength() < maxPacketBytes;
    return new MysqlTextCodec(
        new SqlTemplate(
            isShortUtf8
                ? "CAST({} AS BINARY)"
                : "IF({} IS NULL, NULL, COALESCE(%s, %s))"
                    .formatted(formatRestorableBytes(type, text), UNRESTORABLE_SQL)),
        type.formatTextConversion(UTF8_PARAMETER),
        isKeyColumn && !isComparedByBytes ? ParameterConverter.NONE : createStringConverter(type),
        "a %s value that is invalid, exceeds max_allowed_packet or has no exact Unicode form"
            .formatted(type.name().toUpperCase(Locale.ROOT)),
        isComparedByBytes ? null : weightCodec);
  }

  /** Returns an expression for the bytes of {@code text} that is NULL if they lose information. */
  private static String formatRestorableBytes(MysqlType type, String text) {
    String bytes = "CAST(" + text + " AS BINARY)";
    if (type.name().equals("enum")) {
      return "IF({} + 0 = 0, NULL, " + bytes + ")"; // Index 0 is the error value.
    }
    if (type.name().equals("set") && type.definition().contains("''")) {
      // The text omits an empty member that is the first of its value.
      return "IF(FIND_IN_SET('', {}) > 0 AND FIND_IN_SET('', CONCAT({})) = 0, NULL, " + bytes + ")";
    }
    if (isUtf8(type) || type.name().equals("set")) {
      return bytes;
    }
    return "IF(CAST(CONVERT(%s USING `%s`) AS BINARY) = CAST(%s AS BINARY), %s, NULL)"
        .formatted(
            text, type.characterSet(), type.name().equals("char") ? "RTRIM({})" : "{}", bytes);
  }

  /** Accepts ASCII, which every connection and column encodes alike, in one byte or character. */
  private static ParameterConverter createStringConverter(MysqlType type) {
    if (!isUtf8(type) || type.name().equals("enum") || type.name().equals("set")) {
      return ParameterConverter.NONE;
    }
    return ParameterConverter.acceptStrings(
        text ->
            text.length() <= type.maxLength()
                && !text.endsWith(" ")
                && text.chars().allMatch(character -> character < 0x80));
  }

  private static boolean isUtf8(MysqlType type) {
    return type.characterSet() != null && type.characterSet().startsWith("utf8");
  }
}
