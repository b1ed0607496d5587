package dev.quorate.jdbc.internal.sql;

import dev.quorate.jdbc.internal.dialect.SqlSyntax;
import dev.quorate.jdbc.internal.dialect.WriteKind;
import dev.quorate.jdbc.internal.sql.ParsedStatement.Assignment;
import dev.quorate.jdbc.internal.sql.ParsedStatement.Direct;
import dev.quorate.jdbc.internal.sql.ParsedStatement.LockingRead;
import dev.quorate.jdbc.internal.sql.ParsedStatement.Merge;
import dev.quorate.jdbc.internal.sql.ParsedStatement.Modification;
import dev.quorate.jdbc.internal.sql.ParsedStatement.RowSelection;
import dev.quorate.jdbc.internal.sql.ParsedStatement.TableReference;
import dev.quorate.jdbc.internal.sql.ParsedStatement.Unsupported;
import dev.quorate.jdbc.internal.sql.ParsedStatement.WaitPolicy;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;

/** Parses the statements that select existing rows: SELECT, UPDATE and DELETE. */
final class SelectionParser {
  /** PostgreSQL, where users can define more, allows none in a locking read. */
  private static final String[] AGGREGATES =
      ("AVG BIT_AND BIT_OR BIT_XOR COUNT GROUP_CONCAT JSON_ARRAYAGG JSON_OBJECTAGG MAX MIN STD STDDEV"
              + " STDDEV_POP STDDEV_SAMP SUM TOTAL VAR_POP VAR_SAMP VARIANCE")
          .split(" ", -1);

  private final Tokens tokens;
  private final int verbIndex;
  private final SqlSyntax syntax;

  SelectionParser(Tokens tokens, int verbIndex, SqlSyntax syntax) {
    this.tokens = tokens;
    this.verbIndex = verbIndex;
    this.syntax = syntax;
  }

  ParsedStatement parseQuery() throws SQLException {
    if (tokens.containsMatch(
        index -> tokens.isKeyword(index, "INTO") && !tokens.isSymbol(index + 1, "@"))) {
      return StatementParser.createUnsupported("SELECT INTO");
    } else if (!tokens.containsMatch(index -> isLockingClause(tokens, index))) {
      return new Direct(Direct.Kind.READ, "SELECT");
    }
    int lockIndex = findLockingClause();
    if (findFrom(tokens, verbIndex) > lockIndex
        || lockIndex == tokens.size()
        || tokens.findSetOperator(verbIndex) < tokens.size()) {
      Tokens none = tokens.slice(0, 0);
      return new LockingRead(
          removeLockingClauses(),
          SqlFragment.EMPTY,
          createSelection(List.of(), none, none, none),
          SqlFragment.EMPTY,
          SqlFragment.EMPTY,
          SqlFragment.EMPTY,
          findWaitPolicy(tokens));
    }
    return parseLockingRead();
  }

  private int findLockingClause() {
    return tokens.findIndex(verbIndex, index -> isLockingClause(tokens, index));
  }

  /** Parses a query without set operations, with or without a locking clause. */
  LockingRead parseLockingRead() throws SQLException {
    int lockIndex = findLockingClause();
    int fromIndex = findFrom(tokens, verbIndex);
    int sourcesEnd = Math.min(findTail(fromIndex), lockIndex);
    // PostgreSQL also accepts LIMIT after the locking clause.
    int lockEnd = tokens.findKeyword(lockIndex, "LIMIT", "OFFSET", "FETCH");
    int groupIndex = tokens.findKeyword(fromIndex, "GROUP", "HAVING", "WINDOW");
    int limitIndex = findLimit(fromIndex);
    // Rows of a grouped query are not table rows, so every row that WHERE matches is locked.
    boolean isLimited =
        limitIndex < tokens.size()
            && groupIndex == tokens.size()
            && !tokens.isKeyword(verbIndex + 1, "DISTINCT")
            && !hasAggregate(tokens.slice(verbIndex + 1, fromIndex));
    Tokens limitClause =
        tokens.slice(limitIndex, limitIndex < lockIndex ? lockIndex : tokens.size());
    int predicateEnd =
        Math.min(Math.min(groupIndex, lockIndex), Math.min(findOrder(fromIndex), limitIndex));
    RowSelection selection =
        createSelection(
            List.of(tokens.slice(fromIndex + 1, Math.min(sourcesEnd, groupIndex))),
            tokens.slice(tokens.findKeyword(fromIndex, "WHERE") + 1, predicateEnd),
            tokens.slice(predicateEnd, isLimited ? Math.min(limitIndex, lockIndex) : 0),
            isLimited ? limitClause : tokens.slice(0, 0));
    return new LockingRead(
        removeLockingClauses(),
        tokens.slice(verbIndex + 1, isLimited ? fromIndex : 0).toFragment(),
        selection,
        tokens.slice(lockIndex, lockEnd).toFragment(),
        tokens.slice(0, Math.min(sourcesEnd, groupIndex)).toFragment(),
        tokens
            .slice(predicateEnd, isLimited ? Math.min(limitIndex, lockIndex) : lockIndex)
            .toFragment(),
        findWaitPolicy(tokens.slice(lockIndex, lockEnd)));
  }

