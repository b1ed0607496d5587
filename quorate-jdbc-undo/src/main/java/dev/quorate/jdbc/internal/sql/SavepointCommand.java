package dev.quorate.jdbc.internal.sql;

import dev.quorate.jdbc.internal.dialect.SqlSyntax;
import java.sql.SQLException;
import java.util.Locale;

/**
 * SQLite's SAVEPOINT, RELEASE or ROLLBACK TO.
 *
 * @param name in upper case and without quotes
 */
public record SavepointCommand(String name, boolean isCreation, boolean isRelease) {
  public static SavepointCommand parseCommand(String sql, SqlSyntax syntax) throws SQLException {
    Tokens tokens = Lexer.tokenize(sql, syntax);
    String name = tokens.getToken(tokens.findSymbol(0, ";") - 1).text();
    return new SavepointCommand(
        name.replaceAll("[\"'`\\[\\]]", "").toUpperCase(Locale.ROOT),
        tokens.isKeyword(0, "SAVEPOINT"),
        tokens.isKeyword(0, "RELEASE"));
  }
}
