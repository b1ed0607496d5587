package dev.quorate.jdbc.internal.sql;

import dev.quorate.jdbc.internal.product.Identifier;
import java.sql.SQLException;
import java.sql.SQLSyntaxErrorException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.IntPredicate;

/**
 * A range of a statement's tokens. Indexes are relative to the range, and a test of an index
 * outside it is false. A top-level token is one outside every bracket that opens in the range.
 */
final class Tokens {
  private static final int MAX_NESTING_DEPTH = 500;

  private final String sql;
  private final List<Token> tokens;

  /** For each token, the number of tokens up to and including its closing bracket; otherwise 1. */
  private final int[] spanLengths;

  private final int startIndex;
  private final int size;

  private Tokens(String sql, List<Token> tokens, int[] spanLengths, int startIndex, int size) {
    this.sql = sql;
    this.tokens = tokens;
    this.spanLengths = spanLengths;
    this.startIndex = startIndex;
    this.size = size;
  }

  static Tokens create(String sql, List<Token> tokens) throws SQLException {
    Tokens all = new Tokens(sql, tokens, new int[tokens.size()], 0, tokens.size());
    Deque<Integer> openIndexes = new ArrayDeque<>();
    for (int index = 0; index < all.size; index++) {
      all.spanLengths[index] = 1;
      if (all.isSymbol(index, "([{")) {
        openIndexes.push(index);
        if (openIndexes.size() > MAX_NESTING_DEPTH) {
          throw SqlErrors.createRefusal("brackets nested over " + MAX_NESTING_DEPTH + " deep");
        }
      } else if (all.isSymbol(index, ")]}")) {
        if (openIndexes.isEmpty()) {
          throw createBracketError(tokens.get(index));
        }
        int openIndex = openIndexes.pop();
        all.spanLengths[openIndex] = index - openIndex + 1;
      }
    }
    if (!openIndexes.isEmpty()) {
      throw createBracketError(tokens.get(openIndexes.pop()));
    }
    return all;
  }

  int size() {
    return size;
  }

  Token getToken(int index) {
    return tokens.get(startIndex + index);
  }

  boolean hasType(int index, Token.Type type) {
    return index >= 0 && index < size && getToken(index).type() == type;
  }

  /** Returns whether the token is one of the characters of {@code symbols}. */
  boolean isSymbol(int index, String symbols) {
    return hasType(index, Token.Type.SYMBOL) && symbols.contains(getToken(index).text());
  }

  /** Returns whether the token is one of {@code keywords}, and not the name after a qualifier. */
  boolean isKeyword(int index, String... keywords) {
    if (hasType(index, Token.Type.WORD) && !isSymbol(index - 1, ".@")) {
      for (String keyword : keywords) {
        if (keyword.equalsIgnoreCase(getToken(index).text())) {
          return true;
        }
      }
    }
    return false;
  }

  boolean isIdentifier(int index) {
    return hasType(index, Token.Type.WORD) || hasType(index, Token.Type.QUOTED_IDENTIFIER);
  }

  Identifier getIdentifier(int index) throws SQLException {
    if (!isIdentifier(index)) {
      throw createSyntaxRefusal(index);
    }
    return new Identifier(getToken(index).text(), hasType(index, Token.Type.QUOTED_IDENTIFIER));
  }

  /** Returns the index after the token, or after the bracketed group that it opens. */
  int skipToken(int index) {
    return index + spanLengths[startIndex + index];
  }

  /** Returns the first matching top-level index from {@code fromIndex} on, or {@link #size}. */
  int findIndex(int fromIndex, IntPredicate matcher) {
    int index = fromIndex;
    while (index < size && !matcher.test(index)) {
      index = skipToken(index);
    }
    return Math.min(index, size);
  }

  int findKeyword(int fromIndex, String... keywords) {
    return findIndex(fromIndex, index -> isKeyword(index, keywords));
  }

  /** Like {@link #findKeyword}, for UNION, INTERSECT and EXCEPT. */
  int findSetOperator(int fromIndex) {
    return findKeyword(fromIndex, "UNION", "INTERSECT", "EXCEPT");
  }

  /** Like {@link #findIndex}, for one of the characters of {@code symbols}. */
  int findSymbol(int fromIndex, String symbols) {
    return findIndex(fromIndex, index -> isSymbol(index, symbols));
  }

  /** Returns whether any index matches, at any depth. */
  boolean containsMatch(IntPredicate matcher) {
    for (int index = 0; index < size; index++) {
      if (matcher.test(index)) {
        return true;
      }
    }
    return false;
  }

  Tokens slice(int fromIndex, int toIndex) {
    int clampedStart = Math.min(fromIndex, size);
    int length = Math.max(0, Math.min(toIndex, size) - clampedStart);
    return new Tokens(sql, tokens, spanLengths, startIndex + clampedStart, length);
  }

  Tokens sliceFrom(int fromIndex) {
    return slice(fromIndex, size);
  }

  boolean isParenthesized() {
    return isSymbol(0, "(") && skipToken(0) == size;
  }

  /** Returns the tokens inside the bracket that opens at {@code index}. */
  Tokens getGroup(int index) {
    return slice(index + 1, skipToken(index) - 1);
  }

  /** Splits at top-level commas. An empty range has no elements. */
  List<Tokens> splitList() {
    List<Tokens> elements = new ArrayList<>();
    for (int start = 0; start < size; ) {
      int end = findSymbol(start, ",");
      elements.add(slice(start, end));
      start = end + 1;
    }
    return elements;
  }

  SqlFragment toFragment() {
    if (size == 0) {
      return SqlFragment.EMPTY;
    }
    StringBuilder text = new StringBuilder();
    List<Integer> parameterIndexes = new ArrayList<>();
    int copiedOffset = getToken(0).startOffset();
    for (Token token : tokens.subList(startIndex, startIndex + size)) {
      if (token.type() == Token.Type.PARAMETER) {
        text.append(sql, copiedOffset, token.startOffset()).append('?');
        copiedOffset = token.endOffset();
        parameterIndexes.add(token.parameterIndex());
      }
    }
    text.append(sql, copiedOffset, getToken(size - 1).endOffset());
    return new SqlFragment(text.toString(), List.copyOf(parameterIndexes));
  }

  /** Refuses the statement for the token at {@code index}, without repeating a literal's value. */
  SQLException createSyntaxRefusal(int index) {
    if (index >= size) {
      return SqlErrors.createRefusal("a statement with an incomplete clause");
    }
    Token token = getToken(index);
    String text =
        isIdentifier(index) || hasType(index, Token.Type.SYMBOL) ? token.text() : "a literal";
    return SqlErrors.createRefusal("the syntax at offset " + token.startOffset() + ": " + text);
  }

  private static SQLException createBracketError(Token bracket) {
    return new SQLSyntaxErrorException(
        "The bracket at offset " + bracket.startOffset() + " is not balanced", "42000");
  }
}
