package dev.quorate.jdbc.internal.product;

import dev.quorate.client.DatabaseIdentity.Role;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Optional;

/** Identifies a PostgreSQL server by its start time, as a physical copy has everything else. */
public final class PostgresqlInspector implements ServerInspector {
  public static final String DESCRIPTION_SQL =
      """
      concat('PostgreSQL database ', current_database(), ' on port ',
        current_setting('port'), ', started at ',
        to_char(pg_postmaster_start_time() AT TIME ZONE 'UTC', 'YYYY-MM-DD"T"HH24:MI:SS.US"Z"'))\
      """;

  @Override
  public String describeServer(Connection connection) throws SQLException {
    return Queries.queryString(connection, "SELECT " + DESCRIPTION_SQL);
  }

  /** A pooler answers the handshake itself, with a process id of its own. */
  @Override
  public boolean keepsServer(Connection connection) throws SQLException {
    try {
      ClassLoader loader = connection.unwrap(Connection.class).getClass().getClassLoader();
      Class<?> driverType = Class.forName("org.postgresql.PGConnection", false, loader);
      return connection.isWrapperFor(driverType)
          && String.valueOf(
                  driverType.getMethod("getBackendPID").invoke(connection.unwrap(driverType)))
              .equals(Queries.queryString(connection, "SELECT pg_backend_pid()"));
    } catch (ReflectiveOperationException unknownDriver) {
      return false;
    }
  }

  @Override
  public Optional<String> findSequenceSourceSql() {
    return Optional.of("pg_current_wal_insert_lsn() - '0/0'");
  }

  @Override
  public String getTimeSql() {
    return "date_part('epoch', clock_timestamp())";
  }

  @Override
  public Role readRole(Connection connection) throws SQLException {
    return Role.valueOf(
        Queries.queryString(
            connection,
            """
            SELECT CASE
              WHEN pg_is_in_recovery() THEN 'READ_ONLY'
              WHEN EXISTS (SELECT FROM pg_subscription_rel WHERE srrelid IN
                  (to_regclass('quorate_undo'), to_regclass('quorate_tcc_branch'),
                   to_regclass('quorate_prepared')))
                THEN 'WRITABLE_REPLICA'
              ELSE 'PRIMARY' END
            """));
  }

  /**
   * A sender that is connected to a database serves logical decoding, and no standby. A base backup
   * has two senders of one name. A disconnected standby leaves only its slot, which nothing but the
   * name tells from an archiver's.
   */
  @Override
  public Optional<String> findFailoverRisk(Connection connection) throws SQLException {
    return Queries.queryStrings(
            connection,
            """
            SELECT format('it has %s, and %s is %L', standby, name, setting)
            FROM pg_settings, (
              SELECT 'a standby' FROM pg_stat_replication r JOIN pg_stat_activity a USING (pid)
              WHERE a.datid IS NULL
                AND r.application_name NOT IN ('pg_basebackup', 'pg_receivewal', 'barman_receive_wal')
                AND NOT EXISTS (SELECT FROM pg_stat_progress_basebackup
                  JOIN pg_stat_activity b USING (pid) WHERE b.application_name = r.application_name)
              UNION ALL
              SELECT format('the slot %s of a disconnected standby', slot_name)
              FROM pg_replication_slots
              WHERE slot_type = 'physical' AND NOT active AND NOT temporary
                AND wal_status <> 'lost' AND slot_name !~ 'barman|receivewal|archiv'
            ) AS standbys (standby)
            WHERE (name, setting) IN
              (('synchronous_standby_names', ''), ('synchronous_commit', 'local'))
            """)
        .stream()
        .findFirst();
  }
}
