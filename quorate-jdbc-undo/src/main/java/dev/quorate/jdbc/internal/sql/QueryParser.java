package dev.quorate.jdbc.internal.sql;

import dev.quorate.jdbc.internal.dialect.SqlSyntax;
import dev.quorate.jdbc.internal.sql.ParsedStatement.Assignment;
import dev.quorate.jdbc.internal.sql.QueryBlock.Filter;
import dev.quorate.jdbc.internal.sql.QueryBlock.Join;
import dev.quorate.jdbc.internal.sql.QueryBlock.JoinType;
import dev.quorate.jdbc.internal.sql.QueryBlock.Output;
import dev.quorate.jdbc.internal.sql.QueryBlock.Placement;
import dev.quorate.jdbc.internal.sql.QueryBlock.Subquery;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the blocks of a statement. It may skip any: {@link RelationScanner} reports every relation
 * whose name no block has {@linkplain #getNameTokens consumed}.
 */
final class QueryParser {
  private final ConditionParser conditionParser;
  private final Set<Token> nameTokens = new HashSet<>();

  QueryParser(SqlSyntax syntax) {
    conditionParser = new ConditionParser(syntax);
  }

  /** Returns the first token of the name of each source of the blocks. */
  Set<Token> getNameTokens() {
    return nameTokens;
  }

  /** Returns the block that {@code tokens} consist of, or null if they are anything else. */
  @Nullable QueryBlock parseBlock(Tokens tokens) throws SQLException {
    if (tokens.isKeyword(0, "MERGE") && findSeparator(tokens, 0) == tokens.size()) {
      return parseMerge(tokens.sliceFrom(2));
    }
    int verbIndex =
        tokens.findIndex(
            0,
            index ->
                tokens.isKeyword(index, "SELECT")
                    || (tokens.isKeyword(index, "UPDATE", "DELETE")
                        && (index == 0 || tokens.isSymbol(index - 1, ")"))));
    if (verbIndex == tokens.size()
        || findSeparator(tokens, 0) < tokens.size()
        || tokens.findKeyword(verbIndex + 1, "SELECT") < tokens.size()) {
      return null;
    }
    int end =
        tokens.findIndex(
            verbIndex,
            index ->
                tokens.isKeyword(index, "ON")
                    && tokens.isKeyword(index + 1, "CONFLICT", "DUPLICATE")
                    && !tokens.isSymbol(index + 2, ".="));
    Tokens block = tokens.slice(verbIndex, end);
    int headEnd =
        block.findIndex(1, index -> block.isKeyword(index, "WHERE") || startsTail(block, index));
    int tailIndex = block.findIndex(headEnd, index -> startsTail(block, index));
    Tokens head = block.slice(0, headEnd);
    Tokens where = block.slice(headEnd + 1, tailIndex);
    Tokens tail = block.sliceFrom(tailIndex);
    int fromIndex = SelectionParser.findFrom(head, 1);
    boolean isSelect = head.isKeyword(0, "SELECT");
    int listIndex = head.isKeyword(0, "UPDATE") ? head.findKeyword(1, "SET") : 0;
    Tokens list = head.slice(listIndex + 1, fromIndex);
    FromParser from = parseSources(head, listIndex, fromIndex);
    if (!from.isUnderstood()) {
      return null;
    }
    nameTokens.addAll(from.getNameTokens());

    List<Subquery> subqueries = new ArrayList<>();
    addSubqueries(
        List.of(list), isSelect ? Placement.SELECT_LIST : Placement.EXPRESSION, subqueries);
    addSubqueries(List.of(where, tail), Placement.EXPRESSION, subqueries);
    addSubqueries(from.getDerivedTables(), Placement.DERIVED_TABLE, subqueries);
    addSubqueries(from.getOtherParts(), Placement.OTHER, subqueries);
    addSubqueries(
        List.of(tokens.slice(0, verbIndex), tokens.sliceFrom(end)), Placement.OTHER, subqueries);
    List<Assignment> assignments =
        listIndex > 0 ? ExpressionParser.parseAssignments(list) : List.of();
    return new QueryBlock(
        from.getSources(),
        from.getJoins(),
        from.parseFilter(where),
        assignments.stream().map(assignment -> assignment.column().name()).toList(),
        tail.isKeyword(tail.findKeyword(0, "SKIP") + 1, "LOCKED")
            && !tail.isKeyword(tail.findKeyword(0, "SHARE") - 1, "KEY"),
        IntStream.range(tail.findKeyword(0, "OF") + 1, tail.size())
            .mapToObj(index -> tail.getToken(index).text().toLowerCase(Locale.ROOT))
            .toList(),
        isSelect && block.findKeyword(0, "INTO") == block.size()
            ? OutputParser.parseOutput(list, tail)
            : Output.NONE,
        OutputParser.listCallOperands(block),
        subqueries);
  }

  /** Returns the outermost blocks in {@code tokens}. */
  List<QueryBlock> findBlocks(Tokens tokens) throws SQLException {
    List<QueryBlock> blocks = new ArrayList<>();
    for (int start = 0; start < tokens.size(); ) {
      int end = findSeparator(tokens, start);
      QueryBlock block = parseBlock(tokens.slice(start, end));
      blocks.addAll(block != null ? List.of(block) : findNestedBlocks(tokens.slice(start, end)));
      start = end + 1;
    }
    return blocks;
  }

  /** Parses what follows MERGE INTO as the outer join that the database runs. */
  private @Nullable QueryBlock parseMerge(Tokens merge) throws SQLException {
    int usingIndex = merge.findKeyword(0, "USING");
    int onIndex = merge.findKeyword(usingIndex, "ON");
    int whenIndex = merge.findKeyword(onIndex, "WHEN");
    if (merge.findKeyword(0, "JOIN", "CASE") < whenIndex
        || merge.containsMatch(
            index -> merge.isKeyword(index, "BY") && merge.isKeyword(index + 1, "SOURCE"))) {
      return null;
    }
    Tokens source = merge.slice(usingIndex + 1, onIndex);
    FromParser from = new FromParser(conditionParser);
    from.parseList(merge.slice(0, usingIndex), 0);
    from.parseList(source, 1);
    Filter on = from.parseFilter(merge.slice(onIndex + 1, whenIndex));
    ConstantSource constants = new ConstantSource(source, conditionParser);
    Filter substituted =
        new Filter(
            on.conditions().stream().map(constants::substituteValues).toList(), false, on.names());
    from.getJoins()
        .add(new Join(JoinType.RIGHT, 0, 1, from.getSources().size(), substituted, false));
    if (!from.isUnderstood()) {
      return null;
    }
    nameTokens.addAll(from.getNameTokens());
    List<Subquery> subqueries = new ArrayList<>();
    addSubqueries(List.of(merge), Placement.OTHER, subqueries);
    return new QueryBlock(
        from.getSources(),
        from.getJoins(),
        from.parseFilter(merge.slice(0, 0)),
        List.of(),
        false,
        List.of(),
        Output.NONE,
        List.of(),
        subqueries);
  }

  private List<QueryBlock> findNestedBlocks(Tokens tokens) throws SQLException {
    List<QueryBlock> blocks = new ArrayList<>();
    for (int index = 0; index < tokens.size(); index = tokens.skipToken(index)) {
      if (tokens.isSymbol(index, "([{")) {
        blocks.addAll(findBlocks(tokens.getGroup(index)));
      }
    }
    return blocks;
  }

  private void addSubqueries(List<Tokens> parts, Placement placement, List<Subquery> subqueries)
      throws SQLException {
    for (Tokens part : parts) {
      findNestedBlocks(part).forEach(block -> subqueries.add(new Subquery(placement, block)));
    }
  }

  private static int findSeparator(Tokens tokens, int fromIndex) {
    return tokens.findIndex(
        fromIndex,
        index ->
            tokens.isSymbol(index, ";") || tokens.isKeyword(index, "UNION", "INTERSECT", "EXCEPT"));
  }

  private FromParser parseSources(Tokens head, int setIndex, int fromIndex) throws SQLException {
    FromParser from = new FromParser(conditionParser);
    Tokens sources = head.sliceFrom(fromIndex + 1);
    if (setIndex > 0) {
      int targetIndex =
          head.findIndex(
              head.isKeyword(1, "OR") ? 3 : 1,
              index -> !head.isKeyword(index, "LOW_PRIORITY", "IGNORE"));
      from.parseList(head.slice(targetIndex, setIndex), 0);
    }
    int usingIndex = sources.findKeyword(0, "USING");
    if (usingIndex < sources.findKeyword(0, "JOIN", "STRAIGHT_JOIN")) {
      from.parseList(sources.slice(0, usingIndex), 0);
      sources = sources.sliceFrom(usingIndex + 1);
    }
    from.parseList(sources, 0);
    return from;
  }

  /** Some of these words are also legal column names, which their context tells. */
  private static boolean startsTail(Tokens block, int index) {
    if (block.isKeyword(index - 1, "FOR", "WHERE", "AND", "OR", "NOT", "ON")
        || block.isSymbol(index - 1, "=<>,+-/")) {
      return false;
    }
    return (block.isKeyword(index, "GROUP", "ORDER") && block.isKeyword(index + 1, "BY"))
        || block.isKeyword(index, "HAVING", "RETURNING")
        || (block.isKeyword(index, "WINDOW") && block.isKeyword(index + 2, "AS"))
        || SelectionParser.isLimit(block, index)
        || SelectionParser.isLockingClause(block, index);
  }
}
