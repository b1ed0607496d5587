package dev.quorate.jdbc.internal.capture;

import dev.quorate.client.EscrowAmount;
import dev.quorate.client.EscrowRange;
import dev.quorate.jdbc.internal.capture.BranchEscrow.Demand;
import dev.quorate.jdbc.internal.capture.ReservationShape.Amount;
import dev.quorate.jdbc.internal.catalog.EscrowEntry;
import dev.quorate.jdbc.internal.catalog.Table;
import dev.quorate.jdbc.internal.catalog.TablePolicy;
import dev.quorate.jdbc.internal.catalog.Tuple;
import dev.quorate.jdbc.internal.catalog.UpperBound;
import dev.quorate.jdbc.internal.dialect.Column;
import dev.quorate.jdbc.internal.session.Parameters;
import dev.quorate.jdbc.internal.session.SqlBuilder;
import dev.quorate.jdbc.internal.undo.Counters;
import dev.quorate.protocol.EscrowUnits;
import dev.quorate.protocol.LockKey;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.sql.SQLException;
import java.sql.SQLIntegrityConstraintViolationException;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The range of one reservable column. A statement must respect its declared bounds, and an undo
 * also its type and its {@code CHECK} constraints.
 */
final class CounterBounds {
  /** The coordinator's sums are in units of this many decimal places, rounded up. */
  private static final int ESCROW_SCALE = 4;

  private final Table table;
  private final int columnIndex;
  private final String columnSql;
  private final BigDecimal lowerBound;
  private final List<UpperBound> upperBounds;

  /** The range within which every instance keeps each subset of undos. */
  private final BigDecimal floor;

  private final @Nullable BigDecimal ceiling;
  private final boolean hasUnknownLimits;
  private final int nameHash;

  CounterBounds(Table table, int columnIndex, BigDecimal lowerBound) {
    this.table = table;
    this.columnIndex = columnIndex;
    this.lowerBound = lowerBound;
    columnSql = table.getImageFormat().getColumnSql(columnIndex);
    TablePolicy policy = table.getPolicy();
    Column column = table.getColumn(columnIndex);
    upperBounds =
        policy.upperBounds().stream().filter(bound -> bound.counterIndex() == columnIndex).toList();
    BigDecimal minValue = policy.getSharedLowerBound(table.getMetadata(), columnIndex);
    minValue =
        minValue.max(Objects.requireNonNullElse(Counters.findTypeLimit(column, false), minValue));
    floor =
        minValue.max(
            Objects.requireNonNullElse(
                TablePolicy.findCheckMinimum(table.getMetadata(), column), minValue));
    BigDecimal maxValue = Counters.findTypeLimit(column, true);
    for (UpperBound bound : upperBounds) {
      BigDecimal constant = bound.constant();
      if (constant != null && bound.isShared()) {
        maxValue = maxValue == null ? constant : maxValue.min(constant);
      }
    }
    ceiling = maxValue;
    hasUnknownLimits =
        column.hasTrait(Column.Trait.DOMAIN)
            || TablePolicy.isInGeneratedColumn(table.getMetadata(), column);
    nameHash = column.name().toLowerCase(Locale.ROOT).hashCode();
  }

  /** Returns what distinguishes this counter from the others of its row, on every instance. */
  int getNameHash() {
    return nameHash;
  }

  BigDecimal getLowerBound() {
    return lowerBound;
  }

  boolean hasUpperBound() {
    return !upperBounds.isEmpty();
  }

  /** Returns whether an undo could fail for a value in this range that no statement has stored. */
  boolean hasUnknownLimits() {
    return hasUnknownLimits;
  }

  /**
   * Returns how far above the floor a debit of {@code amount} needs the counter, in escrow units.
   *
   * @param guard the statement's own minimum, if any
   */
  long computeDebitDemand(BigDecimal amount, CounterGuards.@Nullable Limit guard) {
    BigDecimal demand =
        amount.signum() == 0 ? amount : amount.add(lowerBound.max(floor).subtract(floor));
    if (guard == null) {
      return convertToUnits(demand);
    }
    return !guard.isKnown() || guard.columnIndex() >= 0
        ? EscrowAmount.UNBOUNDED
        : convertToUnits(demand.max(guard.offset().subtract(floor)));
  }

