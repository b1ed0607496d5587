package dev.quorate.jdbc.internal.sql;

import dev.quorate.jdbc.internal.dialect.SqlSyntax;
import dev.quorate.jdbc.internal.product.Identifier;
import dev.quorate.jdbc.internal.sql.Operand.ColumnReference;
import dev.quorate.jdbc.internal.sql.ParsedStatement.TableReference;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Where the rows of a view come from.
 *
 * @param columns each item of the select list: a column, {@link #STAR}, or else null
 */
public record ViewQuery(List<TableReference> sources, List<@Nullable ColumnReference> columns) {
  public static final Identifier STAR = new Identifier("*", false);

  /**
   * Returns null unless every source of the query or view definition {@code sql} is a named
   * relation.
   */
  public static @Nullable ViewQuery parseQuery(String sql, SqlSyntax syntax) throws SQLException {
    Tokens all = Lexer.tokenize(sql, syntax);
    Tokens tokens = all.sliceFrom(all.isKeyword(0, "CREATE") ? all.findKeyword(0, "AS") + 1 : 0);
    int fromIndex = SelectionParser.findFrom(tokens, 0);
    Tokens selectList = tokens.slice(1, fromIndex);
    if (tokens.findKeyword(0, "GROUP", "UNION", "INTERSECT", "EXCEPT") < tokens.size()
        || selectList.isKeyword(0, "DISTINCT")
        || SelectionParser.hasAggregate(selectList)) {
      return null; // No database locks the rows behind groups or a set operation.
    }
    Tokens sources =
        tokens.slice(
            fromIndex + 1,
            tokens.findKeyword(
                fromIndex, "WHERE", "HAVING", "WINDOW", "ORDER", "LIMIT", "OFFSET", "FETCH",
                "FOR"));
    if (!tokens.isKeyword(0, "SELECT")
        || sources.containsMatch(index -> sources.isKeyword(index, "SELECT", "ONLY"))) {
      return null;
    }
    List<@Nullable ColumnReference> columns = new ArrayList<>();
    for (Tokens item : selectList.splitList()) {

      columns.add(
          item.isSymbol(item.size() - 1, "*")
              ? new ColumnReference(
                  item.size() < 3 ? null : item.getIdentifier(item.size() - 3), STAR)
              : ConditionParser.parseColumn(item.slice(0, item.findKeyword(0, "AS"))));
    }
    return new ViewQuery(TableParser.parseSources(sources), columns);
  }
}
