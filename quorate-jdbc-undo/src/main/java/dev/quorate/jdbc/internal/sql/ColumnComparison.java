package dev.quorate.jdbc.internal.sql;

import dev.quorate.jdbc.internal.dialect.SqlSyntax;
import dev.quorate.jdbc.internal.sql.Operand.ColumnReference;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** {@code column OPERATOR value}, where the value is a parameter or a literal. */
public record ColumnComparison(ColumnReference column, Operand value) {
  private static final Set<String> OPERATORS = Set.of("=", "<", ">", "<=", ">=", "<>", "!=");

  /** Returns null unless {@code predicate} is a conjunction of nothing but such comparisons. */
  public static @Nullable List<ColumnComparison> parseConjunction(
      SqlFragment predicate, SqlSyntax syntax) throws SQLException {
    List<ColumnComparison> comparisons = new ArrayList<>();
    Tokens tokens = Lexer.tokenize(predicate.text(), syntax);
    for (Tokens conjunct : new ConditionParser(syntax).splitConjuncts(tokens)) {
      int startIndex = conjunct.findSymbol(0, "<>!=");
      int endIndex = conjunct.findIndex(startIndex, index -> !conjunct.isSymbol(index, "<>!="));
      ColumnReference column = ConditionParser.parseColumn(conjunct.slice(0, startIndex));
      Operand value = ExpressionParser.parseValue(conjunct.sliceFrom(endIndex));
      if (column == null
          || value == null
          || !OPERATORS.contains(conjunct.slice(startIndex, endIndex).toFragment().text())) {
        return null;
      }
      if (value instanceof Operand.Parameter parameter) {
        value = new Operand.Parameter(predicate.parameterIndexes().get(parameter.index() - 1));
      }
      comparisons.add(new ColumnComparison(column, value));
    }
    return comparisons;
  }
}
