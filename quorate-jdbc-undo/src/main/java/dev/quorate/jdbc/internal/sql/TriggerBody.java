package dev.quorate.jdbc.internal.sql;

import dev.quorate.jdbc.internal.dialect.SqlBody;
import dev.quorate.jdbc.internal.dialect.SqlSyntax;
import java.sql.SQLException;
import java.util.HashSet;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * What a row trigger may do to the row for which it fires.
 *
 * @param assignedColumns the columns of NEW that it may assign, in lower case
 * @param columnsAssignedOnUpdate those that it assigns outside {@code IF TG_OP = 'INSERT'}
 * @param mayRejectRow whether it may raise an error, or skip the write
 */
public record TriggerBody(
    Set<String> assignedColumns, Set<String> columnsAssignedOnUpdate, boolean mayRejectRow) {
  /** The words before a parenthesis whose result depends on neither the time nor the session. */
  private static final Set<String> DETERMINISTIC_CALLS =
      Set.of(
          """
          abs and array_to_string between btrim case cast ceil char char_length coalesce concat
          concat_ws decimal else elseif elsif floor greatest if ifnull in initcap least left length
          lower lpad ltrim md5 mod not nullif numeric or regexp_replace replace right round rpad
          rtrim setweight sha2 substr substring then to_tsvector trim unaccent upper varchar when\
          """
              .split("\\s"));

  private static final Pattern SESSION_INPUT =
      Pattern.compile(
          "@|(current|utc)_\\w+|localtime(stamp)?|(session_|system_)?user|next|previous|now|today|tomorrow|yesterday");

  /** The start of a body, up to a statement at which NEW equals OLD. */
  private static final Pattern UNCHANGED_ROW_PATH =
      Pattern.compile(
          """
          begin if (new|old) ((is not distinct from|=) (?!\\1)(new|old) then|(is distinct from|< >|! =) (?!\\1)(new|old) then \
          (?!.*\\b(if|elsif|elseif|case|else|begin|loop)\\b.*\\b(else|end if ;)$).*(else|return new ; end if ;))\
          """);

  /** The body that Hasura generates, which assigns a copy of NEW. Group 2 is the assignment. */
  private static final Pattern ROW_COPY =
      Pattern.compile(
          "(?i)\\bDECLARE\\s+(\\w+)\\s+record;\\s*BEGIN\\s+\\1\\s*:?=\\s*NEW;\\s*\\1(\\.(?:(?!\\1)[^;])+;)\\s*RETURN\\s+\\1;");

  static Tokens tokenizeBody(String body, SqlSyntax syntax) throws SQLException {
    return Lexer.tokenize(ROW_COPY.matcher(body).replaceFirst("BEGIN NEW$2 RETURN NEW;"), syntax);
  }

  /** Returns null if it may assign any column. */
  public static @Nullable TriggerBody parseBody(SqlBody body, SqlSyntax syntax) {
    try {
      Tokens tokens = tokenizeBody(Objects.requireNonNullElse(body.text(), ""), syntax);
      return tokens.size() == 0 || tokens.containsMatch(index -> mayReplaceRow(tokens, index))
          ? null
          : new TriggerBody(
              findAssignedColumns(tokens, /* skipsInsertBranches= */ false),
              findAssignedColumns(tokens, /* skipsInsertBranches= */ true),
              tokens.containsMatch(index -> rejectsRow(tokens, index)));
    } catch (SQLException malformed) {
      return null;
    }
  }

  /**
   * Returns whether {@code body} computes its row from OLD and NEW alone. It may assign anything to
   * {@code timeColumns}, which are in lower case, but must not read them.
   */
  public static boolean isDeterministic(
      SqlBody body, SqlSyntax syntax, Set<String> timeColumns, boolean skipsInsertBranches)
      throws SQLException {
    Tokens tokens = tokenizeBody(Objects.requireNonNullElse(body.text(), ""), syntax);
    for (int index = 0; index < tokens.size(); index++) {
      String text = tokens.getToken(index).text().toLowerCase(Locale.ROOT);
      if (skipsInsertBranches && startsInsertBranch(tokens, index)) {
        index = findInsertBranchEnd(tokens, index);
      } else if (tokens.isSymbol(index - 1, ".") && timeColumns.contains(text)) {
        if (!isTarget(tokens, index - 2, index + 1) || !tokens.isSymbol(index + 1, ":=")) {
          return false;
        }
        index = tokens.findSymbol(index, ",;");
      } else if ((tokens.isIdentifier(index) && tokens.isSymbol(index + 1, "("))
          ? !DETERMINISTIC_CALLS.contains(text)
          : !tokens.isSymbol(index - 1, ".") && SESSION_INPUT.matcher(text).matches()) {
        return false;
      }
    }
    return true;
  }

  /** Returns whether {@code body} may read one of the lower-case {@code columns} of OLD. */
  public static boolean readsOldValue(SqlBody body, SqlSyntax syntax, Set<String> columns)
      throws SQLException {
    Tokens tokens = tokenizeBody(Objects.requireNonNullElse(body.text(), ""), syntax);
    return !columns.isEmpty()
        && tokens.containsMatch(
            index ->
                tokens.isIdentifier(index)
                    && tokens.getToken(index).text().equalsIgnoreCase("old")
                    && !(tokens.isSymbol(index + 1, ".")
                        && tokens.isIdentifier(index + 2)
                        && !columns.contains(
                            tokens.getToken(index + 2).text().toLowerCase(Locale.ROOT))));
  }

  public boolean assignsColumn(String name) {
    return assignedColumns.contains(name.toLowerCase(Locale.ROOT));
  }

  private static Set<String> findAssignedColumns(Tokens tokens, boolean skipsInsertBranches) {
    Set<String> names = new HashSet<>();
    for (int index = 0; index < tokens.size(); index = tokens.skipToken(index)) {
      if (skipsInsertBranches && startsInsertBranch(tokens, index)) {
        index = findInsertBranchEnd(tokens, index);
      } else if (isAssignment(tokens, index)) {
        names.add(tokens.getToken(index + 2).text().toLowerCase(Locale.ROOT));
      }
    }
    return names;
  }

  /** Returns whether an assignment to a column of NEW may start at {@code index}. */
  static boolean isAssignment(Tokens tokens, int index) {
    return isNewRow(tokens, index)
        && tokens.isSymbol(index + 1, ".")
        && isTarget(tokens, index, index + 3);
  }

  /** A nested block ends it early, which only attributes more statements to an update. */
  private static int findInsertBranchEnd(Tokens tokens, int startIndex) {
    return tokens.findKeyword(startIndex + 1, "ELSE", "ELSIF", "ELSEIF", "END") - 1;
  }

  /** Matches PL/pgSQL's {@code IF TG_OP = 'INSERT' THEN}, with optional parentheses. */
  private static boolean startsInsertBranch(Tokens tokens, int index) {
    boolean hasParentheses = tokens.isSymbol(index + 1, "(") && tokens.isSymbol(index + 5, ")");
    int conditionIndex = index + (hasParentheses ? 2 : 1);
    return tokens.isKeyword(index, "IF", "ELSIF", "ELSEIF")
        && tokens.isKeyword(conditionIndex, "TG_OP")
        && tokens.isSymbol(conditionIndex + 1, "=")
        && tokens.hasType(conditionIndex + 2, Token.Type.STRING)
        && tokens.getToken(conditionIndex + 2).text().equals("INSERT")
        && tokens.isKeyword(conditionIndex + (hasParentheses ? 4 : 3), "THEN");
  }

  /** Returns whether the name from {@code start} to {@code end} may be assigned. */
  private static boolean isTarget(Tokens tokens, int start, int end) {
    boolean startsStatement =
        tokens.isSymbol(start - 1, ";")
            || tokens.isKeyword(start - 1, "BEGIN", "THEN", "ELSE", "LOOP");
    return tokens.isSymbol(start - 1, ",")
        || tokens.isKeyword(start - 1, "SET", "INTO", "STRICT", "FOR", "FOREACH", "DIAGNOSTICS")
        || (startsStatement && tokens.isSymbol(end, ":=[."));
  }

  private static boolean mayReplaceRow(Tokens tokens, int index) {
    if (tokens.isKeyword(index, "RETURN")) {
      return !(tokens.isKeyword(index + 1, "NEW", "NULL") || returnsEqualRow(tokens, index))
          || !tokens.isSymbol(index + 2, ";");
    }
    return isNewRow(tokens, index)
        && !tokens.isSymbol(index + 1, ".")
        && isTarget(tokens, index, index + 1);
  }

  /** Matches a {@code RETURN OLD} that only an update without a change reaches. */
  private static boolean returnsEqualRow(Tokens tokens, int returnIndex) {
    return tokens.isKeyword(returnIndex + 1, "OLD")
        && UNCHANGED_ROW_PATH
            .matcher(ClockAssignments.normalizeCondition(tokens.slice(0, returnIndex)))
            .matches();
  }

  private static boolean rejectsRow(Tokens tokens, int index) {
    return tokens.isKeyword(index, "RAISE", "SIGNAL", "ASSERT")
        || (tokens.isKeyword(index, "RETURN") && tokens.isKeyword(index + 1, "NULL"));
  }

  private static boolean isNewRow(Tokens tokens, int index) {
    return tokens.isIdentifier(index) && tokens.getToken(index).text().equalsIgnoreCase("new");
  }
}
