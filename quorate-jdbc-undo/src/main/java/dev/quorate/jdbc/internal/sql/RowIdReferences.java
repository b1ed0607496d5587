package dev.quorate.jdbc.internal.sql;

import dev.quorate.jdbc.internal.dialect.SqlSyntax;
import java.sql.SQLException;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Finds where SQL names the implicit row id of a SQLite table. */
public final class RowIdReferences {
  private RowIdReferences() {}

  /**
   * Returns the name by which {@code sql} refers to the row id of {@code tableName}, or null. It
   * ignores {@code rowid IN (SELECT rowid FROM tableName ...)}, whose ids stay in the statement.
   *
   * @param isColumn whether a table of the statement declares a column with the name
   */
  public static @Nullable String findReference(
      String sql, SqlSyntax syntax, String tableName, Predicate<String> isColumn)
      throws SQLException {
    Tokens tokens = Lexer.tokenize(sql, syntax);
    for (int index = 0; index < tokens.size(); index++) {
      if (!isRowIdName(tokens, index)) {
        continue;
      }
      String name = tokens.getToken(index).text();
      int selectedIndex = findSelectedRowId(tokens, index, tableName);
      if (selectedIndex >= 0 && mayBelongToTable(tokens, index, tableName)) {
        index = selectedIndex;
      } else if (!isColumn.test(name)
          && !isAlias(tokens, index)
          && !tokens.isSymbol(index - 1, ":@$")
          && !tokens.isSymbol(index + 1, ".")
          && mayBelongToTable(tokens, index, tableName)) {
        return name;
      }
    }
    return null;
  }

  /** In ORDER BY, SQLite prefers the alias of a result column to the row id. */
  private static boolean isAlias(Tokens tokens, int index) {
    String name = tokens.getToken(index).text();
    return definesAlias(tokens, index)
        || (tokens.findIndex(tokens.findKeyword(0, "ORDER"), other -> other == index) == index
            && (tokens.isKeyword(index - 1, "BY") || tokens.isSymbol(index - 1, ","))
            && !tokens.isSymbol(index + 1, "+-*/%|&<>=")
            && tokens.findIndex(
                    0, other -> hasName(tokens, other, name) && definesAlias(tokens, other))
                < index);
  }

  /** Matches {@code AS name} and {@code table.column name}. */
  private static boolean definesAlias(Tokens tokens, int index) {
    return tokens.isKeyword(index - 1, "AS")
        || (tokens.isSymbol(index - 2, ".") && tokens.isIdentifier(index - 1));
  }

  /** Returns the index of the second id in {@code rowid IN (SELECT rowid FROM tableName}, or -1. */
  private static int findSelectedRowId(Tokens tokens, int index, String tableName) {
    int selectedIndex = index + (tokens.isSymbol(index + 5, ".") ? 6 : 4);
    return (tokens.isKeyword(index + 1, "IN") || tokens.isSymbol(index + 1, "="))
            && tokens.isSymbol(index + 2, "(")
            && tokens.isKeyword(index + 3, "SELECT")
            && isRowIdName(tokens, selectedIndex)
            && tokens.isKeyword(selectedIndex + 1, "FROM")
            && hasName(tokens, selectedIndex + 2, tableName)
        ? selectedIndex
        : -1;
  }

  /** Follows the qualifier of the name, or else looks in the innermost query that has tables. */
  private static boolean mayBelongToTable(Tokens tokens, int nameIndex, String tableName) {
    if (tokens.isSymbol(nameIndex - 1, ".") && tokens.isIdentifier(nameIndex - 2)) {
      String qualifier = tokens.getToken(nameIndex - 2).text();
      return qualifier.equalsIgnoreCase(tableName)
          || tokens.containsMatch(
              index ->
                  hasName(tokens, index, tableName)
                      && hasName(
                          tokens, index + (tokens.isKeyword(index + 1, "AS") ? 2 : 1), qualifier));
    }
    Tokens query = findEnclosingQuery(tokens, nameIndex);
    return query.findIndex(0, index -> hasName(query, index, tableName)) < query.size();
  }

  private static Tokens findEnclosingQuery(Tokens tokens, int nameIndex) {
    for (int index = nameIndex - 1; index >= 0; index--) {
      if (tokens.isSymbol(index, "(") && tokens.skipToken(index) > nameIndex) {
        Tokens group = tokens.getGroup(index);
        if (group.findKeyword(0, "FROM") < group.size()) {
          return group;
        }
      }
    }
    return tokens;
  }

  private static boolean isRowIdName(Tokens tokens, int index) {
    return hasName(tokens, index, "rowid")
        || hasName(tokens, index, "_rowid_")
        || hasName(tokens, index, "oid");
  }

  private static boolean hasName(Tokens tokens, int index, String name) {
    return tokens.isIdentifier(index) && tokens.getToken(index).text().equalsIgnoreCase(name);
  }
}
