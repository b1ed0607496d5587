package dev.quorate.jdbc.internal.product;

import java.sql.Connection;
import java.sql.SQLException;
import java.sql.SQLFeatureNotSupportedException;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** PostgreSQL 14 or later. */
public class PostgresqlCoreDialect implements CoreDialect {
  /**
   * Is always true, and makes the transaction's commit send the warning for {@link StandbyWaits}.
   */
  public static final String ENABLE_WARNINGS_SQL =
      "(current_setting('client_min_messages') <> 'error' OR set_config('client_min_messages', 'warning', true) <> '')";

  private static final int MIN_MAJOR_VERSION = 14;

  private final String homeSchema;

  protected PostgresqlCoreDialect(String homeSchema) {
    this.homeSchema = homeSchema;
  }

  /** Refuses an old server, and returns the schema for Quorate's tables. */
  public static String readHomeSchema(Connection connection) throws SQLException {
    int majorVersion = connection.getMetaData().getDatabaseMajorVersion();
    if (majorVersion < MIN_MAJOR_VERSION) {
      throw new SQLFeatureNotSupportedException(
          "Quorate needs PostgreSQL " + MIN_MAJOR_VERSION + " or later, not " + majorVersion,
          "0A000");
    }
    // An existing table of branches anywhere on the search path wins, so that services whose paths
    // start
    // with different schemas share one resource.
    String homeSchema =
        Queries.queryString(
            connection,
            """
            SELECT coalesce((SELECT n.nspname FROM pg_class c
                             JOIN pg_namespace n ON n.oid = c.relnamespace
                             WHERE c.oid = coalesce(to_regclass('quorate_undo'),
                                                    to_regclass('quorate_prepared'))),
                            current_schema(), '')
            """);
    if (homeSchema.isEmpty()) {
      throw new SQLException("The connection's search_path names no existing schema", "3F000");
    }
    return homeSchema;
  }

  @Override
  public String quoteIdentifier(String catalogName) {
    return '"' + catalogName.replace("\"", "\"\"") + '"';
  }

  /** The server folds only ASCII letters in a multibyte encoding. */
  public String foldIdentifier(Identifier identifier) {
    if (identifier.isQuoted()) {
      return identifier.text();
    }
    char[] characters = identifier.text().toCharArray();
    for (int index = 0; index < characters.length; index++) {
      if (characters[index] <= 'Z') {
        characters[index] = Character.toLowerCase(characters[index]);
      }
    }
    return new String(characters);
  }

  @Override
  public Optional<TableName> resolveTable(
      Connection connection, @Nullable Identifier schema, Identifier name) throws SQLException {
    String qualifier = schema == null ? "" : quoteIdentifier(foldIdentifier(schema)) + ".";
    return resolveTable(connection, qualifier + quoteIdentifier(foldIdentifier(name)));
  }

  @Override
  public String getSharedLockingClause() {
    return " FOR SHARE";
  }

  @Override
  public String getHomeSchema() {
    return homeSchema;
  }

  @Override
  public String formatDurableValue(String valueSql) {
    return formatDurableSql("CASE WHEN " + ENABLE_WARNINGS_SQL + " THEN " + valueSql + " END");
  }

  /** Like {@link #formatDurableValue}, for a stored function whose caller enables warnings. */
  public static String formatDurableSql(String valueSql) {
    return "CASE WHEN current_setting('synchronous_commit') NOT IN ('off', 'local')"
        + " OR set_config('synchronous_commit', NULL, true) <> '' THEN "
        + valueSql
        + " END";
  }

  @Override
  public boolean supportsWritingWith() {
    return true;
  }

  @Override
  public FailureKind classifyFailure(SQLException failure) {
    String state = Objects.requireNonNullElse(failure.getSQLState(), "");
    return switch (state) {
      // The server ended the session: a timeout, a shutdown or a crash.
      case "25P03", "25P04", "57P01", "57P02", "57P03", "57P04", "57P05" -> FailureKind.CONNECTION;
      case "25P02" -> FailureKind.TRANSACTION_ROLLBACK; // An earlier statement failed.
      case "55P03" -> FailureKind.LOCK_TIMEOUT;
      case "23505" -> FailureKind.DUPLICATE_KEY;
      case "42P01", "42703", "42704", "42804", "42883", "428C9" -> FailureKind.SCHEMA;
      // A function has changed the statement's own row, so DDL may have made it write.
      case "27000" -> FailureKind.SCHEMA;
      // A prepared statement's result type changed; other unsupported features share the state.
      case "0A000" ->
          PostgresqlErrors.isChangedResultType(failure)
              ? FailureKind.SCHEMA
              : FailureKind.STATEMENT;
      default -> SqlStates.classifyFailure(failure);
    };
  }

  @Override
  public Optional<String> findDurabilityRisk(Connection connection) throws SQLException {
    for (String name : List.of("fsync", "synchronous_commit")) {
      if (readSetting(connection, name).equals("off")) {
        return Optional.of(name + " is off");
      }
    }
    return Optional.empty();
  }

  private static String readSetting(Connection connection, String name) throws SQLException {
    return Queries.queryString(connection, "SELECT current_setting(?)", name);
  }

  /**
   * Resolves {@code tableSql}, a quoted name, through the session's search path. For a schema that
   * the role may not use, {@code to_regclass} would abort the transaction.
   */
  public static Optional<TableName> resolveTable(Connection connection, String tableSql)
      throws SQLException {
    return Queries.queryRows(
            connection,
            """
            SELECT n.nspname, c.relname FROM pg_class c
            JOIN pg_namespace n ON n.oid = c.relnamespace WHERE c.oid = (
              SELECT CASE WHEN cardinality(part) = 1 OR part[1] = 'pg_temp'
                OR has_schema_privilege(to_regnamespace(quote_ident(part[1])), 'USAGE')
                THEN to_regclass(spelling) END
              FROM CAST(? AS text) AS spelling, parse_ident(spelling) AS part)
            """,
            row -> new TableName(row.getString(1), row.getString(2)),
            tableSql)
        .stream()
        .findFirst();
  }
}
