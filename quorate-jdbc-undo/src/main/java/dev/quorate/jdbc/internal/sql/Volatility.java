package dev.quorate.jdbc.internal.sql;

import dev.quorate.jdbc.internal.dialect.SqlSyntax;
import java.sql.SQLException;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** How two evaluations of SQL text on the same rows can differ. Later constants are worse. */
public enum Volatility {
  STABLE,
  TIME_DEPENDENT,
  /** Yields values that no row has, as {@code UUID()} does. */
  UNIQUE_VALUES,
  RANDOM,
  /** Assigns a variable, advances a sequence, or takes a lock that counts its holds. */
  SIDE_EFFECTS;

  private static final String[] TIME_KEYWORDS =
      "CURRENT_DATE CURRENT_TIME CURRENT_TIMESTAMP LOCALTIME LOCALTIMESTAMP UTC_DATE UTC_TIME UTC_TIMESTAMP"
          .split(" ", -1);
  private static final Map<Volatility, Pattern> FUNCTION_NAMES =
      Map.of(
          TIME_DEPENDENT,
          Pattern.compile("now|sysdate|cur(date|time)|(unix|clock|statement)_timestamp|timeofday"),
          UNIQUE_VALUES,
          Pattern.compile(
              "uuid(_short|(_generate)?_?v[147]\\w*)?|sys_guid|gen_random_\\w+|randomblob|random_bytes"),
          RANDOM,
          Pattern.compile("rand|random(_normal)?"),
          SIDE_EFFECTS,
          Pattern.compile(
              "nextval|setval|get_lock|release_(lock|all_locks)|pg_(try_)?advisory_(un)?lock\\w*"));

  /** Classifies {@code sql} itself, without the stored functions and views that it names. */
  public static Volatility classifyText(String sql, SqlSyntax syntax) throws SQLException {
    Tokens tokens = Lexer.tokenize(sql, syntax);
    if (callsLastInsertId(tokens, /* hasArgument= */ true)
        && callsLastInsertId(tokens, /* hasArgument= */ false)) {
      return SIDE_EFFECTS; // A second evaluation reads what the first has set.
    }
    return IntStream.range(0, tokens.size())
        .mapToObj(index -> classifyToken(tokens, index))
        .reduce(STABLE, Volatility::combineWith);
  }

  public Volatility combineWith(Volatility other) {
    return isAtLeast(other) ? this : other;
  }

  public boolean isAtLeast(Volatility other) {
    return compareTo(other) >= 0;
  }

  private static boolean callsLastInsertId(Tokens tokens, boolean hasArgument) {
    return tokens.containsMatch(
        index ->
            tokens.isKeyword(index, "LAST_INSERT_ID")
                && tokens.isSymbol(index + 1, "(")
                && tokens.isSymbol(index + 2, ")") != hasArgument);
  }

  private static Volatility classifyToken(Tokens tokens, int index) {
    if ((tokens.isSymbol(index, "@")
            && tokens.isSymbol(index + 2, ":")
            && tokens.isSymbol(index + 3, "="))
        || (tokens.isKeyword(index, "NEXT") && tokens.isKeyword(index + 1, "VALUE"))) {
      return SIDE_EFFECTS;
    } else if (tokens.isKeyword(index, "TABLESAMPLE")) {
      return RANDOM;
    } else if (tokens.isKeyword(index, TIME_KEYWORDS)) {
      return TIME_DEPENDENT;
    } else if (!tokens.isIdentifier(index) || !tokens.isSymbol(index + 1, "(")) {
      return STABLE;
    }
    String name = tokens.getToken(index).text().toLowerCase(Locale.ROOT);
    Volatility volatility =
        FUNCTION_NAMES.entrySet().stream()
            .filter(entry -> entry.getValue().matcher(name).matches())
            .map(Map.Entry::getKey)
            .reduce(STABLE, Volatility::combineWith);
    return volatility == UNIQUE_VALUES && tokens.isKeyword(index - 1, "BY") ? RANDOM : volatility;
  }
}
