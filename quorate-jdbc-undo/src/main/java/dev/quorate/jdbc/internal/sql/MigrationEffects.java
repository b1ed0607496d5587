package dev.quorate.jdbc.internal.sql;

import dev.quorate.jdbc.internal.dialect.SqlSyntax;
import dev.quorate.jdbc.internal.product.Identifier;
import dev.quorate.jdbc.internal.sql.FunctionCalls.RelationName;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * How a statement that takes no global locks can invalidate a pending undo. A statement that is not
 * recognized may concern any table. See journal/decisions/migrations/harmless-ddl.md.
 *
 * @param relations the tables or indexes concerned, and possibly other names
 * @param calls the functions that a query, a write or DDL may call
 * @param additions the additive DDL on existing tables, which the other components omit
 * @param routines the stored routines that it replaces, alters or drops, which the other components
 *     omit
 * @param hazard the changes of those relations that concern the statement
 */
public record MigrationEffects(
    Kind kind,
    List<RelationName> relations,
    List<FunctionCalls.Call> calls,
    List<Addition> additions,
    List<Identifier> routines,
    UndoHazard hazard) {
  public static final MigrationEffects NONE = new MigrationEffects(Kind.NONE, List.of());

  /** The effects of a statement that may concern any table. */
  public static final MigrationEffects UNKNOWN = new MigrationEffects(Kind.UNKNOWN, List.of());

  /** The first words of the statements that change neither rows nor the definition of a table. */
  private static final String[] HARMLESS_VERBS =
      """
      BEGIN START COMMIT END ROLLBACK ABORT SAVEPOINT RELEASE RESET DISCARD USE SHOW DESCRIBE DESC
      EXPLAIN GET PRAGMA ATTACH DETACH COMMENT SECURITY GRANT REVOKE ANALYZE VACUUM REINDEX CLUSTER
      OPTIMIZE CHECK CHECKSUM CHECKPOINT FLUSH LOCK UNLOCK PREPARE DEALLOCATE FETCH MOVE CLOSE LISTEN
      UNLISTEN NOTIFY\
      """
          .split("\\s", -1);

  /** A whole statement inside a comment that MariaDB and MySQL may run, as in a dump. */
  private static final Pattern VERSION_COMMENT =
      Pattern.compile("(?s)\\s*/\\*M?!\\d*\\s(.*)\\*/[\\s;]*");

  /** The objects on which no undo depends, and whose removal fails if a table depends on them. */
  private static final String[] INDEPENDENT_OBJECTS =
      "VIEW SEQUENCE EVENT ROLE USER GROUP PRIVILEGES STATISTICS TABLESPACE SERVER PREPARE"
          .split(" ", -1);

  /** The objects that no existing table can use at the time of their creation. */
  private static final String[] REFERENCED_OBJECTS =
      "TYPE DOMAIN SCHEMA DATABASE EXTENSION COLLATION SEARCH AGGREGATE OPERATOR".split(" ", -1);

  private static final String[] OTHER_OBJECTS =
      "TABLE TABLES INDEX TRIGGER RULE POLICY FUNCTION PROCEDURE ROUTINE PUBLICATION SUBSCRIPTION CAST OWNED PACKAGE"
          .split(" ", -1);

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

  /**
   * New columns or plain indexes of {@code table}.
   *
   * @param columnTypes the unqualified names of the new columns' types
   * @param isConcurrent whether it is an index build that cannot run in a transaction
   */
  public record Addition(
      RelationName table,
      boolean addsColumn,
      List<Identifier> columnTypes,
      List<Identifier> indexedColumns,
      boolean isConcurrent) {
    private Addition markConcurrent() {
      return new Addition(table, addsColumn, columnTypes, indexedColumns, /* isConcurrent= */ true);
    }

    Addition replaceTable(RelationName newTable) {
      return new Addition(newTable, addsColumn, columnTypes, indexedColumns, isConcurrent);
    }
  }

  private MigrationEffects(Kind kind, List<RelationName> relations) {
    this(kind, relations, List.of());
  }

  private MigrationEffects(
      Kind kind, List<RelationName> relations, List<FunctionCalls.Call> calls) {
    this(kind, relations, calls, List.of(), List.of(), UndoHazard.ANY_CHANGE);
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
        routines,
        UndoHazard.ANY_CHANGE);
  }

  /** Returns these effects together with those of {@code addition}, which is not harmless. */
  public MigrationEffects addHazardousAddition(Addition addition) {
    MigrationEffects changed = addDefinitionChange(addition.table());
    return addition.isConcurrent()
        ? new MigrationEffects(
            Collections.max(List.of(kind, Kind.CONCURRENT)),
            changed.relations,
            calls,
            additions,
            routines,
            kind == Kind.NONE ? UndoHazard.REMOVED_LARGE_VALUE : UndoHazard.ANY_CHANGE)
        : changed;
  }

  /** Returns these effects together with a change that may concern any table. */
  public MigrationEffects addUnknownChange() {
    return new MigrationEffects(
        Kind.UNKNOWN, relations, calls, additions, routines, UndoHazard.ANY_CHANGE);
  }

  /** Returns whether only the catalog shows if the statement is harmless. */
  public boolean dependsOnCatalog() {
    return !additions.isEmpty() || !routines.isEmpty();
  }

  /** Returns whether it calls a function that runs SQL from an argument, such as crosstab. */
  public boolean callsDynamicFunction() {
    List<String> names = SqlEffects.listDynamicFunctions();
    return calls.stream()
        .anyMatch(call -> names.contains(call.name().text().toLowerCase(Locale.ROOT)));
  }

  /** Returns whether {@code sql} may create a routine or a view, whose strings can be code. */
  public static boolean definesCode(String sql, SqlSyntax syntax) {
    try {
      Tokens tokens = Lexer.tokenize(sql, syntax);
      return tokens.isKeyword(0, "CREATE")
          && tokens.isKeyword(findTypeIndex(tokens), "FUNCTION", "PROCEDURE", "VIEW");
    } catch (SQLException unsupported) {
      return true;
    }
  }

  /** Returns whether {@code sql}, which has these effects, may read or write rows. */
  boolean mayUseRows(String sql, SqlSyntax syntax) {
    try {
      return switch (kind) {
        case QUERY -> !relations.isEmpty() || !calls.isEmpty();
        case DEFINITION -> !calls.isEmpty() || QueryStructure.createsTableFromQuery(sql, syntax);
        case DATA, UNKNOWN -> true;
        case NONE, CONCURRENT -> false;
      };
    } catch (SQLException unsupported) {
      return true;
    }
  }

  /** Returns the joint effects of {@code statements}, which run in one call. */
  public static MigrationEffects findEffects(List<String> statements, SqlSyntax syntax) {
    Kind kind = Kind.NONE;
    List<FunctionCalls.Call> calls = new ArrayList<>();
    List<RelationName> names = new ArrayList<>();
    List<Addition> additions = new ArrayList<>();
    List<Identifier> routines = new ArrayList<>();
    Set<UndoHazard> hazards = EnumSet.noneOf(UndoHazard.class);
    EarlierStatements earlierStatements = new EarlierStatements(syntax);
    for (String sql : statements) {
      MigrationEffects effects = earlierStatements.extendEffects(sql, findEffects(sql, syntax));
      if (effects.callsDynamicFunction()) {
        effects = effects.addUnknownChange();
      }
      if (statements.size() > 1) {
        earlierStatements.recordStatement(sql);
      }
      hazards.add(effects.hazard);
      kind = Collections.max(List.of(kind, effects.kind));
      names.addAll(effects.relations);
      calls.addAll(effects.calls);
      additions.addAll(effects.additions);
      routines.addAll(effects.routines);
    }
    return new MigrationEffects(
        kind,
        names,
        calls,
        additions,
        routines,
        hazards.size() == 1 ? hazards.iterator().next() : UndoHazard.ANY_CHANGE);
  }

  /** Returns the tables of a LOCK statement, and nothing for any other. */
  public static List<RelationName> listLockedTables(String sql, SqlSyntax syntax)
      throws SQLException {
    List<RelationName> names = new ArrayList<>(0);
    if (findVerb(sql, syntax).equals("LOCK")) {
      Tokens tokens = Lexer.tokenize(sql, syntax);
      for (Tokens name :
          tokens.sliceFrom(tokens.isKeyword(1, "TABLE", "TABLES") ? 2 : 1).splitList()) {
        addName(names, name, 0);
      }
    }
    return names;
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

  /** Returns the statement inside {@code sql} if that is one version comment, or {@code sql}. */
  static String unwrapVersionComment(String sql) {
    Matcher comment = VERSION_COMMENT.matcher(sql);
    return comment.matches() && !comment.group(1).contains("*/") ? comment.group(1) : sql;
  }

  public static MigrationEffects findEffects(String text, SqlSyntax syntax) {
    String sql = unwrapVersionComment(text);
    try {
      Tokens tokens = Lexer.tokenize(sql, syntax);
      if (tokens.isKeyword(0, "DO", "CALL", "EXECUTE", "LOAD", "REFRESH")
          || tokens.isSymbol(0, "{")
          || explainsCopy(tokens)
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
      } else if (tokens.isKeyword(0, "GRANT", "REVOKE")) {
        return NONE;
      } else if (names.isEmpty()) {
        return tokens.size() == 0 || tokens.isSymbol(0, ";") || tokens.isKeyword(0, HARMLESS_VERBS)
            ? NONE
            : UNKNOWN;
      }
      names.addAll(scanner.getReadNames());
      return new MigrationEffects(kind, names, FunctionCalls.findCalls(sql, syntax).calls())
          .narrowHazard(tokens);
    } catch (SQLException unsupported) {
      return UNKNOWN;
    }
  }

  /** Returns whether EXPLAIN ANALYZE may run a statement that creates a table from a query. */
  private static boolean explainsCopy(Tokens tokens) {
    return tokens.isKeyword(0, "EXPLAIN")
        && tokens.containsMatch(index -> tokens.isKeyword(index, "ANALYZE", "ANALYSE"))
        && tokens.containsMatch(
            index ->
                tokens.isKeyword(index, "CREATE", "EXECUTE", "REFRESH")
                    || (tokens.isKeyword(index, "INTO")
                        && !tokens.isKeyword(index - 1, "INSERT", "MERGE")));
  }

  private MigrationEffects narrowHazard(Tokens tokens) throws SQLException {
    return new MigrationEffects(
        kind, relations, calls, additions, routines, UndoHazard.findHazard(tokens));
  }

  /** Returns the index of the object type in the DDL of {@code tokens}. */
  static int findTypeIndex(Tokens tokens) {
    return tokens.findIndex(
        1,
        index ->
            (tokens.isKeyword(index, OTHER_OBJECTS)
                    || tokens.isKeyword(index, REFERENCED_OBJECTS)
                    || tokens.isKeyword(index, INDEPENDENT_OBJECTS))
                && !tokens.isSymbol(index - 1, "=")); // As in DEFINER = user.
  }

  private static MigrationEffects findDefinitionEffects(Tokens tokens, String sql, SqlSyntax syntax)
      throws SQLException {
    boolean copiesRows = QueryStructure.createsTableFromQuery(sql, syntax);
    int typeIndex = findTypeIndex(tokens);
    boolean isCreation = tokens.isKeyword(0, "CREATE");
    List<RelationName> names = new ArrayList<>();
    if (tokens.isKeyword(typeIndex, "INDEX", "TRIGGER", "POLICY")) {
      int tableIndex = skipModifiers(tokens, tokens.findKeyword(typeIndex, "ON") + 1);
      addName(names, tokens, tableIndex);
      if (isCreation
          && tokens.isKeyword(typeIndex, "INDEX")
          && !tokens.isKeyword(typeIndex - 1, "UNIQUE")
          && !names.isEmpty()) {
        Addition index =
            AdditiveActions.parseIndex(
                names.get(0), tokens.sliceFrom(TableParser.skipName(tokens, tableIndex)), syntax);
        if (index != null) {
          return createAddition(
              tokens.isKeyword(typeIndex + 1, "CONCURRENTLY") ? index.markConcurrent() : index);
        }
      }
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
      return findObjectEffects(tokens, typeIndex);
    }
    int nameIndex = skipModifiers(tokens, typeIndex + 1);
    if (tokens.isKeyword(0, "ALTER")) {
      Addition addition =
          AdditiveActions.parseActions(
              RelationScanner.parseName(tokens, nameIndex),
              tokens.sliceFrom(TableParser.skipName(tokens, nameIndex)),
              syntax);
      if (addition != null) {
        return createAddition(addition);
      }
    }
    if (!isCreation || tokens.isKeyword(2, "REPLACE")) {
      addName(names, tokens, nameIndex);
    }
    boolean hasNameList = tokens.isKeyword(0, "DROP", "RENAME");
    for (int index = nameIndex + 1; index < tokens.size(); index++) {
      if (tokens.isKeyword(index, "REFERENCES", "TABLE", "INHERIT")
          || (tokens.isKeyword(index - 1, "ATTACH") && tokens.isKeyword(index, "PARTITION"))
          || (hasNameList && tokens.isSymbol(index, ","))
          || (isCreation && restrictsPartition(tokens, index))) {
        addName(names, tokens, index + 1);
      } else if (tokens.isKeyword(index, "INHERITS") && tokens.isSymbol(index + 1, "(")) {
        for (Tokens parent : tokens.getGroup(index + 1).splitList()) {
          addName(names, parent, 0);
        }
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

  /** Classifies DDL on the object at {@code typeIndex}, which is not a part of a table. */
  private static MigrationEffects findObjectEffects(Tokens tokens, int typeIndex)
      throws SQLException {
    boolean isCreation = tokens.isKeyword(0, "CREATE");
    boolean isNewObject = isCreation && !tokens.isKeyword(2, "REPLACE");
    if (tokens.isKeyword(0, "DROP") && tokens.isKeyword(tokens.size() - 1, "CASCADE")) {
      return UNKNOWN;
    } else if (tokens.isKeyword(typeIndex, "FUNCTION", "PROCEDURE", "ROUTINE")) {
      return isNewObject ? NONE : findRoutineEffects(tokens, typeIndex + 1);
    } else if (tokens.isKeyword(typeIndex, REFERENCED_OBJECTS)) {
      // CREATE SCHEMA can contain further statements.
      return (isNewObject && tokens.findKeyword(typeIndex, "CREATE") == tokens.size())
              || (tokens.isKeyword(0, "DROP") && tokens.isKeyword(typeIndex, "EXTENSION"))
          ? NONE
          : UNKNOWN;
    }
    return tokens.isKeyword(typeIndex, INDEPENDENT_OBJECTS) ? NONE : UNKNOWN;
  }

  private static MigrationEffects findRoutineEffects(Tokens tokens, int nameIndex)
      throws SQLException {
    Tokens names = tokens.sliceFrom(skipModifiers(tokens, nameIndex));
    List<Identifier> routines = new ArrayList<>();
    for (Tokens name : tokens.isKeyword(0, "DROP") ? names.splitList() : List.of(names)) {
      routines.add(RelationScanner.parseName(name, 0).name());
    }
    return new MigrationEffects(
        Kind.NONE, List.of(), List.of(), List.of(), routines, UndoHazard.ANY_CHANGE);
  }

  /**
   * Returns whether {@code index} is the OF of a new partition that may reject a row which an
   * undecided write has removed from the default partition.
   */
  private static boolean restrictsPartition(Tokens tokens, int index) throws SQLException {
    return tokens.isKeyword(index - 1, "PARTITION")
        && tokens.isKeyword(index, "OF")
        && (!tokens.isKeyword(1, "TABLE")
            || tokens.isSymbol(TableParser.skipName(tokens, index + 1), "(")
            || tokens.findKeyword(index, "PARTITION") < tokens.size());
  }

  private static MigrationEffects createAddition(Addition addition) {
    return new MigrationEffects(
        Kind.NONE, List.of(), List.of(), List.of(addition), List.of(), UndoHazard.ANY_CHANGE);
  }

  private static void addName(List<RelationName> names, Tokens tokens, int startIndex)
      throws SQLException {
    int index = skipModifiers(tokens, startIndex);
    if (tokens.isIdentifier(index)) {
      names.add(RelationScanner.parseName(tokens, index));
    }
  }

  static int skipModifiers(Tokens tokens, int startIndex) {
    return tokens.findIndex(
        startIndex, index -> !tokens.isKeyword(index, "IF", "NOT", "EXISTS", "ONLY"));
  }
}
