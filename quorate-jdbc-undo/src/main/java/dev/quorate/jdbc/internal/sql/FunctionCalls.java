package dev.quorate.jdbc.internal.sql;

import dev.quorate.jdbc.internal.dialect.SqlSyntax;
import dev.quorate.jdbc.internal.product.Identifier;
import java.sql.SQLException;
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

  /**
   * Returns whether its only effect is to acquire a lock of the session, which outlives a rollback.
   */
  public boolean onlyAcquiresSessionLock() {
    return isSingleCall(
        SessionEffects.Kind.CHANGES_STATE, SessionEffects.Kind.CHANGES_SESSION_LOCK);
  }

  /** Returns whether its only effect is to release locks of the session. */
  public boolean onlyReleasesSessionLock() {
    return isSingleCall(SessionEffects.Kind.CHANGES_SESSION_LOCK);
  }

  private boolean isSingleCall(SessionEffects.Kind... effectKinds) {
    return calls.size() == 1
        && calls.get(0).isPlain
        && relations.isEmpty()
        && sessionEffects.equals(SessionEffects.createEffects(effectKinds));
  }

  public static FunctionCalls findCalls(String sql, SqlSyntax syntax) throws SQLException {
    Tokens tokens = Lexer.tokenize(sql, syntax);
    Set<Call> calls = new LinkedHashSet<>();
    for (int index = 0; index < tokens.size(); index++) {
      int nameStart = tokens.isSymbol(index - 1, ".") ? index - 2 : index;
      if (tokens.isIdentifier(index)
          && (tokens.isSymbol(index + 1, "(")
              || (tokens.isKeyword(nameStart - 1, "CALL")
                  && (index + 1 == tokens.size() || tokens.isSymbol(index + 1, ";}"))))
          && !tokens.isKeyword(nameStart - 1, "INTO")
          && !isSyntaxWord(tokens, index)) {
        calls.add(createCall(tokens, index));
      }
    }

    return new FunctionCalls(
        List.copyOf(calls),
        new RelationScanner(tokens, Set.of()).getReadNames(),
        tokens.containsMatch(index -> tokens.isKeyword(index, "DEFAULT")),
        SessionEffects.findEffects(tokens, syntax, false));
  }

  public SessionUse sessionUse() {
    if (sessionEffects.hasKind(SessionEffects.Kind.CHANGES_STATE)) {
      return SessionUse.CHANGES_STATE;
    }
    return sessionEffects.hasKind(SessionEffects.Kind.READS_GENERATED_KEY)
        ? SessionUse.READS_GENERATED_KEY
        : SessionUse.NONE;
  }

  /** Returns these calls with the {@code effects} of the stored code that they reach. */
  public FunctionCalls addEffects(SessionEffects effects) {
    return new FunctionCalls(calls, relations, mentionsDefault, sessionEffects.addEffects(effects));
  }

  /** Returns whether the statement changes what {@code currval} returns. */
  public boolean advancesSequence() {
    return hasCall("nextval"::equals);
  }

  private boolean hasCall(Predicate<String> test) {
    return !calls.isEmpty()
        && calls.stream().anyMatch(call -> test.test(call.name.text().toLowerCase(Locale.ROOT)));
  }

  /** Returns whether the word before a parenthesis belongs to the grammar. */
  static boolean isSyntaxWord(Tokens tokens, int index) {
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
