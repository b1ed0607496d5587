package dev.quorate.jdbc.internal.sql;

import dev.quorate.jdbc.internal.dialect.Identifier;
import dev.quorate.jdbc.internal.dialect.SqlSyntax;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The functions that a statement may call, and what they mean for its session.
 *
 * @param calls every name before a parenthesis, except reserved words and an insert's target
 * @param relations the tables and views that it reads, and possibly other names
 * @param mentionsDefault whether it may assign a column's default
 */
public record FunctionCalls(
    List<Call> calls,
    List<RelationName> relations,
    boolean mentionsDefault,
    SessionUse sessionUse,
    SessionEffects sessionEffects) {
  /** A call {@code isPlain} without quotes, a schema, or a space before its parenthesis. */
  public record Call(
      @Nullable Identifier schema, Identifier name, boolean isPlain, boolean hasArguments) {}

  /** The name of a table or a view, as written. */
  public record RelationName(@Nullable Identifier schema, Identifier name) {
    @Override
    public String toString() {
      return schema == null ? name.text() : schema.text() + "." + name.text();
    }
  }

  /** No supported database calls a stored function by one of these words without quotes. */
  private static final String[] RESERVED_WORDS =
      "ALL AND AS BETWEEN CASE DISTINCT ELSE EXCEPT EXISTS FROM HAVING IN NOT ON OR SELECT THEN UNION USING VALUES WHEN WHERE"
          .split(" ", -1);

  private static final Set<String> GENERATED_KEY_FUNCTIONS =
      Set.of("last_insert_id", "last_insert_rowid", "lastval", "currval");
  private static final Set<String> STATE_FUNCTIONS =
      Set.of(
          "set_config",
          "get_lock",
          "pg_advisory_lock",
          "pg_advisory_lock_shared",
          "pg_try_advisory_lock",
          "pg_try_advisory_lock_shared");

  public static FunctionCalls findCalls(String sql, SqlSyntax syntax) throws SQLException {
    Tokens tokens = Lexer.tokenize(sql, syntax);
    List<String> names = new ArrayList<>();
    Set<Call> calls = new LinkedHashSet<>();
    boolean assignsVariable = false;
    for (int index = 0; index < tokens.size(); index++) {
      assignsVariable |=
          tokens.isSymbol(index, "@")
              && (tokens.isKeyword(index - 1, "INTO") || tokens.isSymbol(index + 2, ":"));
      int nameStart = tokens.isSymbol(index - 1, ".") ? index - 2 : index;
      if (tokens.isIdentifier(index)
          && (tokens.isSymbol(index + 1, "(")
              || (tokens.isKeyword(nameStart - 1, "CALL")
                  && (index + 1 == tokens.size() || tokens.isSymbol(index + 1, ";}"))))
          && !tokens.isKeyword(nameStart - 1, "INTO")
          && !isSyntaxWord(tokens, index)) {
        names.add(tokens.getToken(index).text().toLowerCase(Locale.ROOT));
        calls.add(createCall(tokens, index));
      }
    }
    SessionUse sessionUse = SessionUse.NONE;
    if (assignsVariable || !Collections.disjoint(STATE_FUNCTIONS, names)) {
      sessionUse = SessionUse.CHANGES_STATE;
    } else if (!Collections.disjoint(GENERATED_KEY_FUNCTIONS, names)
        || tokens.containsMatch(index -> isGeneratedKeyVariable(tokens, index))) {
      sessionUse = SessionUse.READS_GENERATED_KEY;
    }
    return new FunctionCalls(
        List.copyOf(calls),
        new RelationScanner(tokens, Set.of()).getReadNames(),
        tokens.containsMatch(index -> tokens.isKeyword(index, "DEFAULT")),
        sessionUse,
        SessionEffects.findEffects(tokens, names));
  }

  /** Returns whether the statement takes an advisory lock that lasts as long as its transaction. */
  public boolean takesTransactionLock() {
    return hasCall(name -> name.contains("advisory_xact_lock"));
  }

  /** Returns whether the statement changes what {@code currval} returns. */
  public boolean advancesSequence() {
    return hasCall("nextval"::equals);
  }

  private boolean hasCall(Predicate<String> test) {
    return !calls.isEmpty()
        && calls.stream().anyMatch(call -> test.test(call.name.text().toLowerCase(Locale.ROOT)));
  }

  /** Matches MySQL's {@code @@identity} and {@code @@session.last_insert_id}. */
  private static boolean isGeneratedKeyVariable(Tokens tokens, int index) {
    return tokens.isKeyword(index, "IDENTITY", "LAST_INSERT_ID")
        && tokens.isSymbol(tokens.isSymbol(index - 1, ".") ? index - 3 : index - 1, "@");
  }

  /** Returns whether the word before a parenthesis belongs to the grammar. */
  private static boolean isSyntaxWord(Tokens tokens, int index) {
    return tokens.isKeyword(index, RESERVED_WORDS)
        || (tokens.isKeyword(index, "CONFLICT")
            && tokens.isSymbol(index + 1, "(")
            && tokens.isKeyword(tokens.skipToken(index + 1), "DO"));
  }

  private static Call createCall(Tokens tokens, int index) throws SQLException {
    Identifier name = tokens.getIdentifier(index);
    boolean isPlain =
        !name.isQuoted()
            && !tokens.isKeyword(index - 1, "CALL")
            && !tokens.isSymbol(index - 1, ".")
            && tokens.getToken(index).endOffset() == tokens.getToken(index + 1).startOffset();
    boolean isQualified = tokens.isSymbol(index - 1, ".") && tokens.isIdentifier(index - 2);
    return new Call(
        isQualified ? tokens.getIdentifier(index - 2) : null,
        name,
        isPlain,
        !tokens.isSymbol(index + 2, ")*"));
  }
}
