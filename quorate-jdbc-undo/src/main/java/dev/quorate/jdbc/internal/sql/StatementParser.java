package dev.quorate.jdbc.internal.sql;

import dev.quorate.jdbc.internal.dialect.SqlSyntax;
import dev.quorate.jdbc.internal.product.Identifier;
import dev.quorate.jdbc.internal.sql.ParsedStatement.Direct;
import dev.quorate.jdbc.internal.sql.ParsedStatement.TableReference;
import dev.quorate.jdbc.internal.sql.ParsedStatement.Unsupported;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;

/** Classifies a statement. What it does not recognize is unsupported, never a read. */
public final class StatementParser {
  private static final String[] WRITE_VERBS = {"INSERT", "REPLACE", "UPDATE", "DELETE", "MERGE"};

  /** They would change how the database splits a statement, or truncate the query for images. */
  private static final Set<String> FIXED_SETTINGS =
      Set.of("sql_mode", "standard_conforming_strings", "sql_select_limit");

  private StatementParser() {}

  public static ParsedStatement parseStatement(String sql, SqlSyntax syntax) throws SQLException {
    Tokens all = Lexer.tokenize(sql, syntax);
    int end = all.findSymbol(0, ";");
    // The body of a trigger or a routine contains semicolons.
    boolean hasBody = all.isKeyword(0, "CREATE") && all.findKeyword(0, "BEGIN") < end;
    if (!hasBody && all.findIndex(end, index -> !all.isSymbol(index, ";")) < all.size()) {
      return createUnsupported("several statements in one call");
    }
    Tokens tokens = all.slice(0, end);
    if (hasNestedWrite(tokens) && !tokens.isKeyword(0, "CREATE", "ALTER")) {
      return createUnsupported("a data-modifying common table expression");
    }
    int verbIndex = findVerb(tokens);
    if (verbIndex == tokens.size()) {
      throw tokens.createSyntaxRefusal(verbIndex);
    }
    SelectionParser selectionParser = new SelectionParser(tokens, verbIndex, syntax);
    if (tokens.isSymbol(verbIndex, "(")) {
      return selectionParser.parseQuery();
    }
    // The JDBC escapes are {call name(...)} and {? = call name(...)}.
    if (tokens.isKeyword(0, "CALL")
        || (tokens.isSymbol(0, "{")
            && tokens.skipToken(0) == tokens.size()
            && (tokens.isKeyword(1, "CALL") || tokens.isKeyword(3, "CALL")))) {
      return new Direct(Direct.Kind.READ, "CALL");
    }
    String verb =
        tokens.isIdentifier(verbIndex)
            ? tokens.getToken(verbIndex).text().toUpperCase(Locale.ROOT)
            : "a JDBC escape or a statement without a verb";
    return switch (verb) {
      case "SELECT", "VALUES", "TABLE" -> selectionParser.parseQuery();
      case "INSERT", "REPLACE" -> InsertParser.parseInsert(tokens, verbIndex);
      case "UPDATE" -> selectionParser.parseUpdate();
      case "DELETE" -> selectionParser.parseDelete();
      case "MERGE" -> selectionParser.parseMerge();
      default -> classifyOther(tokens.sliceFrom(verbIndex), verb);
    };
  }

  /** Returns whether {@code sql} is DDL or maintenance. */
  public static boolean isAdministration(String sql, SqlSyntax syntax) {
    try {
      return parseStatement(sql, syntax) instanceof Direct direct
          && direct.kind() == Direct.Kind.ADMINISTRATION;
    } catch (SQLException unsupported) {
      return false;
    }
  }

  /** Doubles the question marks of a plain statement, where they are operators. */
  public static String escapeQuestionMarks(String sql, SqlSyntax syntax) throws SQLException {
    if (!syntax.hasFeature(SqlSyntax.Feature.ESCAPED_QUESTION_MARKS) || sql.indexOf('?') < 0) {
      return sql;
    }
    Tokens tokens = Lexer.tokenize(sql, syntax);
    StringBuilder escaped = new StringBuilder(sql);
    for (int index = tokens.size() - 1; index >= 0; index--) {
      if (tokens.hasType(index, Token.Type.PARAMETER)) {
        escaped.insert(tokens.getToken(index).startOffset(), '?');
      }
    }
    return escaped.toString();
  }

  /** Returns {@code sql} for a log, with a question mark in place of each literal. */
  public static String removeLiterals(String sql, SqlSyntax syntax) {
    try {
      Tokens tokens = Lexer.tokenize(sql, syntax);
      StringBuilder text = new StringBuilder();
      int copiedOffset = 0;
      for (int index = 0; index < tokens.size(); index++) {
        if (!tokens.isIdentifier(index) && !tokens.hasType(index, Token.Type.SYMBOL)) {
          text.append(sql, copiedOffset, tokens.getToken(index).startOffset()).append('?');
          copiedOffset = tokens.getToken(index).endOffset();
        }
      }
      return text.append(sql, copiedOffset, sql.length()).toString();
    } catch (SQLException malformed) {
      return "a malformed statement";
    }
  }

