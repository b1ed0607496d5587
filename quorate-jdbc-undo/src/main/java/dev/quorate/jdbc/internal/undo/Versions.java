package dev.quorate.jdbc.internal.undo;

import dev.quorate.jdbc.internal.catalog.Table;
import dev.quorate.jdbc.internal.catalog.Tuple;
import dev.quorate.jdbc.internal.catalog.VersionColumn;
import dev.quorate.jdbc.internal.dialect.Column.Trait;
import dev.quorate.jdbc.internal.dialect.ValueCodec;
import dev.quorate.jdbc.internal.dialect.support.DecimalCodec;
import dev.quorate.jdbc.internal.dialect.support.IntegerCodec;
import dev.quorate.jdbc.internal.product.Identifier;
import dev.quorate.jdbc.internal.session.Session;
import dev.quorate.jdbc.internal.session.SqlBuilder;
import dev.quorate.jdbc.internal.undo.Change.Layout;
import dev.quorate.jdbc.internal.undo.Change.VersionChange;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Arithmetic on version columns. Like a Java integer, a version continues at its type's minimum
 * after the maximum. See journal/decisions/undo/version-columns.md.
 */
public final class Versions {
  private record Range(BigInteger min, BigInteger max) {
    BigInteger getSize() {
      return max.subtract(min).add(BigInteger.ONE);
    }
  }

  private Versions() {}

  /** Returns what a write to the row with {@code key} records, or null without a version. */
  public static @Nullable VersionChange createChange(Table table, Tuple key) {
    VersionColumn version = table.getPolicy().version();
    if (version == null) {
      return null;
    }
    List<String> columns = new ArrayList<>(version.keyColumns());
    columns.add(version.name());
    return new VersionChange(
        new Layout(version.table(), columns, columns.size() - 1), version.selectKey(key));
  }

  /** Returns the index of the table's version column, or -1 if it does not hold one itself. */
  public static int findOwnColumn(Table table) {
    VersionColumn version = table.getPolicy().version();
    return version == null || isSecondaryTable(table)
        ? -1
        : table.findColumn(new Identifier(version.name(), true));
  }

  public static boolean isSecondaryTable(Table table) {
    VersionColumn version = table.getPolicy().version();
    return version != null && !version.table().equals(table.getName());
  }

  /** Changes only the version of a row, if the row exists. */
  public static void incrementVersion(Session session, Table table, int columnIndex, Tuple key)
      throws SQLException {
    SqlBuilder update =
        new SqlBuilder(
            "UPDATE " + table.getSqlName() + " SET " + formatSoleIncrement(table, columnIndex));
    session.executeUpdate(
        table.getKey().bindValues(update.appendText(" WHERE " + table.getKeyPredicate()), key));
  }

  /** Like {@link #formatIncrement}, and keeps the auto-updated columns. */
  public static String formatSoleIncrement(Table table, int columnIndex) {
    StringBuilder assignments = new StringBuilder(formatIncrement(table, columnIndex));
    for (int index = 0; index < table.getColumnCount(); index++) {
      if (table.getColumn(index).hasTrait(Trait.AUTO_UPDATED)) {
        assignments.append(", %1$s = %1$s".formatted(table.getImageFormat().getColumnSql(index)));
      }
    }
    return assignments.toString();
  }

  /** Returns the SQL assignment of the next version. NULL stays NULL. */
  public static String formatIncrement(Table table, int columnIndex) {
    String column = table.getImageFormat().getColumnSql(columnIndex);
    return column + " = " + formatSuccessor(table, columnIndex, column);
  }

  /** Returns the SQL expression of the version that follows the one in {@code columnSql}. */
  public static String formatSuccessor(Table table, int columnIndex, String columnSql) {
    Range range = getRange(table.getColumn(columnIndex).codec());
    return "CASE WHEN %1$s >= %2$s THEN %3$s ELSE %1$s + 1 END"
        .formatted(columnSql, range.max, range.min);
  }

  /** Returns the value after which {@link #formatIncrement} wraps around. */
  public static long getMaxVersion(Table table, int columnIndex) {
    return getRange(table.getColumn(columnIndex).codec())
        .max
        .min(BigInteger.valueOf(Long.MAX_VALUE))
        .longValue();
  }

  /**
   * Returns the image value that follows the highest of {@code versions}, or null if none is a
   * number. A version is higher than another if it follows it by less than half of the range.
   */
  public static @Nullable Object computeUnusedVersion(
      ValueCodec codec, List<@Nullable Object> versions) {
    Range range = getRange(codec);
    BigInteger size = range.getSize();
    BigInteger highest = null;
    for (Object version : versions) {
      BigDecimal number = Counters.toDecimal(version);
      if (number != null
          && (highest == null
              || number.toBigInteger().subtract(highest).mod(size).compareTo(size.shiftRight(1))
                  < 0)) {
        highest = number.toBigInteger();
      }
    }
    return highest == null
        ? null
        : Counters.narrowDecimal(
            new BigDecimal(
                highest.compareTo(range.max) >= 0 ? range.min : highest.add(BigInteger.ONE)));
  }

  private static Range getRange(ValueCodec codec) {
    if (codec instanceof IntegerCodec integer) {
      return new Range(
          BigInteger.valueOf(integer.minValue()), BigInteger.valueOf(integer.maxValue()));
    } else if (codec instanceof DecimalCodec decimal && decimal.limits() != null) {
      int digitCount = decimal.limits().precision() - decimal.limits().scale();
      return new Range(BigInteger.ZERO, BigInteger.TEN.pow(digitCount).subtract(BigInteger.ONE));
    }
    return new Range(BigInteger.valueOf(Long.MIN_VALUE), BigInteger.valueOf(Long.MAX_VALUE));
  }
}
