package dev.quorate.jdbc.internal.dialect.mysql;

import dev.quorate.jdbc.internal.dialect.SqlSyntax;
import dev.quorate.jdbc.internal.dialect.SqlSyntax.Feature;
import dev.quorate.jdbc.internal.product.Drivers;
import dev.quorate.jdbc.internal.product.MysqlCoreDialect;
import dev.quorate.jdbc.internal.product.Queries;
import dev.quorate.jdbc.internal.product.ServerProduct;
import dev.quorate.jdbc.internal.product.TableName;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.SQLFeatureNotSupportedException;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/** The settings that the dialect reads once and assumes for every connection of a data source. */
record ServerSettings(
    ServerProduct product,
    String version,
    String homeSchema,
    Set<String> sqlModes,
    String timeZone,
    Grants initialGrants,
    boolean hasCaseSensitiveTableNames,
    long maxPacketBytes,
    long waitTimeoutS,
    long preparedStatementsPerConnection,
    boolean rollsBackOnLockTimeout,
    boolean usesMariadbDriver,
    boolean keepsServerSession) {

  /** They change the grammar, or keep a stored value from matching itself. */
  private static final List<String> UNSUPPORTED_SQL_MODES =
      List.of("ORACLE", "MSSQL", "EMPTY_STRING_IS_NULL", "PAD_CHAR_TO_FULL_LENGTH");

  /** The session's time zone, with one spelling for UTC. */
  static final String TIME_ZONE_SQL =
      "IF(IF(@@time_zone = 'SYSTEM', @@system_time_zone, @@time_zone) = 'UTC', '+00:00', @@time_zone)";

  private static final Map<String, Feature> FEATURES_BY_DISABLING_MODE =
      Map.of(
          "NO_BACKSLASH_ESCAPES", Feature.BACKSLASH_ESCAPES,
          "ANSI_QUOTES", Feature.DOUBLE_QUOTED_STRINGS,
          "PIPES_AS_CONCAT", Feature.PIPES_AS_OR,
          "NO_AUTO_VALUE_ON_ZERO", Feature.ZERO_GENERATES_KEY,
          "SIMULTANEOUS_ASSIGNMENT", Feature.REPEATED_ASSIGNMENTS);

  static ServerSettings readSettings(ServerProduct product, Connection connection)
      throws SQLException {
    boolean usesMariadbDriver = connection.getMetaData().getDriverName().contains("MariaDB");
    boolean keepsServerSession = Drivers.keepsServerSession(connection);
    String homeSchema = MysqlCoreDialect.readHomeSchema(connection);
    Grants grants = Grants.readGrants(connection);
    ServerSettings settings =
        Queries.queryRows(
                connection,
                "SELECT @@sql_mode, @@lower_case_table_names,"
                    + " @@max_allowed_packet, @@innodb_rollback_on_timeout, VERSION(), @@wait_timeout, "
                    + TIME_ZONE_SQL
                    + ", @@max_prepared_stmt_count DIV @@max_connections",
                row ->
                    new ServerSettings(
                        product,
                        row.getString(5),
                        homeSchema,
                        Set.of(row.getString(1).split(",", -1)),
                        row.getString(7),
                        grants,
                        row.getInt(2) == 0,
                        row.getLong(3),
                        row.getLong(6),
                        row.getLong(8),
                        row.getBoolean(4),
                        usesMariadbDriver,
                        keepsServerSession))
            .get(0);
    for (String mode : UNSUPPORTED_SQL_MODES) {
      if (settings.sqlModes.contains(mode)) {
        throw new SQLFeatureNotSupportedException("Quorate refuses sql_mode " + mode, "0A000");
      }
    }
    return settings;
  }

  /** Refuses a connection whose {@code sqlMode} gives statements another meaning. */
  void checkSqlMode(String sqlMode) throws SQLException {
    Set<String> modes = Set.of(sqlMode.split(",", -1));
    if (Stream.concat(UNSUPPORTED_SQL_MODES.stream(), FEATURES_BY_DISABLING_MODE.keySet().stream())
        .anyMatch(mode -> modes.contains(mode) != sqlModes.contains(mode))) {
      throw new SQLFeatureNotSupportedException(
          "Quorate refuses a connection with sql_mode %s, because the pool's first had %s"
              .formatted(modes, sqlModes),
          "0A000");
    }
  }

  boolean isMariadb() {
    return product == ServerProduct.MARIADB;
  }

  /** Observed in 10.11.19, and contrary to the manual, so it is not assumed of another series. */
  boolean showsTriggersToWriters() {
    String[] parts = version.split("\\D", -1);
    return isMariadb() && version.startsWith("10.11.") && Integer.parseInt(parts[2]) >= 19;
  }

  boolean isSameTable(TableName first, TableName second) {
    return MysqlCoreDialect.isSameTable(first, second, hasCaseSensitiveTableNames);
  }

  String quoteString(String text) {
    String escaped = sqlModes.contains("NO_BACKSLASH_ESCAPES") ? text : text.replace("\\", "\\\\");
    return "'" + escaped.replace("'", "''") + "'";
  }

  /**
   * Returns whether {@link #getSyntax} parses {@code body}, which was stored under {@code sqlMode}.
   */
  boolean canParseBody(String body, String sqlMode) {
    List<String> modes = List.of(sqlMode.split(",", -1));
    return !modes.contains("ORACLE")
        && !modes.contains("MSSQL")
        && Map.of("ANSI_QUOTES", "\"", "NO_BACKSLASH_ESCAPES", "\\").entrySet().stream()
            .allMatch(
                mode ->
                    modes.contains(mode.getKey()) == sqlModes.contains(mode.getKey())
                        || !body.contains(mode.getValue()));
  }

  SqlSyntax getSyntax() {
    Set<Feature> features =
        EnumSet.of(
            Feature.BACKTICK_IDENTIFIERS,
            Feature.MYSQL_COMMENTS,
            Feature.LEADING_DIGIT_IDENTIFIERS);
    FEATURES_BY_DISABLING_MODE.forEach(
        (disablingMode, feature) -> {
          if (!sqlModes.contains(disablingMode)) {
            features.add(feature);
          }
        });
    return new SqlSyntax(features);
  }
}
