package dev.quorate.jdbc.internal.migration;

import dev.quorate.jdbc.internal.core.CatalogReader;
import dev.quorate.jdbc.internal.dialect.Dialect;
import dev.quorate.jdbc.internal.dialect.Dialects;
import dev.quorate.jdbc.internal.sql.MigrationEffects;
import dev.quorate.jdbc.internal.sql.Scripts;
import dev.quorate.jdbc.internal.sql.SqlFragment;
import dev.quorate.jdbc.internal.undo.MigrationGuard;
import dev.quorate.protocol.FormatVersions;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import javax.sql.DataSource;
import org.jspecify.annotations.Nullable;

/** Tells which global writes each statement of a script would delay. It only reads the catalog. */
public final class MigrationCheck {
  /**
   * One statement of the script.
   *
   * @param blockedWrites null if no global write waits for it
   * @param isOnline false if all writes to a table wait for its whole duration
   */
  public record Finding(String statement, @Nullable String blockedWrites, boolean isOnline) {}

  private MigrationCheck() {}

  /** It assumes format version 4, and judges every statement by the database's present tables. */
  public static List<Finding> checkScript(DataSource database, String script) throws SQLException {
    try (Connection connection = database.getConnection()) {
      Dialect dialect = Dialects.findProvider(connection.getMetaData()).createDialect(connection);
      CatalogReader reader =
          new CatalogReader() {
            @Override
            public <T> T readCatalog(CatalogQuery<T> query) throws SQLException {
              return query.runQuery(connection);
            }
          };
      List<Finding> findings = new ArrayList<>();
      for (String sql : splitScript(script, dialect)) {
        MigrationEffects effects =
            MigrationGuard.findNonCreatingSql(connection, dialect, sql) != null
                ? MigrationEffects.NONE
                : MigrationGuard.resolveAdditions(
                    connection, dialect, MigrationEffects.findEffects(sql, dialect.getSyntax()));
        MigrationGuard guard =
            new MigrationGuard(
                connection, database, dialect, reader, effects, Duration.ZERO, FormatVersions.V4);
        findings.add(
            Scripts.maskCommentsAndStrings(sql, dialect.getSyntax()).contains(";")
                    && !hasDollarQuotes(sql)
                ? new Finding(
                    sql, "unknown: the end of this compound statement was not found", false)
                : new Finding(sql, guard.describeBlocking(), !guard.blocksAllWrites()));
      }
      return findings;
    }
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
