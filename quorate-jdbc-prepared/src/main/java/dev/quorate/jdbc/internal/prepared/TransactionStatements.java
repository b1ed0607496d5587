package dev.quorate.jdbc.internal.prepared;

import java.sql.SQLException;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Refuses SQL that starts with a keyword that would end a branch's transaction. The database itself
 * refuses a commit elsewhere in a script, and a rollback there makes the prepare fail.
 */
final class TransactionStatements {
  private static final Pattern START =
      Pattern.compile(
          "(?:\\s++|--[^\\n]*+|/\\*.*?\\*/)*+"
              + "(BEGIN|START|COMMIT|END|ABORT|XA|PREPARE\\s++TRANSACTION|ROLLBACK(?!\\s++(?:(?:WORK|TRANSACTION)\\s++)?TO\\b))\\b",
          Pattern.CASE_INSENSITIVE | Pattern.DOTALL);

  private TransactionStatements() {}

  static void checkStatement(Target target, String sql) throws SQLException {
    if (target instanceof BranchTarget branch) {
      Matcher keyword = START.matcher(sql);
      if (keyword.lookingAt()) {
        throw branch.refuse(
            "the statement %s in a global transaction. Use the connection's commit and rollback methods"
                .formatted(keyword.group(1).toUpperCase(Locale.ROOT)));
      }
    }
  }
}
