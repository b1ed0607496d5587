package dev.quorate.jdbc.internal.sql;

import dev.quorate.jdbc.internal.dialect.SqlSyntax;
import dev.quorate.jdbc.internal.dialect.SqlSyntax.Feature;
import dev.quorate.jdbc.internal.sql.Operand.ColumnReference;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Finds conditions that hold for every row that a predicate matches. It omits what is opaque. */
final class ConditionParser {
  /** In PostgreSQL, a cast to one of these leaves a value of the compared column's type equal. */
  private static final String[] EXACT_CAST_TYPES =
      "UUID BIGINT INTEGER INT SMALLINT INT8 INT4 TEXT VARCHAR BOOLEAN DATE".split(" ", -1);

  private final SqlSyntax syntax;

  ConditionParser(SqlSyntax syntax) {
    this.syntax = syntax;
  }

  List<Condition> parsePredicate(Tokens predicate) throws SQLException {
    List<Condition> conditions = new ArrayList<>();
    for (Tokens conjunct : splitConjuncts(predicate)) {
      List<Tokens> branches = splitOperands(conjunct, "OR");
      if (branches.size() == 1) {
        conditions.addAll(parseComparison(conjunct));
        continue;
      }
      List<List<Condition>> parsedBranches = new ArrayList<>();
      for (Tokens branch : branches) {
        parsedBranches.add(parsePredicate(branch));
      }
      conditions.add(new Condition.Disjunction(parsedBranches));
    }
    return conditions;
  }

  /** Returns the operands of AND at any depth, without their parentheses. */
  List<Tokens> splitConjuncts(Tokens predicate) {
    if (predicate.isParenthesized()) {
      return splitConjuncts(predicate.getGroup(0));
    }
    List<Tokens> operands = splitOperands(predicate, "AND");
    return operands.size() == 1 || predicate.findKeyword(0, "OR") < predicate.size()
        ? List.of(predicate)
        : operands.stream().flatMap(operand -> splitConjuncts(operand).stream()).toList();
  }

  /** Returns the whole {@code expression} if another construct may enclose {@code operator}. */
  List<Tokens> splitOperands(Tokens expression, String operator) {
    String weakSymbols = syntax.hasFeature(Feature.PIPES_AS_OR) ? "|@" : "";
    List<Tokens> operands = new ArrayList<>();
    int start = 0;
    int openBetweenCount = 0;
    for (int index = 0; index < expression.size(); index = expression.skipToken(index)) {
      if (expression.isKeyword(index, "XOR", "CASE", "SELECT", "WITH")
          || expression.isSymbol(index, weakSymbols)
          || (expression.isSymbol(index, ":") && expression.isSymbol(index + 1, "="))) {
        return List.of(expression);
      } else if (expression.isKeyword(index, "BETWEEN")) {
        openBetweenCount++;
      } else if (expression.isKeyword(index, "AND") && openBetweenCount > 0) {
        openBetweenCount--;
      } else if (expression.isKeyword(index, operator)) {
        operands.add(expression.slice(start, index));
        start = index + 1;
      }
    }
    operands.add(expression.sliceFrom(start));
    return List.copyOf(operands);
  }

  private List<Condition> parseComparison(Tokens comparison) throws SQLException {
    int operatorIndex =
        comparison.findIndex(
            0, index -> comparison.isSymbol(index, "=") || comparison.isKeyword(index, "IN"));
    Tokens left = comparison.slice(0, operatorIndex);
    Tokens right = comparison.sliceFrom(operatorIndex + 1);
    if (!comparison.isKeyword(operatorIndex, "IN")) {
      return parseEquality(left, right);
    } else if (!right.isParenthesized() || isQuery(right)) {
      return List.of();
    }
    ColumnReference column = parseColumn(left);
    List<List<Condition>> branches = new ArrayList<>();
    List<Operand> values = new ArrayList<>();
    for (Tokens element : right.getGroup(0).splitList()) {
      branches.add(parseEquality(left, element));
      Operand value = parseValue(element);
      if (value != null) {
        values.add(value);
      }
    }
    return List.of(
        column != null && values.size() == branches.size()
            ? new Condition.InList(column, values)
            : new Condition.Disjunction(branches));
  }

  private List<Condition> parseEquality(Tokens left, Tokens right) throws SQLException {
    if (left.isParenthesized() && right.isParenthesized() && !isQuery(left) && !isQuery(right)) {
      List<Tokens> leftRow = left.getGroup(0).splitList();
      List<Tokens> rightRow = right.getGroup(0).splitList();
      List<Condition> conditions = new ArrayList<>();
      for (int index = 0; index < leftRow.size() && leftRow.size() == rightRow.size(); index++) {
        conditions.addAll(parseEquality(leftRow.get(index), rightRow.get(index)));
      }
      return List.copyOf(conditions);
    }
    ColumnReference column = parseColumn(left);
    ColumnReference rightColumn = parseColumn(right);
    if (column == null) {
      Operand value = parseValue(left);
      return rightColumn == null || value == null
          ? List.of()
          : List.of(new Condition.InList(rightColumn, List.of(value)));
    } else if (rightColumn != null) {
      return List.of(new Condition.EqualColumns(column, rightColumn));
    } else if (right.isKeyword(0, "ANY")
        && parseValue(right.sliceFrom(1)) instanceof Operand.Parameter array) {
      return List.of(new Condition.InArray(column, array.index()));
    }
    Operand value = parseValue(right);
    return value == null ? List.of() : List.of(new Condition.InList(column, List.of(value)));
  }

  private static boolean isQuery(Tokens parenthesized) {
    return parenthesized.containsMatch(
        index -> parenthesized.isKeyword(index, "SELECT", "VALUES", "TABLE"));
  }

  /** Unlike {@link ExpressionParser#parseColumn}, it rejects words that denote values. */
  static @Nullable ColumnReference parseColumn(Tokens tokens) throws SQLException {
    return tokens.size() == 1
            && tokens.isKeyword(0, "NULL", "TRUE", "FALSE", "USER", "CURRENT_USER", "CURRENT_DATE")
        ? null
        : ExpressionParser.parseColumn(tokens);
  }

  @Nullable Operand parseValue(Tokens tokens) {
    if (tokens.isParenthesized()) {
      return parseValue(tokens.getGroup(0));
    } else if (tokens.size() == 1 && tokens.isKeyword(0, "TRUE", "FALSE")) {
      return new Operand.Literal(tokens.isKeyword(0, "TRUE"));
    } else if (tokens.isKeyword(0, "CAST") && tokens.sliceFrom(1).isParenthesized()) {
      Tokens cast = tokens.getGroup(1);
      return cast.isKeyword(1, "AS") && isExactType(cast.sliceFrom(2))
          ? parseValue(cast.slice(0, 1))
          : null;
    }
    boolean hasCast =
        tokens.isSymbol(1, ":") && tokens.isSymbol(2, ":") && isExactType(tokens.sliceFrom(3));
    return ExpressionParser.parseValue(hasCast ? tokens.slice(0, 1) : tokens);
  }

  /** Only PostgreSQL, the dialect with dollar quotes, never converts the column instead. */
  private boolean isExactType(Tokens type) {
    return syntax.hasFeature(Feature.DOLLAR_QUOTES)
        && type.isKeyword(0, EXACT_CAST_TYPES)
        && (type.size() == 1 || (type.size() == 3 && type.isSymbol(1, "[")));
  }
}
