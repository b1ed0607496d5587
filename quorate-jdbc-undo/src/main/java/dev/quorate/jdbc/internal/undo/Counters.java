package dev.quorate.jdbc.internal.undo;

import dev.quorate.jdbc.internal.catalog.Table;
import dev.quorate.jdbc.internal.catalog.Tuple;
import dev.quorate.jdbc.internal.dialect.Column;
import dev.quorate.jdbc.internal.dialect.Column.Trait;
import dev.quorate.jdbc.internal.dialect.ValueCodec;
import dev.quorate.jdbc.internal.dialect.support.DecimalCodec;
import dev.quorate.jdbc.internal.dialect.support.IntegerCodec;
import dev.quorate.jdbc.internal.session.Binding;
import dev.quorate.jdbc.internal.session.Parameters;
import dev.quorate.jdbc.internal.session.Session;
import dev.quorate.jdbc.internal.session.SqlBuilder;
import dev.quorate.jdbc.internal.undo.Change.Layout;
import java.math.BigDecimal;
import java.sql.SQLException;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Exact arithmetic on reservable columns. */
public final class Counters {
  private static final BigDecimal MIN_LONG = BigDecimal.valueOf(Long.MIN_VALUE);
  private static final BigDecimal MAX_LONG = BigDecimal.valueOf(Long.MAX_VALUE);

  private Counters() {}

  /** Returns the key of {@code table} followed by the counter column. */
  public static Layout createLayout(Table table, int columnIndex) {
    return new Layout(
        table.getName(),
        table.createKeyedColumnList(IntStream.of(columnIndex)).getNames(),
        table.getKey().size());
  }

  /** Returns a {@code Long} or {@code BigDecimal} value as a decimal, and otherwise null. */
  public static @Nullable BigDecimal toDecimal(@Nullable Object value) {
    if (value instanceof Long number) {
      return BigDecimal.valueOf(number);
    }
    return value instanceof BigDecimal number ? number : null;
  }

  /** Returns {@code number} as a {@code Long} if it has no decimal places and fits. */
  public static Object narrowDecimal(BigDecimal number) {
    return number.scale() == 0 && number.compareTo(MIN_LONG) >= 0 && number.compareTo(MAX_LONG) <= 0
        ? Long.valueOf(number.longValue())
        : number;
  }

  /** Returns the image value after an addition, or {@code UNKNOWN_VALUE} if that is uncertain. */
  public static @Nullable Object computeSum(
      Table table, int columnIndex, @Nullable Object value, @Nullable BigDecimal amount) {
    BigDecimal number = toDecimal(value);
    return number == null
            || amount == null
            || !table.getColumn(columnIndex).hasTrait(Trait.EXACT_NUMERIC)
        ? Parameters.UNKNOWN_VALUE
        : table.convertValue(columnIndex, narrowDecimal(number.add(amount)));
  }

  /**
   * Returns the highest or lowest value of a column that a statement may clamp to it instead of
   * failing, as on MariaDB and MySQL, and otherwise null.
   */
  public static @Nullable BigDecimal findClampLimit(Table table, int columnIndex, boolean isMax) {
    Column column = table.getColumn(columnIndex);
    return table.getMetadata().version() != null
            && (column.codec() instanceof IntegerCodec || column.codec() instanceof DecimalCodec)
        ? findTypeLimit(column, isMax)
        : null;
  }

  /** Returns the highest or lowest exact value of a numeric column, if it has one. */
  public static @Nullable BigDecimal findTypeLimit(Column column, boolean isMax) {
    ValueCodec codec = column.codec();
    if (codec instanceof IntegerCodec integer) {
      return BigDecimal.valueOf(isMax ? integer.maxValue() : integer.minValue());
    }
    if (!(codec instanceof DecimalCodec decimal)) {
      return BigDecimal.valueOf(isMax ? Long.MAX_VALUE : Long.MIN_VALUE);
    }
    DecimalCodec.Limits limits = decimal.limits();
    if (limits == null) {
      return null;
    }
    BigDecimal max =
        BigDecimal.TEN
            .pow(limits.precision())
            .subtract(BigDecimal.ONE)
            .movePointLeft(limits.scale());
    return isMax ? max : limits.isUnsigned() ? BigDecimal.ZERO : max.negate();
  }

  /** Binds an integer as an integer, because SQLite would convert a decimal to a float. */
  public static Binding bindAmount(BigDecimal amount) {
    return narrowDecimal(amount) instanceof Long number
        ? (statement, index) -> statement.setLong(index, number)
        : (statement, index) -> statement.setBigDecimal(index, amount);
  }

  /**
   * Adds a non-zero {@code amount} to one row's counter, and returns whether the row exists.
   *
   * @param versionIndex the column to increment as well, or -1
   */
  public static boolean addAmount(
      Session session, Table table, int columnIndex, Tuple key, BigDecimal amount, int versionIndex)
      throws SQLException {
    String column = table.getImageFormat().getColumnSql(columnIndex);
    SqlBuilder update =
        new SqlBuilder("UPDATE " + table.getSqlName() + " SET " + column + " = " + column + " + ?")
            .addBinding(bindAmount(amount))
            .appendText(
                versionIndex < 0 ? "" : ", " + Versions.formatIncrement(table, versionIndex))
            .appendText(" WHERE ")
            .appendText(table.getKeyPredicate());
    return session.executeUpdate(table.getKey().bindValues(update, key)) > 0;
  }
}
