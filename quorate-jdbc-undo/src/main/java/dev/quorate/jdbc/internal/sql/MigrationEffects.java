package dev.quorate.jdbc.internal.sql;

import dev.quorate.jdbc.internal.dialect.SqlSyntax;
import dev.quorate.jdbc.internal.sql.FunctionCalls.RelationName;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;

/**
 * How a statement that takes no global locks can invalidate a pending undo.
 *
 * @param relations the tables or indexes concerned, and possibly other names
 * @param calls the functions that a query, a write or DDL may call
 * @param additions the additive DDL on existing tables, which the other components omit
 * @param hazard the changes of those relations that concern the statement
 */
public record MigrationEffects(
    Kind kind,
    List<RelationName> relations,
    List<FunctionCalls.Call> calls,
    List<Addition> additions,
    UndoHazard hazard) {
  public static final MigrationEffects NONE = new MigrationEffects(Kind.NONE, List.of());

  /** The effects of a statement that may concern any table. */
  public static final MigrationEffects UNKNOWN = new MigrationEffects(Kind.UNKNOWN, List.of());

  /** The forms of such a statement. The handling of each also suits the earlier ones. */
  public enum Kind {
    /** A setting or additive DDL. */
    NONE,
    /** It reads rows. */
    QUERY,
    /** It changes definitions. */
    DEFINITION,
    /** It changes definitions, and cannot run in a transaction. */
    CONCURRENT,
    /** It writes rows. */
    DATA,
    /** It may concern any table. */
    UNKNOWN
  }

  /** A new column or plain index of {@code table}. */
  public record Addition(RelationName table, boolean addsColumn) {}

  private MigrationEffects(Kind kind, List<RelationName> relations) {
    this(kind, relations, List.of());
  }

  private MigrationEffects(
      Kind kind, List<RelationName> relations, List<FunctionCalls.Call> calls) {
    this(kind, relations, calls, List.of(), UndoHazard.ANY_CHANGE);
  }

  /** Returns these effects together with a change of the definition of {@code table}. */
  public MigrationEffects addDefinitionChange(RelationName table) {
    List<RelationName> names = new ArrayList<>(relations);
    names.add(table);
    return new MigrationEffects(
        Collections.max(List.of(kind, Kind.DEFINITION)),
        names,
        calls,
        additions,
        UndoHazard.ANY_CHANGE);
  }

  /** Returns the joint effects of {@code statements}, which run in one call. */
  public static MigrationEffects findEffects(List<String> statements, SqlSyntax syntax) {
    Kind kind = Kind.NONE;
    List<FunctionCalls.Call> calls = new ArrayList<>();
    List<RelationName> names = new ArrayList<>();
    List<Addition> additions = new ArrayList<>();
    Set<UndoHazard> hazards = EnumSet.noneOf(UndoHazard.class);
    for (String sql : statements) {
      MigrationEffects effects = findEffects(sql, syntax);
      hazards.add(effects.hazard);
      kind = Collections.max(List.of(kind, effects.kind));
      names.addAll(effects.relations);
      calls.addAll(effects.calls);
      additions.addAll(effects.additions);
    }
    return new MigrationEffects(
        kind,
        names,
        calls,
        additions,
        hazards.size() == 1 ? hazards.iterator().next() : UndoHazard.ANY_CHANGE);
  }

  /** Returns the first word of {@code sql} in upper case, or an empty text. */
  public static String findVerb(String sql, SqlSyntax syntax) {
    try {
      Tokens tokens = Lexer.tokenize(sql, syntax);
      return (tokens.isIdentifier(0) && !Scripts.isAnonymousBlock(tokens))
          ? tokens.getToken(0).text().toUpperCase(Locale.ROOT)
          : "";
    } catch (SQLException unsupported) {
      return "";
    }
  }

  public static MigrationEffects findEffects(String sql, SqlSyntax syntax) {
    try {
      Tokens tokens = Lexer.tokenize(sql, syntax);
      if (tokens.isKeyword(0, "DO", "CALL", "EXECUTE", "LOAD", "REFRESH")
          || tokens.isSymbol(0, "{")
          || Scripts.isAnonymousBlock(tokens)) {
        return UNKNOWN;
      } else if (tokens.isKeyword(0, "CREATE", "ALTER", "DROP", "RENAME")) {
        return findDefinitionEffects(tokens, sql, syntax).narrowHazard(tokens);
      } else if (tokens.isKeyword(0, "SET") && tokens.isKeyword(1, "STATEMENT")) {
        return findEffects(
            tokens.sliceFrom(tokens.findKeyword(2, "FOR") + 1).toFragment().text(), syntax);
      }
      RelationScanner scanner = new RelationScanner(tokens, Set.of());
      List<RelationName> names = new ArrayList<>(scanner.getWrittenNames());
      Kind kind = Kind.DATA;
      if (tokens.isKeyword(0, "COPY")) {
        addName(names, tokens, 1);
      } else if (names.isEmpty()
          && (tokens.isKeyword(0, "SELECT", "WITH", "TABLE", "VALUES", "SET", "DECLARE")
              || tokens.isSymbol(0, "("))) {
        kind = Kind.QUERY;
      } else if (names.isEmpty() || tokens.isKeyword(0, "GRANT", "REVOKE")) {
        return NONE;
      }
      names.addAll(scanner.getReadNames());
      return new MigrationEffects(kind, names, FunctionCalls.findCalls(sql, syntax).calls())
          .narrowHazard(tokens);
    } catch (SQLException unsupported) {
      return UNKNOWN;
    }
  }

  private MigrationEffects narrowHazard(Tokens tokens) throws SQLException {
    return new MigrationEffects(kind, relations, calls, additions, UndoHazard.findHazard(tokens));
  }

  private static MigrationEffects findDefinitionEffects(Tokens tokens, String sql, SqlSyntax syntax)
      throws SQLException {
    boolean copiesRows = QueryStructure.createsTableFromQuery(sql, syntax);
    int typeIndex =
        tokens.findKeyword(
            1,
            "TABLE",
            "TABLES",
            "INDEX",
            "TRIGGER",
            "TYPE",
            "DOMAIN",
            "SCHEMA",
            "DATABASE",
            "FUNCTION",
            "PROCEDURE",
            "VIEW",
            "EVENT",
            "PUBLICATION",
            "PRIVILEGES");
    boolean isCreation = tokens.isKeyword(0, "CREATE");
    List<RelationName> names = new ArrayList<>();
    if (tokens.isKeyword(typeIndex, "INDEX", "TRIGGER")) {
      if (isCreation
          && tokens.isKeyword(typeIndex, "INDEX")
          && !tokens.isKeyword(typeIndex - 1, "UNIQUE")) {
        return createAddition(
            tokens, tokens.findKeyword(typeIndex, "ON") + 1, /* addsColumn= */ false);
      }
      addName(names, tokens, tokens.findKeyword(typeIndex, "ON") + 1);
      // On PostgreSQL an index is a relation.
      if (tokens.isKeyword(0, "DROP")
          && tokens.isKeyword(1, "INDEX")
          && syntax.hasFeature(SqlSyntax.Feature.DOLLAR_QUOTES)
          && !tokens.containsMatch(index -> tokens.isKeyword(index, "CASCADE"))) {
        for (Tokens name :
            tokens.sliceFrom(tokens.isKeyword(2, "CONCURRENTLY") ? 3 : 2).splitList()) {
          addName(names, name, 0);
        }
      }
      Kind kind =
          tokens.isKeyword(typeIndex + 1, "CONCURRENTLY") ? Kind.CONCURRENT : Kind.DEFINITION;
      return names.isEmpty() ? UNKNOWN : new MigrationEffects(kind, names);
    } else if (copiesRows && tokens.isKeyword(typeIndex, "VIEW")) {
      FunctionCalls query = FunctionCalls.findCalls(sql, syntax);
      return new MigrationEffects(Kind.DATA, query.relations(), query.calls());
    } else if (!tokens.isKeyword(typeIndex, "TABLE", "TABLES")) {
      return !isCreation && tokens.isKeyword(typeIndex, "TYPE", "DOMAIN", "SCHEMA", "DATABASE")
          ? UNKNOWN
          : NONE;
    }
    int nameIndex = skipModifiers(tokens, typeIndex + 1);
    if (tokens.isKeyword(0, "ALTER")) {
      List<Tokens> actions = tokens.sliceFrom(TableParser.skipName(tokens, nameIndex)).splitList();
      if (actions.stream().allMatch(MigrationEffects::isAdditive)) {
        return createAddition(
            tokens, nameIndex, actions.stream().anyMatch(MigrationEffects::addsColumn));
      }
    }
    if (!isCreation || tokens.isKeyword(2, "REPLACE")) {
      addName(names, tokens, nameIndex);
    }
    boolean hasNameList = tokens.isKeyword(0, "DROP", "RENAME");
    for (int index = nameIndex + 1; index < tokens.size(); index++) {
      if (tokens.isKeyword(index, "REFERENCES", "TABLE", "INHERIT")
          || (tokens.isKeyword(index - 1, "ATTACH") && tokens.isKeyword(index, "PARTITION"))
          || (hasNameList && tokens.isSymbol(index, ","))) {
        addName(names, tokens, index + 1);
      }
    }
    if (copiesRows) {
      names.addAll(new RelationScanner(tokens, Set.of()).getReadNames());
    }
    int sourceIndex = tokens.findKeyword(nameIndex, "AS") + 1;
    if (isCreation && tokens.isKeyword(sourceIndex, "EXECUTE")) {
      return UNKNOWN;
    }
    copiesRows |= isCreation && tokens.isKeyword(sourceIndex, "VALUES");
    boolean fillsColumn =
        tokens.isKeyword(0, "ALTER")
            && tokens.containsMatch(
                index ->
                    tokens.isKeyword(index, "DEFAULT", "USING")
                        && !tokens.isKeyword(index - 1, "SET"));
    List<FunctionCalls.Call> calls =
        copiesRows || fillsColumn ? FunctionCalls.findCalls(sql, syntax).calls() : List.of();
    Kind kind = names.isEmpty() ? Kind.DATA : Kind.DEFINITION;
    if (tokens.isKeyword(typeIndex - 1, "TEMPORARY")) {
      // Unlike LOCK TABLES, it does not commit, and it changes no real table.
      return copiesRows ? new MigrationEffects(Kind.DATA, names, calls) : NONE;
    } else if (tokens.isKeyword(tokens.size() - 1, "CONCURRENTLY")) {
      kind = Kind.CONCURRENT;
    }
    return names.isEmpty() && calls.isEmpty() ? NONE : new MigrationEffects(kind, names, calls);
  }

  private static MigrationEffects createAddition(Tokens tokens, int nameIndex, boolean addsColumn)
      throws SQLException {
    List<RelationName> names = new ArrayList<>();
    addName(names, tokens, nameIndex);
    return new MigrationEffects(
        Kind.NONE,
        List.of(),
        List.of(),
        names.stream().map(name -> new Addition(name, addsColumn)).toList(),
        UndoHazard.ANY_CHANGE);
  }

  private static boolean addsColumn(Tokens action) {
    return action.isKeyword(0, "ADD")
        && !action.isKeyword(1, "INDEX", "KEY", "FULLTEXT", "SPATIAL");
  }

  /** Returns whether an {@code action} of ALTER TABLE leaves every recorded row restorable. */
  private static boolean isAdditive(Tokens action) {
    if (!action.isKeyword(0, "ADD")) {
      return action.isKeyword(0, "ALGORITHM", "LOCK", "COMMENT", "AUTO_INCREMENT");
    }
    boolean isNotNull =
        action.containsMatch(
            index -> action.isKeyword(index, "NOT") && action.isKeyword(index + 1, "NULL"));
    return (!isNotNull || action.findKeyword(0, "DEFAULT") < action.size())
        && !action.containsMatch(
            index -> action.isKeyword(index, "DEFAULT") && mayReadRows(action.sliceFrom(index + 1)))
        && !action.containsMatch(
            index ->
                action.isKeyword(
                    index,
                    "UNIQUE",
                    "PRIMARY",
                    "REFERENCES",
                    "CHECK",
                    "EXCLUDE",
                    "AS",
                    "SERIAL",
                    "PERIOD",
                    "VERSIONING"));
  }

  /** Returns whether the default that starts {@code definition} may use a column or a function. */
  private static boolean mayReadRows(Tokens definition) {
    return definition.containsMatch(
        index ->
            definition.isIdentifier(index)
                && !definition.isKeyword(
                    index,
                    "NULL",
                    "TRUE",
                    "FALSE",
                    "NOW",
                    "CURRENT_TIMESTAMP",
                    "CURRENT_DATE",
                    "CURRENT_TIME",
                    "LOCALTIMESTAMP")
                && (index == 0
                    || (definition.isSymbol(0, "(")
                        && definition.containsMatch(
                            endIndex -> endIndex > index && definition.isSymbol(endIndex, ")")))
                    || definition.isSymbol(index - 1, "(+-*/%|")
                    || definition.isSymbol(index + 1, "(")));
  }

  private static void addName(List<RelationName> names, Tokens tokens, int startIndex)
      throws SQLException {
    int index = skipModifiers(tokens, startIndex);
    if (tokens.isIdentifier(index)) {
      names.add(RelationScanner.parseName(tokens, index));
    }
  }

  private static int skipModifiers(Tokens tokens, int startIndex) {
    return tokens.findIndex(
        startIndex, index -> !tokens.isKeyword(index, "IF", "NOT", "EXISTS", "ONLY"));
  }
}