  /** Like {@link #computeDebitDemand}, for a credit below its upper bounds. */
  long computeCreditDemand(BigDecimal amount, CounterGuards.@Nullable Limit guard) {
    if (!upperBounds.stream().allMatch(UpperBound::isShared)
        || (guard != null && !guard.isKnown())) {
      return EscrowAmount.UNBOUNDED;
    } else if (guard == null) {
      return convertToUnits(amount);
    } else if (guard.columnIndex() < 0) {
      return ceiling == null
          ? EscrowAmount.UNBOUNDED
          : convertToUnits(amount.max(ceiling.subtract(guard.offset())));
    }
    return upperBounds.stream().anyMatch(bound -> bound.boundIndex() == guard.columnIndex())
        ? convertToUnits(amount.max(guard.offset().negate()))
        : EscrowAmount.UNBOUNDED;
  }

  /**
   * Returns the demand of {@code amount} from format version 5 on. A constant guard becomes a
   * range, so that its distance from the bound does not count toward the opposite bound.
   */
  Demand createDemand(LockKey rowKey, long counterKey, Amount amount) {
    BigDecimal value = amount.value();
    CounterGuards.Limit guard = amount.guard();
    boolean isCredit = value.signum() > 0;
    long distance = isCredit ? amount.creditDemand() : amount.debitDemand();
    BigDecimal size =
        value.signum() < 0 ? value.negate().add(lowerBound.max(floor).subtract(floor)) : value;
    EscrowRange range = EscrowRange.ALL;
    if (isCredit && !upperBounds.stream().allMatch(UpperBound::isShared)) {
      distance = EscrowAmount.UNBOUNDED;
    } else if (guard == null) {
      distance = encodeUnits(size);
    } else if (guard.isKnown() && guard.columnIndex() < 0) {
      BigDecimal limit = guard.offset().add(value);
      boolean isImplied =
          isCredit
              ? ceiling != null && limit.compareTo(ceiling) >= 0
              : guard.offset().subtract(floor).compareTo(size) <= 0;
      BigInteger units = roundToUnits(limit, isCredit ? RoundingMode.FLOOR : RoundingMode.CEILING);
      if (isImplied) {
        distance = encodeUnits(size);
      } else if (units.bitLength() < Long.SIZE - 1) {
        // An amount of 0 still needs the direction of its guard.
        distance = Math.max(1, encodeUnits(size));
        range =
            isCredit
                ? new EscrowRange(Long.MIN_VALUE, units.longValueExact())
                : new EscrowRange(units.longValueExact(), Long.MAX_VALUE);
      }
    }
    return new Demand(rowKey, counterKey, isCredit ? 0 : distance, isCredit ? distance : 0, range);
  }

  /** Appends the conditions under which adding {@code amount} respects the declared bounds. */
  void appendBoundGuards(SqlBuilder sql, BigDecimal amount) {
    if (amount.signum() < 0) {
      sql.appendText(" AND " + columnSql + " >= ?")
          .addBinding(Counters.bindAmount(lowerBound.subtract(amount)));
    } else if (amount.signum() > 0) {
      upperBounds.forEach(bound -> appendUpperGuard(sql, bound, amount));
    }
  }

  /** Appends the condition of {@link #fitsMargin}. */
  void appendMarginGuards(SqlBuilder sql, EscrowEntry entry) {
    long margin = entry.getMargin();
    if (margin == EscrowAmount.UNBOUNDED) {
      sql.appendText(" AND 1 = 0");
      return;
    }
    BigDecimal fall = subtractUnits(margin, entry.getAmount().credit());
    appendComparison(sql, ">=", getFloor(entry.getRange()).add(fall));
    appendRiseGuards(
        sql, findCeiling(entry.getRange()), subtractUnits(margin, entry.getAmount().debit()));
  }

  /** Appends the condition that the value may fall by {@code unitCount} escrow units. */
  void appendFallGuard(SqlBuilder sql, long unitCount) {
    appendComparison(sql, ">=", floor.add(convertFromUnits(unitCount)));
  }

  void appendRiseGuards(SqlBuilder sql, long unitCount) {
    appendRiseGuards(sql, ceiling, convertFromUnits(unitCount));
  }

  private void appendRiseGuards(SqlBuilder sql, @Nullable BigDecimal maxValue, BigDecimal rise) {
    if (maxValue != null) {
      appendComparison(sql, "<=", maxValue.subtract(rise));
    }
    upperBounds.stream()
        .filter(bound -> bound.constant() == null && bound.isShared())
        .forEach(bound -> appendUpperGuard(sql, bound, rise));
  }

