package dev.quorate.jdbc.internal.sql;

import dev.quorate.jdbc.internal.product.Identifier;
import dev.quorate.jdbc.internal.sql.FunctionCalls.RelationName;
import dev.quorate.jdbc.internal.sql.Operand.ColumnReference;
import dev.quorate.jdbc.internal.sql.ParsedStatement.TableReference;
import dev.quorate.jdbc.internal.sql.QueryBlock.Filter;
import dev.quorate.jdbc.internal.sql.QueryBlock.Join;
import dev.quorate.jdbc.internal.sql.QueryBlock.JoinType;
import dev.quorate.jdbc.internal.sql.QueryBlock.Source;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;

/** Collects the sources and joins of one block. */
final class FromParser {
  private static final String[] JOIN_WORDS =
      "JOIN STRAIGHT_JOIN LEFT RIGHT FULL INNER OUTER CROSS NATURAL".split(" ", -1);

  private final ConditionParser conditionParser;
  private final List<Source> sources = new ArrayList<>();
  private final List<Join> joins = new ArrayList<>();
  private final List<Token> nameTokens = new ArrayList<>();
  private final List<Tokens> derivedTables = new ArrayList<>();
  private final List<Tokens> otherParts = new ArrayList<>();
  private boolean isUnderstood = true;

  FromParser(ConditionParser conditionParser) {
    this.conditionParser = conditionParser;
  }

  List<Source> getSources() {
    return sources;
  }

  List<Join> getJoins() {
    return joins;
  }

  /** Returns the first token of the name of each named source. */
  List<Token> getNameTokens() {
    return nameTokens;
  }

  List<Tokens> getDerivedTables() {
    return derivedTables;
  }

  /** Returns the remaining ranges that can contain a subquery. */
  List<Tokens> getOtherParts() {
    return otherParts;
  }

  /** Returns false if a join's operands or condition are not those that were collected. */
  boolean isUnderstood() {
    return isUnderstood;
  }

  /** Adds a list of sources, as a cross join with the sources from {@code leftStart} on. */
  void parseList(Tokens list, int leftStart) throws SQLException {
    for (Tokens item : list.splitList()) {
      int rightStart = sources.size();
      parseJoins(item);
      if (rightStart > leftStart) {
        joins.add(
            new Join(
                JoinType.INNER,
                leftStart,
                rightStart,
                sources.size(),
                parseFilter(list.slice(0, 0)),
                false));
      }
    }
  }

  Filter parseFilter(Tokens predicate) throws SQLException {
    List<Identifier> names = new ArrayList<>();
    for (int index = 0; index < predicate.size(); index++) {
      if (predicate.isIdentifier(index)
          && (!predicate.isSymbol(index - 1, ".") || predicate.isSymbol(index + 1, "."))) {
        names.add(predicate.getIdentifier(index));
      }
    }
    List<Condition> conditions = conditionParser.parsePredicate(predicate);
    boolean isComplete =
        conditions.size() == conditionParser.splitConjuncts(predicate).size()
            && !predicate.containsMatch(index -> predicate.isSymbol(index, ","));
    return new Filter(conditions, isComplete, names);
  }

  private void parseJoins(Tokens item) throws SQLException {
    int leftStart = sources.size();
    for (int start = 0; start < item.size(); ) {
      int operandStart = item.findIndex(start, index -> !isJoinWord(item, index));
      int end = item.findIndex(operandStart, index -> isJoinWord(item, index));
      Tokens operand = item.slice(operandStart, end);
      int conditionIndex = operand.findKeyword(0, "ON", "USING");
      Tokens condition = operand.sliceFrom(conditionIndex + 1);
      Tokens operator = item.slice(start, operandStart);
      isUnderstood &=
          condition.findKeyword(0, "ON", "USING") == condition.size()
              && !operator.isKeyword(0, "NATURAL");
      int rightStart = sources.size();
      parseOperand(operand.slice(0, conditionIndex));
      otherParts.add(condition);
      if (start > 0) {
        boolean hasUsing = operand.isKeyword(conditionIndex, "USING");
        Filter filter = hasUsing ? parseUsing(condition, leftStart) : parseFilter(condition);
        joins.add(
            new Join(parseType(operator), leftStart, rightStart, sources.size(), filter, hasUsing));
      }
      start = end;
    }
  }

  /** LEFT and RIGHT are also functions, FULL can be a name, and an index hint has FOR JOIN. */
  private static boolean isJoinWord(Tokens item, int index) {
    int last = index;
    while (item.isKeyword(last, JOIN_WORDS) && !item.isKeyword(last, "JOIN", "STRAIGHT_JOIN")) {
      last++;
    }
    return item.isKeyword(last, JOIN_WORDS) && !item.isKeyword(index - 1, "FOR");
  }

  private static JoinType parseType(Tokens operator) {
    for (JoinType type : List.of(JoinType.FULL, JoinType.LEFT, JoinType.RIGHT)) {
      if (operator.findKeyword(0, type.name()) < operator.size()) {
        return type;
      }
    }
    return JoinType.INNER;
  }

  private Filter parseUsing(Tokens columns, int leftStart) throws SQLException {
    List<Identifier> names = ExpressionParser.findIdentifiers(columns);
    Identifier left = sources.get(leftStart).label();
    Identifier right = sources.get(sources.size() - 1).label();
    if (sources.size() - leftStart != 2 || left == null || right == null) {
      return new Filter(List.of(), false, names);
    }
    List<Condition> conditions = new ArrayList<>();
    for (Identifier name : names) {
      conditions.add(
          new Condition.EqualColumns(
              new ColumnReference(left, name), new ColumnReference(right, name)));
    }
    return new Filter(conditions, true, names);
  }

  private void parseOperand(Tokens operand) throws SQLException {
    int nameEnd = TableParser.skipName(operand, 0);
    int aliasIndex = operand.isKeyword(nameEnd, "AS") ? nameEnd + 1 : nameEnd;
    if (operand.isParenthesized() && operand.size() > 2 && !startsQuery(operand)) {
      parseList(operand.getGroup(0), sources.size());
    } else if (operand.isIdentifier(0)
        && !operand.isKeyword(0, "LATERAL", "ONLY", "ROWS")
        && !operand.isSymbol(nameEnd, "(.*")
        && !operand.isKeyword(nameEnd, "FOR")
        && !operand.isSymbol(aliasIndex + 1, "(")) {
      TableReference table = TableParser.parseTable(operand);
      sources.add(new Source(new RelationName(table.schema(), table.name()), table.getLabel()));
      nameTokens.add(operand.getToken(0));
    } else if (operand.isSymbol(0, "(") && operand.isKeyword(1, "SELECT", "WITH")) {
      derivedTables.add(operand);
      int last = operand.size() - 1;
      sources.add(
          new Source(null, operand.isIdentifier(last) ? operand.getIdentifier(last) : null));
    } else {
      otherParts.add(operand);
      sources.add(new Source(null, null));
    }
  }

  private static boolean startsQuery(Tokens operand) {
    int index = 0;
    while (operand.isSymbol(index, "(")) {
      index++;
    }
    return operand.isKeyword(index, "SELECT", "WITH", "VALUES", "TABLE");
  }
}
