package dev.quorate.jdbc.internal.sql;

import dev.quorate.jdbc.internal.dialect.SqlSyntax;
import dev.quorate.jdbc.internal.product.Identifier;
import dev.quorate.jdbc.internal.sql.FunctionCalls.RelationName;
import dev.quorate.jdbc.internal.sql.MigrationEffects.Addition;
import dev.quorate.jdbc.internal.sql.MigrationEffects.Kind;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;

/**
 * How the earlier statements of a call change what a later one reaches. The guard resolves all
 * names before the call, so after any statement that this class does not recognize, a statement
 * that uses rows may concern any table. See
 * journal/bugs/migrations/copy-after-change-in-same-call.md.
 */
final class EarlierStatements {
  /** The first words of the statements that change no definition and no name resolution. */
  private static final String[] INERT_VERBS =
      """
      SELECT WITH TABLE VALUES INSERT UPDATE DELETE MERGE REPLACE TRUNCATE COPY DECLARE FETCH MOVE
      CLOSE BEGIN START COMMIT END ROLLBACK ABORT SAVEPOINT RELEASE LOCK UNLOCK SHOW DESCRIBE DESC
      EXPLAIN GET PRAGMA COMMENT SECURITY GRANT REVOKE ANALYZE VACUUM REINDEX CLUSTER OPTIMIZE CHECK
      CHECKSUM CHECKPOINT FLUSH PREPARE DEALLOCATE LISTEN UNLISTEN NOTIFY\
      """
          .split("\\s", -1);

  /**
   * The objects that lead to no table. A procedure does so only through CALL or stored code, which
   * may concern any table.
   */
  private static final String[] INERT_OBJECTS =
      "INDEX SEQUENCE TYPE SCHEMA DATABASE EXTENSION COLLATION STATISTICS ROLE USER GROUP PRIVILEGES PROCEDURE"
          .split(" ", -1);

  /** The settings of PostgreSQL that determine the schema of an unqualified name. */
  private static final Set<String> PATH_SETTINGS =
      Set.of("search_path", "schema", "role", "authorization", "session_authorization");

  private final SqlSyntax syntax;
  private final boolean isPostgresql;

  /** The schemas that SET or USE has selected for unqualified names. */
  private final Set<Identifier> selectedSchemas = new HashSet<>();

  /** The folded names of dropped or renamed relations, which may have hidden another schema's. */
  private final Set<String> removedNames = new HashSet<>();

  /** The folded names of the tables with a newly enabled trigger, rule or policy. */
  private final Set<String> enabledTableNames = new HashSet<>();

  /** The tables whose defaults or triggers a new table has copied, by its folded name. */
  private final Map<String, Set<RelationName>> templatesByTableName = new HashMap<>();

  /** The calls in new defaults and constraints that no write has added to its effects yet. */
  private final Set<FunctionCalls.Call> pendingCalls = new HashSet<>();

  private boolean hasUnknownPath;
  private boolean hasUnknownChange;

  EarlierStatements(SqlSyntax syntax) {
    this.syntax = syntax;
    isPostgresql = syntax.hasFeature(SqlSyntax.Feature.DOLLAR_QUOTES);
  }

  /** Returns the {@code effects} of {@code sql} if it runs after the recorded statements. */
  MigrationEffects extendEffects(String sql, MigrationEffects effects) {
    boolean mayConcernAnyTable = hasUnknownChange;
    boolean usesUnknownPath = false;
    String createdName = removedNames.isEmpty() ? "" : findCreatedName(sql);
    List<RelationName> relations = new ArrayList<>();
    for (RelationName relation : effects.relations()) {
      String name = foldName(relation.name());
      relations.addAll(listCandidates(relation));
      if (relation.schema() == null) {
        usesUnknownPath |= hasUnknownPath;
        mayConcernAnyTable |= removedNames.contains(name) && !name.equals(createdName);
      }
      if (effects.kind() == Kind.DATA) {
        relations.addAll(templatesByTableName.getOrDefault(name, Set.of()));
        mayConcernAnyTable |= enabledTableNames.contains(name);
      }
    }
    removedNames.remove(createdName);
    List<Addition> additions = new ArrayList<>();
    for (Addition addition : effects.additions()) {
      listCandidates(addition.table())
          .forEach(table -> additions.add(addition.replaceTable(table)));
    }
    List<FunctionCalls.Call> calls = new ArrayList<>(effects.calls());
    if (effects.kind() == Kind.DATA) {
      calls.addAll(pendingCalls);
      pendingCalls.clear();
    }
    MigrationEffects extended =
        new MigrationEffects(
            effects.kind(), relations, calls, additions, effects.routines(), effects.hazard());
    return usesUnknownPath || (mayConcernAnyTable && effects.mayUseRows(sql, syntax))
        ? extended.addUnknownChange()
        : extended;
  }

