package dev.quorate.jdbc.internal.sql;

import dev.quorate.jdbc.internal.dialect.SqlSyntax;
import java.sql.SQLException;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Finds the columns to which an update trigger assigns the current time whenever values change. A
 * condition on a particular value, as for {@code sold_out_at}, makes a column the time of an event
 * instead. See journal/decisions/undo/modification-times.md.
 */
public final class ClockAssignments {
  private static final Pattern CLOCK =
      Pattern.compile(
          "now|sysdate|timeofday|unixepoch|localtime(stamp)?|current_date|(current|utc|unix|clock|statement|transaction)_timestamp");

  /** The words that convert a time, or choose between it and the column's own value. */
  private static final Pattern CONVERSION =
      Pattern.compile(
          """
          as|at|bigint|cast|convert_tz|date(_part|_trunc|time)?|epoch|extract|floor|from|int(eger)?|pg_catalog|round|\
          strftime|text|time|timestamp(tz)?|timezone|with(out)?|zone|\
          case|coalesce|else|end|greatest|i?if|ifnull|nullif|then|when|[(),.:*]\
          """);

  private static final Pattern COMPARISON =
      Pattern.compile(
          "(.+?) (?:is (?:not )?distinct from|< = >|(?:\\* )?(?:< >|=)|! =|is(?: not)?) (.+)");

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
  private final String column;
  private boolean assignsClock;
  private boolean assignsOtherValue;
  private boolean mayHaveExited;

  private ClockAssignments(Tokens tokens, String column) {
    this.tokens = tokens;
    this.column = column;
  }

  /** Returns those columns of the trigger {@code body}, in lower case. */
  public static Set<String> findColumns(String body, SqlSyntax syntax) {
    try {
      Tokens tokens = TriggerBody.tokenizeBody(body, syntax);
      return IntStream.range(0, tokens.size() - 2)
          .filter(index -> TriggerBody.isAssignment(tokens, index))
          .mapToObj(index -> getText(tokens, index + 2))
          .filter(column -> new ClockAssignments(tokens, column).scanBody())
          .collect(Collectors.toSet());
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

  private boolean scanBody() {
    for (int index = 0; index < tokens.size(); ) {
      index = scanStatement(index);
    }
    return assignsClock && !assignsOtherValue;
  }

  /** Returns the index at which the scan continues. */
  private int scanStatement(int index) {
    if (TriggerBody.isAssignment(tokens, index)) {
      int valueIndex = tokens.findIndex(index + 3, next -> !tokens.isSymbol(next, ":="));
      int endIndex = tokens.findSymbol(valueIndex, ",;");
      if (isOwnValue(tokens, index, column)) {
        addAssignment(tokens.slice(valueIndex, endIndex));
      }
      return endIndex;
    } else if (tokens.isKeyword(index, "SELECT")) {
      int endIndex = tokens.findSymbol(index, ";");
      if (tokens.isKeyword(endIndex - 4, "INTO") && isOwnValue(tokens, endIndex - 3, column)) {
        addAssignment(tokens.slice(index + 1, endIndex - 4));
        return endIndex;
      }
    } else if (tokens.isKeyword(index, "END") && tokens.isKeyword(index + 1, "IF")) {
      blocks.poll();
      return index + 2;
    } else if (tokens.isKeyword(index, "IF", "ELSIF", "ELSEIF")) {
      int thenIndex = tokens.findKeyword(index, "THEN");
      if (tokens.findSymbol(index, ";") > thenIndex) { // Otherwise it is MySQL's function.
        beginBranch(
            tokens.isKeyword(index, "IF"),
            classifyCondition(tokens.slice(index + 1, thenIndex), column));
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

  private void addAssignment(Tokens value) {
    if (isInside(Condition.NEVER) || normalizeCondition(value).equals("old . " + column)) {
      return;
    }
    if (!isCurrentTime(value, column)) {
      assignsOtherValue = true;
    } else if (!mayHaveExited && !isInside(Condition.ON_VALUE)) {
      assignsClock = true;
    }
  }

  /** Returns whether {@code value} is the current time, or else the value of {@code column}. */
  static boolean isCurrentTime(Tokens value, String column) {
    boolean hasClock = false;
    for (int index = 0; index < value.size(); index++) {
      if (isOwnValue(value, index, column)) {
        if (value.isKeyword(index - 2, "COALESCE", "IFNULL")) {
          return false; // A time that is assigned only once is that of an event.
        }
        index = skipIncrement(value, index + 3) - 1;
      } else if (value.isKeyword(index, "WHEN", "IF", "IIF")) {
        boolean isFunction = !value.isKeyword(index, "WHEN");
        int startIndex = Math.min(value.size(), index + (isFunction ? 2 : 1));
        index =
            isFunction ? value.findSymbol(startIndex, ",") : value.findKeyword(startIndex, "THEN");
        Condition condition = classifyCondition(value.slice(startIndex, index), column);
        if (condition == Condition.ON_VALUE || condition == Condition.NEVER) {
          return false;
        }
      } else if (matchesText(CLOCK, value, index)) {
        hasClock = true;
      } else if (value.hasType(index, Token.Type.STRING)
          ? getText(value, index)
              .matches("[-+]?[\\d.]+ \\w+|(start|weekday) .*") // SQLite's modifiers.
          : (value.isIdentifier(index) || value.hasType(index, Token.Type.SYMBOL))
              && !matchesText(CONVERSION, value, index)) {
        return false;
      }
    }
    return hasClock;
  }

  private static boolean isOwnValue(Tokens value, int index, String column) {
    return value.isKeyword(index, "NEW", "OLD")
        && value.isSymbol(index + 1, ".")
        && value.isIdentifier(index + 2)
        && getText(value, index + 2).equals(column);
  }

  /** Skips the {@code + interval '1 microsecond'} that makes a time strictly increasing. */
  private static int skipIncrement(Tokens value, int index) {
    return value.isSymbol(index, "+")
            && value.isKeyword(index + 1, "INTERVAL")
            && value.hasType(index + 2, Token.Type.STRING)
            && getText(value, index + 2).matches("1 ?([mu]s|(micro|milli)?seconds?)")
        ? index + 3
        : index;
  }

  private static Condition classifyCondition(Tokens condition, String column) {
    String text = normalizeCondition(condition);
    if (text.matches("tg_op (=|< >|! =) \\w+")) {
      return text.endsWith("update") == text.startsWith("tg_op =")
          ? Condition.ALWAYS
          : Condition.NEVER;
    }
    return Arrays.stream(text.replaceFirst("^tg_op = insert or ", "").split(" (and|or) ", -1))
            .allMatch(operand -> isChangeTest(operand.replaceFirst("^(not )+", ""), text, column))
        ? Condition.ON_CHANGE
        : Condition.ON_VALUE;
  }

  /** A test of {@code column} alone asks whether the statement has assigned a time itself. */
  private static boolean isChangeTest(String operand, String condition, String column) {
    if (operand.startsWith("tg_op ")) {
      return condition.matches(".*\\btg_op (=|in( \\w+ ,)*) update\\b.*");
    } else if (operand.equals("new . " + column + " is null")) {
      return (condition + " ").contains("old . " + column + " ") && condition.contains(" or ");
    }
    Matcher comparison = COMPARISON.matcher(operand);
    return operand.startsWith("pg_trigger_depth ")
        || operand.matches(
            "%1$s [<>]( =)? (%1$s|%2$s)".formatted("(new|old) \\. " + Pattern.quote(column), CLOCK))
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
