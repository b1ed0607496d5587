package dev.quorate.jdbc.internal.sql;

import dev.quorate.jdbc.internal.product.Identifier;
import dev.quorate.jdbc.internal.sql.ParsedStatement.TableReference;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;

/** Finds the named tables of a FROM clause or of a write's target. */
final class TableParser {
  private static final String[] NON_ALIAS_WORDS =
      ("ON USING LEFT RIGHT FULL INNER OUTER CROSS NATURAL INDEXED NOT USE FORCE IGNORE PARTITION"
              + " TABLESAMPLE FOR")
          .split(" ", -1);

  private TableParser() {}

  /** Returns the named tables of {@code sources}; derived tables and functions are omitted. */
  static List<TableReference> parseSources(Tokens sources) throws SQLException {
    List<TableReference> tables = new ArrayList<>();
    for (int start = 0; start < sources.size(); ) {
      int end = findSeparator(sources, start);
      Tokens item = sources.slice(start, end);
      if (item.isSymbol(0, "(")) {
        if (!item.isKeyword(1, "SELECT", "VALUES", "WITH", "TABLE")) {
          tables.addAll(parseSources(item.getGroup(0)));
        }
      } else if (!item.isKeyword(0, "LATERAL") && !item.isSymbol(skipName(item, 0), "(")) {
        tables.add(parseTable(item));
      }
      start = end + 1;
    }
    return tables;
  }

  static boolean isJoin(Tokens sources) {
    return findSeparator(sources, 0) < sources.size() || sources.isSymbol(0, "(");
  }

  /** Parses {@code [schema.]name [[AS] alias]} and ignores what follows. */
  static TableReference parseTable(Tokens tokens) throws SQLException {
    int nameEnd = skipName(tokens, 0);
    if (tokens.isKeyword(0, "ONLY") || tokens.isSymbol(nameEnd, ".")) {
      throw tokens.createSyntaxRefusal(0);
    }
    Identifier schema = nameEnd == 1 ? null : tokens.getIdentifier(0);
    Identifier name = tokens.getIdentifier(nameEnd - 1);
    int aliasIndex =
        tokens.isKeyword(nameEnd, "PARTITION") && tokens.isSymbol(nameEnd + 1, "(")
            ? tokens.skipToken(nameEnd + 1)
            : nameEnd;
    aliasIndex += tokens.isKeyword(aliasIndex, "AS") ? 1 : 0;
    if (tokens.isIdentifier(aliasIndex) && !tokens.isKeyword(aliasIndex, NON_ALIAS_WORDS)) {
      String aliasSql = tokens.slice(aliasIndex, aliasIndex + 1).toFragment().text();
      return new TableReference(schema, name, tokens.getIdentifier(aliasIndex), aliasSql, aliasSql);
    }
    return new TableReference(
        schema,
        name,
        null,
        tokens.slice(0, nameEnd).toFragment().text(),
        tokens.slice(nameEnd - 1, nameEnd).toFragment().text());
  }

  /** Returns the index after the optionally qualified name that starts at {@code index}. */
  static int skipName(Tokens tokens, int index) {
    return tokens.isSymbol(index + 1, ".") && tokens.isIdentifier(index + 2)
        ? index + 3
        : index + 1;
  }

  private static int findSeparator(Tokens sources, int fromIndex) {
    return sources.findIndex(
        fromIndex,
        index -> sources.isSymbol(index, ",") || sources.isKeyword(index, "JOIN", "STRAIGHT_JOIN"));
  }
}
