package dev.quorate.jdbc.internal.sql;

import dev.quorate.jdbc.internal.dialect.SqlSyntax;
import java.sql.SQLException;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/** The select list of a query, whose items a query for keys need not all evaluate. */
public final class SelectList {
  private final SqlFragment query;
  private final Tokens tail;
  private final List<Tokens> items;

  /** The list is empty unless {@code query} is one SELECT without WITH or DISTINCT. */
  public SelectList(SqlFragment query, SqlSyntax syntax) throws SQLException {
    this.query = query;
    Tokens tokens = Lexer.tokenize(query.text(), syntax);
    int endIndex =
        Math.min(
            SelectionParser.findFrom(tokens, 0),
            tokens.findKeyword(0, "WHERE", "HAVING", "ORDER", "LIMIT"));
    boolean isPlain =
        tokens.isKeyword(0, "SELECT")
            && tokens.findSetOperator(0) == tokens.size()
            && tokens.findKeyword(0, "DISTINCT", "DISTINCTROW", "UNIQUE") >= endIndex;
    items =
        isPlain
            ? tokens.slice(1, Math.min(endIndex, tokens.findKeyword(0, "INTO"))).splitList()
            : List.of();
    tail = tokens.sliceFrom(endIndex);
  }

  public int getItemCount() {
    return items.size();
  }

  public SqlFragment getItem(int index) {
    return query.selectPart(items.get(index).toFragment());
  }

  /** Returns whether the query selects the same rows with NULL as the item at {@code index}. */
  public boolean isOmissible(int index) {
    Tokens item = items.get(index);
    Tokens clauses = tail.sliceFrom(tail.findKeyword(0, "GROUP", "HAVING", "ORDER"));
    String label = item.isIdentifier(item.size() - 1) ? item.getToken(item.size() - 1).text() : "";
    return !SelectionParser.hasAggregate(item)
        && !clauses.containsMatch(
            tokenIndex -> {
              String text = clauses.getToken(tokenIndex).text();
              boolean isOrdinal =
                  clauses.hasType(tokenIndex, Token.Type.NUMBER)
                      && (clauses.isKeyword(tokenIndex - 1, "BY")
                          || clauses.isSymbol(tokenIndex - 1, ","));
              return isOrdinal
                  ? followsStar(index) || text.equals(Integer.toString(index + 1))
                  : text.equalsIgnoreCase(label);
            });
  }

  /** Returns whether {@code index} may differ from the index of the item's result column. */
  public boolean followsStar(int index) {
    return items.subList(0, index).stream().anyMatch(item -> item.isSymbol(item.size() - 1, "*"));
  }

  /** Returns the list with NULL for the items at {@code omittedIndexes}. */
  public SqlFragment composeList(Set<Integer> omittedIndexes) {
    return SqlFragment.joinFragments(
        ", ",
        IntStream.range(0, items.size())
            .mapToObj(
                index ->
                    omittedIndexes.contains(index)
                        ? new SqlFragment("NULL AS quorate_omitted_" + index, List.of())
                        : getItem(index))
            .toList());
  }

  /** Like {@link #composeList}, for the whole query. */
  public SqlFragment composeQuery(Set<Integer> omittedIndexes) {
    return omittedIndexes.isEmpty()
        ? query
        : composeList(omittedIndexes)
            .enclose("SELECT ", "")
            .appendFragment(" ", query.selectPart(tail.toFragment()));
  }
}
