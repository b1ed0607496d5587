package dev.quorate.jdbc.internal.dialect.postgresql;

import java.util.List;
import java.util.Locale;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * The uses of the clock in a check, as {@code pg_get_expr} prints it: with parentheses around each
 * operator. See journal/testing/testing-refusals.md.
 */
final class ClockCheck {
  /** {@link #formatCondition} has 2^n conjuncts for n uses. */
  private static final int MAX_USE_COUNT = 4;

  private static final Pattern QUOTED_TEXT = Pattern.compile("'[^']*'|\"[^\"]*\"");
  private static final Pattern AGE_CALL = Pattern.compile("(?<![\\w.])age\\(");
  private static final Pattern CLOCK =
      Pattern.compile(
          "\\b((now|(clock|statement|transaction)_timestamp)\\(\\)|CURRENT_(TIMESTAMP|DATE)|LOCALTIMESTAMP)(\\(\\d\\))?");

  /** The operand that depends on the clock, in the result of {@link #describeOperation}. */
  private static final String OPERAND =
      "#(::(date|timestamp[x ]+with(out)? time zone|integer|bigint|smallint|numeric|double precision))?";

  /** Its result changes at most once while the operand increases. */
  private static final Pattern MONOTONIC_PREDICATE =
      Pattern.compile("%1$s [<>]=? .+|.+ [<>]=? %1$s|%1$s is (not )?null".formatted(OPERAND));

  private static final Pattern MONOTONIC_VALUE =
      Pattern.compile(
          """
          %1$s(( [-+*/]| at time zone) .+)?|.+ [-+*] %1$s|(extract|date_part):'?(year|epoch)\\b.* %1$s|\
          (age|ceil|coalesce|date|date_trunc|floor|greatest|least|round|timezone):(.+, )?%1$s(, .+)?\
          """
              .formatted(OPERAND));

  private final String expression;

  /** {@link #expression} with the same offsets, but without syntax inside quotes. */
  private final String maskedText;

  private final List<MatchResult> uses;

  ClockCheck(String check) {
    expression = expandAgeCalls(check);
    maskedText = maskQuotedText(expression);
    uses = CLOCK.matcher(maskedText).results().toList();
  }

  /** Returns whether {@link #formatCondition} implies the check for the next 100 years. */
  boolean isPredictable() {
    return uses.size() <= MAX_USE_COUNT
        && uses.stream().allMatch(use -> isInMonotonicPredicate(use.start(), use.end()));
  }

  /** Returns the check for every assignment of the present and of 100 years ahead to its uses. */
  String formatCondition() {
    return (uses.size() <= MAX_USE_COUNT ? IntStream.range(0, 1 << uses.size()) : IntStream.of(-1))
        .mapToObj(this::replaceClock)
        .collect(Collectors.joining(") AND (", "(", ")"));
  }

  /** Bit i of {@code futureMask} advances use i. */
  private String replaceClock(int futureMask) {
    StringBuilder sql = new StringBuilder(expression);
    for (int index = uses.size() - 1; index >= 0; index--) {
      MatchResult use = uses.get(index);
      // now() is the start of the transaction, which can precede a row's creation.
      sql.replace(
          use.start(),
          use.end(),
          "CAST(pg_catalog.clock_timestamp()%s AS %s)"
              .formatted(
                  ((futureMask >> index) & 1) == 0 ? "" : " + interval '100 years'",
                  use.group().equals("CURRENT_DATE")
                      ? "date"
                      : use.group().startsWith("LOCAL") ? "timestamp" : "timestamptz"));
    }
    return sql.toString();
  }

  private boolean isInMonotonicPredicate(int start, int end) {
    int openIndex = findParenthesis(maskedText, start - 1, -1);
    if (openIndex < 0) {
      return false;
    }
    int closeIndex = findParenthesis(maskedText, end, 1);
    int nameIndex = openIndex;
    while (nameIndex > 0 && " \n([".indexOf(maskedText.charAt(nameIndex - 1)) < 0) {
      nameIndex--;
    }
    String operation =
        describeOperation(
            maskedText.substring(openIndex + 1, start)
                + "#"
                + maskedText.substring(end, closeIndex));
    if (nameIndex < openIndex) {
      operation =
          maskedText.substring(nameIndex, openIndex).toLowerCase(Locale.ROOT) + ":" + operation;
    }
    return MONOTONIC_PREDICATE.matcher(operation).matches()
        || (MONOTONIC_VALUE.matcher(operation).matches()
            && isInMonotonicPredicate(nameIndex, closeIndex + 1));
  }

  /** Returns {@code text} in lower case, with {@code x} for each parenthesized group. */
  private static String describeOperation(String text) {
    String reduced = text.replaceAll("\\([^()]*\\)", "x");
    return reduced.equals(text) ? text.toLowerCase(Locale.ROOT) : describeOperation(reduced);
  }

  /** Adds the implicit first argument of {@code age(time)}. */
  private static String expandAgeCalls(String check) {
    String masked = maskQuotedText(check);
    StringBuilder expanded = new StringBuilder(check);
    for (Matcher call = AGE_CALL.matcher(masked); call.find(); ) {
      String arguments = masked.substring(call.end(), findParenthesis(masked, call.end(), 1));
      if (!describeOperation(arguments).contains(",")) {
        expanded.insert(call.end() + expanded.length() - check.length(), "CURRENT_DATE, ");
      }
    }
    return expanded.toString();
  }

  private static String maskQuotedText(String sql) {
    return QUOTED_TEXT
        .matcher(sql)
        .replaceAll(quoted -> quoted.group().replaceAll("[\\p{ASCII}&&[^a-z'\"]]", "_"));
  }

  /** Returns the index of the first unmatched parenthesis in the direction {@code step}, or -1. */
  private static int findParenthesis(String text, int startIndex, int step) {
    int depth = 0;
    for (int index = startIndex; index >= 0 && index < text.length(); index += step) {
      depth += text.charAt(index) == '(' ? step : text.charAt(index) == ')' ? -step : 0;
      if (depth < 0) {
        return index;
      }
    }
    return -1;
  }
}
