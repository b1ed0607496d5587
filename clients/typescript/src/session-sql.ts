// The SQL with which a branch gives its local transactions the behavior of real ones.

/**
 * Returns no row unless the branch has locked a table that has a deferrable trigger. `names` lists
 * the deferrable constraints that are initially immediate and that the current role can name.
 */
export const DEFERRED_TRIGGER_CHECK_SQL = `
  SELECT (
    SELECT pg_catalog.string_agg(name, ', ') FROM (
      SELECT pg_catalog.format('%s.%I', CAST(connamespace AS pg_catalog.regnamespace), conname) AS name
      FROM pg_catalog.pg_constraint
      WHERE condeferrable AND pg_catalog.has_schema_privilege(connamespace, 'USAGE')
        AND NOT pg_catalog.pg_is_other_temp_schema(connamespace)
      GROUP BY connamespace, conname HAVING NOT pg_catalog.bool_or(condeferred)) AS immediate) AS names
  WHERE EXISTS (
    SELECT FROM pg_catalog.pg_constraint WHERE contype = 't' AND condeferrable AND conrelid IN (
      SELECT relation FROM pg_catalog.pg_lock_status()
      WHERE pid = pg_catalog.pg_backend_pid() AND mode = 'RowExclusiveLock'))`;

/** Fires the pending triggers. PostgreSQL has no statement that restores the initial modes. */
export function formatTriggerFiringSql(immediateNames: string | null): string {
  const reset = immediateNames === null ? "" : `; SET CONSTRAINTS ${immediateNames} IMMEDIATE`;
  return `SET CONSTRAINTS ALL IMMEDIATE; SET CONSTRAINTS ALL DEFERRED${reset}`;
}

/**
 * Returns a row if the open savepoint may have written. The transaction and each open savepoint lock
 * their ids, once they have any. A write to a foreign table assigns no id, but locks that table.
 */
export const SAVEPOINT_WRITE_CHECK_SQL = `
  SELECT FROM pg_catalog.pg_lock_status() WHERE pid = pg_catalog.pg_backend_pid()
    AND (pg_catalog.pg_current_xact_id_if_assigned() IS NOT NULL
      OR EXISTS (SELECT FROM pg_catalog.pg_foreign_table))
  HAVING pg_catalog.count(*) FILTER (WHERE locktype = 'transactionid') > 1
    OR pg_catalog.bool_or(mode <> 'AccessShareLock'
      AND relation IN (SELECT ftrelid FROM pg_catalog.pg_foreign_table))`;

const NAME_SQL = "pg_catalog.current_setting('quorate.setting_name')";
const LOG_SQL = "pg_catalog.current_setting('quorate.setting_log', true)";

/**
 * Around an expression, these evaluate it once, return it, and append the previous value of the
 * setting with that name to a log. No catalog lists custom settings, so a snapshot would miss them.
 */
export const SETTING_NAME_PREFIX =
  " pg_catalog.concat(pg_catalog.set_config('quorate.setting_name', ";
export const SETTING_NAME_SUFFIX = `, true), pg_catalog.left(pg_catalog.set_config('quorate.setting_log', pg_catalog.concat(${LOG_SQL}, ',', pg_catalog.json_build_array(${NAME_SQL}, pg_catalog.current_setting(${NAME_SQL}, true))), true), 0))`;

/** Returns that log as a JSON array of pairs of a name and a value, and clears it. */
export const SETTING_LOG_SQL = `SELECT pg_catalog.concat('[', pg_catalog.substr(${LOG_SQL}, 2), ']') AS entries, pg_catalog.set_config('quorate.setting_log', '', true)`;

/** Returns the sources of the stored functions that `$1` names, and of those that they name. */
export const ROUTINE_SOURCE_SQL = `
  WITH RECURSIVE reached (source) AS (
    SELECT CAST($1 AS text) COLLATE "C"
    UNION SELECT pg_catalog.concat(prosrc, pg_catalog.pg_get_function_sqlbody(oid))
    FROM reached JOIN pg_catalog.pg_proc ON oid >= 16384 AND proname = ANY (CAST(
      pg_catalog.regexp_split_to_array(source || ' ' || pg_catalog.lower(source), '[^[:alnum:]_]+') AS name[])))
  SELECT pg_catalog.string_agg(source, ' ') AS source FROM reached`;

/** Returns a row if a function with one of the names in `$1` may write. */
export const VOLATILE_ROUTINE_SQL = `
  SELECT FROM pg_catalog.pg_proc WHERE proname = ANY (CAST($1 AS name[])) AND provolatile = 'v'`;