  /** Returns the folded name of the table that {@code sql} creates, or an empty text. */
  private String findCreatedName(String sql) {
    try {
      Tokens tokens = Lexer.tokenize(MigrationEffects.unwrapVersionComment(sql), syntax);
      int prefixIndex =
          tokens.isKeyword(0, "CREATE")
              ? tokens.findKeyword(1, "TABLE")
              : tokens.isKeyword(0, "SELECT") ? tokens.findKeyword(1, "INTO") : tokens.size();
      int nameIndex =
          tokens.findIndex(
              prefixIndex + 1,
              index ->
                  !tokens.isKeyword(
                      index, "IF", "NOT", "EXISTS", "TEMP", "TEMPORARY", "UNLOGGED", "TABLE"));
      return tokens.isIdentifier(nameIndex)
          ? foldName(RelationScanner.parseName(tokens, nameIndex).name())
          : "";
    } catch (SQLException unsupported) {
      return "";
    }
  }

  void recordStatement(String sql) {
    try {
      hasUnknownChange =
          hasUnknownChange
              || !tryRecordStatement(
                  Lexer.tokenize(MigrationEffects.unwrapVersionComment(sql), syntax));
    } catch (SQLException unsupported) {
      hasUnknownChange = true;
    }
  }

  /** Returns false if the statement is not recognized. */
  private boolean tryRecordStatement(Tokens tokens) throws SQLException {
    if (tokens.isKeyword(0, "CREATE", "ALTER", "DROP", "RENAME")) {
      return tryRecordDefinition(tokens);
    } else if (tokens.isKeyword(0, "SET") && tokens.isKeyword(1, "STATEMENT")) {
      return tryRecordStatement(tokens.sliceFrom(tokens.findKeyword(2, "FOR") + 1));
    } else if (tokens.isKeyword(0, "USE")) {
      selectedSchemas.add(tokens.getIdentifier(1));
      return true;
    } else if (tokens.isKeyword(0, "SET", "RESET")) {
      if (isPostgresql) {
        recordSetting(
            tokens.sliceFrom(
                tokens.findIndex(1, index -> !tokens.isKeyword(index, "SESSION", "LOCAL"))));
      }
      return true;
    }
    hasUnknownPath |= tokens.containsMatch(index -> maySetPath(tokens, index));
    return tokens.size() == 0 || tokens.isSymbol(0, "(;") || tokens.isKeyword(0, INERT_VERBS);
  }

  /** Records a {@code setting} of PostgreSQL, which starts with its name. */
  private void recordSetting(Tokens setting) throws SQLException {
    if (!setting.isKeyword(0, "ALL")
        && !PATH_SETTINGS.contains(foldName(setting.getIdentifier(0)))) {
      return;
    }
    // The name of a role is the schema that "$user" selects.
    List<Tokens> values =
        setting
            .sliceFrom(setting.isKeyword(1, "TO") || setting.isSymbol(1, "=") ? 2 : 1)
            .splitList();
    hasUnknownPath |= values.isEmpty();
    for (Tokens value : values) {
      if ((value.isIdentifier(0) || value.hasType(0, Token.Type.STRING))
          && !value.isKeyword(0, "DEFAULT", "NONE", "FROM")
          && !value.getToken(0).text().equals("$user")) {
        String schema = value.getToken(0).text();
        if (!schema.isEmpty()) {
          selectedSchemas.add(new Identifier(schema, !value.hasType(0, Token.Type.WORD)));
        }
      } else {
        hasUnknownPath = true;
      }
    }
  }

  /** Returns whether {@code index} starts a call of set_config that may change the search path. */
  private static boolean maySetPath(Tokens tokens, int index) {
    return tokens.isIdentifier(index)
        && tokens.getToken(index).text().equalsIgnoreCase("set_config")
        && !(tokens.hasType(index + 2, Token.Type.STRING)
            && tokens.isSymbol(index + 3, ",")
            && !PATH_SETTINGS.contains(tokens.getToken(index + 2).text().toLowerCase(Locale.ROOT)));
  }

