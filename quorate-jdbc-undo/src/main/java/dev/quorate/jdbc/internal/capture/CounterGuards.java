package dev.quorate.jdbc.internal.capture;

import dev.quorate.jdbc.internal.catalog.Table;
import dev.quorate.jdbc.internal.dialect.SqlSyntax;
import dev.quorate.jdbc.internal.product.Identifier;
import dev.quorate.jdbc.internal.session.Parameters;
import dev.quorate.jdbc.internal.sql.Operand;
import dev.quorate.jdbc.internal.sql.Scripts;
import dev.quorate.jdbc.internal.sql.SqlFragment;
import dev.quorate.jdbc.internal.undo.Counters;
import java.math.BigDecimal;
import java.sql.SQLException;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The conditions of a predicate on one counter, if all are minimums such as {@code n >= ?}, or all
 * are maximums. A row that matches then also matches with a counter further from that limit.
 */
final class CounterGuards {
  private static final Pattern NEGATION = Pattern.compile("(?i)\\b(NOT|CASE|XOR|IS|IF)\\b|!");

  /** The start of a condition, and the qualifiers of its column. */
  private static final String GUARD_PREFIX =
      "(?i)(?:^|\\b(?:AND|OR)\\b)[\\s(]*(?:[\"`\\[]?\\w+[\"`\\]]?\\.)*[\"`\\[]?";

  private static final String NUMBER = "\\?|[\\d.]+";

  /** Each has groups for a number that is added to the column, and for the equals sign. */
  private static final String MINIMUM_SUFFIX = "[\"`\\]]?\\s*(?:-\\s*(" + NUMBER + ")\\s*)?>(=?)";

  private static final String MAXIMUM_SUFFIX =
      "[\"`\\]]?\\s*(?:\\+\\s*(" + NUMBER + ")\\s*)?<(=?+)(?![<>@])";

  /** A whole right operand that is a number or a column. */
  private static final Pattern SIMPLE_OPERAND =
      Pattern.compile(
          "(?i)\\s*(?:(\\?|-?[\\d.]+)|(?:[\"`\\[]?\\w+[\"`\\]]?\\.)*[\"`\\[]?(\\w+)[\"`\\]]?)\\s*(?:$|\\)|\\b(?:AND|OR)\\b)");

  private static final Pattern INNERMOST_PARENTHESES = Pattern.compile("\\([^()]*\\)");
  private static final Pattern LOGICAL_OPERATOR = Pattern.compile("(?i)\\b(?:AND|OR)\\b");
  private static final Pattern CONDITION_START =
      Pattern.compile("(?i)(?:^|\\b(?:AND|OR)\\b)[\\s(]*");
  private static final Pattern COMPARISON = Pattern.compile("(?i)[<>=]|\\b(?:IN|BETWEEN|LIKE)\\b");
  private static final Pattern CONDITION_AS_OPERAND =
      Pattern.compile("(?i)\\)\\s*+(?!\\)|AND\\b|OR\\b|$)");

  /**
   * A value that satisfies the guards: {@code offset} plus the column {@code columnIndex}, unless
   * that is -1.
   */
  record Limit(boolean isKnown, BigDecimal offset, int columnIndex) {
    static final Limit UNKNOWN = new Limit(false, BigDecimal.ZERO, -1);
  }

  /**
   * {@code operand} is null if it is a column, or more than a number. The positions delimit its
   * parameters among those of the predicate.
   */
  private record Guard(
      Operand addend,
      boolean isStrict,
      @Nullable Operand operand,
      int columnIndex,
      int startPosition,
      int endPosition) {}

  private final boolean isMinimum;
  private final List<Guard> guards;

  private CounterGuards(boolean isMinimum, List<Guard> guards) {
    this.isMinimum = isMinimum;
    this.guards = guards;
  }

  /** Returns null if {@code predicate} uses the column {@code columnIndex} in any other way. */
  static @Nullable CounterGuards findGuards(
      Table table, int columnIndex, SqlFragment predicate, SqlSyntax syntax) {
    String text = Scripts.maskCommentsAndStrings(predicate.text(), syntax, "''");
    String name = "\\b" + Pattern.quote(table.getColumn(columnIndex).name()) + "\\b";
    for (String suffix : List.of(MINIMUM_SUFFIX, MAXIMUM_SUFFIX)) {
      Matcher matcher = Pattern.compile(GUARD_PREFIX + name + suffix).matcher(text);
      List<MatchResult> matches = matcher.results().toList();
      if (!NEGATION.matcher(text).find()
          && !Pattern.compile("(?i)" + name).matcher(matcher.replaceAll(" ")).find()
          && matches.stream()
              .noneMatch(
                  match ->
                      opensOperand(text.substring(0, match.end()))
                          || usesGuardAsOperand(text.substring(match.end())))) {
        return new CounterGuards(
            suffix.equals(MINIMUM_SUFFIX),
            matches.stream().map(match -> parseGuard(table, predicate, text, match)).toList());
      }
    }
    return null;
  }

