package dev.quorate.jdbc.internal.sql;

import dev.quorate.jdbc.internal.dialect.SqlSyntax;
import dev.quorate.jdbc.internal.product.Identifier;
import java.sql.SQLException;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** Finds the columns that a statement or a part of one may use. Names match in any case. */
public final class ColumnUses {
  private final Tokens tokens;

  public ColumnUses(String sql, SqlSyntax syntax) throws SQLException {
    tokens = Lexer.tokenize(sql, syntax);
  }

  public boolean containsName(String name) {
    return tokens.containsMatch(index -> isName(tokens, index, name));
  }

  /** Returns whether it may use columns without naming them, as by {@code *}. */
  public boolean hasWildcard() {
    return tokens.containsMatch(
        index ->
            tokens.isKeyword(index, "TABLE", "NATURAL")
                || (tokens.isSymbol(index, "*")
                    && (tokens.isSymbol(index - 1, ".,")
                        || tokens.isSymbol(index + 1, ",;")
                        || tokens.isKeyword(index + 1, "FROM", "INTO")
                        || index + 1 == tokens.size())));
  }

  /** Counts where {@code label} is no qualifier: its declarations, and uses of its whole row. */
  public long countBareLabels(String label) {
    return IntStream.range(0, tokens.size())
        .filter(index -> isName(tokens, index, label) && !tokens.isSymbol(index + 1, "."))
        .count();
  }

  /**
   * Returns whether this expression uses the row of {@code label} other than by the names of its
   * columns. A column takes precedence over a table of the same name.
   */
  public boolean usesWholeRow(String label, Predicate<Identifier> isColumn) throws SQLException {
    for (int index = 0; index < tokens.size(); index++) {
      if (!isName(tokens, index, label)) {
        continue;
      }
      boolean isDeclaration =
          tokens.isKeyword(index - 1, "FROM", "JOIN") && !tokens.isKeyword(index - 2, "DISTINCT");
      if (tokens.isSymbol(index + 1, ".")
          ? tokens.isSymbol(index + 2, "*")
          : !isDeclaration
              && !tokens.isSymbol(index - 1, ".")
              && !isColumn.test(tokens.getIdentifier(index))) {
        return true;
      }
    }
    return hasComputedField(label, isColumn);
  }

  /** Returns whether {@code label} qualifies a function, to which PostgreSQL passes the row. */
  public boolean hasComputedField(String label, Predicate<Identifier> isColumn)
      throws SQLException {
    for (int index = 0; index < tokens.size(); index++) {
      if (isName(tokens, index, label)
          && tokens.isSymbol(index + 1, ".")
          && tokens.isIdentifier(index + 2)
          && !isName(tokens, index + 2, label) // A schema can have the name of its table.
          && !isColumn.test(tokens.getIdentifier(index + 2))) {
        return true;
      }
    }
    return false;
  }

  /**
   * Returns whether a conjunct of this predicate restricts a column of {@code label} by = or IN.
   */
  public boolean equatesColumn(String label, String column) {
    if (tokens.findKeyword(0, "OR", "XOR") < tokens.size()) {
      return false;
    }
    for (int start = 0; start < tokens.size(); ) {
      int end = tokens.findKeyword(start, "AND");
      Tokens conjunct = tokens.slice(start, end);
      while (conjunct.isParenthesized()) {
        conjunct = conjunct.getGroup(0);
      }
      int operatorIndex = Math.min(conjunct.findSymbol(0, "="), conjunct.findKeyword(0, "IN"));
      if (operatorIndex < conjunct.size()
          && (listsColumn(conjunct.slice(0, operatorIndex), label, column)
              || listsColumn(conjunct.sliceFrom(operatorIndex + 1), label, column))) {
        return true;
      }
      start = end + 1;
    }
    return false;
  }

  private static boolean listsColumn(Tokens operand, String label, String column) {
    if (operand.isParenthesized()) {
      return operand.getGroup(0).splitList().stream()
          .anyMatch(item -> listsColumn(item, label, column));
    }
    return isName(operand, operand.size() - 1, column)
        && (operand.size() == 1
            || (operand.isSymbol(operand.size() - 2, ".")
                && isName(operand, operand.size() - 3, label)
                && (operand.size() == 3 || (operand.size() == 5 && operand.isSymbol(1, ".")))));
  }

  private static boolean isName(Tokens tokens, int index, String name) {
    return tokens.isIdentifier(index) && tokens.getToken(index).text().equalsIgnoreCase(name);
  }
}
