package dev.quorate.jdbc.internal.migration;

import dev.quorate.jdbc.internal.core.CatalogReader;
import dev.quorate.jdbc.internal.dialect.ConstraintControl;
import dev.quorate.jdbc.internal.dialect.Dialect;
import dev.quorate.jdbc.internal.dialect.Dialects;
import dev.quorate.jdbc.internal.product.Queries;
import dev.quorate.jdbc.internal.sql.FunctionCalls.RelationName;
import dev.quorate.jdbc.internal.sql.MigrationEffects;
import dev.quorate.jdbc.internal.sql.Scripts;
import dev.quorate.jdbc.internal.sql.SqlFragment;
import dev.quorate.jdbc.internal.undo.CatalogEffects;
import dev.quorate.jdbc.internal.undo.MigrationGuard;
import dev.quorate.protocol.FormatVersions;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.sql.DataSource;
import org.jspecify.annotations.Nullable;

/** Tells which global writes each statement of a script would delay. It only reads the catalog. */
public final class MigrationCheck {
  /** A line with a command of psql or of the MySQL client. */
  private static final Pattern CLIENT_COMMAND =
      Pattern.compile("(?im)^[ \\t]*(\\\\\\S.*|(?:source|delimiter)[ \\t]+[^\\s,]+[ \\t]*)$");

  /** Such a command that sends no SQL, and selects no other database. */
  private static final Pattern HARMLESS_CLIENT_COMMAND =
      Pattern.compile("\\\\(set|unset|pset|echo|qecho|warn|timing|x|encoding|(un)?restrict)\\b.*");

  /** A placeholder of Flyway or Liquibase, or a variable of psql in the position of a name. */
  private static final Pattern PLACEHOLDER =
      Pattern.compile("\\$\\{|(?<![:\\w\\])\\[]):[\\p{L}_\"]");

  private static final Pattern NAMESPACE_SELECTION =
      Pattern.compile(
          """
          (?is)SET\\s+((SESSION|LOCAL)\\s+)?(search_path|SCHEMA)\\b.*|RESET\\s+(search_path|ALL)|USE\\s+\\S+\
          |SELECT\\s+(pg_catalog\\.)?set_config\\('search_path',\\s*'[^']*',\\s*(true|false)\\)\
          """);

  private static final Pattern TABLE_CREATION =
      Pattern.compile(
          "(?is)CREATE\\s+(?:\\w+\\s+){0,3}?(?:TABLE|VIEW)\\s+(?:IF\\s+NOT\\s+EXISTS\\s+)?(?:[^\\s(.]+\\.)?([^\\s(.]+).*");

  /** A statement that fails unless its first table exists. */
  private static final Pattern TABLE_USE =
      Pattern.compile("(?is)(INSERT|UPDATE|DELETE|ALTER\\s+TABLE(?!\\s+IF\\s))\\s.*");

  /**
   * One statement of the script.
   *
   * @param blockedWrites null if no global write waits for it
   * @param isOnline false if all writes to a table wait for its whole duration
   */
  public record Finding(String statement, @Nullable String blockedWrites, boolean isOnline) {}

  private final DataSource database;
  private final Connection connection;
  private final Dialect dialect;

  /** The unqualified names, in lower case, of the tables that earlier statements create. */
  private final Set<String> newTableNames = new HashSet<>();

  private MigrationCheck(DataSource database, Connection connection) throws SQLException {
    this.database = database;
    this.connection = connection;
    dialect = Dialects.findProvider(connection.getMetaData()).createDialect(connection);
  }

  /**
   * It assumes format version 4, and judges every statement by the database's present tables. What
   * it cannot judge is not online.
   */
  public static List<Finding> checkScript(DataSource database, String script) throws SQLException {
    try (Connection connection = database.getConnection()) {
      MigrationCheck check = new MigrationCheck(database, connection);
      // Behind a pooler, only a rollback keeps a search path from reaching other clients.
      boolean usesTransaction =
          check.dialect.getConstraintControl() == ConstraintControl.POSTGRESQL;
      connection.setAutoCommit(!usesTransaction);
      try {
        return check.listFindings(script.replaceFirst("^\uFEFF", ""));
      } finally {
        if (usesTransaction) {
          connection.rollback();
          connection.setAutoCommit(true);
        }
      }
    }
  }

