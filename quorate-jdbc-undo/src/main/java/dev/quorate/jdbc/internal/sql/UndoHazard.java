package dev.quorate.jdbc.internal.sql;

import java.sql.SQLException;

/**
 * The changes whose undo conflicts with a statement of a migration. Other changes need not settle
 * first. See journal/decisions/migrations/online-migrations.md.
 */
public enum UndoHazard {
  ANY_CHANGE,
  /** For an insert of constants: a change that adds or removes a row or a unique value. */
  KEY_CHANGE,
  /** For {@code CREATE UNIQUE INDEX CONCURRENTLY}: a change that removes a value of the index. */
  REMOVED_UNIQUE_VALUE,
  /**
   * For a plain {@code CREATE INDEX CONCURRENTLY} while a record has a value that may exceed an
   * index entry: an earlier update or delete. The build delays no branch.
   */
  REMOVED_LARGE_VALUE,
  /**
   * For {@code VALIDATE CONSTRAINT}: a change that removes an orphan. No branch may change a row
   * that violates any other constraint that is not validated.
   */
  REMOVED_ORPHAN;

  static UndoHazard findHazard(Tokens tokens) throws SQLException {
    if (tokens.isKeyword(0, "CREATE")
        && tokens.isKeyword(1, "UNIQUE")
        && tokens.isKeyword(3, "CONCURRENTLY")) {
      return REMOVED_UNIQUE_VALUE;
    } else if (tokens.isKeyword(0, "ALTER") && tokens.isKeyword(1, "TABLE")) {
      int nameIndex =
          tokens.findIndex(2, index -> !tokens.isKeyword(index, "IF", "EXISTS", "ONLY"));
      return tokens.sliceFrom(TableParser.skipName(tokens, nameIndex)).splitList().stream()
              .allMatch(action -> action.isKeyword(0, "VALIDATE"))
          ? REMOVED_ORPHAN
          : ANY_CHANGE;
    }
    return tokens.isKeyword(0, "INSERT")
            && tokens.findKeyword(1, "VALUES") < tokens.size()
            && !tokens.containsMatch(
                index -> tokens.isKeyword(index, "SELECT", "TABLE", "UPDATE", "REPLACE"))
        ? KEY_CHANGE
        : ANY_CHANGE;
  }
}
