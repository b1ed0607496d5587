package dev.quorate.jdbc.internal.sql;

import dev.quorate.jdbc.internal.dialect.SqlSyntax;
import dev.quorate.jdbc.internal.sql.ParsedStatement.LockingRead;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;

/** Finds the subqueries and the operands of set operations whose rows a query locks. */
public final class NestedLockingReads {
  private final SqlSyntax syntax;
  private final boolean locksJoinedSubqueries;
  private final List<LockingRead> reads = new ArrayList<>();

  private NestedLockingReads(SqlSyntax syntax, boolean locksJoinedSubqueries) {
    this.syntax = syntax;
    this.locksJoinedSubqueries = locksJoinedSubqueries;
  }

  /**
   * Returns each as a query of its own. One without a locking clause is under that of an enclosing
   * query.
   *
   * @param locksJoinedSubqueries whether a clause covers the derived tables beside named ones
   */
  public static List<LockingRead> findReads(
      String sql, SqlSyntax syntax, boolean locksJoinedSubqueries) throws SQLException {
    NestedLockingReads finder = new NestedLockingReads(syntax, locksJoinedSubqueries);
    Tokens tokens = Lexer.tokenize(sql, syntax);
    finder.scanOperands(tokens.slice(0, tokens.findSymbol(0, ";")), false, true);
    return finder.reads;
  }

  private void scanOperands(Tokens tokens, boolean inheritsClause, boolean isStatement)
      throws SQLException {
    for (int start = 0; start < tokens.size(); ) {
      int end = tokens.findSetOperator(start);
      scanQuery(
          tokens.slice(start, end), inheritsClause, isStatement && end - start == tokens.size());
      start = end + (tokens.isKeyword(end + 1, "ALL", "DISTINCT") ? 2 : 1);
    }
  }

  /** {@code tokens} may also be an expression or a nested join. */
  private void scanQuery(Tokens tokens, boolean inheritsClause, boolean isStatement)
      throws SQLException {
    int verbIndex = tokens.findKeyword(0, "SELECT");
    int lockIndex = tokens.findIndex(0, index -> SelectionParser.isLockingClause(tokens, index));
    boolean isLocked = inheritsClause || lockIndex < tokens.size();
    boolean locksSources = isLocked;
    int fromIndex = 0;
    if (isLocked && verbIndex < tokens.size()) {
      LockingRead read = new SelectionParser(tokens, verbIndex, syntax).parseLockingRead();
      locksSources = locksJoinedSubqueries || read.selection().tables().isEmpty();
      fromIndex = SelectionParser.findFrom(tokens, verbIndex);
      if (!isStatement) {
        reads.add(read);
      }
    }
    int sourcesEnd = tokens.findKeyword(fromIndex, "WHERE", "GROUP", "HAVING", "ORDER", "LIMIT");
    Tokens lockedLabels = tokens.sliceFrom(tokens.findKeyword(lockIndex, "OF"));
    for (int index = 0; index < tokens.size(); index = tokens.skipToken(index)) {
      if (tokens.isSymbol(index, "(")) {
        boolean isSource =
            index >= fromIndex
                && index < sourcesEnd
                && (index == 0
                    || tokens.isSymbol(index - 1, ",")
                    || tokens.isKeyword(index - 1, "FROM", "JOIN", "LATERAL"));
        scanOperands(
            tokens.getGroup(index),
            locksSources
                && isSource
                && isListed(tokens.sliceFrom(tokens.skipToken(index)), lockedLabels),
            false);
      }
    }
  }

  /** Returns whether {@code lockedLabels} is empty or has the alias that starts {@code rest}. */
  private static boolean isListed(Tokens rest, Tokens lockedLabels) {
    int aliasIndex = rest.isKeyword(0, "AS") ? 1 : 0;
    String alias = rest.isIdentifier(aliasIndex) ? rest.getToken(aliasIndex).text() : "";
    return lockedLabels.size() == 0
        || lockedLabels.containsMatch(
            index -> lockedLabels.getToken(index).text().equalsIgnoreCase(alias));
  }
}