  private SqlFragment removeLockingClauses() {
    List<String> texts = new ArrayList<>();
    List<Integer> parameterIndexes = new ArrayList<>();
    for (int start = 0, end = 0; end <= tokens.size(); end++) {
      if (end >= start && (end == tokens.size() || isLockingClause(tokens, end))) {
        SqlFragment part = tokens.slice(start, end).toFragment();
        texts.add(part.text());
        parameterIndexes.addAll(part.parameterIndexes());
        start =
            tokens.findIndex(
                end,
                index ->
                    tokens.isSymbol(index, ")")
                        || tokens.isKeyword(
                            index, "LIMIT", "OFFSET", "FETCH", "UNION", "INTERSECT", "EXCEPT"));
      }
    }
    return new SqlFragment(String.join(" ", texts).strip(), parameterIndexes);
  }

  static boolean hasAggregate(Tokens list) {
    return list.findIndex(
            0,
            index ->
                list.isSymbol(index, "(")
                    && (list.isKeyword(index - 1, AGGREGATES)
                        || (!list.isKeyword(index + 1, "SELECT")
                            && hasAggregate(list.getGroup(index)))))
        < list.size();
  }

  private static WaitPolicy findWaitPolicy(Tokens clause) {
    if (clause.containsMatch(
        index -> clause.isKeyword(index, "SKIP") && clause.isKeyword(index + 1, "LOCKED"))) {
      return WaitPolicy.SKIP_LOCKED;
    }
    return clause.containsMatch(index -> clause.isKeyword(index, "NOWAIT"))
        ? WaitPolicy.NOWAIT
        : WaitPolicy.WAIT;
  }

  ParsedStatement parseUpdate() throws SQLException {
    int targetIndex = skipModifiers(tokens.isKeyword(verbIndex + 1, "OR") ? 3 : 1);
    int setIndex = tokens.findKeyword(targetIndex, "SET");
    int tailIndex = findTail(setIndex);
    int fromIndex = Math.min(findFrom(tokens, setIndex), tailIndex);
    Tokens targetSources = tokens.slice(targetIndex, setIndex);
    List<TableReference> targets = TableParser.parseSources(targetSources);
    if (tokens.isKeyword(verbIndex + 1, "OR")
        && !tokens.isKeyword(verbIndex + 2, "ABORT", "IGNORE")) {
      return new Unsupported("UPDATE OR " + tokens.getIdentifier(verbIndex + 2), targets);
    }
    List<Assignment> assignments =
        ExpressionParser.parseAssignments(tokens.slice(setIndex + 1, fromIndex));
    if (tokens.findKeyword(verbIndex, "IGNORE") < targetIndex) {
      // The server may skip a row or adjust a value, so only a read tells what the row holds.
      assignments =
          assignments.stream()
              .map(assignment -> new Assignment(assignment.column(), new Operand.Expression(false)))
              .toList();
    }
    return createModification(
        WriteKind.UPDATE,
        targets,
        assignments,
        List.of(targetSources, tokens.slice(fromIndex + 1, tailIndex)),
        tailIndex);
  }

