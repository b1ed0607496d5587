package dev.quorate.jdbc.internal.dialect;

import dev.quorate.protocol.LockKey;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Moves the values of one column between the database and row images without loss.
 *
 * <p>An <em>image value</em> is null, a {@link Long}, {@link Double}, {@link java.math.BigDecimal},
 * {@link String} or {@code byte[]}. Undo records store exactly these types. A stored value must
 * always yield an equal image value, whatever the driver, time zone or session settings, because
 * another process compares and restores it.
 */
public interface ValueCodec {
  /** Returns the expression to select for {@code columnSql}, such as a cast to text. */
  default String formatSelection(String columnSql) {
    return columnSql;
  }

  /**
   * Returns an expression that equals a value of this column whenever the foreign-key column {@code
   * childSql}, whose codec is {@code childCodec}, references that value.
   */
  default String formatReference(String childSql, ValueCodec childCodec) {
    return childSql;
  }

  /**
   * Returns whether a foreign-key column with {@code childCodec} gives other lock keys than this
   * column, unless its value is converted to this column's type.
   */
  default boolean needsConvertedReference(ValueCodec childCodec) {
    return false;
  }

  /** Returns the expression, with one parameter, that turns an image value into a column value. */
  default String getPlaceholder() {
    return "?";
  }

  /** Returns a condition that the column has exactly the image value of its one parameter. */
  default String formatExactComparison(String columnSql) {
    return formatSelection(columnSql) + " = ?";
  }

  /** Like {@link #getPlaceholder}, for a write that must restore exactly {@code value}. */
  default String formatPlaceholder(@Nullable Object value) {
    return getPlaceholder();
  }

  /** Returns whether a column whose image value is {@code current} is as an undo record has it. */
  default boolean matchesRecordedValue(@Nullable Object current, @Nullable Object recorded) {
    return Objects.deepEquals(current, recorded);
  }

  /**
   * Reads the result of {@link #formatSelection} as an image value.
   *
   * @throws java.sql.SQLFeatureNotSupportedException if the value cannot be restored exactly
   */
  @Nullable Object readValue(ResultSet row, int columnIndex) throws SQLException;

  /** Binds an image value to the parameter of {@link #getPlaceholder}. */
  void bindValue(PreparedStatement statement, int parameterIndex, @Nullable Object value)
      throws SQLException;

  /**
   * Returns the image value that the column would hold after storing {@code parameter}, or null if
   * that is not certain, as with rounding, padding or a conversion. With a result, {@code column =
   * parameter} must also match exactly the rows that equal it. The wrapper uses the result to lock
   * before it reads and to skip the after-image query; null only costs round trips.
   *
   * @param parameter a literal or an application's parameter. Every integer type arrives as a
   *     {@link Long}; other types, such as {@code UUID}, arrive unchanged.
   */
  @Nullable Object convertParameter(Object parameter);

  /**
   * Appends one component for an image value. Values that the database considers equal must give
   * equal components; unequal values that share one only cause needless waits. A foreign key's
   * child value is passed to the codec of the parent column, so accept every compatible type.
   */
  void addToLockKey(LockKey.Builder key, Object value);

  /**
   * Returns a codec that selects the value's comparison key, if only the database can compute it,
   * as for a collation. Lock keys then use that codec's values instead of the column's own.
   */
  default @Nullable ValueCodec getLockCodec() {
    return null;
  }

  /**
   * Returns a codec whose lock keys are equal for equal values, if those of this one can differ. A
   * write then takes both keys, because instances of release 0.4 know only this codec's.
   */
  default @Nullable ValueCodec getEqualityCodec() {
    return null;
  }

  /** Returns a condition for the differences that {@link #formatExactComparison} misses, if any. */
  default @Nullable String formatRemainingDifference(String columnSql, Object value) {
    return null;
  }
}
