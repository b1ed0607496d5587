package dev.quorate.jdbc.internal.sql;

import dev.quorate.jdbc.internal.dialect.SqlSyntax;
import java.sql.SQLException;
import java.util.Locale;
import java.util.StringJoiner;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A statement that controls the local transaction, which the wrapper must do itself.
 *
 * @param modes what follows {@code BEGIN}, as the words of {@code SET TRANSACTION}; may be empty
 */
public record TransactionControl(Kind kind, String modes) {
  private static final Pattern DATA_CHANGE =
      Pattern.compile("(?:INSERT|REPLACE|UPDATE|DELETE|MERGE|WITH) ");

  private static final Pattern IMPLICIT_COMMIT =
      Pattern.compile(
          "(?:(?:CREATE|DROP) (?!(?:OR REPLACE )?TEMPORARY |PREPARE )|(?:ALTER|RENAME|TRUNCATE|GRANT|REVOKE|LOCK|FLUSH|OPTIMIZE|REPAIR|CHECK|INSTALL|UNINSTALL"
              + "|SET PASSWORD|ANALYZE (?:LOCAL |NO_WRITE_TO_BINLOG )?TABLES?) )");

  /** The forms, as patterns over upper-case tokens that each end with a space. */
  public enum Kind {
    BEGIN(
        "(?:BEGIN (?:DEFERRED |IMMEDIATE |EXCLUSIVE )?(?:WORK |TRANSACTION )?|START TRANSACTION )"
            + "((?:ISOLATION|READ) .*)?"),
    COMMIT("(?:COMMIT|END) (?:WORK |TRANSACTION )?"),
    ROLLBACK("(?:ROLLBACK|ABORT) (?:WORK |TRANSACTION )?"),
    SAVEPOINT("(?:SAVEPOINT|RELEASE|ROLLBACK (?:WORK |TRANSACTION )?TO) .*"),
    ENABLE_AUTOCOMMIT("SET [@ ]*(?:SESSION [. ]*)?AUTOCOMMIT [:= ]+(?:1|ON|TRUE) "),
    DISABLE_AUTOCOMMIT("SET [@ ]*(?:SESSION [. ]*)?AUTOCOMMIT [:= ]+(?:0|OFF|FALSE) "),
    /** Any other change of a transaction or a setting that the wrapper could not follow. */
    OTHER(
        "(?!BEGIN NOT ATOMIC|SET (?:STATEMENT|PASSWORD|DEFAULT) )"
            + "(?:BEGIN|START TRANSACTION|COMMIT|END|ROLLBACK|ABORT|XA|PREPARE TRANSACTION"
            + "|SET|RESET|PRAGMA) .*");

    @SuppressWarnings("ImmutableEnumChecker") // A pattern is immutable.
    private final Pattern pattern;

    Kind(String regex) {
      pattern = Pattern.compile(regex, Pattern.DOTALL);
    }
  }

  /** Returns whether an unsupported statement may commit by itself. */
  public static boolean mayCommit(String sql, SqlSyntax syntax) {
    String words = joinTokens(sql, syntax);
    return words == null || !DATA_CHANGE.matcher(words).lookingAt();
  }

  /** Returns whether MariaDB and MySQL commit once they have parsed {@code sql}. */
  public static boolean causesImplicitCommit(String sql, SqlSyntax syntax) {
    String words = joinTokens(sql, syntax);
    return words != null && IMPLICIT_COMMIT.matcher(words).lookingAt();
  }

  /** Classifies a statement that {@link StatementParser} does not support; null for any other. */
  public static @Nullable TransactionControl parseControl(String sql, SqlSyntax syntax) {
    String words = joinTokens(sql, syntax);
    if (words == null) {
      return null;
    }
    for (Kind kind : Kind.values()) {
      Matcher matcher = kind.pattern.matcher(words);
      if (matcher.matches()) {
        String modes = kind == Kind.BEGIN ? matcher.group(1) : null;
        return new TransactionControl(kind, modes == null ? "" : modes);
      }
    }
    return null;
  }

  /** Returns null unless {@code sql} is one well-formed statement. */
  private static @Nullable String joinTokens(String sql, SqlSyntax syntax) {
    Tokens tokens;
    try {
      tokens = Lexer.tokenize(sql, syntax);
    } catch (SQLException malformed) {
      return null;
    }
    int end = tokens.findSymbol(0, ";");
    if (tokens.findIndex(end, index -> !tokens.isSymbol(index, ";")) < tokens.size()) {
      return null;
    }
    StringJoiner words = new StringJoiner(" ", "", " ");
    for (int index = 0; index < end; index++) {
      words.add(tokens.getToken(index).text().toUpperCase(Locale.ROOT));
    }
    return words.toString();
  }
}
