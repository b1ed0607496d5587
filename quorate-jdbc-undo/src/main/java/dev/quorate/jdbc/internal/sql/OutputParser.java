package dev.quorate.jdbc.internal.sql;

import dev.quorate.jdbc.internal.sql.Operand.ColumnReference;
import dev.quorate.jdbc.internal.sql.QueryBlock.ColumnItem;
import dev.quorate.jdbc.internal.sql.QueryBlock.ExpressionItem;
import dev.quorate.jdbc.internal.sql.QueryBlock.Item;
import dev.quorate.jdbc.internal.sql.QueryBlock.Output;
import dev.quorate.jdbc.internal.sql.QueryBlock.StarItem;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;

/** Parses the select list of a query, and its clauses after WHERE. */
final class OutputParser {
  /** Any other word before a parenthesis may name an aggregate. */
  private static final String[] SCALAR_WORDS =
      ("AND OR NOT IN WHEN THEN ELSE EXISTS CAST COALESCE NULLIF IFNULL IF CONCAT LOWER UPPER TRIM"
              + " ROUND ABS LENGTH CHAR_LENGTH SUBSTR SUBSTRING REPLACE GREATEST LEAST FLOOR CEIL"
              + " EXTRACT DATE DATE_TRUNC DATE_FORMAT TO_CHAR HEX ENCODE CONVERT CONVERT_FROM"
              + " BIN_TO_UUID JSON_EXTRACT JSON_UNQUOTE JSON_OBJECT JSON_BUILD_OBJECT"
              + " JSONB_BUILD_OBJECT TO_JSON TO_JSONB ROW_TO_JSON CHAR VARCHAR DECIMAL NUMERIC")
          .split(" ", -1);

  private OutputParser() {}

  static Output parseOutput(Tokens selectList, Tokens tail) throws SQLException {
    boolean isDistinct = selectList.isKeyword(0, "DISTINCT");
    Tokens list = selectList.sliceFrom(isDistinct ? 1 : 0);
    List<Item> items = new ArrayList<>();
    Set<String> aliases = new HashSet<>();
    for (Tokens item : list.splitList()) {
      int last = item.size() - 1;
      int aliasIndex = item.isKeyword(last - 1, "AS") ? last - 1 : last;
      if (item.isSymbol(last, "*")) {
        if (last != 0 && !(last == 2 && item.isSymbol(1, "."))) {
          return Output.NONE; // The positions of the other items are unknown.
        }
        items.add(new StarItem(last == 0 ? null : item.getIdentifier(0)));
      } else if ((item.isIdentifier(last) || item.hasType(last, Token.Type.STRING))
          && last > 0
          && !item.isSymbol(last - 1, ".")) {
        aliases.add(item.getToken(last).text().toLowerCase(Locale.ROOT));
        // Two words can also be an operator and its operand.
        items.add(last == 1 ? new ExpressionItem() : parseItem(item.slice(0, aliasIndex)));
      } else {
        items.add(parseItem(item));
      }
    }
    int limitIndex = tail.findKeyword(0, "LIMIT", "OFFSET", "FETCH");
    int orderIndex = tail.findKeyword(0, "ORDER");
    List<Item> orderItems = new ArrayList<>();
    for (Tokens item :
        tail.slice(orderIndex + 2, Math.min(limitIndex, tail.findKeyword(0, "FOR"))).splitList()) {
      Tokens expression = item.slice(0, item.findKeyword(1, "ASC", "DESC", "NULLS"));
      boolean mayBeAlias =
          expression.size() == 1
              && aliases.contains(expression.getToken(0).text().toLowerCase(Locale.ROOT));
      orderItems.add(mayBeAlias ? new ExpressionItem() : parseItem(expression));
    }
    boolean hasOffset =
        tail.findIndex(
                limitIndex, index -> tail.isKeyword(index, "OFFSET") || tail.isSymbol(index, ","))
            < tail.size();
    boolean returnsEveryRow =
        !mayAggregate(list)
            && !(isDistinct && hasOffset)
            && !list.containsMatch(
                index -> list.isKeyword(index, "SQL_CALC_FOUND_ROWS", "DISTINCTROW", "UNIQUE"))
            && tail.findKeyword(0, "GROUP", "HAVING") == tail.size();
    return new Output(
        items, returnsEveryRow, orderItems, limitIndex < tail.size(), hasOffset, aliases);
  }

  /** Returns the names in the arguments of each possible aggregate outside of subqueries. */
  static List<List<ColumnReference>> listCallOperands(Tokens tokens) throws SQLException {
    List<List<ColumnReference>> calls = new ArrayList<>();
    for (int index = 0; index < tokens.size(); index = tokens.skipToken(index)) {
      if (tokens.isSymbol(index, "([{") && !tokens.isKeyword(index + 1, "SELECT", "WITH")) {
        Tokens group = tokens.getGroup(index);
        if (followsAggregateName(tokens, index)
            && !tokens.isKeyword(index - 1, "SELECT", "WHERE", "ON", "BY", "HAVING")) {
          calls.add(listNames(group));
        }
        calls.addAll(listCallOperands(group));
      }
    }
    return calls;
  }

  private static List<ColumnReference> listNames(Tokens tokens) throws SQLException {
    List<ColumnReference> names = new ArrayList<>();
    for (int index = 0; index < tokens.size(); index++) {
      if (tokens.isIdentifier(index) && !tokens.isSymbol(index + 1, ".(")) {
        boolean isQualified = tokens.isSymbol(index - 1, ".") && tokens.isIdentifier(index - 2);
        names.add(
            new ColumnReference(
                isQualified ? tokens.getIdentifier(index - 2) : null, tokens.getIdentifier(index)));
      }
    }
    return names;
  }

  private static boolean followsAggregateName(Tokens tokens, int index) {
    return tokens.isIdentifier(index - 1) && !tokens.isKeyword(index - 1, SCALAR_WORDS);
  }

  private static Item parseItem(Tokens expression) throws SQLException {
    ColumnReference column = ConditionParser.parseColumn(expression);
    return column == null ? new ExpressionItem() : new ColumnItem(column);
  }

  private static boolean mayAggregate(Tokens expression) {
    return expression.findIndex(
            0,
            index ->
                expression.isSymbol(index, "([{")
                    && (followsAggregateName(expression, index)
                        || (!expression.isKeyword(index + 1, "SELECT")
                            && mayAggregate(expression.getGroup(index)))))
        < expression.size();
  }
}
