package dev.quorate.jdbc.internal.sql;

import dev.quorate.jdbc.internal.dialect.SqlSyntax;
import dev.quorate.jdbc.internal.product.Identifier;
import dev.quorate.jdbc.internal.sql.FunctionCalls.RelationName;
import dev.quorate.jdbc.internal.sql.MigrationEffects.Addition;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Recognizes the changes of an existing table that leave every recorded row restorable: new columns
 * without constraints, and indexes on plain columns. Any syntax that it does not know is not
 * additive.
 */
final class AdditiveActions {
  /** The words that may follow the name of a new column's type. */
  private static final String[] COLUMN_WORDS =
      """
      VARYING PRECISION WITH WITHOUT TIME ZONE UNSIGNED SIGNED ZEROFILL BINARY ARRAY YEAR MONTH DAY
      HOUR MINUTE SECOND TO CHARACTER CHAR VARCHAR SET CHARSET COLLATE COMMENT NOT NULL DEFAULT TRUE
      FALSE NOW CURRENT_TIMESTAMP CURRENT_DATE CURRENT_TIME LOCALTIMESTAMP ON UPDATE VISIBLE INVISIBLE
      STORAGE COMPRESSION CONSTRAINT SRID\
      """
          .split("\\s", -1);

  /** The words in a column definition that a name follows. */
  private static final String[] NAME_PREFIXES = {
    "SET", "CHARSET", "COLLATE", "STORAGE", "COMPRESSION", "CONSTRAINT"
  };

  /** The words in the position of a type that imply a constraint or a computed value. */
  private static final String[] CONSTRAINING_TYPES =
      "SERIAL SMALLSERIAL BIGSERIAL SERIAL2 SERIAL4 SERIAL8 UNIQUE PRIMARY REFERENCES CHECK AS GENERATED"
          .split(" ", -1);

  private final SqlSyntax syntax;
  private final List<Identifier> columnTypes = new ArrayList<>();
  private final List<Identifier> indexedColumns = new ArrayList<>();
  private boolean addsColumn;

  private AdditiveActions(SqlSyntax syntax) {
    this.syntax = syntax;
  }

  /** Returns null unless all {@code actions} of an ALTER TABLE of {@code table} are additive. */
  static @Nullable Addition parseActions(RelationName table, Tokens actions, SqlSyntax syntax)
      throws SQLException {
    AdditiveActions parser = new AdditiveActions(syntax);
    for (Tokens action : actions.splitList()) {
      if (!parser.tryAddAction(action)) {
        return null;
      }
    }
    return parser.createAddition(table);
  }

  /** Returns null unless {@code definition}, which follows the table's name, is a plain index. */
  static @Nullable Addition parseIndex(RelationName table, Tokens definition, SqlSyntax syntax)
      throws SQLException {
    AdditiveActions parser = new AdditiveActions(syntax);
    return parser.tryAddIndex(definition) ? parser.createAddition(table) : null;
  }

  private Addition createAddition(RelationName table) {
    return new Addition(
        table,
        addsColumn,
        List.copyOf(columnTypes),
        List.copyOf(indexedColumns),
        /* isConcurrent= */ false);
  }

  private boolean tryAddAction(Tokens action) throws SQLException {
    boolean isMysql = syntax.hasFeature(SqlSyntax.Feature.MYSQL_COMMENTS);
    if (!action.isKeyword(0, "ADD")) {
      // Further table options follow without a comma.
      return action.isKeyword(0, "ALGORITHM", "LOCK", "COMMENT", "AUTO_INCREMENT")
          && action.size() == (action.isSymbol(1, "=") ? 3 : 2);
    } else if (isMysql && action.isKeyword(1, "INDEX", "KEY", "FULLTEXT", "SPATIAL")) {
      return tryAddIndex(action.sliceFrom(2));
    } else if (isMysql && action.isKeyword(1, "PARTITION")) {
      return true;
    }
    int startIndex =
        action.findIndex(1, index -> !action.isKeyword(index, "COLUMN", "IF", "NOT", "EXISTS"));
    if (action.isKeyword(1, "NOT")) { // PostgreSQL's ADD NOT NULL column.
      return false;
    }
    Tokens columns = action.sliceFrom(startIndex);
    for (Tokens column :
        columns.isParenthesized() ? columns.getGroup(0).splitList() : List.of(columns)) {
      if (!tryAddColumn(column)) {
        return false;
      }
    }
    return true;
  }

