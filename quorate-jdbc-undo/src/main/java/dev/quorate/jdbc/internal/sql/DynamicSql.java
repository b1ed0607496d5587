package dev.quorate.jdbc.internal.sql;

import dev.quorate.jdbc.internal.dialect.SqlBody;
import dev.quorate.jdbc.internal.dialect.SqlSyntax;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The string literals from which code can compose SQL. They are fragments that no parser accepts,
 * so patterns find their assignments.
 */
public final class DynamicSql {
  /** A placeholder of {@code format}, or the end of a literal. */
  private static final String COMPUTED_NAME = "\\s*[\"`]?(?:%|'|\\$\\w*\\$)";

  private static final String ASSIGNMENT =
      "(?:\\bSET|\\bUPDATE|,)\\s*(?:[\"`]?\\w+[\"`]?\\.)?[\"`]?\\b%1$s[\"`]?\\s*="
          + "(?:\\s*(\\d+(?:\\.\\d+)?)\\s*(?:[,;]|WHERE\\b))?"
          + "|\\bSET\\s*\\([^)]*\\b%1$s\\b";

  private final StringBuilder literals = new StringBuilder();
  private final StringBuilder triggerArguments = new StringBuilder();
  private boolean usesTriggerTable;

  /** Returns whether the statement {@code sql} runs the text of its own literals. */
  public static boolean runsLiterals(String sql, SqlEffects effects, SqlSyntax syntax)
      throws SQLException {
    Tokens tokens = Lexer.tokenize(sql, syntax);
    return !tokens.isKeyword(0, "CREATE", "ALTER")
        && (effects.isDynamic()
            || tokens.containsMatch(
                index ->
                    (index == 0 || tokens.isSymbol(index - 1, ";"))
                        && tokens.isKeyword(index, "DO")));
  }

  /** Returns the code of PostgreSQL's {@code DO}, and nothing for another statement. */
  public static List<String> listBlockBodies(String sql, SqlSyntax syntax) throws SQLException {
    List<String> bodies = new ArrayList<>(0);
    Tokens tokens = Lexer.tokenize(sql, syntax);
    if (tokens.isKeyword(0, "DO") && syntax.hasFeature(SqlSyntax.Feature.DOLLAR_QUOTES)) {
      for (int index = 1; index < tokens.size(); index++) {
        Token token = tokens.getToken(index);
        String source = sql.substring(token.startOffset(), token.endOffset());
        if (token.type() == Token.Type.STRING) {
          bodies.add(token.text());
        } else if (token.type() == Token.Type.OPAQUE_LITERAL && source.startsWith("$")) {
          int delimiterLength = source.indexOf('$', 1) + 1;
          bodies.add(source.substring(delimiterLength, source.length() - delimiterLength));
        }
      }
    }
    return bodies;
  }

  /** Adds the literals of {@code code}, or all of it if it is in another language than SQL. */
  public void addLiterals(String code, SqlSyntax syntax) {
    String text = SqlEffects.removeProse(code, syntax);
    try {
      Tokens tokens = Lexer.tokenize(text, syntax);
      for (int index = 0; index < tokens.size(); index++) {
        Token token = tokens.getToken(index);
        if (token.type() == Token.Type.STRING || token.type() == Token.Type.OPAQUE_LITERAL) {
          literals.append(text, token.startOffset(), token.endOffset()).append(' ');
        }
      }
    } catch (SQLException malformed) {
      literals.append(text).append(' ');
    }
  }

  /** If only triggers run dynamic SQL, their arguments limit the names of computed tables. */
  public void addTriggerArguments(SqlBody body) {
    String text = String.valueOf(body.text());
    if (compilePattern("\\bTG_ARGV\\b").matcher(text).find()) {
      triggerArguments.append(body.triggerArguments());
    }
    usesTriggerTable |= compilePattern("\\bTG_(TABLE_NAME|RELNAME|RELID)\\b").matcher(text).find();
  }

  public boolean mayUpdateTable(String tableName) {
    return hasMatch("\\bUPDATE\\b")
        && (hasWord(tableName)
            || (hasMatch("\\bUPDATE\\s(?:\\s*ONLY\\b)?" + COMPUTED_NAME)
                && mayComputeName(tableName)));
  }

  /** A backslash in the arguments escapes a character outside ASCII. */
  private boolean mayComputeName(String tableName) {
    return triggerArguments.isEmpty()
        || usesTriggerTable
        || compilePattern("\\\\|\\b" + Pattern.quote(tableName) + "\\b")
            .matcher(triggerArguments)
            .find();
  }

  /**
   * Returns the number that each possible assignment of the column stores, or an empty string for
   * any other value.
   */
  public List<String> listAssignedValues(String tableName, String columnName) {
    List<String> values = new ArrayList<>();
    Matcher matcher =
        compilePattern(ASSIGNMENT.formatted(Pattern.quote(columnName))).matcher(literals);
    while (matcher.find()) {
      values.add(matcher.group(1) == null ? "" : matcher.group(1));
    }
    if (hasMatch("\\bUPDATE\\b[^;]*?\\bSET\\s" + COMPUTED_NAME)
        && (hasWord(tableName) || hasWord(columnName))) {
      values.add("");
    }
    return values;
  }

  /** Unlike {@link #listAssignedValues}, it ignores a computed name. */
  public boolean assignsColumn(String columnName) {
    return hasMatch(ASSIGNMENT.formatted(Pattern.quote(columnName)));
  }

  private boolean hasWord(String word) {
    return hasMatch("\\b" + Pattern.quote(word) + "\\b");
  }

  private boolean hasMatch(String regex) {
    return compilePattern(regex).matcher(literals).find();
  }

  private static Pattern compilePattern(String regex) {
    return Pattern.compile(regex, Pattern.CASE_INSENSITIVE | Pattern.UNICODE_CHARACTER_CLASS);
  }
}
