package dev.quorate.jdbc.internal.sql;

/**
 * A lexical element and its offsets in the statement.
 *
 * @param text a word or symbol as written, or the content of a string or quoted identifier
 * @param parameterIndex the JDBC index of a parameter, starting at 1; otherwise 0
 */
record Token(Type type, String text, int startOffset, int endOffset, int parameterIndex) {
  enum Type {
    WORD,
    QUOTED_IDENTIFIER,
    STRING,
    NUMBER,
    /** A literal whose value the lexer does not compute, such as a string with escapes. */
    OPAQUE_LITERAL,
    PARAMETER,
    SYMBOL
  }
}