  private boolean tryAddColumn(Tokens column) throws SQLException {
    if (!column.isIdentifier(0)
        || column.isKeyword(0, "CONSTRAINT", "UNIQUE", "PRIMARY", "FOREIGN", "CHECK")
        || column.isKeyword(1, CONSTRAINING_TYPES)
        || column.isKeyword(1, "VERSIONING", "USING", "INDEX", "KEY")
        || column.isSymbol(1, "(")) {
      return false;
    }
    // SQLite permits a column without a type.
    int optionsIndex = column.isIdentifier(1) ? TableParser.skipName(column, 1) : 1;
    int unknownIndex =
        column.findIndex(
            optionsIndex,
            index ->
                column.isIdentifier(index)
                    && !column.isKeyword(index, COLUMN_WORDS)
                    && !column.isKeyword(index - 1, NAME_PREFIXES)
                    && !column.isSymbol(index - 1, ":."));
    int defaultIndex = column.findKeyword(1, "DEFAULT");
    boolean hasDefault =
        defaultIndex < column.size() && !column.isKeyword(defaultIndex + 1, "NULL");
    if (unknownIndex < column.size()
        || (column.findKeyword(1, "NOT") < column.size() && !hasDefault)
        || mayReadRows(column.sliceFrom(defaultIndex + 1))) {
      return false;
    }
    addsColumn = true;
    if (optionsIndex > 1) {
      columnTypes.add(column.getIdentifier(optionsIndex - 1));
    }
    return true;
  }

  /** An expression or a predicate can fail for a value that an undecided write hides. */
  private boolean tryAddIndex(Tokens definition) throws SQLException {
    int listIndex = definition.findSymbol(0, "(");
    if (listIndex == definition.size()
        || definition.findKeyword(listIndex, "PARTITION") < definition.size()) {
      return false;
    }
    int predicateIndex = definition.findKeyword(listIndex, "WHERE");
    if (!isInfalliblePredicate(definition.sliceFrom(predicateIndex + 1))) {
      return false;
    }
    List<Tokens> parts = new ArrayList<>(definition.getGroup(listIndex).splitList());
    int includeIndex = definition.findKeyword(listIndex, "INCLUDE");
    if (definition.isSymbol(includeIndex + 1, "(")) {
      parts.addAll(definition.getGroup(includeIndex + 1).splitList());
    }
    for (Tokens part : parts) {
      boolean hasPrefixLength =
          syntax.hasFeature(SqlSyntax.Feature.MYSQL_COMMENTS) && part.isSymbol(1, "(");
      Tokens options = part.sliceFrom(hasPrefixLength ? part.skipToken(1) : 1);
      if (!part.isIdentifier(0)
          || options.containsMatch(
              index -> !options.isIdentifier(index) && !options.isSymbol(index, "."))) {
        return false;
      }
      indexedColumns.add(part.getIdentifier(0));
    }
    return true;
  }

  /** Returns whether {@code predicate} only compares columns and constants. */
  private static boolean isInfalliblePredicate(Tokens predicate) {
    return !predicate.containsMatch(
        index ->
            (predicate.hasType(index, Token.Type.SYMBOL) && !predicate.isSymbol(index, "=<>!=(),."))
                || predicate.isKeyword(index, "LIKE", "ILIKE", "SIMILAR", "REGEXP", "AT")
                || (predicate.isIdentifier(index)
                    && predicate.isSymbol(index + 1, "(")
                    && !predicate.isKeyword(index, "IN", "AND", "OR", "NOT")));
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
}