  ParsedStatement parseDelete() throws SQLException {
    int targetIndex = skipModifiers(1);
    int fromIndex = tokens.findKeyword(targetIndex, "FROM");
    int tailIndex = findTail(fromIndex);
    int usingIndex =
        tokens.findIndex(
            fromIndex,
            index -> tokens.isKeyword(index, "USING") && !isJoinCondition(fromIndex, index));
    Tokens fromSources = tokens.slice(fromIndex + 1, Math.min(usingIndex, tailIndex));
    Tokens usingSources = tokens.slice(usingIndex + 1, tailIndex);
    Tokens targetList =
        targetIndex < fromIndex ? tokens.slice(targetIndex, fromIndex) : fromSources;
    // In MySQL's forms a target is only a label of one of the sources.
    Tokens labeledSources = targetIndex < fromIndex ? fromSources : usingSources;
    List<TableReference> targets = new ArrayList<>();
    for (Tokens item : targetList.splitList()) {
      TableReference target = TableParser.parseTable(item.slice(0, findStar(item)));
      List<TableReference> labeled =
          TableParser.parseSources(labeledSources).stream()
              .filter(table -> table.getLabel().text().equalsIgnoreCase(target.getLabel().text()))
              .toList();
      if (labeled.isEmpty() && targetIndex == fromIndex && !TableParser.isJoin(targetList)) {
        return createModification(
            WriteKind.DELETE,
            List.of(target),
            List.of(),
            List.of(fromSources, usingSources),
            tailIndex);
      } else if (labeled.size() != 1) {
        return StatementParser.createUnsupported(
            "a DELETE whose target " + target + " is ambiguous");
      }
      targets.addAll(labeled);
    }
    if (targets.isEmpty()) {
      throw tokens.createSyntaxRefusal(tailIndex);
    }
    return createModification(
        WriteKind.DELETE, targets, List.of(), List.of(labeledSources), tailIndex);
  }

  ParsedStatement parseMerge() throws SQLException {
    int usingIndex = tokens.findKeyword(verbIndex, "USING");
    Tokens target =
        tokens.slice(verbIndex + (tokens.isKeyword(verbIndex + 1, "INTO") ? 2 : 1), usingIndex);
    TableReference table = TableParser.parseTable(target);
    int whenIndex = tokens.findIndex(usingIndex, this::isWhenClause);
    List<Assignment> assignments = new ArrayList<>();
    for (int index = tokens.findKeyword(whenIndex, "SET"); index < tokens.size(); ) {
      int end = tokens.findIndex(index, this::isWhenClause);
      assignments.addAll(ExpressionParser.parseAssignments(tokens.slice(index + 1, end)));
      index = tokens.findKeyword(end, "SET");
    }
    Tokens source = tokens.slice(usingIndex + 1, whenIndex);
    if (tokens.findKeyword(whenIndex, "BY", "RETURNING") < tokens.size() || isShadowed(table)) {
      return new Unsupported(
          "MERGE with BY SOURCE, BY TARGET, RETURNING or a WITH query of its table's name",
          List.of(table));
    }
    SqlFragment join =
        SqlFragment.joinFragments(" JOIN ", List.of(target.toFragment(), source.toFragment()));
    return new Merge(
        tokens.slice(0, whenIndex).toFragment(),
        table,
        new RowSelection(
            tokens.slice(0, verbIndex).toFragment(),
            List.of(join),
            List.of(table),
            true,
            SqlFragment.EMPTY,
            List.of(),
            List.of(),
            SqlFragment.EMPTY,
            SqlFragment.EMPTY),
        tokens.sliceFrom(whenIndex).toFragment(),
        assignments,
        tokens.findKeyword(whenIndex, "DELETE") < tokens.size());
  }

  private boolean isWhenClause(int index) {
    return tokens.isKeyword(index, "WHEN")
        && tokens.isKeyword(index + (tokens.isKeyword(index + 1, "NOT") ? 2 : 1), "MATCHED");
  }

  private ParsedStatement createModification(
      WriteKind kind,
      List<TableReference> targets,
      List<Assignment> assignments,
      List<Tokens> sources,
      int tailIndex)
      throws SQLException {
    if (tokens.isKeyword(tailIndex + 1, "CURRENT") && tokens.isKeyword(tailIndex + 2, "OF")) {
      return new Unsupported("WHERE CURRENT OF", targets);
    } else if (tokens.containsMatch(
        index -> tokens.isKeyword(index, "FOR") && tokens.isKeyword(index + 1, "PORTION"))) {
      return new Unsupported("FOR PORTION OF", targets);
    } else if (targets.stream().anyMatch(this::isShadowed)) {
      return new Unsupported(
          "a common table expression with the name of the written table", targets);
    }
    RowSelection selection =
        createSelection(
            sources,
            getClause(tokens.findKeyword(tailIndex, "WHERE")).sliceFrom(1),
            getClause(findOrder(tailIndex)),
            getClause(tokens.findKeyword(tailIndex, "LIMIT")));
    return new Modification(
        kind,
        tokens.slice(0, tailIndex).toFragment(),
        targets,
        assignments,
        selection,
        getClause(tokens.findKeyword(tailIndex, "RETURNING")).sliceFrom(1).toFragment());
  }

