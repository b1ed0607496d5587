package dev.quorate.jdbc.internal.sql;

import dev.quorate.jdbc.internal.dialect.SqlSyntax;
import dev.quorate.jdbc.internal.dialect.SqlSyntax.Feature;
import java.sql.SQLException;
import java.sql.SQLSyntaxErrorException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Splits a statement into tokens. It must agree with the database on where strings, quoted
 * identifiers and comments end; everything else only needs to be conservative.
 */
final class Lexer {
  private final String sql;
  private final SqlSyntax syntax;
  private final List<Token> tokens = new ArrayList<>();
  private final Map<String, Integer> namedParameterIndexes = new HashMap<>();
  private int offset;
  private int parameterCount;

  private Lexer(String sql, SqlSyntax syntax) {
    this.sql = sql;
    this.syntax = syntax;
  }

  static Tokens tokenize(String sql, SqlSyntax syntax) throws SQLException {
    Lexer lexer = new Lexer(sql, syntax);
    while (lexer.offset < sql.length()) {
      if (!lexer.skipWhitespaceOrComment()) {
        lexer.readToken();
      }
    }
    Tokens tokens = Tokens.create(sql, lexer.tokens);
    // Only SQLite, the dialect with brackets, also accepts a string as a name.
    if (syntax.hasFeature(Feature.BRACKET_IDENTIFIERS) && sql.indexOf('\'') >= 0) {
      StringIdentifiers.convertTokens(tokens, lexer.tokens);
    }
    return tokens;
  }

  private boolean skipWhitespaceOrComment() throws SQLException {
    char first = sql.charAt(offset);
    boolean isMySql = syntax.hasFeature(Feature.MYSQL_COMMENTS);
    if (first == 0) {
      throw new SQLSyntaxErrorException("The statement has a NUL at offset " + offset, "42000");
    } else if (first <= ' ') {
      offset++;
    } else if ((sql.startsWith("--", offset) && (!isMySql || peek(2) <= ' '))
        || (isMySql && first == '#')) {
      // Only PostgreSQL, the dialect with dollar quotes, ends a line at a carriage return.
      boolean endsAtReturn = syntax.hasFeature(Feature.DOLLAR_QUOTES);
      while (offset < sql.length() && peek(0) != '\n' && !(endsAtReturn && peek(0) == '\r')) {
        offset++;
      }
    } else if (sql.startsWith("/*", offset)) {
      if (isMySql && (peek(2) == '!' || sql.startsWith("M!", offset + 2))) {
        throw SqlErrors.createRefusal("an executable comment");
      }
      skipBlockComment();
    } else {
      return false;
    }
    return true;
  }

  private void skipBlockComment() {
    offset += 2;
    for (int depth = 1; depth > 0 && offset < sql.length(); ) {
      if (sql.startsWith("*/", offset)) {
        depth--;
        offset += 2;
      } else if (sql.startsWith("/*", offset) && syntax.hasFeature(Feature.NESTED_COMMENTS)) {
        depth++;
        offset += 2;
      } else {
        offset++;
      }
    }
  }

  private void readToken() throws SQLException {
    int start = offset;
    char first = sql.charAt(offset);
    if (first == '\'' || (first == '"' && syntax.hasFeature(Feature.DOUBLE_QUOTED_STRINGS))) {
      readQuoted(start, Token.Type.STRING, first, syntax.hasFeature(Feature.BACKSLASH_ESCAPES));
    } else if (first == '"' || (first == '`' && syntax.hasFeature(Feature.BACKTICK_IDENTIFIERS))) {
      readQuoted(start, Token.Type.QUOTED_IDENTIFIER, first, false);
    } else if (first == '[' && syntax.hasFeature(Feature.BRACKET_IDENTIFIERS)) {
      readQuoted(start, Token.Type.QUOTED_IDENTIFIER, ']', false);
    } else if ((first == 'E' || first == 'e')
        && peek(1) == '\''
        && syntax.hasFeature(Feature.ESCAPE_STRINGS)) {
      offset++;
      readQuoted(start, Token.Type.STRING, '\'', true);
    } else if (sql.regionMatches(true, offset, "U&\"", 0, 3)
        && syntax.hasFeature(Feature.ESCAPE_STRINGS)) {
      throw SqlErrors.createRefusal("an identifier with Unicode escapes");
    } else if (first == '?') {
      readQuestionMark();
    } else if (":@$".indexOf(first) >= 0 && syntax.hasFeature(Feature.NAMED_PARAMETERS)) {
      offset++;
      skipWordCharacters();
      String name = sql.substring(start, offset);
      addParameter(start, namedParameterIndexes.computeIfAbsent(name, key -> parameterCount + 1));
    } else if (first == '$' && syntax.hasFeature(Feature.DOLLAR_QUOTES)) {
      readDollarQuoted();
    } else if (isDigit(first)) {
      readNumber();
    } else if (isWordCharacter(first)) {
      skipWordCharacters();
      addToken(Token.Type.WORD, start);
    } else {
      offset++;
      addToken(Token.Type.SYMBOL, start);
    }
  }

