package dev.quorate.jdbc.internal.sql;

import dev.quorate.jdbc.internal.dialect.SqlSyntax;
import dev.quorate.jdbc.internal.sql.ParsedStatement.Insert;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Rewrites an upsert's conflict clause so that it evaluates a guard before it updates a row. */
public final class ConflictGuard {
  private ConflictGuard() {}

  /**
   * Returns the parts of the clause. The guard, a condition that is true or fails, joins them.
   *
   * @param columnSql the column that a clause without WHERE assigns to itself
   */
  public static List<SqlFragment> splitClause(
      Insert statement, SqlSyntax syntax, @Nullable String columnSql) throws SQLException {
    SqlFragment clause = statement.conflictClause();
    Tokens tokens = Lexer.tokenize(clause.text(), syntax);
    List<SqlFragment> parts = new ArrayList<>();
    String continuation = "";
    int start = 0;
    for (int index = tokens.findKeyword(0, "UPDATE"); index < tokens.size(); ) {
      if (tokens.isKeyword(index - 1, "KEY")) {
        // The clause has no WHERE, so the guard goes into an assignment that changes nothing.
        if (columnSql == null) {
          throw SqlErrors.createRefusal(
              syntax.hasFeature(SqlSyntax.Feature.REPEATED_ASSIGNMENTS)
                  ? "an upsert into a table with only text or binary objects"
                  : "an upsert under sql_mode SIMULTANEOUS_ASSIGNMENT that assigns every column other than text or binary objects");
        }
        String column = statement.table().labelSql() + "." + columnSql;
        parts.add(
            createPart(
                clause, continuation, tokens.slice(start, index + 1), " " + column + " = IF("));
        continuation = ", %1$s, %1$s), ".formatted(column);
        start = index + 1;
      } else {
        int end = tokens.findKeyword(index, "ON");
        int whereIndex = Math.min(end, tokens.findKeyword(index, "WHERE"));
        SqlFragment head =
            createPart(clause, continuation, tokens.slice(start, whereIndex), " WHERE ");
        SqlFragment condition =
            whereIndex == end
                ? SqlFragment.EMPTY
                : createPart(clause, "(", tokens.slice(whereIndex + 1, end), ") AND ");
        parts.add(SqlFragment.joinFragments("", List.of(head, condition)));
        continuation = " ";
        start = end;
      }
      index = tokens.findKeyword(start, "UPDATE");
    }
    parts.add(createPart(clause, continuation, tokens.sliceFrom(start), ""));
    return parts;
  }

  private static SqlFragment createPart(
      SqlFragment clause, String prefix, Tokens tokens, String suffix) {
    return clause.selectPart(tokens.toFragment()).enclose(prefix, suffix);
  }
}
