package dev.quorate.jdbc.internal.sql;

import dev.quorate.jdbc.internal.sql.FunctionCalls.RelationName;
import java.sql.SQLException;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * Finds the tables and views that statements read and write, at any depth. It errs towards too
 * many.
 */
final class RelationScanner {
  private final Set<Token> ignoredReads;
  private final Set<RelationName> readNames = new LinkedHashSet<>();
  private final Set<RelationName> writtenNames = new LinkedHashSet<>();

  /** A name that starts with one of {@code ignoredReads} does not count as read. */
  RelationScanner(Tokens tokens, Set<Token> ignoredReads) throws SQLException {
    this.ignoredReads = ignoredReads;
    // PL/pgSQL omits SELECT in PERFORM, RETURN, conditions and assignments.
    scanGroup(tokens, false, false, tokens.findKeyword(0, "BEGIN") < tokens.size());
  }

  List<RelationName> getReadNames() {
    return List.copyOf(readNames);
  }

  List<RelationName> getWrittenNames() {
    return List.copyOf(writtenNames);
  }

  /**
   * Scans statements or the content of brackets, which {@code isSource} if a table may stand, and
   * {@code isTarget} if that table may be written.
   */
  private void scanGroup(Tokens tokens, boolean isSource, boolean isTarget, boolean mayOmitSelect)
      throws SQLException {
    for (int start = 0; start < tokens.size(); ) {
      int end = tokens.findSymbol(start, ";");
      scanStatement(tokens.slice(start, end), isSource, isTarget, mayOmitSelect);
      start = end + 1;
    }
  }

  private void scanStatement(
      Tokens tokens, boolean isSource, boolean isTarget, boolean mayOmitSelect)
      throws SQLException {
    boolean isInTargetList = isTarget;
    boolean isInSourceList = isSource;
    boolean expectsSource = isSource;
    boolean isStatement = false;
    boolean isUpdate = false;
    boolean hasJoin = false;
    for (int index = 0; index < tokens.size(); index = tokens.skipToken(index)) {
      boolean isSourcePosition = expectsSource;
      boolean startsUpdate =
          (tokens.isKeyword(index, "UPDATE")
                  && !tokens.isKeyword(index - 1, "FOR", "KEY", "BEFORE", "AFTER", "OF")
                  && !tokens.isKeyword(index + 1, "SET"))
              || (tokens.isKeyword(index, "MERGE", "TRUNCATE") && tokens.isIdentifier(index + 1));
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
      isInTargetList =
          startsUpdate || tokens.isKeyword(index, "DELETE") || (isInTargetList && !endsSourceList);
      expectsSource = false;
      if (tokens.isKeyword(index, "INSERT", "REPLACE")) {
        int nameIndex = InsertParser.findTarget(tokens, index);
        if (tokens.isIdentifier(nameIndex)) {
          writtenNames.add(parseName(tokens, nameIndex));
        }
      }
      if (startsUpdate
          || isJoin
          || tokens.isKeyword(index, "TABLE")
          || (isStatement && !hasJoin && tokens.isKeyword(index, "USING"))
          || ((isStatement || mayOmitSelect)
              && tokens.isKeyword(index, "FROM")
              && !isDistinctFrom(tokens, index))) {
        isInSourceList = true;
        expectsSource = true;
      } else if (endsSourceList) {
        isInSourceList = false;
      } else if (tokens.isSymbol(index, "([{")) {
        scanGroup(
            tokens.getGroup(index), isSourcePosition, isSourcePosition && isInTargetList, false);
      } else if (tokens.isSymbol(index, ",")) {
        expectsSource = isInSourceList;
      } else if (isSourcePosition && tokens.isIdentifier(index)) {
        expectsSource =
            tokens.isKeyword(index, "ONLY", "LATERAL", "LOW_PRIORITY", "IGNORE", "OJ", "INTO", "OR")
                || tokens.isKeyword(index - 1, "OR");
        if (!tokens.isSymbol(findLastPart(tokens, index) + 1, "(")) {
          addName(tokens, index, isInTargetList);
        }
      }
    }
  }

  private static boolean isDistinctFrom(Tokens tokens, int index) {
    return tokens.isKeyword(index - 1, "DISTINCT") && tokens.isKeyword(index - 2, "IS", "NOT");
  }

  private void addName(Tokens tokens, int startIndex, boolean isWritten) throws SQLException {
    RelationName name = parseName(tokens, startIndex);
    if (!ignoredReads.contains(tokens.getToken(startIndex))) {
      readNames.add(name);
    }
    if (isWritten) {
      writtenNames.add(name);
    }
  }

  static RelationName parseName(Tokens tokens, int startIndex) throws SQLException {
    int index = findLastPart(tokens, startIndex);
    return new RelationName(
        index == startIndex ? null : tokens.getIdentifier(index - 2), tokens.getIdentifier(index));
  }

  private static int findLastPart(Tokens tokens, int startIndex) {
    int index = startIndex;
    while (tokens.isSymbol(index + 1, ".") && tokens.isIdentifier(index + 2)) {
      index += 2;
    }
    return index;
  }
}