  private void readQuoted(int start, Token.Type type, char closingQuote, boolean hasEscapes)
      throws SQLException {
    StringBuilder content = new StringBuilder();
    Token.Type resultType = type;
    for (offset++; offset < sql.length(); offset++) {
      char next = sql.charAt(offset);
      if (next == '\\' && hasEscapes) {
        resultType = Token.Type.OPAQUE_LITERAL;
        offset++;
      } else if (next != closingQuote) {
        content.append(next);
      } else if (peek(1) == closingQuote && closingQuote != ']') {
        content.append(next);
        offset++;
      } else {
        tokens.add(new Token(resultType, content.toString(), start, ++offset, 0));
        return;
      }
    }
    throw createUnclosedQuoteError(start);
  }

  private void readDollarQuoted() throws SQLException {
    int start = offset++;
    while (peek(0) != '$' && isWordCharacter(peek(0))) {
      offset++;
    }
    if (peek(0) != '$' || isDigit(sql.charAt(start + 1))) {
      addToken(Token.Type.WORD, start);
      return;
    }
    String delimiter = sql.substring(start, offset + 1);
    int closingOffset = sql.indexOf(delimiter, offset + 1);
    if (closingOffset < 0) {
      throw createUnclosedQuoteError(start);
    }
    offset = closingOffset + delimiter.length();
    addToken(Token.Type.OPAQUE_LITERAL, start);
  }

  private void readQuestionMark() {
    int start = offset++;
    if (peek(0) == '?' && syntax.hasFeature(Feature.ESCAPED_QUESTION_MARKS)) {
      offset++;
      addToken(Token.Type.SYMBOL, start);
    } else if (isDigit(peek(0)) && syntax.hasFeature(Feature.NAMED_PARAMETERS)) {
      long index = 0;
      for (; isDigit(peek(0)); offset++) {
        index = Math.min(10 * index + peek(0) - '0', Integer.MAX_VALUE);
      }
      addParameter(start, (int) index);
    } else {
      addParameter(start, parameterCount + 1);
    }
  }

  private void readNumber() {
    int start = offset;
    skipDigits();
    boolean hasFraction = peek(0) == '.';
    if (hasFraction) {
      offset++;
      skipDigits();
    }
    int exponentLength = peek(1) == '+' || peek(1) == '-' ? 2 : 1;
    if (Character.toLowerCase(peek(0)) == 'e' && isDigit(peek(exponentLength))) {
      offset += exponentLength;
      skipDigits();
      addToken(Token.Type.OPAQUE_LITERAL, start);
      return;
    }
    if (!hasFraction
        && isWordCharacter(peek(0))
        && syntax.hasFeature(Feature.LEADING_DIGIT_IDENTIFIERS)) {
      skipWordCharacters();
      addToken(Token.Type.WORD, start); // Like a column, a literal such as 0x1F is then opaque.
      return;
    }
    // A suffix is a token of its own: a database may read "1WHERE" as a number and a keyword.
    addToken(Token.Type.NUMBER, start);
  }

  private void skipDigits() {
    while (isDigit(peek(0))) {
      offset++;
    }
  }

  private void skipWordCharacters() {
    while (isWordCharacter(peek(0))) {
      offset++;
    }
  }

  private void addParameter(int start, int index) {
    parameterCount = Math.max(parameterCount, index);
    tokens.add(new Token(Token.Type.PARAMETER, "?", start, offset, index));
  }

  private void addToken(Token.Type type, int start) {
    tokens.add(new Token(type, sql.substring(start, offset), start, offset, 0));
  }

  private char peek(int distance) {
    return offset + distance < sql.length() ? sql.charAt(offset + distance) : 0;
  }

  private static boolean isDigit(char character) {
    return character >= '0' && character <= '9';
  }

  private static boolean isWordCharacter(char character) {
    return character > 127
        || character == '_'
        || character == '$'
        || Character.isLetterOrDigit(character);
  }

  private static SQLException createUnclosedQuoteError(int start) {
    return new SQLSyntaxErrorException("The quote at offset " + start + " is not closed", "42000");
  }
}
