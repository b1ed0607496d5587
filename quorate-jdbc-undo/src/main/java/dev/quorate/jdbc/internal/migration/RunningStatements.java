package dev.quorate.jdbc.internal.migration;

import dev.quorate.jdbc.internal.dialect.ConstraintControl;
import dev.quorate.jdbc.internal.dialect.Dialect;
import dev.quorate.jdbc.internal.product.Queries;
import dev.quorate.jdbc.internal.sql.MigrationEffects;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.regex.Pattern;
import javax.sql.DataSource;

/**
 * The work of other sessions on the database server, which continues a statement after its client
 * has ended. The program of a migration cannot be told from other clients, whose work is short.
 */
record RunningStatements(DataSource database, Dialect dialect) {
  /** {@code mayWrite} is false for a plain query. */
  record Statement(String sessionId, boolean mayWrite) {}

  /**
   * Lists open transactions. Any account sees the locks of all sessions, but not their states.
   * Background workers such as autovacuum have no user.
   */
  private static final String POSTGRESQL_SQL =
      """
      SELECT virtualtransaction, pid, bool_or(locktype IN ('relation', 'transactionid') AND mode <> 'AccessShareLock')
      FROM pg_catalog.pg_locks JOIN pg_catalog.pg_stat_activity USING (pid)
      WHERE datname = current_database() AND usesysid IS NOT NULL AND pid <> pg_backend_pid()
      GROUP BY 1, 2 HAVING bool_or(locktype = 'virtualxid')
      """;

  /** Without the PROCESS privilege, an account sees only its own sessions. */
  private static final String MYSQL_SQL =
      """
      SELECT id, id, info FROM information_schema.processlist
      WHERE info IS NOT NULL AND command IN ('Query', 'Execute', 'Killed') AND id <> CONNECTION_ID()
        AND (db = DATABASE() OR INSTR(info, DATABASE()) > 0)
      """;

  /** The comments and parentheses before a statement's first word, except executable comments. */
  private static final Pattern MYSQL_PREFIX =
      Pattern.compile("(?s)(?:[\\s(]++|/\\*(?!M?!).*?\\*/|(?:--\\s|#)[^\\n]*+)*+");

  private static final Pattern MYSQL_QUERY = Pattern.compile("(?i)(SELECT|SHOW|TABLE|VALUES)\\b");

  /** The clauses that can precede a query or a write. */
  private static final Pattern MYSQL_LEADING_CLAUSE =
      Pattern.compile("(?i)(WITH|SET\\s+STATEMENT)\\b");

  private static final long POLL_INTERVAL_MS = 20;

  /** The key stays the same while the work continues. */
  Map<String, Statement> listStatements() throws SQLException {
    try (Connection connection = database.getConnection()) {
      return listStatements(connection);
    }
  }

  /**
   * Waits for the end of the statements that run now, except those of {@code unrelatedIds}.
   *
   * @throws CancellationException if one remains after {@code timeout}
   */
  void awaitStatements(Set<String> unrelatedIds, boolean includesQueries, Duration timeout)
      throws SQLException {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    try (Connection connection = database.getConnection()) {
      Map<String, Statement> remaining = listStatements(connection);
      remaining.keySet().removeAll(unrelatedIds);
      remaining.values().removeIf(statement -> !includesQueries && !statement.mayWrite);
      while (!remaining.isEmpty()) {
        if (System.nanoTime() - deadlineNanos >= 0) {
          throw new CancellationException(
              "The program has ended, but the database sessions %s were still busy after %s s"
                  .formatted(
                      remaining.values().stream().map(Statement::sessionId).sorted().toList(),
                      timeout.toSeconds()));
        }
        Thread.sleep(POLL_INTERVAL_MS);
        remaining.keySet().retainAll(listStatements(connection).keySet());
      }
    } catch (InterruptedException interruption) {
      Thread.currentThread().interrupt();
      throw new CancellationException("The wait for the program's statements was interrupted");
    }
  }

  private Map<String, Statement> listStatements(Connection connection) throws SQLException {
    Map<String, Statement> statements = new HashMap<>();
    String sql =
        switch (dialect.getConstraintControl()) {
          case POSTGRESQL -> POSTGRESQL_SQL;
          case MYSQL -> MYSQL_SQL;
          case SQLITE -> null; // A statement ends with its process.
        };
    if (sql != null) {
      Queries.queryRows(
              connection,
              sql,
              row -> Map.entry(row.getString(1), new Statement(row.getString(2), mayWrite(row))))
          .forEach(entry -> statements.put(entry.getKey(), entry.getValue()));
    }
    return statements;
  }

  private boolean mayWrite(ResultSet row) throws SQLException {
    if (dialect.getConstraintControl() == ConstraintControl.POSTGRESQL) {
      return row.getBoolean(3);
    }
    // The lexer refuses a truncated text, and the executable comment in a query of mysqldump.
    String sql = MYSQL_PREFIX.matcher(row.getString(3)).replaceFirst("");
    return MYSQL_LEADING_CLAUSE.matcher(sql).lookingAt()
        ? MigrationEffects.findEffects(row.getString(3), dialect.getSyntax()).kind()
            != MigrationEffects.Kind.QUERY
        : !MYSQL_QUERY.matcher(sql).lookingAt();
  }
}
