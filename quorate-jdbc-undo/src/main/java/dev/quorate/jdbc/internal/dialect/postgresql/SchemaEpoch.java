package dev.quorate.jdbc.internal.dialect.postgresql;

import dev.quorate.jdbc.internal.product.Queries;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A random number that an event trigger replaces before any DDL. A driver that prepares nothing, as
 * behind PgBouncer, repeats each plan-time check with every statement. While the epoch is
 * unchanged, those checks read one page instead of the catalog. It is a part of the DDL guard, and
 * so needs a superuser. See journal/decisions/migrations/code-guard.md.
 */
public final class SchemaEpoch {
  private static final String TRIGGER_NAME = "quorate_renew_epoch";

  /** The keys of an advisory lock, which a transaction holds from its first DDL to its end. */
  private static final String LOCK_KEYS = "1903521650, 1701867363";

  /**
   * The search path counts, because a role or a temporary table can change it without DDL. So does
   * the version of the trigger's row, because disabling the trigger fires no trigger. Only a
   * volatile function under READ COMMITTED reads the latest version.
   */
  private static final String EPOCH_SQL =
      """
      pg_catalog.concat(CAST(CAST('quorate_guard.epoch' AS regclass) AS oid), ' ',
        pg_catalog.pg_sequence_last_value('quorate_guard.epoch'), pg_catalog.current_schemas(true),
        pg_catalog.current_setting('transaction_isolation'), quorate_guard.read_trigger_version())\
      """;

  /** They follow the creation of the schema {@code quorate_guard}. */
  public static final List<String> DEFINITIONS =
      List.of(
          "CREATE SEQUENCE quorate_guard.epoch MINVALUE 0",
          "GRANT USAGE ON SCHEMA quorate_guard TO PUBLIC",
          "GRANT SELECT ON quorate_guard.epoch TO PUBLIC",
          """
          CREATE FUNCTION quorate_guard.renew_epoch() RETURNS event_trigger
          LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
          BEGIN
            -- setval assigns a transaction id, after which DROP INDEX CONCURRENTLY refuses to run.
            IF TG_EVENT = 'ddl_command_start' AND TG_TAG = 'DROP INDEX' AND current_query() ~* 'concurrently' THEN
              RETURN;
            END IF;
            PERFORM pg_advisory_xact_lock_shared(%s);
            PERFORM setval('quorate_guard.epoch', uuid_hash_extended(gen_random_uuid(), 0) & 9223372036854775807);
          END $$\
          """
              .formatted(LOCK_KEYS),
          """
          CREATE FUNCTION quorate_guard.read_trigger_version() RETURNS text LANGUAGE plpgsql VOLATILE AS $$
          BEGIN
            RETURN (SELECT xmin FROM pg_catalog.pg_event_trigger WHERE evtname OPERATOR(pg_catalog.=) '%s' LIMIT 1);
          END $$\
          """
              .formatted(TRIGGER_NAME),
          """
          CREATE FUNCTION quorate_guard.has_epoch(expected_epoch text) RETURNS boolean
          LANGUAGE plpgsql IMMUTABLE PARALLEL SAFE AS $$ BEGIN RETURN expected_epoch = %s; END $$\
          """
              .formatted(EPOCH_SQL),
          "CREATE EVENT TRIGGER %s ON ddl_command_start EXECUTE FUNCTION quorate_guard.renew_epoch()"
              .formatted(TRIGGER_NAME),
          "ALTER EVENT TRIGGER %s ENABLE ALWAYS".formatted(TRIGGER_NAME),
          "CREATE EVENT TRIGGER %s_after_drop ON ddl_command_end WHEN TAG IN ('DROP INDEX') EXECUTE FUNCTION quorate_guard.renew_epoch()"
              .formatted(TRIGGER_NAME),
          "ALTER EVENT TRIGGER %s_after_drop ENABLE ALWAYS".formatted(TRIGGER_NAME),
          "GRANT EXECUTE ON FUNCTION quorate_guard.has_epoch, quorate_guard.read_trigger_version TO PUBLIC");

  /**
   * A standby does not see the locks of the primary's DDL, nor a fixed snapshot its result. From
   * PostgreSQL 17 on, the setting {@code event_triggers} lets DDL skip the trigger without a trace.
   */
  private static final String IS_USABLE_SQL =
      """
      SELECT FROM pg_catalog.pg_event_trigger JOIN pg_catalog.pg_proc p ON p.oid = evtfoid
      WHERE evtname = '%s' AND evtenabled = 'A' AND has_schema_privilege(pronamespace, 'USAGE')
        AND NOT pg_is_in_recovery() AND current_setting('transaction_isolation') = 'read committed'
        AND current_setting('event_triggers', true) IS NULL
      """
          .formatted(TRIGGER_NAME);

  private static final String IS_LOCKED_SQL =
      """
      SELECT FROM pg_catalog.pg_locks WHERE locktype = 'advisory' AND objsubid = 2 AND (classid, objid) = (%s)
        AND database = (SELECT oid FROM pg_catalog.pg_database WHERE datname = current_database())
      """
          .formatted(LOCK_KEYS);

  /** It needs no escape in a literal. */
  private static final Pattern SIMPLE_TEXT = Pattern.compile("[^'\\\\]*");

  private final boolean isEnabled;

  /**
   * A driver that prepares statements would prepare them again for each epoch, and gain nothing.
   */
  SchemaEpoch(boolean plansEachStatement) {
    isEnabled = plansEachStatement;
  }

  boolean isEnabled() {
    return isEnabled;
  }

  /**
   * Returns an epoch whose DDL is visible to every later query, or null. DDL takes the lock before
   * it replaces the epoch, so it has ended unless the lock is found afterwards.
   */
  @Nullable String readEpoch(Connection connection) throws SQLException {
    if (!isEnabled || !hasRow(connection, IS_USABLE_SQL)) {
      return null;
    }
    String epoch = Queries.queryString(connection, "SELECT " + EPOCH_SQL);
    // The trigger may have been disabled after the first query.
    return !hasRow(connection, IS_USABLE_SQL)
            || hasRow(connection, IS_LOCKED_SQL)
            || !SIMPLE_TEXT.matcher(epoch).matches()
        ? null
        : epoch;
  }

  /** Returns {@code checkSql}, which the planner skips in {@code epoch} unless that is null. */
  static String formatShortcut(@Nullable String epoch, String checkSql) {
    return epoch == null
        ? checkSql
        : "(quorate_guard.has_epoch('" + epoch + "') OR " + checkSql + ")";
  }

  /**
   * Returns whether a statement has failed because the DDL guard was removed or replaced. One that
   * has waited for the dropped sequence gets XX000.
   */
  static boolean isMissing(SQLException failure) {
    return List.of("3F000", "42883", "42P01", "42501", "XX000")
            .contains(String.valueOf(failure.getSQLState()))
        && String.valueOf(failure.getMessage()).contains("quorate_guard");
  }

  private static boolean hasRow(Connection connection, String sql) throws SQLException {
    return !Queries.queryRows(connection, sql, row -> true).isEmpty();
  }
}