  /** Returns the positions of the guards' parameters among those of the predicate. */
  IntStream streamPositions() {
    return guards.stream()
        .flatMapToInt(guard -> IntStream.range(guard.startPosition, guard.endPosition));
  }

  boolean isMinimum() {
    return isMinimum;
  }

  /** Returns the strictest limit. That of a strict comparison is 1 beyond its operand. */
  Limit evaluateLimit(Parameters parameters) throws SQLException {
    Limit limit = null;
    for (Guard guard : guards) {
      BigDecimal addend = Counters.toDecimal(parameters.evaluateOperand(guard.addend));
      BigDecimal operand =
          guard.operand != null
              ? Counters.toDecimal(parameters.evaluateOperand(guard.operand))
              : guard.columnIndex >= 0 ? BigDecimal.ZERO : null;
      if (addend == null
          || operand == null
          || (limit != null && limit.columnIndex != guard.columnIndex)) {
        return Limit.UNKNOWN;
      }
      BigDecimal distance = guard.isStrict ? addend.add(BigDecimal.ONE) : addend;
      BigDecimal offset = isMinimum ? operand.add(distance) : operand.subtract(distance);
      if (limit == null || offset.compareTo(limit.offset) == (isMinimum ? 1 : -1)) {
        limit = new Limit(true, offset, guard.columnIndex);
      }
    }
    return limit == null ? Limit.UNKNOWN : limit;
  }

  private static Guard parseGuard(
      Table table, SqlFragment predicate, String text, MatchResult match) {
    Operand addend =
        match.group(1) == null ? new Operand.Literal(0L) : parseNumber(predicate, text, match);
    boolean isStrict = match.group(2).isEmpty();
    Matcher operand = SIMPLE_OPERAND.matcher(text).region(match.end(), text.length());
    if (!operand.lookingAt() || countPlaceholders(text) != predicate.parameterIndexes().size()) {
      return new Guard(addend, isStrict, null, -1, 0, 0);
    }
    int startPosition = countPlaceholders(text.substring(0, match.start()));
    int endPosition = countPlaceholders(text.substring(0, operand.end()));
    return operand.group(1) != null
        ? new Guard(
            addend, isStrict, parseNumber(predicate, text, operand), -1, startPosition, endPosition)
        : new Guard(
            addend,
            isStrict,
            null,
            table.findColumn(new Identifier(operand.group(2), false)),
            startPosition,
            endPosition);
  }

  /** Parses group 1 of {@code match}. */
  private static Operand parseNumber(SqlFragment predicate, String text, MatchResult match) {
    List<Integer> indexes = predicate.parameterIndexes();
    if (match.group(1).equals("?") && countPlaceholders(text) == indexes.size()) {
      return new Operand.Parameter(
          indexes.get(countPlaceholders(text.substring(0, match.start(1)))));
    }
    return new Operand.Literal(
        match.group(1).matches("-?\\d*\\.?\\d+")
            ? new BigDecimal(match.group(1))
            : Parameters.UNKNOWN_VALUE);
  }

  private static int countPlaceholders(String text) {
    return (int) text.chars().filter(character -> character == '?').count();
  }

  /** {@code suffix} follows the operator of a guard, as in {@code (n > ?) = false}. */
  private static boolean usesGuardAsOperand(String suffix) {
    String text = collapseParentheses(suffix);
    return CONDITION_AS_OPERAND.matcher(text).find()
        || COMPARISON.matcher(LOGICAL_OPERATOR.split(text, 2)[0]).find();
  }

  /** Returns whether {@code prefix} ends inside an operand, as in {@code false = (a AND n >}. */
  private static boolean opensOperand(String prefix) {
    return CONDITION_START.matcher(collapseParentheses(prefix)).replaceAll(" ").contains("(");
  }

  private static String collapseParentheses(String sql) {
    String text = sql;
    while (INNERMOST_PARENTHESES.matcher(text).find()) {
      text = INNERMOST_PARENTHESES.matcher(text).replaceAll(" ? ");
    }
    return text;
  }
}
