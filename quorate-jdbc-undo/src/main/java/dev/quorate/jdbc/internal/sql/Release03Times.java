package dev.quorate.jdbc.internal.sql;

import dev.quorate.jdbc.internal.dialect.Column;
import dev.quorate.jdbc.internal.dialect.Column.Trait;
import dev.quorate.jdbc.internal.dialect.SqlBody;
import dev.quorate.jdbc.internal.dialect.SqlSyntax;
import dev.quorate.jdbc.internal.dialect.TableMetadata;
import java.sql.SQLException;
import java.util.HashSet;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * The rules by which release 0.3 recognizes modification times. Its undo parks a transaction if any
 * other column has a later time, so a branch relies on no other before format version 4. See
 * journal/testing/testing-upgrade.md.
 */
public final class Release03Times {
  /** Completes the description of a modification time that these rules do not cover. */
  public static final String REMEDY =
      "that an instance of release 0.3 could not undo, and the declarations are not logged yet;"
          + " run `quorate format-version enable 4`";

  private static final Pattern MODIFICATION_NAME =
      Pattern.compile(
          "(?i)(last_?|gmt_?|date_?|time_?)?(upd|updated?|modified|modify|modification|changed?|edit(ed)?|write|touched)_?(at|on|time|date|dt|datetime|timestamp|ts)?|mtime");

  private static final Pattern CURRENT_TIME =
      Pattern.compile(
          "(?i)now|sysdate|localtimestamp|(current|utc|clock|statement|transaction)_timestamp");

  private Release03Times() {}

  /** Returns whether {@code column} is a modification time even without a trigger. */
  public static boolean recognizesColumn(Column column) {
    return column.hasTrait(Trait.AUTO_UPDATED)
        || (column.hasTrait(Trait.TIMESTAMP) && MODIFICATION_NAME.matcher(column.name()).matches());
  }

  /**
   * Returns whether the triggers of {@code table} may assign the columns at {@code timeIndexes}.
   */
  public static boolean recognizesTriggerTimes(
      TableMetadata table, Set<Integer> timeIndexes, SqlSyntax syntax) throws SQLException {
    for (SqlBody body : table.readDefinition().triggers()) {
      Tokens tokens = tokenizeBody(body, syntax);
      if (tokens.containsMatch(
          index ->
              tokens.isKeyword(index, "RETURN") && !tokens.isKeyword(index + 1, "NEW", "NULL"))) {
        return false;
      }
    }
    Set<String> clockColumns = new HashSet<>();
    for (SqlBody body : table.readDefinition().guardedUpdateTriggers()) {
      clockColumns.addAll(findCurrentTimeColumns(body, syntax));
    }
    clockColumns.removeIf(name -> name.contains("creat"));
    return timeIndexes.stream()
        .map(table.columns()::get)
        .allMatch(
            column ->
                recognizesColumn(column)
                    || (column.hasTrait(Trait.TIMESTAMP)
                        && clockColumns.contains(column.name().toLowerCase(Locale.ROOT))));
  }

  /**
   * Returns the columns that {@code body} sets to the current time on every path, in lower case.
   */
  private static Set<String> findCurrentTimeColumns(SqlBody body, SqlSyntax syntax)
      throws SQLException {
    Tokens tokens = tokenizeBody(body, syntax);
    Set<String> names = new HashSet<>();
    int conditionDepth = 0;
    int endIndex =
        tokens.findKeyword(
            0, "RETURN", "LEAVE", "EXIT", "CASE", "LOOP", "WHILE", "FOR", "EXCEPTION");
    for (int index = 0; index < endIndex; index = tokens.skipToken(index)) {
      if (tokens.isKeyword(index, "IF")) {
        conditionDepth += tokens.isKeyword(index - 1, "END") ? -1 : 1;
      } else if (conditionDepth == 0 && TriggerBody.isAssignment(tokens, index)) {
        int valueIndex = tokens.findIndex(index + 3, next -> !tokens.isSymbol(next, ":="));
        if (tokens.isIdentifier(valueIndex)
            && CURRENT_TIME.matcher(tokens.getToken(valueIndex).text()).matches()) {
          int valueEndIndex = tokens.findIndex(valueIndex + 1, next -> !tokens.isSymbol(next, "("));
          if (valueEndIndex == tokens.findSymbol(valueIndex, ",;")) {
            names.add(tokens.getToken(index + 2).text().toLowerCase(Locale.ROOT));
          }
        }
      }
    }
    return names;
  }

  private static Tokens tokenizeBody(SqlBody body, SqlSyntax syntax) throws SQLException {
    return Lexer.tokenize(Objects.requireNonNullElse(body.text(), ""), syntax);
  }
}