  private boolean tryRecordDefinition(Tokens tokens) throws SQLException {
    int typeIndex = MigrationEffects.findTypeIndex(tokens);
    Tokens definition = tokens.sliceFrom(MigrationEffects.skipModifiers(tokens, typeIndex + 1));
    if (tokens.isKeyword(0, "DROP")) {
      if (tokens.isKeyword(typeIndex, "TABLE", "TABLES", "VIEW")) {
        for (Tokens name : definition.splitList()) {
          removedNames.add(foldName(RelationScanner.parseName(name, 0).name()));
        }
      }
      return true;
    } else if (!tokens.isKeyword(typeIndex, "TABLE", "TABLES", "DOMAIN")) {
      return tokens.isKeyword(typeIndex, INERT_OBJECTS)
          || (tokens.isKeyword(0, "ALTER")
              && tokens.isKeyword(tokens.size() - 3, "OWNER")
              && tokens.isKeyword(tokens.size() - 2, "TO"));
    } else if (tokens.isKeyword(0, "RENAME")) {
      for (Tokens pair : definition.splitList()) {
        recordRename(
            RelationScanner.parseName(pair, 0),
            RelationScanner.parseName(pair, pair.findKeyword(1, "TO") + 1));
      }
      return true;
    }

    // The effects of ALTER TABLE name the existing table, so its present definition is guarded.
    RelationName table = RelationScanner.parseName(definition, 0);
    Tokens body = definition.sliceFrom(TableParser.skipName(definition, 0));
    if (body.isKeyword(0, "RENAME") && (body.isKeyword(1, "TO", "AS") || body.size() == 2)) {
      recordRename(table, RelationScanner.parseName(body, Math.min(2, body.size() - 1)));
    } else if (body.isKeyword(0, "SET") && body.isKeyword(1, "SCHEMA")) {
      removedNames.add(foldName(table.name()));
    }
    if (isPostgresql) { // Elsewhere, a table's definition can neither call code nor copy a trigger.
      recordTableCode(foldName(table.name()), body);
    }
    return true;
  }

  private void recordRename(RelationName oldTable, RelationName newTable) {
    String oldName = foldName(oldTable.name());
    String newName = foldName(newTable.name());
    removedNames.add(oldName);
    removedNames.remove(newName);
    if (enabledTableNames.contains(oldName)) {
      enabledTableNames.add(newName);
    }
    if (templatesByTableName.containsKey(oldName)) {
      addTemplate(newName, oldTable);
    }
  }

  private void recordTableCode(String tableName, Tokens body) throws SQLException {
    if (body.findKeyword(0, "ENABLE", "FORCE") < body.size()) {
      enabledTableNames.add(tableName);
    }
    if (body.containsMatch(index -> body.isKeyword(index, "DEFAULT", "CHECK", "GENERATED"))) {
      pendingCalls.addAll(FunctionCalls.findCalls(body.toFragment().text(), syntax).calls());
    }
    if (body.isKeyword(0, "PARTITION") && body.isKeyword(1, "OF")) {
      addTemplate(tableName, RelationScanner.parseName(body, 2));
    } else if (body.isSymbol(0, "(")) {
      for (Tokens element : body.getGroup(0).splitList()) {
        if (element.isKeyword(0, "LIKE") && element.findKeyword(1, "INCLUDING") < element.size()) {
          addTemplate(tableName, RelationScanner.parseName(element, 1));
        }
      }
    }
  }

  private void addTemplate(String tableName, RelationName template) {
    Set<RelationName> templates = new HashSet<>(listCandidates(template));
    templates.addAll(templatesByTableName.getOrDefault(foldName(template.name()), Set.of()));
    templatesByTableName.computeIfAbsent(tableName, absent -> new HashSet<>()).addAll(templates);
  }

  /** Returns {@code relation}, and also that name in each selected schema if it is unqualified. */
  private List<RelationName> listCandidates(RelationName relation) {
    List<RelationName> candidates = new ArrayList<>(List.of(relation));
    if (relation.schema() == null) {
      selectedSchemas.forEach(schema -> candidates.add(new RelationName(schema, relation.name())));
    }
    return candidates;
  }

  private static String foldName(Identifier name) {
    return name.text().toLowerCase(Locale.ROOT);
  }
}
