package dev.quorate.jdbc.internal.sql;

import dev.quorate.jdbc.internal.dialect.SqlSyntax;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;

/** Splits the text of a call that has several statements. */
public final class Scripts {
  private static final String[] VERBS = {
    "SELECT", "WITH", "INSERT", "REPLACE", "UPDATE", "DELETE", "MERGE", "SET", "SHOW"
  };

  private Scripts() {}

  /** Returns nothing unless {@code sql} has several statements, all queries, writes or settings. */
  public static List<SqlFragment> splitStatements(String sql, SqlSyntax syntax) {
    int semicolonOffset = sql.indexOf(';');
    if (semicolonOffset < 0 || sql.substring(semicolonOffset + 1).isBlank()) {
      return List.of();
    }
    Tokens tokens;
    try {
      tokens = Lexer.tokenize(sql, syntax);
    } catch (SQLException malformed) {
      return List.of(); // The parser reports it.
    }
    List<SqlFragment> statements = new ArrayList<>();
    for (int start = 0; start < tokens.size(); ) {
      int end = tokens.findIndex(start, index -> tokens.isSymbol(index, ";"));
      if (tokens.isKeyword(start, VERBS)) {
        statements.add(tokens.slice(start, end).toFragment());
      } else if (end > start) {
        return List.of();
      }
      start = end + 1;
    }
    return statements.size() > 1 ? List.copyOf(statements) : List.of();
  }
}
