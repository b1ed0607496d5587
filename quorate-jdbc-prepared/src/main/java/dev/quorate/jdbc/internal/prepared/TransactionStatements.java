package dev.quorate.jdbc.internal.prepared;

import java.sql.SQLException;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Refuses SQL that would end a branch's transaction, by its first keyword. The database itself
 * refuses a commit later in a script, but would commit what follows a rollback there.
 */
final class TransactionStatements {
  private static final Pattern START =
      Pattern.compile(
          "(?:\\s++|--[^\\n]*+|/\\*.*?\\*/)*+"
              + "(BEGIN|START|COMMIT|END|ABORT|XA|PREPARE\\s++TRANSACTION|ROLLBACK(?!\\s++(?:(?:WORK|TRANSACTION)\\s++)?TO\\b))\\b",
          Pattern.CASE_INSENSITIVE | Pattern.DOTALL);

  private static final Pattern ROLLBACK_IN_SCRIPT =
      Pattern.compile(
          ";(?:\\s++|--[^\\n]*+|/\\*.*?\\*/)*+(ROLLBACK|ABORT)"
              + "(?:\\s++(?:WORK|TRANSACTION|AND|NO|CHAIN))*+\\s*+(?:;|--|/\\*|$)",
          Pattern.CASE_INSENSITIVE | Pattern.DOTALL);

  private static final Pattern CONTROL =
      Pattern.compile(
          "(?:^|;)(?:\\s++|--[^\\n]*+|/\\*.*?\\*/)*+(?:BEGIN|START|COMMIT|END|ABORT|ROLLBACK|SAVEPOINT)\\b",
          Pattern.CASE_INSENSITIVE | Pattern.DOTALL);

  private static final Pattern ROLLBACK_TO_SAVEPOINT =
      Pattern.compile(
          "(?:^|;)(?:\\s++|--[^\\n]*+|/\\*.*?\\*/)*+ROLLBACK\\s++(?:(?:WORK|TRANSACTION)\\s++)?TO\\b",
          Pattern.CASE_INSENSITIVE | Pattern.DOTALL);

  private TransactionStatements() {}

  static boolean returnsToSavepoint(String sql) {
    Matcher keyword = ROLLBACK_TO_SAVEPOINT.matcher(sql);
    return sql.indexOf(';') >= 0 ? keyword.find() : keyword.lookingAt();
  }

  /** Returns whether {@code sql} may end a transaction, or set or return to a savepoint. */
  static boolean controlsTransaction(String sql) {
    return CONTROL.matcher(sql).find();
  }

  static void checkStatement(Target target, String sql) throws SQLException {
    if (target instanceof BranchTarget branch) {
      Matcher keyword = START.matcher(sql);
      if (keyword.lookingAt()
          || (sql.indexOf(';') >= 0 && keyword.usePattern(ROLLBACK_IN_SCRIPT).find(0))) {
        throw branch.refuse(
            "the statement %s in a global transaction. Use the connection's commit and rollback methods"
                .formatted(keyword.group(1).toUpperCase(Locale.ROOT)));
      }
    }
  }
}
