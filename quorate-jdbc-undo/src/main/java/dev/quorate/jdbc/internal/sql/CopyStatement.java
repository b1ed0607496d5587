package dev.quorate.jdbc.internal.sql;

import dev.quorate.jdbc.internal.dialect.SqlSyntax;
import java.sql.SQLException;

/**
 * PostgreSQL's {@code COPY}.
 *
 * @param isImport whether it is a {@code COPY FROM}
 * @param equivalentSql accesses the same tables and routines, and is only analyzed
 */
public record CopyStatement(boolean isImport, String equivalentSql) {
  public static CopyStatement parseStatement(String sql, SqlSyntax syntax) throws SQLException {
    String text = StatementParser.escapeQuestionMarks(sql, syntax);
    Tokens all = Lexer.tokenize(text, syntax);
    Tokens tokens = all.slice(0, all.findSymbol(0, ";"));
    int sourceIndex = tokens.isKeyword(1, "BINARY") ? 2 : 1;
    int directionIndex = tokens.findKeyword(sourceIndex, "FROM", "TO");
    if (!tokens.isKeyword(0, "COPY") || directionIndex == tokens.size()) {
      throw tokens.createSyntaxRefusal(0);
    }
    String leadingComments = text.substring(0, tokens.getToken(0).startOffset());
    if (tokens.isSymbol(sourceIndex, "(")) {
      int startOffset = tokens.getToken(sourceIndex).endOffset();
      int endOffset = tokens.getToken(tokens.skipToken(sourceIndex) - 1).startOffset();
      return new CopyStatement(false, leadingComments + text.substring(startOffset, endOffset));
    }
    int nameEnd = TableParser.skipName(tokens, sourceIndex);
    String tableName = tokens.slice(sourceIndex, nameEnd).toFragment().text();
    if (tokens.isKeyword(directionIndex, "TO")) {
      String columns =
          tokens.isSymbol(nameEnd, "(") ? tokens.getGroup(nameEnd).toFragment().text() : "*";
      return new CopyStatement(false, leadingComments + "SELECT " + columns + " FROM " + tableName);
    }
    Tokens condition = tokens.sliceFrom(tokens.findKeyword(directionIndex, "WHERE") + 1);
    String value = condition.size() == 0 ? "NULL" : condition.toFragment().text();
    return new CopyStatement(
        true, leadingComments + "INSERT INTO " + tableName + " VALUES (" + value + ")");
  }
}
