package dev.quorate.jdbc.internal.dialect.postgresql;

import dev.quorate.jdbc.internal.dialect.ValidityCondition;
import dev.quorate.jdbc.internal.dialect.WriteCountQueries;
import java.util.List;

/**
 * The functions that the wrapper installs. PL/pgSQL keeps its plans for the life of a server
 * session, also behind a pooler. See journal/measurements/database-cost.md.
 */
final class PostgresqlFunctions {
  static final List<String> NAMES =
      List.of(
          "quorate_format_value",
          "quorate_verify_table",
          "quorate_check_table",
          "quorate_count_writes",
          "quorate_lock_record");

  /**
   * A hash of the catalog rows of a table and its partitions, whose oids are the array {@code
   * %1$s}. A foreign key counts by the internal triggers on both of its tables.
   */
  static final String FINGERPRINT_FORMAT =
      """
      pg_catalog.hashtext(pg_catalog.concat(
        ARRAY(SELECT oid FROM pg_catalog.pg_trigger WHERE tgrelid = ANY (%1$s) AND tgenabled <> 'D' ORDER BY 1),
        ARRAY(SELECT inhrelid FROM pg_catalog.pg_inherits WHERE inhparent = ANY (%1$s) ORDER BY 1),
        ARRAY(SELECT indexrelid FROM pg_catalog.pg_index WHERE indrelid = (%1$s)[1]
          AND (indisunique OR indisexclusion) ORDER BY 1),
        ARRAY(SELECT xmin FROM pg_catalog.pg_attribute WHERE attrelid = (%1$s)[1] AND attnum > 0 ORDER BY attnum),
        (SELECT (nspname, relname, relhasrules, relhassubclass, relrowsecurity, relchecks)
          FROM pg_catalog.pg_class c JOIN pg_catalog.pg_namespace n ON n.oid = relnamespace
          WHERE c.oid = (%1$s)[1])))\
      """;

  private static final String FORMAT_VALUE_SQL =
      """
      CREATE OR REPLACE FUNCTION quorate_format_value(value anyelement) RETURNS text
      LANGUAGE plpgsql STABLE STRICT
      SET TimeZone = 'UTC' SET DateStyle = 'ISO' SET IntervalStyle = 'iso_8601'
      SET extra_float_digits = 3 SET bytea_output = 'hex' SET lc_monetary = 'C'
      SET search_path = pg_catalog
      AS 'BEGIN RETURN format(''%s'', value); END'\
      """;

  /**
   * Fails unless the table has {@code fingerprint}. The session caches a success as a prepared
   * statement, its probe. DDL on a table that a regclass constant names makes the server analyze
   * the probe again, which changes the value of 'now' unless the transaction is the same.
   */
  private static final String VERIFY_TABLE_SQL =
      """
      CREATE OR REPLACE FUNCTION quorate_verify_table(table_ids oid[], fingerprint integer, is_unqualified boolean)
      RETURNS boolean LANGUAGE plpgsql VOLATILE AS $$
      DECLARE
        probe_name text := 'quorate_probe_' || table_ids[1];
        cached_fingerprint integer;
      BEGIN
        IF is_unqualified AND NOT pg_table_is_visible(table_ids[1]) THEN RAISE '%1$s'; END IF;
        BEGIN
          EXECUTE 'EXECUTE ' || probe_name INTO cached_fingerprint;
          IF cached_fingerprint = fingerprint THEN RETURN true; END IF;
          EXECUTE 'DEALLOCATE ' || probe_name;
        EXCEPTION WHEN invalid_sql_statement_name THEN NULL;
        END;
        BEGIN
          EXECUTE pg_catalog.format(
            $probe$PREPARE %%s AS SELECT %%s WHERE CAST('now' AS timestamptz) = nullif(%%L, now())
              AND CAST(ARRAY['%%s'] AS regclass[]) IS NOT NULL$probe$,
            probe_name, fingerprint, now(), pg_catalog.array_to_string(table_ids, ''', '''));
          IF fingerprint = %2$s THEN RETURN true; END IF;
          RAISE '%1$s';
        EXCEPTION WHEN OTHERS OR query_canceled THEN
          IF probe_name IN (SELECT name FROM pg_catalog.pg_prepared_statements) THEN
            EXECUTE 'DEALLOCATE ' || probe_name;
          END IF;
          RAISE;
        END;
      END $$\
      """
          .formatted(
              ValidityCondition.FAILURE_TEXT,
              FINGERPRINT_FORMAT.formatted("table_ids").indent(4).strip());

