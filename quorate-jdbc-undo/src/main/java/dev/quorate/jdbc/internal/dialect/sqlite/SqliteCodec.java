package dev.quorate.jdbc.internal.dialect.sqlite;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.quorate.jdbc.internal.dialect.SqlTemplate;
import dev.quorate.jdbc.internal.dialect.ValueCodec;
import dev.quorate.jdbc.internal.session.Parameters;
import dev.quorate.jdbc.internal.sql.SqlErrors;
import dev.quorate.protocol.LockKey;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A SQLite column holds values of any storage class, and each class is one image type.
 *
 * @param affinity the conversion that the column applies to a value that it stores
 * @param isCaseFolded whether the column or a unique index on it uses the NOCASE collation
 * @param isRightTrimmed likewise for RTRIM
 */
record SqliteCodec(Affinity affinity, boolean isCaseFolded, boolean isRightTrimmed)
    implements ValueCodec {
  private static final char REPLACEMENT_CHARACTER = '\uFFFD';

  enum Affinity {
    /** INTEGER or NUMERIC, which store values alike. */
    NUMERIC,
    REAL,
    TEXT,
    BLOB
  }

  /**
   * Returns the conversion of a proposed value for a lookup in the column's unique indexes.
   *
   * @param needsAffinity whether an indexed expression may be evaluated on the value
   */
  SqlTemplate createConversion(boolean needsAffinity) {
    String value = "{}";
    if (needsAffinity && affinity != Affinity.BLOB) {
      value =
          "(SELECT CASE WHEN %s THEN CAST(value AS %s) ELSE value END FROM (SELECT {} AS value))"
              .formatted(
                  affinity == Affinity.TEXT
                      ? "typeof(value) <> 'blob'"
                      : "CAST(value AS NUMERIC) = value",
                  affinity);
    }
    return new SqlTemplate(
        value + (isCaseFolded ? " COLLATE NOCASE" : isRightTrimmed ? " COLLATE RTRIM" : ""));
  }

  /** A foreign key compares with the affinity and the collation of its parent column. */
  @Override
  public String formatReference(String childSql, ValueCodec childCodec) {
    SqliteCodec child = (SqliteCodec) childCodec;
    String converted = childSql;
    if (affinity != child.affinity && affinity != Affinity.BLOB) {
      String cast = "CAST(" + childSql + (affinity == Affinity.TEXT ? " AS TEXT)" : " AS NUMERIC)");
      String condition =
          affinity == Affinity.TEXT
              ? "typeof(" + childSql + ") <> 'blob'"
              : cast + " = " + childSql;
      converted = "CASE WHEN " + condition + " THEN " + cast + " ELSE " + childSql + " END";
    }
    boolean hasSameCollation =
        isCaseFolded == child.isCaseFolded && isRightTrimmed == child.isRightTrimmed;
    if (hasSameCollation && converted.equals(childSql)) {
      return childSql;
    }
    return converted
        + " COLLATE "
        + (isCaseFolded ? "NOCASE" : isRightTrimmed ? "RTRIM" : "BINARY");
  }

  @Override
  public String formatExactComparison(String columnSql) {
    return "quote(" + columnSql + ") = quote(?)";
  }

  @Override
  public @Nullable Object readValue(ResultSet row, int columnIndex) throws SQLException {
    Object value = Parameters.normalizeValue(row.getObject(columnIndex));
    if (value instanceof String text
        && text.indexOf(REPLACEMENT_CHARACTER) >= 0
        && !Arrays.equals(text.getBytes(UTF_8), row.getBytes(columnIndex))) {
      throw SqlErrors.createRefusal("a row with text that is not valid UTF-8");
    }
    return affinity == Affinity.REAL && value instanceof Long number
        ? Double.valueOf(number.doubleValue())
        : value;
  }

  @Override
  public void bindValue(PreparedStatement statement, int parameterIndex, @Nullable Object value)
      throws SQLException {
    statement.setObject(parameterIndex, value);
  }

  @Override
  public @Nullable Object convertParameter(Object parameter) {
    boolean isStoredUnchanged =
        parameter instanceof byte[]
            || (parameter instanceof Long
                && (affinity == Affinity.NUMERIC || affinity == Affinity.BLOB))
            || (parameter instanceof String text
                && !(isCaseFolded && text.indexOf(0) >= 0) // It can match another text.
                && (affinity == Affinity.TEXT || affinity == Affinity.BLOB)
                && text.codePoints()
                    .noneMatch(point -> Character.getType(point) == Character.SURROGATE));
    return isStoredUnchanged ? parameter : null;
  }

  /** A foreign key applies the parent's affinity to the child's value, so this does too. */
  @Override
  public void addToLockKey(LockKey.Builder key, Object value) {
    if (value instanceof byte[] bytes) {
      key.addBytes(bytes);
    } else if (value instanceof Long number && affinity != Affinity.TEXT) {
      key.addInteger(number);
    } else if (value instanceof Double number && affinity != Affinity.TEXT) {
      addReal(key, number);
    } else if (affinity == Affinity.TEXT || affinity == Affinity.BLOB) {
      addText(key, value.toString());
    } else {
      addNumericText(key, value.toString());
    }
  }

  @Override
  public @Nullable ValueCodec getEqualityCodec() {
    return isCaseFolded ? new NocaseCodec(this) : null;
  }

  private void addNumericText(LockKey.Builder key, String text) {
    try {
      if (text.strip().matches("[+-]?\\d+")) {
        key.addInteger(Long.parseLong(text.strip()));
      } else {
        addReal(key, Double.parseDouble(text));
      }
    } catch (NumberFormatException notNumeric) {
      addText(key, text);
    }
  }

  private void addText(LockKey.Builder key, String text) {
    String trimmed = isRightTrimmed ? text.stripTrailing() : text;
    key.addText(isCaseFolded ? SqliteDialect.foldCase(trimmed) : trimmed);
  }

  /** A real equals the integer of the same value. */
  private static void addReal(LockKey.Builder key, double number) {
    key.addInteger(number == Math.rint(number) ? (long) number : Double.doubleToLongBits(number));
  }
}
