package dev.quorate.jdbc.sql;

import dev.quorate.jdbc.sql.FunctionCalls.RelationName;
import java.sql.SQLException;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** Finds the tables and views that a statement reads, at any depth. It errs towards too many. */
final class RelationScanner {
  private final Set<RelationName> names = new LinkedHashSet<>();

  private RelationScanner() {}

  static List<RelationName> findRelations(Tokens tokens) throws SQLException {
    RelationScanner scanner = new RelationScanner();
    scanner.scanGroup(tokens, false);
    return List.copyOf(scanner.names);
  }

  /** Scans a statement or the content of brackets, which {@code isSource} if a table may stand. */
  private void scanGroup(Tokens tokens, boolean isSource) throws SQLException {
    boolean isInSourceList = isSource;
    boolean expectsSource = isSource;
    boolean isStatement = false;
    boolean isUpdate = false;
    boolean hasJoin = false;
    for (int index = 0; index < tokens.size(); index = tokens.skipToken(index)) {
      boolean isSourcePosition = expectsSource;
      boolean startsUpdate =
          tokens.isKeyword(index, "UPDATE") && !tokens.isKeyword(index - 1, "FOR", "KEY", "DO");
      boolean isJoin = tokens.isKeyword(index, "JOIN", "STRAIGHT_JOIN");
      // An index hint, as in USE INDEX FOR ORDER BY, does not end the list.
      boolean endsSourceList =
          (tokens.isKeyword(index, "SELECT", "WITH", "WHERE", "GROUP", "ORDER", "LIMIT")
                  && !tokens.isKeyword(index - 1, "FOR")
                  && !tokens.isKeyword(index + 1, "ORDINALITY", "TIME"))
              || (isUpdate && tokens.isKeyword(index, "SET"));
      isStatement |= startsUpdate || tokens.isKeyword(index, "SELECT", "DELETE");
      isUpdate |= startsUpdate;
      hasJoin |= isJoin;
      expectsSource = false;
      if (startsUpdate
          || isJoin
          || tokens.isKeyword(index, "TABLE")
          || (isStatement && !hasJoin && tokens.isKeyword(index, "USING"))
          || (isStatement && tokens.isKeyword(index, "FROM") && !isDistinctFrom(tokens, index))) {
        isInSourceList = true;
        expectsSource = true;
      } else if (endsSourceList) {
        isInSourceList = false;
      } else if (tokens.isSymbol(index, "([{")) {
        scanGroup(tokens.slice(index + 1, tokens.skipToken(index) - 1), isSourcePosition);
      } else if (tokens.isSymbol(index, ",")) {
        expectsSource = isInSourceList;
      } else if (isSourcePosition && tokens.isIdentifier(index)) {
        expectsSource = tokens.isKeyword(index, "ONLY", "LATERAL", "LOW_PRIORITY", "IGNORE", "OJ");
        addName(tokens, index);
      }
    }
  }

  private static boolean isDistinctFrom(Tokens tokens, int index) {
    return tokens.isKeyword(index - 1, "DISTINCT") && tokens.isKeyword(index - 2, "IS", "NOT");
  }

  private void addName(Tokens tokens, int startIndex) throws SQLException {
    int index = startIndex;
    while (tokens.isSymbol(index + 1, ".") && tokens.isIdentifier(index + 2)) {
      index += 2;
    }
    if (!tokens.isSymbol(index + 1, "(")) {
      names.add(
          new RelationName(
              index == startIndex ? null : tokens.getIdentifier(index - 2),
              tokens.getIdentifier(index)));
    }
  }
}
