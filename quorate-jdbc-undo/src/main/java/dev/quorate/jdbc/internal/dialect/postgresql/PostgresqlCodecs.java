package dev.quorate.jdbc.internal.dialect.postgresql;

import dev.quorate.jdbc.internal.dialect.Comparison;
import dev.quorate.jdbc.internal.dialect.SqlTemplate;
import dev.quorate.jdbc.internal.dialect.ValueCodec;
import dev.quorate.jdbc.internal.dialect.support.BinaryCodec;
import dev.quorate.jdbc.internal.dialect.support.DecimalCodec;
import dev.quorate.jdbc.internal.dialect.support.IntegerCodec;
import dev.quorate.jdbc.internal.dialect.support.ParameterConverter;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the codec of a type. Most values travel as text, which every type can parse back. Text
 * that depends on session settings comes from {@code quorate_format_value}, which fixes them.
 */
final class PostgresqlCodecs {
  private static final SqlTemplate CAST_TO_TEXT = new SqlTemplate("CAST({} AS text)");

  /** Their text depends on no setting except DateStyle, which the driver requires to be ISO. */
  private static final Set<String> STABLE_TEXT_TYPES =
      Set.of("date", "time", "timetz", "timestamp", "json", "jsonb", "xml", "citext");

  /** Types in which equal values can differ in their text, such as 1 day and 24 hours. */
  private static final Set<String> NON_CANONICAL_TYPES =
      Set.of("float4", "float8", "numeric", "interval", "jsonb", "citext", "bpchar");

  /** The hash that the server uses for joins agrees with its equality, collations included. */
  private static final ValueCodec HASH_CODEC =
      IntegerCodec.createSigned(
          new SqlTemplate("CASE WHEN num_nulls({}) = 0 THEN hash_array_extended(ARRAY[{}], 0) END"),
          Long.SIZE);

  /** Such types of extensions, which have no hash function. All their values share one lock. */
  private static final Set<String> UNHASHABLE_TYPES = Set.of("cube", "seg");

  private static final ValueCodec CONSTANT_CODEC =
      IntegerCodec.createSigned(
          new SqlTemplate("CASE WHEN num_nulls({}) = 0 THEN CAST(0 AS bigint) END"), Long.SIZE);

  private final SqlTemplate formatValue;

  /** Creates codecs that call {@code formatFunction}, a quoted and qualified name. */
  PostgresqlCodecs(String formatFunction) {
    formatValue = new SqlTemplate(formatFunction + "({})");
  }

  static boolean isExactNumeric(ValueCodec codec) {
    return codec instanceof IntegerCodec || codec instanceof DecimalCodec;
  }

  ValueCodec createCodec(PostgresqlType type) {
    if (!type.hasDeterministicCollation()) {
      return createOtherCodec(type);
    }
    if (type.isEnum()) {
      return createTextCodec(type, CAST_TO_TEXT, ParameterConverter.acceptStrings(text -> true));
    }
    return switch (type.name()) {
      case "int2" -> IntegerCodec.createSigned(SqlTemplate.IDENTITY, Short.SIZE);
      case "int4" -> IntegerCodec.createSigned(SqlTemplate.IDENTITY, Integer.SIZE);
      case "int8" -> IntegerCodec.createSigned(SqlTemplate.IDENTITY, Long.SIZE);
      case "numeric" ->
          new DecimalCodec(CAST_TO_TEXT, "CAST(? AS numeric)", type.getDecimalLimits());
      case "bytea" -> new BinaryCodec(SqlTemplate.IDENTITY, 0, Integer.MAX_VALUE);
      case "text", "varchar" ->
          createTextCodec(
              type,
              SqlTemplate.IDENTITY,
              ParameterConverter.acceptStrings(text -> text.length() <= type.getMaxLength()));
      case "bpchar" -> createTextCodec(type, SqlTemplate.IDENTITY, ParameterConverter.NONE);
      case "uuid" -> createTextCodec(type, CAST_TO_TEXT, ParameterConverter.acceptUuids());
      case "bool" ->
          createTextCodec(
              type, CAST_TO_TEXT, value -> value instanceof Boolean ? value.toString() : null);
      case "timestamptz" ->
          new PostgresqlTextCodec(
              new SqlTemplate("CAST(({}) AT TIME ZONE 'UTC' AS text)"),
              "(CAST(? AS timestamp) AT TIME ZONE 'UTC')",
              ParameterConverter.NONE,
              null);
      default -> createOtherCodec(type);
    };
  }

  static @Nullable Comparison findComparison(PostgresqlType type, ValueCodec codec) {
    if (!type.hasDeterministicCollation()) {
      return null;
    } else if (isExactNumeric(codec)) {
      return Comparison.compareIntegers(codec);
    }
    return switch (type.isEnum() ? "enum" : type.name()) {
      case "text", "varchar", "bpchar" ->
          new Comparison("text", ParameterConverter.acceptStrings(text -> true)::convertParameter);
      case "enum", "uuid", "bytea", "bool" -> new Comparison(type.sql(), codec::convertParameter);
      case "date" -> Comparison.compareDates();
      case "citext" ->
          new Comparison(
              type.sql(),
              value -> null,
              "SELECT %s FROM %s AS content"
                  .formatted(HASH_CODEC.formatSelection("content"), formatPlaceholder(type)));
      default -> null;
    };
  }

  private ValueCodec createOtherCodec(PostgresqlType type) {
    // Instances of different releases exclude each other only while this condition is the same.
    boolean needsHash =
        !type.hasDeterministicCollation()
            || type.isContainer()
            || NON_CANONICAL_TYPES.contains(
                Objects.requireNonNullElse(type.declaredElementName(), type.name()));
    return new PostgresqlTextCodec(
        STABLE_TEXT_TYPES.contains(type.name()) ? CAST_TO_TEXT : formatValue,
        formatPlaceholder(type),
        ParameterConverter.NONE,
        needsHash ? createHashCodec("{}", type.nondeterministicCollation()) : null,
        findEqualityHashCodec(type, needsHash),
        type.nondeterministicCollation());
  }

  /** Returns null if equal values have the same text, or the same hash if {@code isHashed}. */
  private static @Nullable ValueCodec findEqualityHashCodec(PostgresqlType type, boolean isHashed) {
    String baseName = Objects.requireNonNullElse(type.elementName(), type.name());
    if (UNHASHABLE_TYPES.contains(baseName)) {
      return CONSTANT_CODEC;
    } else if (baseName.equals("name") && !type.hasDeterministicCollation()) {
      // The hash function of that type ignores the collation.
      return createHashCodec(
          type.elementName() == null ? "CAST({} AS text)" : "CAST({} AS text[])",
          type.nondeterministicCollation());
    }
    return !isHashed && (type.hasContainerElements() || NON_CANONICAL_TYPES.contains(baseName))
        ? HASH_CODEC
        : null;
  }

  /** A child's value is hashed under the collation of its parent, by which it is matched. */
  private static ValueCodec createHashCodec(String valueSql, @Nullable String collation) {
    return collation == null
        ? HASH_CODEC
        : IntegerCodec.createSigned(
            new SqlTemplate(HASH_CODEC.formatSelection("(" + valueSql + ") COLLATE " + collation)),
            Long.SIZE);
  }

  private static ValueCodec createTextCodec(
      PostgresqlType type, SqlTemplate selection, ParameterConverter converter) {
    return new PostgresqlTextCodec(selection, formatPlaceholder(type), converter, null);
  }

  private static String formatPlaceholder(PostgresqlType type) {
    return "CAST(? AS " + type.sql() + ")";
  }
}