  /** Parses a table name with an optional schema. */
  public static TableReference parseTableName(String name, SqlSyntax syntax) throws SQLException {
    Tokens tokens = Lexer.tokenize(name, syntax);
    int nameEnd = TableParser.skipName(tokens, 0);
    if (nameEnd != tokens.size()) {
      throw tokens.createSyntaxRefusal(nameEnd);
    }
    return TableParser.parseTable(tokens);
  }

  /** Returns whether the wrapper depends on the session's setting {@code name}. */
  static boolean isProtectedSetting(String name) {
    String folded = name.toLowerCase(Locale.ROOT);
    return FIXED_SETTINGS.contains(folded)
        || folded.equals("autocommit")
        || folded.equals("foreign_key_checks");
  }

  static Unsupported createUnsupported(String construct) {
    return new Unsupported(construct, List.of());
  }

  /** Returns the index of the main statement, which follows the last group of a WITH clause. */
  private static int findVerb(Tokens tokens) {
    if (!tokens.isKeyword(0, "WITH")) {
      return 0;
    }
    return tokens.findIndex(
        1,
        index ->
            (tokens.isSymbol(index - 1, ")") && tokens.isSymbol(index, "("))
                || tokens.isKeyword(index, "SELECT", "VALUES", "TABLE")
                || (tokens.isKeyword(index, WRITE_VERBS)
                    && !tokens.isKeyword(index + 1, "AS")
                    && !tokens.isSymbol(index + 1, "(")));
  }

  /** INSERT and REPLACE are also functions, whose name a parenthesis follows. */
  private static boolean hasNestedWrite(Tokens tokens) {
    return tokens.containsMatch(
        index ->
            tokens.isKeyword(index - 1, "AS", "MATERIALIZED")
                && tokens.isSymbol(index, "(")
                && isWrite(tokens.getGroup(index)));
  }

  private static boolean isWrite(Tokens statement) {
    int verbIndex = findVerb(statement);
    return statement.isKeyword(verbIndex, WRITE_VERBS) && !statement.isSymbol(verbIndex + 1, "(");
  }

  private static ParsedStatement classifyOther(Tokens tokens, String verb) throws SQLException {
    return switch (verb) {
      case "SHOW" -> new Direct(Direct.Kind.READ, verb);
      case "EXPLAIN", "DESCRIBE", "DESC" ->
          tokens.containsMatch(index -> tokens.isKeyword(index, "ANALYZE", "ANALYSE"))
                  && mayExecuteWrite(tokens)
              ? createUnsupported("EXPLAIN ANALYZE of a write")
              : new Direct(Direct.Kind.READ, verb);
      case "SET", "RESET", "USE", "PRAGMA" -> classifySetting(tokens, verb);
      case "ANALYZE" ->
          mayExecuteWrite(tokens)
              ? createUnsupported("ANALYZE of a write")
              : new Direct(Direct.Kind.ADMINISTRATION, verb);
      case "CREATE", "ALTER", "DROP", "RENAME", "COMMENT", "GRANT", "REVOKE" ->
          new Direct(Direct.Kind.ADMINISTRATION, verb);
      case "VACUUM", "REINDEX", "OPTIMIZE", "REFRESH", "LISTEN", "UNLISTEN", "NOTIFY" ->
          new Direct(Direct.Kind.ADMINISTRATION, verb);
      case "BEGIN", "START", "COMMIT", "END", "ROLLBACK", "ABORT", "SAVEPOINT", "RELEASE" ->
          createUnsupported(verb + " as SQL text; use the Connection API");
      case "TRUNCATE" -> new Unsupported(verb, parseTruncatedTables(tokens));

      default -> createUnsupported(verb);
    };
  }

  private static ParsedStatement classifySetting(Tokens tokens, String verb) throws SQLException {
    if (changesTransactionControl(tokens)) {
      return createUnsupported(
          verb + " in a form that can commit or run a write; use the Connection API");
    }
    for (Identifier name : ExpressionParser.findIdentifiers(tokens)) {
      if (FIXED_SETTINGS.contains(name.text().toLowerCase(Locale.ROOT))) {
        return createUnsupported(
            verb + " of " + name.text() + ", on which the capture of writes depends");
      }
    }
    return new Direct(Direct.Kind.SESSION, verb);
  }

  private static boolean mayExecuteWrite(Tokens tokens) {
    return tokens.findKeyword(0, WRITE_VERBS) < tokens.size()
        || tokens.findKeyword(0, "EXECUTE", "CREATE", "INTO") < tokens.size();
  }

  private static boolean changesTransactionControl(Tokens tokens) {
    return tokens.isKeyword(
            1, "STATEMENT", "PASSWORD", "DEFAULT", "MASTER", "SLAVE", "REPLICA", "BINARY", "QUERY")
        || tokens.containsMatch(
            index ->
                tokens.isIdentifier(index)
                    && tokens.getToken(index).text().equalsIgnoreCase("autocommit"));
  }

  private static List<TableReference> parseTruncatedTables(Tokens tokens) throws SQLException {
    List<TableReference> tables = new ArrayList<>();
    if (tokens.findKeyword(0, "CASCADE") == tokens.size()) {
      for (Tokens item : tokens.sliceFrom(tokens.isKeyword(1, "TABLE") ? 2 : 1).splitList()) {
        tables.add(TableParser.parseTable(item));
      }
    }
    return tables;
  }
}
