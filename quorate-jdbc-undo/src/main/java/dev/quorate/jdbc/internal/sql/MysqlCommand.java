package dev.quorate.jdbc.internal.sql;

import dev.quorate.jdbc.internal.dialect.SqlSyntax;
import java.sql.SQLException;
import java.sql.SQLFeatureNotSupportedException;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;

/**
 * A statement of MariaDB or MySQL, classified by how it can end the transaction.
 *
 * @param name of the table as written, or of the prepared statement in lower case; may be empty
 */
public record MysqlCommand(Kind kind, String name, SqlFragment operand) {
  private static final Pattern EXECUTABLE_COMMENT = Pattern.compile("(?s)/\\*M?!\\d*(.*?)\\*/");

  /** The forms, and what their operand is. */
  public enum Kind {
    TRUNCATE,
    /** CREATE TABLE ... SELECT of a permanent table. The operand follows the name. */
    CREATE_COPY,
    /** The same with OR REPLACE. */
    REPLACE_COPY,
    /** The operand computes the text. */
    PREPARE,
    EXECUTE,
    /** The operand computes the text. */
    EXECUTE_IMMEDIATE,
    /** An executable comment or SET STATEMENT. The operand is the statement that it runs. */
    NESTED,
    /** A CALL or an anonymous block. */
    ROUTINE,
    LOCK_TABLES,
    UNLOCK_TABLES,
    /** If it commits, it changes no rows. */
    OTHER
  }

  public static MysqlCommand parseCommand(String sql, SqlSyntax syntax) throws SQLException {
    Tokens all;
    try {
      all = Lexer.tokenize(sql, syntax);
    } catch (SQLFeatureNotSupportedException refusal) {
      String text = EXECUTABLE_COMMENT.matcher(sql).replaceAll(" $1 ");
      if (text.equals(sql)) {
        throw refusal;
      }
      return new MysqlCommand(Kind.NESTED, "", new SqlFragment(text, List.of()));
    }
    Tokens tokens = all.slice(0, all.findSymbol(0, ";"));
    if (tokens.isKeyword(0, "TRUNCATE")) {
      return parseTableCommand(Kind.TRUNCATE, tokens, tokens.isKeyword(1, "TABLE") ? 2 : 1);
    } else if (tokens.isKeyword(0, "EXECUTE") && tokens.isKeyword(1, "IMMEDIATE")) {
      return new MysqlCommand(
          Kind.EXECUTE_IMMEDIATE, "", tokens.slice(2, tokens.findKeyword(2, "USING")).toFragment());
    } else if (tokens.isKeyword(0, "PREPARE", "EXECUTE") && tokens.isIdentifier(1)) {
      return new MysqlCommand(
          tokens.isKeyword(0, "PREPARE") ? Kind.PREPARE : Kind.EXECUTE,
          tokens.getToken(1).text().toLowerCase(Locale.ROOT),
          tokens.sliceFrom(3).toFragment());
    } else if (tokens.isKeyword(0, "SET") && tokens.isKeyword(1, "STATEMENT")) {
      return new MysqlCommand(
          Kind.NESTED, "", all.sliceFrom(tokens.findKeyword(2, "FOR") + 1).toFragment());
    }
    int tableIndex = tokens.isKeyword(1, "OR") ? 3 : 1;
    if (tokens.isKeyword(tableIndex, "TABLE")
        && QueryStructure.createsTableFromQuery(sql, syntax)) {
      return parseTableCommand(
          tableIndex == 1 ? Kind.CREATE_COPY : Kind.REPLACE_COPY,
          tokens,
          tableIndex + (tokens.isKeyword(tableIndex + 1, "IF") ? 4 : 1));
    }
    return new MysqlCommand(classifyOther(tokens), "", SqlFragment.EMPTY);
  }

  private static MysqlCommand parseTableCommand(Kind kind, Tokens tokens, int nameIndex) {
    int nameEnd = TableParser.skipName(tokens, nameIndex);
    return new MysqlCommand(
        kind,
        tokens.slice(nameIndex, nameEnd).toFragment().text(),
        tokens.sliceFrom(nameEnd).toFragment());
  }

  private static Kind classifyOther(Tokens tokens) {
    if (tokens.isKeyword(0, "LOCK", "UNLOCK") && tokens.isKeyword(1, "TABLE", "TABLES")) {
      return tokens.isKeyword(0, "LOCK") ? Kind.LOCK_TABLES : Kind.UNLOCK_TABLES;
    }
    return tokens.isKeyword(0, "CALL") || Scripts.isAnonymousBlock(tokens)
        ? Kind.ROUTINE
        : Kind.OTHER;
  }
}