  /**
   * Returns whether the value in {@code image}, which precedes the addition of {@code entry}, stays
   * in range whichever of the amounts in {@code margin} are applied or undone (C2).
   */
  boolean fitsMargin(Tuple image, EscrowEntry entry, long margin) {
    BigDecimal value = Counters.toDecimal(image.getValue(columnIndex));
    return fitsUpperMargin(image, entry, margin)
        && (value == null
            || value
                    .subtract(subtractUnits(margin, entry.getAmount().credit()))
                    .compareTo(getFloor(entry.getRange()))
                >= 0);
  }

  /** The half of {@link #fitsMargin} that an increment needs if it cannot be undone. */
  boolean fitsUpperMargin(Tuple image, EscrowEntry entry, long margin) {
    BigDecimal value = Counters.toDecimal(image.getValue(columnIndex));
    if (value == null || margin == EscrowAmount.UNBOUNDED) {
      return image.getValue(columnIndex) == null && margin != EscrowAmount.UNBOUNDED;
    }
    BigDecimal maxValue = value.add(subtractUnits(margin, entry.getAmount().debit()));
    BigDecimal limit = findCeiling(entry.getRange());
    return (limit == null || maxValue.compareTo(limit) <= 0)
        && upperBounds.stream()
            .filter(UpperBound::isShared)
            .noneMatch(bound -> exceedsBound(maxValue, bound, image));
  }

  /**
   * Returns whether the value in {@code image} is known, and stays in range with {@code amount}.
   */
  boolean hasRoom(Tuple image, BigDecimal amount) {
    BigDecimal value = Counters.toDecimal(image.getValue(columnIndex));
    if (value == null) {
      return false;
    }
    BigDecimal sum = value.add(amount);
    return amount.signum() <= 0
        ? sum.compareTo(lowerBound) >= 0
        : (ceiling == null || sum.compareTo(ceiling) <= 0)
            && upperBounds.stream().noneMatch(bound -> exceedsBound(sum, bound, image));
  }

  /** Throws if adding {@code amount} to the value in {@code image} violates a declared bound. */
  void checkAddition(Tuple image, BigDecimal amount) throws SQLException {
    BigDecimal value = convertForComparison(image.getValue(columnIndex));
    if (value != null && amount.signum() < 0 && value.add(amount).compareTo(lowerBound) < 0) {
      throw createLowerViolation(table, columnIndex);
    }
    for (UpperBound bound : upperBounds) {
      if (value != null && amount.signum() > 0 && exceedsBound(value.add(amount), bound, image)) {
        throw createUpperViolation(table, bound);
      }
    }
  }

  /**
   * Checks an update of the rows {@code before} to {@code after}, which are paired by value. A row
   * that was out of bounds may stay so, but must not move further.
   */
  static void checkUpdate(Table table, List<Tuple> before, List<Tuple> after) throws SQLException {
    for (Map.Entry<Integer, BigDecimal> bound : table.getPolicy().checkedBounds().entrySet()) {
      if (hasExcessGrown(
          before,
          after,
          image ->
              subtractValues(
                  bound.getValue(), convertForComparison(image.getValue(bound.getKey()))))) {
        throw createLowerViolation(table, bound.getKey());
      }
    }
    for (UpperBound bound : table.getPolicy().upperBounds()) {
      if (hasExcessGrown(
          before,
          after,
          image ->
              subtractValues(
                  convertForComparison(image.getValue(bound.counterIndex())),
                  findValue(bound, image)))) {
        throw createUpperViolation(table, bound);
      }
    }
  }

  private static boolean hasExcessGrown(
      List<Tuple> before, List<Tuple> after, Function<Tuple, BigDecimal> excess) {
    List<BigDecimal> oldValues =
        before.stream().map(excess).sorted(Comparator.naturalOrder()).toList();
    List<BigDecimal> newValues =
        after.stream().map(excess).sorted(Comparator.naturalOrder()).toList();
    for (int index = 0; index < newValues.size(); index++) {
      if (newValues.get(index).compareTo(oldValues.get(index).max(BigDecimal.ZERO)) > 0) {
        return true;
      }
    }
    return false;
  }

  /** NULL violates no bound. */
  private static BigDecimal subtractValues(@Nullable BigDecimal left, @Nullable BigDecimal right) {
    return left == null || right == null ? BigDecimal.ZERO : left.subtract(right);
  }

