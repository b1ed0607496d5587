package dev.quorate.jdbc.internal.capture;

import dev.quorate.jdbc.internal.catalog.Table;
import dev.quorate.jdbc.internal.dialect.SqlSyntax;
import dev.quorate.jdbc.internal.session.Parameters;
import dev.quorate.jdbc.internal.sql.GuardParser;
import dev.quorate.jdbc.internal.sql.GuardParser.Guard;
import dev.quorate.jdbc.internal.sql.Operand;
import dev.quorate.jdbc.internal.sql.SqlFragment;
import dev.quorate.jdbc.internal.undo.Counters;
import java.math.BigDecimal;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The conditions of a predicate on one counter, if all are minimums such as {@code n >= ?}, or all
 * are maximums. A row that matches then also matches with a counter further from that limit.
 */
final class CounterGuards {
  /**
   * A value that satisfies the guards: {@code offset} plus the column {@code columnIndex}, unless
   * that is -1.
   */
  record Limit(boolean isKnown, BigDecimal offset, int columnIndex) {
    static final Limit UNKNOWN = new Limit(false, BigDecimal.ZERO, -1);
  }

  private final Table table;
  private final SqlFragment predicate;
  private final List<Guard> guards;

  private CounterGuards(Table table, SqlFragment predicate, List<Guard> guards) {
    this.table = table;
    this.predicate = predicate;
    this.guards = guards;
  }

  /** Returns null if {@code predicate} uses the column {@code columnIndex} in any other way. */
  static @Nullable CounterGuards findGuards(
      Table table, int columnIndex, SqlFragment predicate, SqlSyntax syntax) throws SQLException {
    List<Guard> guards =
        GuardParser.parseGuards(
            predicate.text(), syntax, name -> table.findColumn(name) == columnIndex);
    return guards == null || guards.stream().map(Guard::isMinimum).distinct().count() != 1
        ? null
        : new CounterGuards(table, predicate, guards);
  }

  /** Returns the positions of the guards' parameters among those of the predicate. */
  IntStream streamPositions() {
    return guards.stream()
        .filter(guard -> !(guard.limit() instanceof Operand.Expression))
        .flatMap(guard -> Stream.of(guard.counter().amount(), guard.limit()))
        .filter(Operand.Parameter.class::isInstance)
        .mapToInt(parameter -> ((Operand.Parameter) parameter).index() - 1);
  }

  boolean isMinimum() {
    return guards.get(0).isMinimum();
  }

  /** Returns the strictest limit. That of a strict comparison is 1 beyond its operand. */
  Limit evaluateLimit(Parameters parameters) throws SQLException {
    Limit limit = null;
    for (Guard guard : guards) {
      int columnIndex =
          guard.limit() instanceof Operand.ColumnReference column
              ? table.findColumn(column.name())
              : -1;
      BigDecimal addend = evaluateNumber(guard.counter().amount(), parameters);
      BigDecimal operand =
          columnIndex >= 0 ? BigDecimal.ZERO : evaluateNumber(guard.limit(), parameters);
      if (addend == null
          || operand == null
          || (limit != null && limit.columnIndex != columnIndex)) {
        return Limit.UNKNOWN;
      }
      int sign = isMinimum() ? 1 : -1;
      BigDecimal offset =
          operand
              .add(guard.counter().isSubtraction() ? addend : addend.negate())
              .add(BigDecimal.valueOf(guard.isStrict() ? sign : 0));
      if (limit == null || offset.compareTo(limit.offset) == sign) {
        limit = new Limit(true, offset, columnIndex);
      }
    }
    return limit == null ? Limit.UNKNOWN : limit;
  }

  private @Nullable BigDecimal evaluateNumber(Operand operand, Parameters parameters)
      throws SQLException {
    return Counters.toDecimal(
        parameters.evaluateOperand(
            operand instanceof Operand.Parameter parameter
                ? new Operand.Parameter(predicate.parameterIndexes().get(parameter.index() - 1))
                : operand));
  }
}
