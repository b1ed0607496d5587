package dev.quorate.jdbc.internal.prepared;

import java.sql.SQLException;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Refuses SQL that would end a branch's transaction, by its first keyword. The database itself
 * refuses a commit later in a script, but would commit what follows a rollback there. In an aborted
 * transaction, PostgreSQL runs a leading commit or prepare as such a rollback.
 */
final class TransactionStatements {
  private static final Pattern START =
      Pattern.compile(
          "(BEGIN|START|COMMIT|END|ABORT|XA|PREPARE(?:\\s++TRANSACTION|(?=\\s*+(?:--|/\\*)))"
              + "|ROLLBACK(?!\\s++(?:(?:WORK|TRANSACTION)\\s++)?TO\\b))\\b",
          Pattern.CASE_INSENSITIVE);

  private static final Pattern ROLLBACK_IN_SCRIPT =
      Pattern.compile(
          "(ROLLBACK|ABORT)(?:\\s++(?:WORK|TRANSACTION|AND|NO|CHAIN))*+\\s*+(?:;|--|/\\*|$)",
          Pattern.CASE_INSENSITIVE);

  private static final Pattern CONTROL =
      Pattern.compile(
          "(BEGIN|START|COMMIT|END|ABORT|ROLLBACK|SAVEPOINT)\\b", Pattern.CASE_INSENSITIVE);

  private static final Pattern ROLLBACK_TO_SAVEPOINT =
      Pattern.compile(
          "ROLLBACK\\s++(?:(?:WORK|TRANSACTION)\\s++)?TO\\b\\s*+(?:SAVEPOINT\\s++)?[\"`]?([^\\s;\"`]*+)",
          Pattern.CASE_INSENSITIVE);

  private static final Pattern SAVEPOINT =
      Pattern.compile("SAVEPOINT\\s++[\"`]?([^\\s;\"`]++)", Pattern.CASE_INSENSITIVE);

  private static final Pattern BEGIN =
      Pattern.compile(
          "(BEGIN|START|XA|SET\\s[^;]{0,200}?\\bAUTOCOMMIT)\\b", Pattern.CASE_INSENSITIVE);

  private static final Pattern IMPLICIT_COMMIT =
      Pattern.compile(
          "((?:CREATE|DROP)(?!\\s++TEMPORARY)|ALTER|RENAME|TRUNCATE|LOCK|UNLOCK|GRANT|REVOKE"
              + "|ANALYZE|OPTIMIZE|REPAIR|FLUSH|SET\\s[^;]{0,200}?\\bAUTOCOMMIT)\\b",
          Pattern.CASE_INSENSITIVE);

  private TransactionStatements() {}

  /** Returns the lower-case name of the first savepoint that {@code sql} sets, or null. */
  static @Nullable String findNewSavepoint(String sql) {
    String name = findInScript(SAVEPOINT, sql);
    return name == null ? null : name.toLowerCase(Locale.ROOT);
  }

  /** Like {@link #findNewSavepoint}, for one to which {@code sql} rolls back. */
  static @Nullable String findRollbackSavepoint(String sql) {
    String name = findInScript(ROLLBACK_TO_SAVEPOINT, sql);
    return name == null ? null : name.toLowerCase(Locale.ROOT);
  }

  /** Returns whether {@code sql} may leave a transaction open although autocommit is on. */
  static boolean beginsTransaction(String sql) {
    return findInScript(BEGIN, sql) != null;
  }

  /** Returns whether MySQL commits before it runs {@code sql}. */
  static boolean commitsImplicitly(String sql) {
    return findKeyword(IMPLICIT_COMMIT, sql, 0) != null;
  }

  /** Returns whether {@code sql} may end a transaction, or set or return to a savepoint. */
  static boolean controlsTransaction(String sql) {
    return findInScript(CONTROL, sql) != null;
  }

  static void checkStatement(Target target, String sql) throws SQLException {
    if (target instanceof BranchTarget branch) {
      String keyword = findKeyword(START, sql, 0);
      if (keyword == null && sql.indexOf(';') >= 0) {
        keyword = findInScript(ROLLBACK_IN_SCRIPT, sql);
      }
      if (keyword != null) {
        throw branch.refuse(
            "the statement %s in a global transaction. Use the connection's commit and rollback methods"
                .formatted(keyword.toUpperCase(Locale.ROOT)));
      }
    }
  }

  /** Takes each semicolon for the end of a statement, also one in a literal. */
  private static @Nullable String findInScript(Pattern pattern, String sql) {
    String keyword = findKeyword(pattern, sql, 0);
    for (int index = sql.indexOf(';');
        keyword == null && index >= 0;
        index = sql.indexOf(';', index + 1)) {
      if (index == 0 || sql.charAt(index - 1) != ';') {
        keyword = findKeyword(pattern, sql, index);
      }
    }
    return keyword;
  }

  /**
   * Returns the first group of {@code pattern} if the statement at {@code startIndex} begins with
   * it, under the comment syntax of either product.
   */
  private static @Nullable String findKeyword(Pattern pattern, String sql, int startIndex) {
    int postgresqlIndex = skipComments(sql, startIndex, /* isPostgresql= */ true);
    int mysqlIndex = skipComments(sql, startIndex, /* isPostgresql= */ false);
    Matcher matcher = pattern.matcher(sql);
    return matcher.region(postgresqlIndex, sql.length()).lookingAt()
            || (mysqlIndex != postgresqlIndex
                && matcher.region(mysqlIndex, sql.length()).lookingAt())
        ? matcher.group(1)
        : null;
  }

  /** Also skips white space and empty statements. Only PostgreSQL nests comments. */
  private static int skipComments(String sql, int startIndex, boolean isPostgresql) {
    int depth = 0;
    boolean isLineComment = false;
    for (int index = startIndex; index < sql.length(); index++) {
      char character = sql.charAt(index);
      if (isLineComment) {
        isLineComment = character != '\n' && !(isPostgresql && character == '\r');
      } else if (sql.startsWith("/*", index) && (depth == 0 || isPostgresql)) {
        depth++;
        index++;
      } else if (depth > 0) {
        if (sql.startsWith("*/", index)) {
          depth--;
          index++;
        }
      } else if (sql.startsWith("--", index)) {
        isLineComment = true;
      } else if (character == '#' && !isPostgresql) {
        // A literal with CSS or HTML can have thousands of ";#" in one line.
        index = sql.indexOf('\n', index);
        if (index < 0) {
          break;
        }
      } else if (character != ';' && !Character.isWhitespace(character)) {
        return index;
      }
    }
    return sql.length();
  }
}
