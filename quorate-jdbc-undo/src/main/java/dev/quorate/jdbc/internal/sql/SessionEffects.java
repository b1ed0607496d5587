package dev.quorate.jdbc.internal.sql;

import dev.quorate.jdbc.internal.dialect.SqlSyntax;
import java.sql.SQLException;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * How a statement uses the state of its session, which a rollback does not revert.
 *
 * @param assignedVariables the user variables that it may assign, in lower case
 * @param readSequences MariaDB's sequences whose previous value it reads, in lower case
 * @param advancedSequences likewise, those whose next value it takes
 */
public record SessionEffects(
    Set<Kind> kinds,
    Set<String> assignedVariables,
    Set<String> readSequences,
    Set<String> advancedSequences) {
  /** What the statement may do. */
  public enum Kind {
    /** It leaves a variable, a setting or a lock in the session. */
    CHANGES_STATE,
    /** It takes or releases a lock that counts its holds. */
    CHANGES_SESSION_LOCK,
    /** It is a SET of a system variable, a USE or a PRAGMA with a value. */
    CHANGES_SETTING,
    /** It changes a setting relative to another, or a variable whose name is no single word. */
    CHANGES_STATE_IRREVERSIBLY,
    /** It may change the session's isolation level in another way than by its own SET. */
    CHANGES_ISOLATION,
    GENERATES_KEY,
    READS_GENERATED_KEY,
    /** It calls PostgreSQL's {@code lastval()}, which names no sequence. */
    READS_LAST_SEQUENCE,
    TAKES_ADVISORY_LOCK,
    LOCKS_ROWS,
    /** It calls a routine whose text does not tell its effects. */
    CALLS_UNKNOWN_CODE
  }

  public static final SessionEffects NONE = createEffects();

  private static final Pattern SESSION_LOCK_FUNCTION =
      Pattern.compile("get_lock|release_(?:lock|all_locks)|pg_(?:try_)?advisory_(?:un)?lock.*");
  private static final Pattern STATE_FUNCTION =
      Pattern.compile("set_config|get_lock|pg_(?:try_)?advisory_lock(?:_shared)?");
  private static final Pattern ISOLATION = Pattern.compile("(?i)isolation");

  public static SessionEffects createEffects(Kind... kinds) {
    return new SessionEffects(Set.of(kinds), Set.of(), Set.of(), Set.of());
  }

  /** Returns whether it neither reads nor changes the session, apart from generating a key. */
  public boolean isIndependentOfSession() {
    int independentKindCount =
        (hasKind(Kind.GENERATES_KEY) ? 1 : 0) + (hasKind(Kind.LOCKS_ROWS) ? 1 : 0);
    return readSequences.isEmpty() && kinds.size() == independentKindCount;
  }

  /** Returns the effects of the stored code {@code body} on its caller's session. */
  public static SessionEffects findBodyEffects(String body, SqlSyntax syntax) throws SQLException {
    return findEffects(Lexer.tokenize(body, syntax), syntax, true);
  }

  static SessionEffects findEffects(Tokens tokens, SqlSyntax syntax, boolean isBody) {
    SessionEffects effects =
        new SessionEffects(
            EnumSet.noneOf(Kind.class), new HashSet<>(), new HashSet<>(), new HashSet<>());
    boolean hasUserVariables = syntax.hasFeature(SqlSyntax.Feature.MYSQL_COMMENTS);
    boolean isInSet = false;
    boolean isInCall = false;
    boolean isInTargetList = false;
    int groupEnd = 0;
    for (int index = 0; index < tokens.size(); index++) {
      boolean isEnd = tokens.isSymbol(index, ";");
      boolean startsSet = tokens.isKeyword(index, "SET") && !isAssignmentClause(tokens, index);
      isInSet = startsSet || (isInSet && !isEnd);
      isInCall = tokens.isKeyword(index, "CALL", "DIAGNOSTICS") || (isInCall && !isEnd);
      isInTargetList =
          tokens.isKeyword(index, "INTO")
              ? tokens.isSymbol(index + 1, "@") || tokens.isSymbol(index + 2, ",")
              : isInTargetList && !isEnd && !tokens.isKeyword(index, "FROM");
      boolean precedesSetTarget =
          startsSet || (isInSet && index >= groupEnd && tokens.isSymbol(index, ","));
      groupEnd = Math.max(groupEnd, tokens.skipToken(index));
      if (precedesSetTarget && isUserVariable(tokens, index + 1)) {
        effects.addVariable(tokens, index + 2);
      } else if (precedesSetTarget) {
        // In MySQL's stored code, another target may be a local variable or a column of NEW.
        if (!isBody || !hasUserVariables || isSystemVariable(tokens, index + 1)) {
          effects.kinds.addAll(Set.of(Kind.CHANGES_SETTING, Kind.CHANGES_STATE));
        }
      } else if (hasUserVariables
          && isUserVariable(tokens, index)
          && (isInCall || isInTargetList || isFollowedByAssignment(tokens, index + 1))) {
        effects.addVariable(tokens, index + 1);
      } else if (tokens.isIdentifier(index)) {
        effects.addWord(tokens, index, isBody);
      }
      if ((precedesSetTarget && isBody && isIsolationTarget(tokens, index + 1))
          || mayChangeIsolationWithoutSet(tokens, index)) {
        effects.kinds.addAll(Set.of(Kind.CHANGES_ISOLATION, Kind.CHANGES_STATE));
      }
      if (isInSet
          && effects.hasKind(Kind.CHANGES_SETTING)
          && tokens.isSymbol(index, "@")
          && tokens.isSymbol(index + 1, "@")
          && !tokens.isSymbol(TableParser.skipName(tokens, index + 2), "=:")) {
        effects.kinds.add(Kind.CHANGES_STATE_IRREVERSIBLY);
      }
    }
    if (tokens.isKeyword(0, "USE")
        || (tokens.isKeyword(0, "PRAGMA") && tokens.findSymbol(0, "=(") < tokens.size())) {
      effects.kinds.add(Kind.CHANGES_SETTING);
    }
    return NONE.addEffects(effects);
  }

  /** Returns false for the statement's own SET, whose text shows whether it sets the level. */
  public boolean mayChangeIsolation() {
    return hasKind(Kind.CHANGES_ISOLATION) || hasKind(Kind.CALLS_UNKNOWN_CODE);
  }

  public boolean hasKind(Kind kind) {
    return kinds.contains(kind);
  }

  public SessionEffects addEffects(SessionEffects other) {
    Set<Kind> allKinds = EnumSet.noneOf(Kind.class); // Each execution tests many of them.
    allKinds.addAll(kinds);
    allKinds.addAll(other.kinds);
    return new SessionEffects(
        allKinds,
        createUnion(assignedVariables, other.assignedVariables),
        createUnion(readSequences, other.readSequences),
        createUnion(advancedSequences, other.advancedSequences));
  }

  private static <T> Set<T> createUnion(Set<T> first, Set<T> second) {
    Set<T> union = new HashSet<>(first);
    union.addAll(second);
    return Set.copyOf(union);
  }

  private void addVariable(Tokens tokens, int nameIndex) {
    kinds.add(Kind.CHANGES_STATE);
    if (tokens.hasType(nameIndex, Token.Type.WORD) && !tokens.isSymbol(nameIndex + 1, ".")) {
      assignedVariables.add(foldWord(tokens, nameIndex));
    } else {
      kinds.add(Kind.CHANGES_STATE_IRREVERSIBLY);
    }
  }

  private void addWord(Tokens tokens, int index, boolean isBody) {
    boolean isCall = tokens.isSymbol(index + 1, "(");
    String function = isCall ? foldWord(tokens, index) : "";
    if (SESSION_LOCK_FUNCTION.matcher(function).matches()) {
      kinds.add(Kind.CHANGES_SESSION_LOCK);
    }
    if (STATE_FUNCTION.matcher(function).matches()
        || (tokens.isKeyword(index, "TEMPORARY", "TEMP") && tokens.isKeyword(index + 1, "TABLE"))) {
      kinds.add(Kind.CHANGES_STATE);
    }
    if (function.contains("advisory_xact_lock")) {
      kinds.add(Kind.TAKES_ADVISORY_LOCK);
    }
    boolean isInsert = !isCall && tokens.isKeyword(index, "INSERT", "REPLACE", "MERGE");
    if (isInsert
        || tokens.isKeyword(index, "UPDATE", "DELETE", "LOCK")
        || (tokens.isKeyword(index, "SHARE") && tokens.isKeyword(index - 1, "FOR", "KEY"))) {
      kinds.add(Kind.LOCKS_ROWS);
    }
    boolean hasValueFor =
        tokens.isKeyword(index + 1, "VALUE") && tokens.isKeyword(index + 2, "FOR");
    boolean advances =
        function.equals("nextval") || (hasValueFor && tokens.isKeyword(index, "NEXT"));
    boolean readsSequence =
        function.equals("lastval") || function.equals("currval") || (hasValueFor && !advances);
    int nameIndex = index + (hasValueFor ? 3 : 2);
    // An argument that is a call, such as PostgreSQL's pg_get_serial_sequence, is no sequence name.
    if ((advances || readsSequence)
        && tokens.isIdentifier(nameIndex)
        && !tokens.isSymbol(TableParser.skipName(tokens, nameIndex), "(")) {
      String name = foldWord(tokens, TableParser.skipName(tokens, nameIndex) - 1);
      (advances || advancedSequences.contains(name) ? advancedSequences : readSequences).add(name);
    }
    if (function.equals("lastval") && tokens.isSymbol(index + 2, ")") && !isBody) {
      kinds.add(Kind.READS_LAST_SEQUENCE);
    }
    boolean isLastKey = function.equals("last_insert_id") || function.equals("last_insert_rowid");
    if (isInsert || advances || (isLastKey && !tokens.isSymbol(index + 2, ")"))) {
      kinds.add(Kind.GENERATES_KEY);
    } else if (isLastKey || isGeneratedKeyVariable(tokens, index) || (readsSequence && !isBody)) {
      // Stored code that has inserted reads its own key, and PostgreSQL detects a lost value.
      if (!isBody || !hasKind(Kind.GENERATES_KEY)) {
        kinds.add(Kind.READS_GENERATED_KEY);
      }
    }
  }

  /** Returns whether the SET at {@code index} belongs to a write, to DDL or to a type. */
  private static boolean isAssignmentClause(Tokens tokens, int index) {
    if (tokens.isKeyword(index - 1, "CHARACTER", "CHAR") || tokens.isSymbol(index + 1, "(")) {
      return true;
    }
    for (int start = index - 1; start >= 0 && !tokens.isSymbol(start, ";"); start--) {
      if (tokens.isKeyword(start, "UPDATE", "INSERT", "REPLACE", "ALTER", "CREATE", "LOAD")
          && !tokens.isSymbol(start + 1, "(")) {
        return true;
      }
    }
    return tokens.isKeyword(0, "SELECT", "WITH", "UPDATE", "DELETE");
  }

  /** Returns whether the target of a SET, which starts at {@code index}, is the session's level. */
  private static boolean isIsolationTarget(Tokens tokens, int index) {
    int nameIndex = index;
    while (tokens.isSymbol(nameIndex, "@") || tokens.isKeyword(nameIndex, "SESSION", "LOCAL")) {
      nameIndex++;
    }
    return tokens.isKeyword(nameIndex, "TRANSACTION", "CHARACTERISTICS")
        || foldLastName(tokens, nameIndex).matches("(?:tx|(?:default_)?transaction)_isolation");
  }

  /** Returns the last part of the qualified name at {@code index}, or "" if none starts there. */
  private static String foldLastName(Tokens tokens, int index) {
    int lastIndex = tokens.isSymbol(index + 1, ".") ? index + 2 : index;
    return tokens.isIdentifier(lastIndex) ? foldWord(tokens, lastIndex) : "";
  }

  /** Matches PostgreSQL's RESET, DISCARD, {@code set_config} and update of {@code pg_settings}. */
  private static boolean mayChangeIsolationWithoutSet(Tokens tokens, int index) {
    if (tokens.isKeyword(index, "RESET", "DISCARD")) {
      return tokens.isKeyword(index + 1, "ALL", "DEFAULT_TRANSACTION_ISOLATION");
    } else if (tokens.isKeyword(index, "UPDATE")) {
      return foldLastName(tokens, index + 1).equals("pg_settings");
    } else if (!tokens.isSymbol(index + 1, "(")
        || !tokens.isIdentifier(index)
        || !foldWord(tokens, index).equals("set_config")) {
      return false;
    }
    boolean hasLiteralName =
        tokens.hasType(index + 2, Token.Type.STRING) && tokens.isSymbol(index + 3, ",");
    return !hasLiteralName || ISOLATION.matcher(tokens.getToken(index + 2).text()).find();
  }

  private static boolean isUserVariable(Tokens tokens, int index) {
    return tokens.isSymbol(index, "@")
        && !tokens.isSymbol(index - 1, "@")
        && !tokens.isSymbol(index + 1, "@");
  }

  private static boolean isSystemVariable(Tokens tokens, int index) {
    return tokens.isSymbol(index, "@")
        || tokens.isKeyword(
            index, "SESSION", "LOCAL", "NAMES", "TIME_ZONE", "FOREIGN_KEY_CHECKS", "UNIQUE_CHECKS");
  }

  private static boolean isFollowedByAssignment(Tokens tokens, int nameIndex) {
    int endIndex =
        tokens.isIdentifier(nameIndex) ? TableParser.skipName(tokens, nameIndex) : nameIndex + 1;
    return tokens.isSymbol(endIndex, ":");
  }

  /** Matches MySQL's {@code @@identity} and {@code @@session.last_insert_id}. */
  private static boolean isGeneratedKeyVariable(Tokens tokens, int index) {
    return tokens.isKeyword(index, "IDENTITY", "LAST_INSERT_ID")
        && tokens.isSymbol(tokens.isSymbol(index - 1, ".") ? index - 3 : index - 1, "@");
  }

  private static String foldWord(Tokens tokens, int index) {
    return tokens.getToken(index).text().toLowerCase(Locale.ROOT);
  }
}