  private List<Finding> listFindings(String script) throws SQLException {
    List<Finding> findings = new ArrayList<>();
    for (MatchResult match : CLIENT_COMMAND.matcher(script).results().toList()) {
      String command = match.group(1);
      if (command.startsWith("\\") && HARMLESS_CLIENT_COMMAND.matcher(command).matches()) {
        findings.add(new Finding(command, null, true));
      } else if (isClientCommand(command)) {
        findings.add(createUnknownFinding(command, "this client command is not interpreted"));
      }
    }
    String sql =
        CLIENT_COMMAND
            .matcher(script)
            .replaceAll(match -> isClientCommand(match.group(1)) ? "" : "$0");
    if (findings.isEmpty() || !sql.isBlank()) {
      for (String statement : splitScript(sql, dialect)) {
        findings.add(checkStatement(statement));
      }
    }
    return findings;
  }

  /** The MySQL client's words can also be the names of columns. */
  private boolean isClientCommand(String line) {
    return line.startsWith("\\")
        || (dialect.getConstraintControl() == ConstraintControl.MYSQL
            && line.matches("(?i)source\\s.*\\.\\w+;?\\s*|delimiter\\s+\\W+"));
  }

  private Finding checkStatement(String sql) throws SQLException {
    String maskedSql = Scripts.maskCommentsAndStrings(sql, dialect.getSyntax());
    if (maskedSql.contains(";") && !hasDollarQuotes(sql)) {
      return createUnknownFinding(sql, "the end of this compound statement was not found");
    } else if (PLACEHOLDER.matcher(maskedSql.replaceAll("(?s)(\\$\\w*\\$).*?\\1", "?")).find()
        || (NAMESPACE_SELECTION.matcher(sql).matches() && sql.contains("${"))) {
      return createUnknownFinding(sql, "replace its placeholder with the value");
    } else if (NAMESPACE_SELECTION.matcher(sql).matches()) {
      Queries.executeSql(connection, sql);
      return new Finding(sql, null, true);
    }
    Matcher creation = TABLE_CREATION.matcher(maskedSql);
    if (creation.matches()) {
      newTableNames.add(creation.group(1).replaceAll("[\"`]", "").toLowerCase(Locale.ROOT));
    }
    MigrationEffects effects =
        MigrationGuard.findNonCreatingSql(connection, dialect, sql) != null
            ? MigrationEffects.NONE
            : CatalogEffects.resolveEffects(
                connection, dialect, MigrationEffects.findEffects(sql, dialect.getSyntax()));
    if (TABLE_USE.matcher(maskedSql).matches()
        && !effects.relations().isEmpty()
        && !isKnownTable(effects.relations().get(0))) {
      return createUnknownFinding(sql, "the account finds no such table");
    }
    CatalogReader reader =
        new CatalogReader() {
          @Override
          public <T> T readCatalog(CatalogQuery<T> query) throws SQLException {
            return query.runQuery(connection);
          }
        };
    MigrationGuard guard =
        new MigrationGuard(
            connection, database, dialect, reader, effects, Duration.ZERO, FormatVersions.V4);
    return new Finding(sql, guard.describeBlocking(), !guard.blocksAllWrites());
  }

  private boolean isKnownTable(RelationName name) throws SQLException {
    return newTableNames.contains(name.name().text().toLowerCase(Locale.ROOT))
        || dialect.resolveTable(connection, name.schema(), name.name()).isPresent();
  }

  private static Finding createUnknownFinding(String statement, String reason) {
    return new Finding(statement, "unknown: " + reason, false);
  }

  private static boolean hasDollarQuotes(String sql) {
    return sql.matches("(?s)[^;]*(\\$\\w*\\$).*\\1[^;]*");
  }

  /** The prefix makes a script of one statement a list too. */
  private static List<String> splitScript(String script, Dialect dialect) throws SQLException {
    List<SqlFragment> statements =
        Scripts.splitStatements("SELECT 1;\n" + script, dialect.getSyntax());
    if (statements.isEmpty()) {
      throw new SQLException(
          "The script has no statement, or an unbalanced quote or bracket", "42000");
    }
    return statements.stream()
        .skip(1)
        .map(statement -> statement.text().replaceFirst(";\\s*$", ""))
        .toList();
  }
}
