package dev.quorate.jdbc.internal.sql;

import dev.quorate.jdbc.internal.dialect.SqlSyntax;
import dev.quorate.jdbc.internal.product.Identifier;
import dev.quorate.jdbc.internal.sql.Operand.ColumnReference;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Recognizes a predicate that uses one column only in comparisons of the form {@code column [+|-
 * number] <|<=|>|>= limit}, in either order, which only AND and OR combine.
 */
public final class GuardParser {
  /**
   * One comparison. Parameter indexes count from the start of the predicate, which has index 1.
   *
   * @param counter the column, and the number that the comparison adds to it
   * @param limit a literal, a parameter or a column; otherwise an {@link Operand.Expression}
   */
  public record Guard(Operand.Delta counter, boolean isMinimum, boolean isStrict, Operand limit) {}

  private final ConditionParser conditions;
  private final Predicate<Identifier> isCounter;
  private final List<Guard> guards = new ArrayList<>(1);

  private GuardParser(SqlSyntax syntax, Predicate<Identifier> isCounter) {
    conditions = new ConditionParser(syntax);
    this.isCounter = isCounter;
  }

  /**
   * Returns null if {@code predicate} has a name that {@code isCounter} accepts in another form.
   */
  public static @Nullable List<Guard> parseGuards(
      String predicate, SqlSyntax syntax, Predicate<Identifier> isCounter) throws SQLException {
    GuardParser parser = new GuardParser(syntax, isCounter);
    return parser.parseCondition(Lexer.tokenize(predicate, syntax)) ? parser.guards : null;
  }

  private boolean parseCondition(Tokens condition) throws SQLException {
    if (!containsCounter(condition)) {
      return true;
    } else if (condition.isParenthesized()) {
      return parseCondition(condition.getGroup(0));
    }
    for (String operator : List.of("OR", "AND")) {
      List<Tokens> operands = conditions.splitOperands(condition, operator);
      if (operands.size() > 1) {
        for (Tokens operand : operands) {
          if (!parseCondition(operand)) {
            return false;
          }
        }
        return true;
      }
    }
    return parseComparison(condition);
  }

  private boolean parseComparison(Tokens comparison) throws SQLException {
    int operatorIndex = comparison.findSymbol(0, "<>");
    boolean isStrict = !comparison.isSymbol(operatorIndex + 1, "=");
    Tokens left = comparison.slice(0, operatorIndex);
    Tokens right = comparison.sliceFrom(operatorIndex + (isStrict ? 1 : 2));
    boolean isCounterLeft = containsCounter(left);
    Tokens limit = isCounterLeft ? right : left;
    if (containsCounter(limit) || !isArithmetic(limit)) {
      return false;
    }
    Operand operand = ExpressionParser.parseOperand(isCounterLeft ? left : right);
    if (operand instanceof ColumnReference column) {
      operand = new Operand.Delta(column, false, new Operand.Literal(0L));
    }
    if (!(operand instanceof Operand.Delta counter) || !isCounter.test(counter.column().name())) {
      return false;
    }
    Operand value = ExpressionParser.parseOperand(limit);
    boolean isSimple =
        value instanceof Operand.Literal
            || value instanceof Operand.Parameter
            || value instanceof ColumnReference;
    guards.add(
        new Guard(
            counter,
            comparison.isSymbol(operatorIndex, ">") == isCounterLeft,
            isStrict,
            isSimple ? value : new Operand.Expression(false)));
    return true;
  }

  /** A name that only qualifies another is a table's. */
  private boolean containsCounter(Tokens tokens) throws SQLException {
    for (int index = 0; index < tokens.size(); index++) {
      if (tokens.isIdentifier(index)
          && !tokens.isSymbol(index + 1, ".")
          && isCounter.test(tokens.getIdentifier(index))) {
        return true;
      }
    }
    return false;
  }

  /** Returns whether every top-level operator binds more tightly than a comparison. */
  private static boolean isArithmetic(Tokens expression) {
    boolean expectsOperand = true;
    for (int index = 0; index < expression.size(); index = expression.skipToken(index)) {
      if (expression.isKeyword(index, "NOT", "AND", "OR", "XOR", "IN", "IS", "SELECT")) {
        return false;
      } else if (expression.isSymbol(index, "+-*/%.:")) {
        expectsOperand = true;
      } else if (expression.isSymbol(index, "(")
          ? expectsOperand || expression.isIdentifier(index - 1)
          : expectsOperand && !expression.hasType(index, Token.Type.SYMBOL)) {
        expectsOperand = false;
      } else {
        return false;
      }
    }
    return !expectsOperand;
  }
}
