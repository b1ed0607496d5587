package dev.quorate.jdbc.internal.sql;

import dev.quorate.jdbc.internal.dialect.SqlBody;
import dev.quorate.jdbc.internal.dialect.SqlSyntax;
import dev.quorate.jdbc.internal.product.Identifier;
import dev.quorate.jdbc.internal.sql.FunctionCalls.Call;
import dev.quorate.jdbc.internal.sql.FunctionCalls.RelationName;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a statement or the body of a routine may do. Every list errs towards too many names.
 *
 * @param procedureNames the routines after CALL
 * @param isDynamic whether it may run SQL that is not in its text
 * @param hasOtherEffects whether it may run DDL, end the transaction or take a named lock
 */
public record SqlEffects(
    List<RelationName> readRelations,
    List<RelationName> writtenRelations,
    List<Call> calls,
    List<Identifier> procedureNames,
    boolean isDynamic,
    boolean hasOtherEffects) {
  private static final String[] KNOWN_VERBS =
      "SELECT WITH VALUES TABLE INSERT REPLACE UPDATE DELETE MERGE TRUNCATE CALL SET SHOW"
          .split(" ", -1);
  private static final String[] EFFECT_WORDS =
      "CREATE ALTER DROP RENAME GRANT REVOKE LOAD COMMIT ROLLBACK SAVEPOINT XA FLUSH ANALYZE OPTIMIZE GET_LOCK"
          .split(" ", -1);
  private static final String[] DYNAMIC_FUNCTIONS =
      "query_to_xml table_to_xml schema_to_xml database_to_xml ts_stat crosstab crosstab2 crosstab3 crosstab4 connectby dblink dblink_exec dblink_open dblink_fetch dblink_get_result query_to_xml_and_xmlschema table_to_xml_and_xmlschema"
          .split(" ", -1);

  /** Returns the names of PostgreSQL's functions that run SQL from an argument. */
  public static List<String> listDynamicFunctions() {
    return List.of(DYNAMIC_FUNCTIONS);
  }

  /** Returns null unless the text of {@code body} tells all of its effects. */
  public static @Nullable SqlEffects findStaticEffects(SqlBody body, SqlSyntax syntax) {
    try {
      SqlEffects effects = body.text() == null ? null : findEffects(body.text(), syntax);
      return effects == null || effects.isDynamic ? null : effects;
    } catch (SQLException malformed) {
      return null;
    }
  }

  /** Returns whether every statement of {@code sql} is one whose effects this class finds. */
  public static boolean hasOnlyKnownVerbs(String sql, SqlSyntax syntax) throws SQLException {
    Tokens tokens = Lexer.tokenize(sql, syntax);
    return !tokens.containsMatch(
        index ->
            tokens.isKeyword(index, "CASCADE")
                || ((index == 0 || tokens.isSymbol(index - 1, ";"))
                    && !tokens.isSymbol(index, "({;")
                    && !tokens.isKeyword(index, KNOWN_VERBS)));
  }

  /** Returns whether a statement of {@code sql} runs a procedure, a block, EXECUTE or COPY. */
  public static boolean runsProcedure(String sql, SqlSyntax syntax) throws SQLException {
    Tokens tokens = Lexer.tokenize(sql, syntax);
    return tokens.containsMatch(
        index ->
            (index == 0 || tokens.isSymbol(index - 1, ";{"))
                && (tokens.isKeyword(index, "CALL", "DO", "EXECUTE", "COPY")
                    || (tokens.isKeyword(index, "BEGIN") && tokens.isKeyword(index + 1, "NOT"))));
  }

  public static SqlEffects findEffects(String sql, SqlSyntax syntax) throws SQLException {
    Tokens tokens = Lexer.tokenize(sql, syntax);
    RelationScanner scanner = new RelationScanner(tokens, Set.of());
    List<Identifier> procedureNames = new ArrayList<>();
    for (int index = 0; index < tokens.size(); index++) {
      if (tokens.isKeyword(index, "CALL") && tokens.isIdentifier(index + 1)) {
        int nameEnd = TableParser.skipName(tokens, index + 1);
        if (nameEnd == tokens.size() || tokens.isSymbol(nameEnd, "(;}")) {
          procedureNames.add(tokens.getIdentifier(nameEnd - 1));
        }
      }
    }
    return new SqlEffects(
        Stream.concat(scanner.getReadNames().stream(), listInOperands(sql, syntax).stream())
            .toList(),
        scanner.getWrittenNames(),
        FunctionCalls.findCalls(sql, syntax).calls(),
        procedureNames,
        tokens.containsMatch(index -> runsDynamicSql(tokens, index)),
        tokens.containsMatch(index -> hasOtherEffect(tokens, index)));
  }

  /** Returns the relations of SQLite's {@code value IN name}, which has no FROM clause. */
  public static List<RelationName> listInOperands(String sql, SqlSyntax syntax)
      throws SQLException {
    List<RelationName> names = new ArrayList<>(0);
    if (syntax.hasFeature(SqlSyntax.Feature.TABLE_AFTER_IN)) {
      Tokens tokens = Lexer.tokenize(sql, syntax);
      for (int index = 1; index < tokens.size(); index++) {
        if (tokens.isKeyword(index - 1, "IN") && tokens.isIdentifier(index)) {
          names.add(RelationScanner.parseName(tokens, index));
        }
      }
    }
    return names;
  }

  /** Returns the PL/pgSQL or SQL {@code body} without its comments and the messages of RAISE. */
  public static String removeProse(String body, SqlSyntax syntax) {
    try {
      Tokens tokens = Lexer.tokenize(body, syntax);
      return IntStream.range(0, tokens.size())
          .filter(
              index ->
                  !(tokens.hasType(index, Token.Type.STRING)
                      && (tokens.isKeyword(index - 1, "RAISE")
                          || tokens.isKeyword(index - 2, "RAISE"))))
          .mapToObj(tokens::getToken)
          .map(token -> body.substring(token.startOffset(), token.endOffset()))
          .collect(Collectors.joining(" "));
    } catch (SQLException malformed) {
      return body;
    }
  }

  /** Returns whether it may do more than read, apart from what it calls. */
  public boolean mayWrite() {
    return !writtenRelations.isEmpty() || isDynamic || hasOtherEffects;
  }

  private static boolean runsDynamicSql(Tokens tokens, int index) {
    return tokens.isKeyword(index, "EXECUTE")
        ? !tokens.isSymbol(index + 1, ",=)") && !tokens.isKeyword(index + 1, "FROM")
        : tokens.isKeyword(index, DYNAMIC_FUNCTIONS) && tokens.isSymbol(index + 1, "(");
  }

  private static boolean hasOtherEffect(Tokens tokens, int index) {
    // These words are not reserved, so they count only at the start of a statement.
    boolean usesChannel =
        tokens.isKeyword(index, "NOTIFY", "LISTEN", "UNLISTEN")
            && (index == 0
                || tokens.isSymbol(index - 1, ";")
                || tokens.isKeyword(index - 1, "BEGIN", "THEN", "ELSE", "LOOP"))
            && (tokens.isIdentifier(index + 1) || tokens.isSymbol(index + 1, "*"))
            && !tokens.isKeyword(index + 1, "WHEN", "ELSE", "END");
    return tokens.isKeyword(index, EFFECT_WORDS)
        || usesChannel
        || (tokens.isKeyword(index, "START", "LOCK", "REPAIR", "CHECK")
            && tokens.isKeyword(index + 1, "TRANSACTION", "TABLE", "TABLES"))
        || (tokens.isIdentifier(index)
            && StatementParser.isProtectedSetting(tokens.getToken(index).text()));
  }
}
