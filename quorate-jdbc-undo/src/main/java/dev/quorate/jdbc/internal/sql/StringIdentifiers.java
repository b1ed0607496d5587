package dev.quorate.jdbc.internal.sql;

import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Finds the strings that SQLite reads as names, because its grammar permits no value there. */
final class StringIdentifiers {
  private static final String[] SOURCE_LIST_END_WORDS =
      "SELECT VALUES WITH WHERE GROUP HAVING ORDER LIMIT SET RETURNING".split(" ", -1);

  private final Set<Token> names = new HashSet<>();

  private StringIdentifiers() {}

  /** Makes them quoted identifiers in {@code list}, which holds the elements of {@code tokens}. */
  static void convertTokens(Tokens tokens, List<Token> list) {
    StringIdentifiers finder = new StringIdentifiers();
    finder.scanGroup(tokens, false);
    list.replaceAll(
        token ->
            finder.names.contains(token)
                ? new Token(
                    Token.Type.QUOTED_IDENTIFIER,
                    token.text(),
                    token.startOffset(),
                    token.endOffset(),
                    0)
                : token);
  }

  private void scanGroup(Tokens tokens, boolean isNestedJoin) {
    boolean isInSourceList = isNestedJoin;
    boolean isInCondition = false;
    for (int index = 0; index < tokens.size(); index = tokens.skipToken(index)) {
      if (startsSourceList(tokens, index)) {
        isInSourceList = true;
        isInCondition = false;
      } else if (tokens.isSymbol(index, ";") || tokens.isKeyword(index, SOURCE_LIST_END_WORDS)) {
        isInSourceList = false;
      } else if (tokens.isKeyword(index, "ON") || tokens.isSymbol(index, ",")) {
        isInCondition = tokens.isKeyword(index, "ON");
      } else if (tokens.isSymbol(index, "(")) {
        boolean hasFunctionName =
            tokens.isIdentifier(index - 1) && !tokens.isKeyword(index - 1, "FROM", "JOIN", "USING");
        scanGroup(tokens.getGroup(index), isInSourceList && !isInCondition && !hasFunctionName);
      } else if (tokens.hasType(index, Token.Type.STRING)
          && ((isInSourceList && !isInCondition)
              || tokens.isKeyword(index - 1, "AS", "IN", "INTO", "TABLE")
              || tokens.isSymbol(index - 1, ".")
              || tokens.isSymbol(index + 1, "."))) {
        names.add(tokens.getToken(index));
      }
    }
  }

  /** UPDATE also names the event of a trigger and the action of a foreign key. */
  private static boolean startsSourceList(Tokens tokens, int index) {
    return tokens.isKeyword(index, "JOIN")
        || (tokens.isKeyword(index, "FROM") && !tokens.isKeyword(index - 1, "DISTINCT"))
        || (tokens.isKeyword(index, "UPDATE")
            && !tokens.isKeyword(index - 1, "ON")
            && !tokens.isKeyword(index + 1, "ON", "OF"));
  }
}
