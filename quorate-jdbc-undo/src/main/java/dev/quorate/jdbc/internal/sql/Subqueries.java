package dev.quorate.jdbc.internal.sql;

import dev.quorate.jdbc.internal.dialect.Dialect;
import dev.quorate.jdbc.internal.sql.ParsedStatement.RowSelection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Adds a locking clause to queries at any depth. MariaDB and MySQL lock what a write's subquery
 * reads, but a locking read's subquery reads the snapshot unless it has a clause of its own.
 */
public final class Subqueries {
  private final String lockingClause;
  private final NavigableMap<Integer, String> insertionsByOffset = new TreeMap<>();

  private Subqueries(String lockingClause) {
    this.lockingClause = lockingClause;
  }

  /** Returns {@code fragment}, a query or a part of a statement, so that it locks as in a write. */
  public static SqlFragment addLocks(SqlFragment fragment, Dialect dialect) throws SQLException {
    if (!dialect.locksSubqueriesOfWrites()) {
      return fragment;
    }
    Subqueries subqueries = new Subqueries(dialect.getSharedLockingClause());
    subqueries.visitGroup(Lexer.tokenize(fragment.text(), dialect.getSyntax()));
    StringBuilder text = new StringBuilder(fragment.text());
    subqueries.insertionsByOffset.descendingMap().forEach(text::insert);
    return new SqlFragment(text.toString(), fragment.parameterIndexes());
  }

  public static String addLocks(String query, Dialect dialect) throws SQLException {
    return addLocks(new SqlFragment(query, List.of()), dialect).text();
  }

  /** Returns the clauses of a write for a query that must select the same rows. */
  public static RowSelection addLocks(RowSelection selection, Dialect dialect) throws SQLException {
    List<SqlFragment> sources = new ArrayList<>();
    for (SqlFragment source : selection.sources()) {
      sources.add(addLocks(source, dialect));
    }
    return new RowSelection(
        addLocks(selection.prefix(), dialect),
        sources,
        selection.tables(),
        selection.isJoin(),
        addLocks(selection.predicate(), dialect),
        selection.equalities(),
        selection.predicateNames(),
        addLocks(selection.orderClause(), dialect),
        selection.limitClause());
  }

  private void visitGroup(Tokens tokens) {
    for (int index = 0; index < tokens.size(); index = tokens.skipToken(index)) {
      if (tokens.isSymbol(index, "({")) {
        visitGroup(tokens.getGroup(index));
      }
    }
    boolean isSetOperation = tokens.findSetOperator(0) < tokens.size();
    for (int start = tokens.findKeyword(0, "SELECT", "TABLE"); start < tokens.size(); ) {
      int end = tokens.findSetOperator(start);
      if (isSetOperation) {
        end = Math.min(end, tokens.findKeyword(start, "ORDER", "LIMIT"));
      }
      lockQuery(tokens.slice(start, end), isSetOperation);
      start = tokens.findKeyword(end, "SELECT", "TABLE");
    }
  }

  private static boolean readsOnlyInformationSchema(Tokens query) {
    int startIndex = query.findKeyword(0, "FROM") + 1;
    Tokens sources =
        query.slice(startIndex, query.findKeyword(startIndex, "WHERE", "GROUP", "ORDER", "LIMIT"));
    return sources.isIdentifier(0)
        && sources.getToken(0).text().equalsIgnoreCase("information_schema")
        && sources.isSymbol(1, ".")
        && sources.findSymbol(0, ",") == sources.size()
        && sources.findKeyword(0, "JOIN", "STRAIGHT_JOIN") == sources.size();
  }

  private void lockQuery(Tokens query, boolean needsParentheses) {
    int clauseIndex = query.findIndex(0, index -> SelectionParser.isLockingClause(query, index));
    if (clauseIndex < query.size() || query.findKeyword(0, "FROM", "TABLE") == query.size()) {
      return;
    }
    if (readsOnlyInformationSchema(query)) {
      return; // MySQL rejects a locking clause there, and its write locks nothing either.
    }
    if (needsParentheses) {
      insertionsByOffset.put(query.getToken(0).startOffset(), "(");
    }
    insertionsByOffset.put(
        query.getToken(query.size() - 1).endOffset(),
        lockingClause + (needsParentheses ? ")" : ""));
  }
}