  private RowSelection createSelection(
      List<Tokens> sourceLists, Tokens predicate, Tokens orderClause, Tokens limitClause)
      throws SQLException {
    List<SqlFragment> sources = new ArrayList<>();
    List<TableReference> tables = new ArrayList<>();
    boolean isJoin = false;
    for (Tokens sourceList : sourceLists) {
      if (sourceList.size() > 0) {
        isJoin |= !sources.isEmpty() || TableParser.isJoin(sourceList);
        sources.add(sourceList.toFragment());
        tables.addAll(TableParser.parseSources(sourceList));
      }
    }
    return new RowSelection(
        tokens.slice(0, verbIndex).toFragment(),
        sources,
        tables,
        isJoin,
        predicate.toFragment(),
        isJoin ? List.of() : ExpressionParser.findEqualities(predicate, syntax),
        ExpressionParser.findIdentifiers(predicate),
        orderClause.toFragment(),
        limitClause.toFragment());
  }

  /** The write means the table by such a name, but the query for its images would not. */
  private boolean isShadowed(TableReference target) {
    return target.schema() == null
        && tokens.findIndex(
                0,
                index ->
                    tokens.isIdentifier(index)
                        && tokens.getToken(index).text().equalsIgnoreCase(target.name().text()))
            < verbIndex;
  }

  /** Returns the clause of an UPDATE or a DELETE that starts at {@code index}. */
  private Tokens getClause(int index) {
    return tokens.slice(
        index, Math.min(findOrder(index + 1), tokens.findKeyword(index + 1, "LIMIT", "RETURNING")));
  }

  private int findTail(int fromIndex) {
    return Math.min(
        tokens.findKeyword(fromIndex, "WHERE", "RETURNING"),
        Math.min(findOrder(fromIndex), findLimit(fromIndex)));
  }

  private int findOrder(int fromIndex) {
    return tokens.findIndex(
        fromIndex, index -> tokens.isKeyword(index, "ORDER") && tokens.isKeyword(index + 1, "BY"));
  }

  private int findLimit(int fromIndex) {
    return tokens.findIndex(fromIndex, index -> isLimit(tokens, index));
  }

  /** OFFSET and FETCH are also legal column names, which no count or FIRST follows. */
  static boolean isLimit(Tokens tokens, int index) {
    return tokens.isKeyword(index, "LIMIT")
        || (tokens.isKeyword(index, "FETCH") && tokens.isKeyword(index + 1, "FIRST", "NEXT"))
        || (tokens.isKeyword(index, "OFFSET")
            && (tokens.hasType(index + 1, Token.Type.NUMBER)
                || tokens.hasType(index + 1, Token.Type.PARAMETER)));
  }

  static int findFrom(Tokens tokens, int fromIndex) {
    return tokens.findIndex(
        fromIndex,
        index ->
            tokens.isKeyword(index, "FROM")
                && !(tokens.isKeyword(index - 1, "DISTINCT")
                    && tokens.isKeyword(index - 2, "IS", "NOT")));
  }

  private boolean isJoinCondition(int fromIndex, int usingIndex) {
    return tokens.findKeyword(fromIndex, "JOIN") < usingIndex;
  }

  static boolean isLockingClause(Tokens tokens, int index) {
    return (tokens.isKeyword(index, "FOR")
            && tokens.isKeyword(index + 1, "UPDATE", "SHARE", "NO", "KEY"))
        || (tokens.isKeyword(index, "LOCK") && tokens.isKeyword(index + 1, "IN"));
  }

  private int skipModifiers(int distance) {
    return tokens.findIndex(
        verbIndex + distance, index -> !tokens.isKeyword(index, "LOW_PRIORITY", "IGNORE", "QUICK"));
  }

  /** Returns the index of the dot in {@code label.*}, or the size. */
  private static int findStar(Tokens target) {
    return target.findIndex(0, index -> target.isSymbol(index + 1, "*"));
  }
}