  private static boolean exceedsBound(BigDecimal value, UpperBound bound, Tuple image) {
    return (bound.constant() == null
            && Parameters.UNKNOWN_VALUE.equals(image.getValue(bound.boundIndex())))
        || subtractValues(value, findValue(bound, image)).signum() > 0;
  }

  private static @Nullable BigDecimal findValue(UpperBound bound, Tuple image) {
    return bound.constant() != null
        ? bound.constant()
        : convertForComparison(image.getValue(bound.boundIndex()));
  }

  private void appendUpperGuard(SqlBuilder sql, UpperBound bound, BigDecimal rise) {
    BigDecimal constant = bound.constant();
    if (constant != null) {
      appendComparison(sql, "<=", constant.subtract(rise));
    } else {
      // MySQL rejects a negative difference of unsigned numbers, so the rise is added.
      sql.appendText(
              " AND (%1$s IS NULL OR %2$s IS NULL OR %1$s + ? <= %2$s)"
                  .formatted(columnSql, table.getImageFormat().getColumnSql(bound.boundIndex())))
          .addBinding(Counters.bindAmount(rise));
    }
  }

  private void appendComparison(SqlBuilder sql, String operator, BigDecimal limit) {
    sql.appendText(" AND (" + columnSql + " IS NULL OR " + columnSql + " " + operator + " ?)")
        .addBinding(Counters.bindAmount(limit));
  }

  private static SQLException createLowerViolation(Table table, int columnIndex) {
    return createViolation(
        table,
        columnIndex,
        "fall below its lower bound of " + table.getPolicy().checkedBounds().get(columnIndex));
  }

  private static SQLException createUpperViolation(Table table, UpperBound bound) {
    return createViolation(
        table,
        bound.counterIndex(),
        "exceed its upper bound "
            + (bound.constant() != null
                ? "of " + bound.constant()
                : "in " + table.getColumn(bound.boundIndex()).name()));
  }

  private static SQLException createViolation(Table table, int columnIndex, String effect) {
    return new SQLIntegrityConstraintViolationException(
        table + "." + table.getColumn(columnIndex).name() + " would " + effect, "23514");
  }

  /** SQLite's integer column can hold a float, and even an infinite one. */
  private static @Nullable BigDecimal convertForComparison(@Nullable Object value) {
    return value instanceof Double number
        ? BigDecimal.valueOf(Math.max(-Double.MAX_VALUE, Math.min(number, Double.MAX_VALUE)))
        : Counters.toDecimal(value);
  }

  private static long convertToUnits(BigDecimal demand) {
    return demand
        .movePointRight(ESCROW_SCALE)
        .setScale(0, RoundingMode.CEILING)
        .min(BigDecimal.valueOf(EscrowAmount.UNBOUNDED))
        .longValueExact();
  }

  private BigDecimal getFloor(EscrowRange range) {
    return range.minValue() == Long.MIN_VALUE
        ? floor
        : floor.max(scaleUnits(BigInteger.valueOf(range.minValue())));
  }

  private @Nullable BigDecimal findCeiling(EscrowRange range) {
    if (range.maxValue() == Long.MAX_VALUE) {
      return ceiling;
    }
    BigDecimal maxValue = scaleUnits(BigInteger.valueOf(range.maxValue()));
    return ceiling == null ? maxValue : ceiling.min(maxValue);
  }

  private static BigInteger roundToUnits(BigDecimal value, RoundingMode mode) {
    return value.movePointRight(ESCROW_SCALE).setScale(0, mode).toBigInteger();
  }

  private static long encodeUnits(BigDecimal demand) {
    return EscrowUnits.encodeCount(roundToUnits(demand, RoundingMode.CEILING));
  }

  private static BigDecimal subtractUnits(long margin, long ownCount) {
    return scaleUnits(EscrowUnits.decodeCount(margin).subtract(EscrowUnits.decodeCount(ownCount)));
  }

  private static BigDecimal convertFromUnits(long unitCount) {
    return scaleUnits(EscrowUnits.decodeCount(unitCount));
  }

  private static BigDecimal scaleUnits(BigInteger unitCount) {
    BigDecimal value = new BigDecimal(unitCount, ESCROW_SCALE).stripTrailingZeros();
    return value.scale() < 0 ? value.setScale(0) : value;
  }
}