  /**
   * The planner evaluates it, so a prepared statement repeats the check only after DDL. An
   * IMMUTABLE function itself would read the catalog with a snapshot from before the table lock.
   */
  private static final String CHECK_TABLE_SQL =
      """
      CREATE OR REPLACE FUNCTION quorate_check_table(table_ids regclass[], fingerprint integer, is_unqualified boolean)
      RETURNS boolean IMMUTABLE RETURN quorate_verify_table(table_ids, fingerprint, is_unqualified)\
      """;

  /**
   * Returns the session's unreported count of written rows, and fails if that exceeds {@code
   * max_count}. Only that second call looks for tables newer than {@code last_id}, unless the
   * session has temporary ones. Only the locks reveal a table that is newer than the snapshot.
   * Table 2995 has a row per large object.
   */
  private static final String COUNT_WRITES_SQL =
      """
      CREATE OR REPLACE FUNCTION quorate_count_writes(table_ids oid[], last_id oid, max_count bigint)
      RETURNS bigint LANGUAGE plpgsql STABLE AS $$
      DECLARE
        table_id oid;
        write_count bigint := pg_stat_get_xact_tuples_deleted('2995');
      BEGIN
        IF max_count IS NOT NULL AND pg_current_xact_id_if_assigned() IS NULL THEN RETURN NULL; END IF;
        IF max_count IS NOT NULL OR pg_my_temp_schema() <> '0' THEN
          table_ids := table_ids || ARRAY(SELECT oid FROM pg_catalog.pg_class
            WHERE oid > (SELECT last_id) AND oid <= (SELECT CAST(-1 AS oid)) AND relkind = 'r');
          IF current_setting('transaction_isolation') <> 'read committed' THEN
            table_ids := table_ids || ARRAY(SELECT relation FROM pg_catalog.pg_locks
              WHERE pid = pg_backend_pid() AND mode = 'RowExclusiveLock'
                AND NOT EXISTS (SELECT FROM pg_catalog.pg_class WHERE oid = relation OFFSET 0));
          END IF;
        END IF;
        FOREACH table_id IN ARRAY table_ids LOOP
          IF pg_stat_get_xact_blocks_fetched(table_id) + pg_stat_get_xact_tuples_inserted(table_id) > 0 THEN
            write_count := write_count + pg_stat_get_xact_tuples_inserted(table_id)
              + pg_stat_get_xact_tuples_updated(table_id) + pg_stat_get_xact_tuples_deleted(table_id);
          END IF;
          IF write_count > max_count THEN
            RAISE '%%', CASE WHEN table_id > last_id THEN '%s' ELSE '%s' END;
          END IF;
        END LOOP;
        RETURN write_count;
      END $$\
      """
          .formatted(WriteCountQueries.NEW_TABLE_FAILURE_TEXT, WriteCountQueries.FAILURE_TEXT);

  /**
   * Fails unless it can lock a branch's record. The table is often empty when the plan is chosen.
   */
  private static final String LOCK_RECORD_SQL =
      """
      CREATE OR REPLACE FUNCTION quorate_lock_record(locked_transaction_id bigint, locked_branch_id bigint)
      RETURNS void LANGUAGE plpgsql SET enable_seqscan = off AS $$
      BEGIN
        PERFORM FROM quorate_undo WHERE transaction_id = locked_transaction_id
          AND branch_id = locked_branch_id AND payload IS NOT NULL FOR SHARE;
        IF NOT FOUND THEN RAISE 'quorate_record_is_missing'; END IF;
      END $$\
      """;

  static final List<String> DEFINITIONS =
      List.of(
          FORMAT_VALUE_SQL, VERIFY_TABLE_SQL, CHECK_TABLE_SQL, COUNT_WRITES_SQL, LOCK_RECORD_SQL);

  private PostgresqlFunctions() {}
}
