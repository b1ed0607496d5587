package dev.quorate.spring.internal.jdbc;

import dev.quorate.jdbc.internal.dialect.SqlSyntax;
import dev.quorate.jdbc.internal.dialect.SqlSyntax.Feature;
import dev.quorate.jdbc.internal.sql.MigrationEffects;
import dev.quorate.jdbc.internal.sql.ParsedStatement.Unsupported;
import dev.quorate.jdbc.internal.sql.Scripts;
import dev.quorate.jdbc.internal.sql.SqlEffects;
import dev.quorate.jdbc.internal.sql.StatementParser;
import dev.quorate.jdbc.internal.sql.TransactionControl;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Set;
import java.util.regex.Pattern;

/** Classifies SQL for an unwrapped replica, which has neither a dialect nor a catalog. */
final class ReplicaStatements {
  private static final SqlSyntax MYSQL_SYNTAX =
      SqlSyntax.of(
          Feature.BACKSLASH_ESCAPES,
          Feature.BACKTICK_IDENTIFIERS,
          Feature.DOUBLE_QUOTED_STRINGS,
          Feature.LEADING_DIGIT_IDENTIFIERS,
          Feature.MYSQL_COMMENTS);
  private static final SqlSyntax DEFAULT_SYNTAX =
      SqlSyntax.of(
          Feature.BACKTICK_IDENTIFIERS,
          Feature.DOLLAR_QUOTES,
          Feature.ESCAPE_STRINGS,
          Feature.NESTED_COMMENTS);

  private static final Pattern ACCESS_MODE_CHANGE =
      Pattern.compile(
          "(?is)\\b(SET|START|BEGIN)\\b.*(\\bREAD\\s+WRITE|(tx|transaction)_read_only)\\b");
  private static final Pattern ACCESS_MODE_RESET =
      Pattern.compile("(?is)\\b(RESET|set_config)\\b.*\\btransaction_read_only\\b");
  private static final Pattern INTO_CLAUSE = Pattern.compile("(?i)\\bINTO\\b(?!\\s*@)");
  private static final Set<String> TRANSACTION_VERBS =
      Set.of("BEGIN", "START", "COMMIT", "END", "ROLLBACK", "ABORT");

  private ReplicaStatements() {}

  /**
   * Returns whether {@code sql} is a read. A routine's body is unknown, so a call counts as one if
   * the pool of {@code replica} is read-only, and a function's also with {@code isReadOnly}.
   */
  static boolean isRead(String sql, Connection replica, ReplicaSession session, boolean isReadOnly)
      throws SQLException {
    SqlSyntax syntax =
        "`".equals(replica.getMetaData().getIdentifierQuoteString())
            ? MYSQL_SYNTAX
            : DEFAULT_SYNTAX;
    TransactionControl control = TransactionControl.parseControl(sql, syntax);
    if (control != null
        && (control.kind() == TransactionControl.Kind.COMMIT
            || control.kind() == TransactionControl.Kind.ROLLBACK)) {
      return true;
    }
    SqlEffects effects = SqlEffects.findEffects(sql, syntax);
    if (!effects.writtenRelations().isEmpty()
        || StatementParser.isAdministration(sql, syntax)
        || isSelectInto(sql, syntax)
        || ACCESS_MODE_RESET.matcher(sql).find()
        || ACCESS_MODE_CHANGE.matcher(StatementParser.removeLiterals(sql, syntax)).find()) {
      return false;
    }
    if (isReadOnly) {
      boolean mayWrite =
          SqlEffects.runsProcedure(sql, syntax)
              || (effects.hasOtherEffects() && !SqlEffects.hasOnlyKnownVerbs(sql, syntax));
      return !mayWrite || session.isPoolReadOnly();
    }
    return SqlEffects.hasOnlyKnownVerbs(sql, syntax)
        && effects.procedureNames().isEmpty()
        && (effects.calls().isEmpty() || session.isPoolReadOnly());
  }

  /** Returns whether PostgreSQL's {@code sql} starts with the begin or end of a transaction. */
  static boolean isTransactionControl(String sql) {
    return TRANSACTION_VERBS.contains(MigrationEffects.findVerb(sql, DEFAULT_SYNTAX));
  }

  /** Returns whether PostgreSQL's {@code sql} is one DISCARD, which a transaction can refuse. */
  static boolean isDiscard(String sql) {
    return MigrationEffects.findVerb(sql, DEFAULT_SYNTAX).equals("DISCARD")
        && Scripts.splitStatements(sql, DEFAULT_SYNTAX).isEmpty();
  }

  static boolean isScriptWithTransactionControl(String sql) {
    return Scripts.splitStatements(sql, DEFAULT_SYNTAX).stream()
        .anyMatch(statement -> isTransactionControl(statement.text()));
  }

  private static boolean isSelectInto(String sql, SqlSyntax syntax) {
    try {
      return StatementParser.parseStatement(sql, syntax) instanceof Unsupported
          && INTO_CLAUSE.matcher(StatementParser.removeLiterals(sql, syntax)).find();
    } catch (SQLException unknownSyntax) {
      return false;
    }
  }
}
