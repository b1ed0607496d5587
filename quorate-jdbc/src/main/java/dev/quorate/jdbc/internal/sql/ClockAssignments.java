package dev.quorate.jdbc.internal.sql;

import dev.quorate.jdbc.internal.dialect.SqlSyntax;
import java.sql.SQLException;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashSet;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Finds the columns to which an update trigger assigns the current time whenever values change. A
 * condition on a particular value, as for {@code sold_out_at}, makes a column the time of an event
 * instead. See journal/modification-times.md.
 */
public final class ClockAssignments {
  private static final Pattern CLOCK =
      Pattern.compile(
          "now|sysdate|localtimestamp|(current|utc|clock|statement|transaction)_timestamp");

  /** The words that change only the type, the zone or the precision of a time. */
  private static final Pattern CONVERSION =
      Pattern.compile(
          "as|at|cast|convert_tz|date_trunc|datetime|pg_catalog|text|time|timestamp(tz)?|timezone|with(out)?|zone|[(),.:]");

  private static final Pattern COMPARISON =
      Pattern.compile("(.+?) (?:is (?:not )?distinct from|< = >|< >|! =|=) (.+)");

  /** Which updates run a branch. */
  private enum Condition {
    NEVER,
    ALWAYS,
    ON_CHANGE,
    ON_VALUE
  }

  /** An IF statement: its current branch, and what the earlier conditions leave for the next. */
  private record Block(Condition branch, Condition remainder) {}

  private final Tokens tokens;
  private final Deque<Block> blocks = new ArrayDeque<>();
  private final Set<String> clockColumns = new HashSet<>();
  private final Set<String> otherColumns = new HashSet<>();
  private boolean mayHaveExited;

  private ClockAssignments(Tokens tokens) {
    this.tokens = tokens;
  }

  /** Returns those columns of the trigger {@code body}, in lower case. */
  public static Set<String> findColumns(String body, SqlSyntax syntax) {
    try {
      return new ClockAssignments(Lexer.tokenize(body, syntax)).scanBody();
    } catch (SQLException malformed) {
      return Set.of();
    }
  }

  /** Returns the lower-case words of {@code condition}, without parentheses and row syntax. */
  static String normalizeCondition(Tokens condition) {
    return IntStream.range(0, condition.size())
        .filter(index -> !condition.isSymbol(index, "()") && !condition.isKeyword(index, "ROW"))
        .mapToObj(index -> getText(condition, index))
        .collect(Collectors.joining(" "))
        .replace(" . *", "");
  }

  private Set<String> scanBody() {
    for (int index = 0; index < tokens.size(); ) {
      index = scanStatement(index);
    }
    clockColumns.removeAll(otherColumns);
    return clockColumns;
  }

  /** Returns the index at which the scan continues. */
  private int scanStatement(int index) {
    if (TriggerBody.isAssignment(tokens, index)) {
      int valueIndex = tokens.findIndex(index + 3, next -> !tokens.isSymbol(next, ":="));
      int endIndex = tokens.findSymbol(valueIndex, ",;");
      addAssignment(getText(tokens, index + 2), tokens.slice(valueIndex, endIndex));
      return endIndex;
    } else if (tokens.isKeyword(index, "END") && tokens.isKeyword(index + 1, "IF")) {
      blocks.poll();
      return index + 2;
    } else if (tokens.isKeyword(index, "IF", "ELSIF", "ELSEIF")) {
      int thenIndex = tokens.findKeyword(index, "THEN");
      if (tokens.findSymbol(index, ";") > thenIndex) { // Otherwise it is MySQL's function.
        beginBranch(
            tokens.isKeyword(index, "IF"), classifyCondition(tokens.slice(index + 1, thenIndex)));
        return thenIndex;
      }
    } else if (tokens.isKeyword(index, "ELSE") && tokens.isSymbol(index - 1, ";")) {
      beginBranch(/* isFirst= */ false, Condition.ALWAYS);
    } else if (tokens.isKeyword(index, "RETURN", "LEAVE", "EXIT")) {
      mayHaveExited |= isInside(Condition.ON_VALUE) && !isInside(Condition.NEVER);
    } else if (tokens.isKeyword(index, "CASE", "LOOP", "WHILE", "REPEAT", "EXCEPTION", "HANDLER")) {
      mayHaveExited = true;
    }
    return tokens.skipToken(index);
  }

  private void beginBranch(boolean isFirst, Condition condition) {
    Block previous = isFirst ? null : blocks.poll();
    if (previous != null && previous.remainder != Condition.ON_CHANGE) {
      blocks.push(new Block(previous.remainder, previous.remainder));
      return;
    }
    blocks.push(
        new Block(
            condition,
            switch (condition) {
              case ALWAYS -> Condition.NEVER;
              case NEVER, ON_CHANGE -> Condition.ON_CHANGE;
              case ON_VALUE -> Condition.ON_VALUE;
            }));
  }

  private boolean isInside(Condition condition) {
    return blocks.stream().anyMatch(block -> block.branch == condition);
  }

  private void addAssignment(String column, Tokens value) {
    if (isInside(Condition.NEVER) || normalizeCondition(value).equals("old . " + column)) {
      return;
    }
    if (!isCurrentTime(value)) {
      otherColumns.add(column);
    } else if (!mayHaveExited && !isInside(Condition.ON_VALUE)) {
      clockColumns.add(column);
    }
  }

  private static boolean isCurrentTime(Tokens value) {
    return value.containsMatch(
            index -> value.isIdentifier(index) && matchesText(CLOCK, value, index))
        && !value.containsMatch(
            index ->
                (value.isIdentifier(index) || value.hasType(index, Token.Type.SYMBOL))
                    && !matchesText(CLOCK, value, index)
                    && !matchesText(CONVERSION, value, index));
  }

  private static Condition classifyCondition(Tokens condition) {
    String text = normalizeCondition(condition);
    if (text.matches("tg_op = \\w+")) {
      return text.endsWith("update") ? Condition.ALWAYS : Condition.NEVER;
    }
    return Arrays.stream(text.split(" (and|or) ", -1))
            .allMatch(operand -> isChangeTest(operand.replaceFirst("^(not )+", ""), text))
        ? Condition.ON_CHANGE
        : Condition.ON_VALUE;
  }

  /**
   * A test for NULL counts beside a comparison of the same column's old value in {@code condition}.
   */
  private static boolean isChangeTest(String operand, String condition) {
    if (operand.startsWith("tg_op ")) {
      return condition.matches(".*\\btg_op (=|in( \\w+ ,)*) update\\b.*");
    } else if (operand.matches("new \\. \\S+ is null")) {
      return (condition + " ").contains("old . " + operand.split(" ", -1)[2] + " ")
          && !condition.contains(" and ");
    }
    Matcher comparison = COMPARISON.matcher(operand);
    return operand.startsWith("pg_trigger_depth ")
        || (comparison.matches()
            && comparison
                .group(1)
                .replaceAll("\\bold\\b", "new")
                .equals(comparison.group(2).replaceAll("\\bold\\b", "new")));
  }

  private static boolean matchesText(Pattern pattern, Tokens tokens, int index) {
    return pattern.matcher(getText(tokens, index)).matches();
  }

  private static String getText(Tokens tokens, int index) {
    return tokens.getToken(index).text().toLowerCase(Locale.ROOT);
  }
}
