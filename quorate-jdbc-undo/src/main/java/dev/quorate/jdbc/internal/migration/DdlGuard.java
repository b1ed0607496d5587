package dev.quorate.jdbc.internal.migration;

import dev.quorate.jdbc.internal.dialect.postgresql.SchemaEpoch;
import dev.quorate.jdbc.internal.product.Queries;
import java.sql.Connection;
import java.sql.SQLException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * PostgreSQL event triggers that reject DDL which could invalidate an unsettled undo record. They
 * judge the catalog changes of the transaction, so they need no cooperation from its client. DDL
 * through the wrapper passes, because the wrapper has waited for the records. See
 * journal/decisions/migrations/outside-migrations.md.
 */
public final class DdlGuard {
  private static final Logger LOGGER = LoggerFactory.getLogger(DdlGuard.class);

  /**
   * Returns whether a record names the table. A record stores the schema and the table as adjacent
   * length-prefixed texts. Above READ COMMITTED the snapshot can hide records, so there the table
   * counts as written unless a session holds one of its {@code MigrationKeys}. A session that holds
   * its restore key waits for the relevant records itself. It runs with a superuser's rights, and
   * therefore reads nothing but a locked plain table.
   */
  private static final String HAS_WRITER_SQL =
      """
      CREATE OR REPLACE FUNCTION quorate_guard.has_writer(schema_name text, table_name text)
      RETURNS boolean LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
      DECLARE
        encoded_name bytea := (
          SELECT string_agg(set_byte('0', 0, length(convert_to(part, 'UTF8'))) || convert_to(part, 'UTF8'), '')
          FROM unnest(ARRAY[schema_name, table_name]) AS part);
        home_schema text;
        has_record boolean;
      BEGIN
        FOR home_schema IN SELECT nspname FROM pg_class JOIN pg_namespace n ON n.oid = relnamespace
            WHERE relname = 'quorate_undo' AND relkind = 'r' AND relpersistence <> 't' LOOP
          CONTINUE WHEN EXISTS (
            SELECT FROM pg_locks WHERE locktype = 'advisory' AND mode = 'ExclusiveLock' AND granted AND pid = pg_backend_pid()
              AND (classid::bigint << 32 | objid::bigint) = (('x' || left(encode(sha256(convert_to(
                concat('quorate_migration/', home_schema, '/', schema_name, '/', table_name, '/restore'), 'UTF8')), 'hex'), 16))::bit(64) >> 1)::bigint);
          IF current_setting('transaction_isolation') NOT LIKE 'read %' THEN
            CONTINUE WHEN EXISTS (
              SELECT FROM pg_locks, unnest(ARRAY['', concat('/', schema_name, '/', table_name)]) AS suffix
              WHERE locktype = 'advisory' AND mode = 'ExclusiveLock' AND granted
                AND database = (SELECT oid FROM pg_database WHERE datname = current_database())
                AND (classid::bigint << 32 | objid::bigint) = (('x' || left(encode(sha256(convert_to(
                  concat('quorate_migration/', home_schema, suffix), 'UTF8')), 'hex'), 16))::bit(64) >> 1)::bigint);
            IF home_schema = schema_name THEN RETURN true; END IF;
          END IF;
          BEGIN
            EXECUTE format('LOCK TABLE ONLY %I.quorate_undo IN ACCESS SHARE MODE', home_schema);
            CONTINUE WHEN NOT EXISTS (SELECT FROM pg_class c JOIN pg_attribute ON attrelid = c.oid
              WHERE c.oid = to_regclass(format('%I.quorate_undo', home_schema))
                AND relkind = 'r' AND attname = 'payload' AND atttypid = 'bytea'::regtype);
            EXECUTE format('SELECT EXISTS (SELECT FROM ONLY %I.quorate_undo WHERE position($1 IN payload) > 0)',
              home_schema) INTO has_record USING encoded_name;
            IF has_record THEN RETURN true; END IF;
          EXCEPTION WHEN undefined_table OR invalid_schema_name THEN NULL;
          END;
        END LOOP;
        RETURN false;
      END $$
      """;

  /** Matches the tables of Quorate and of migration tools, for which the wrapper takes no lock. */
  private static final String SYSTEM_TABLE_SQL =
      "'^(quorate_.*|flyway_schema_history|databasechangelog(lock)?)$'";

  /**
   * Identifies a foreign key, which a new column type rebuilds without changing the other table.
   */
  private static final String FOREIGN_KEY_SQL =
      "concat(conrelid, conkey, confrelid, confkey, confupdtype, confdeltype, confmatchtype, condeferrable)";

  /**
   * The ages of the catalog rows that the transaction has written. Their xmin is its own or a later
   * one, as that of a savepoint is; the upper limit excludes ids from before a wraparound.
   */
  private static final String NEW_AGES_SQL =
      """
      (SELECT int8range(least(0, pg_current_xact_id_if_assigned()::text::bigint
        - pg_snapshot_xmax(pg_current_snapshot())::text::bigint) - 100000, 0, '[]'))
      """;

  /**
   * Selects the oid of each table that a record can name, with its schema, name and column count.
   * The transaction has created a table if it has locked it and written its row type. ALTER also
   * writes that type, so the result is only valid before the first ALTER.
   */
  private static final String EXISTING_TABLES_SQL =
      """
      (SELECT t.oid, jsonb_build_array(nspname, t.relname, t.relnatts) AS description
      FROM pg_class t JOIN pg_namespace n ON n.oid = t.relnamespace
      WHERE t.oid >= 16384 AND t.relkind IN ('r', 'p') AND NOT t.relispartition AND t.relpersistence <> 't'
        AND t.relname !~* %s
        AND (t.oid NOT IN (SELECT relation FROM pg_locks
            WHERE pid = pg_backend_pid() AND locktype = 'relation' AND mode = 'AccessExclusiveLock')
          OR NOT %s @> (SELECT age(xmin)::bigint FROM pg_type WHERE oid = t.reltype))) AS existing
      """
          .formatted(SYSTEM_TABLE_SQL, NEW_AGES_SQL);

  /**
   * Lists the former names of the tables that the transaction has changed, other than by an
   * additive change as {@code MigrationEffects} defines it. {@code former_tables} maps an oid to
   * the schema, name and column count, and has a key for each foreign key. It is null until an
   * ALTER, since only that changes them.
   */
  private static final String LIST_CHANGED_TABLES_SQL =
      """
      CREATE OR REPLACE FUNCTION quorate_guard.list_changed_tables(former_tables jsonb)
      RETURNS TABLE (schema_name text, table_name text) LANGUAGE sql SET search_path = pg_catalog, pg_temp SET jit = off AS $$
        SELECT former ->> 0, former ->> 1
        FROM (SELECT DISTINCT relation AS id, CASE WHEN former_tables IS NOT NULL THEN former_tables -> relation::text
              ELSE (SELECT description FROM %s WHERE oid = relation) END AS former FROM pg_locks
            WHERE pid = pg_backend_pid() AND mode NOT IN ('AccessShareLock', 'RowShareLock', 'RowExclusiveLock')) AS locked
          JOIN pg_class c ON c.oid = id, %s AS ages (new_ages)
        WHERE former IS NOT NULL AND (relname <> former ->> 1
          OR (SELECT nspname FROM pg_namespace WHERE oid = relnamespace) <> former ->> 0
          OR EXISTS (SELECT FROM pg_attribute a WHERE attrelid = id AND attnum > 0 AND CASE
            WHEN attnum <= (former ->> 2)::int THEN new_ages @> age(a.xmin)::bigint
            ELSE (attnotnull AND NOT atthasdef) OR attgenerated <> '' OR NOT EXISTS (
              SELECT FROM pg_index WHERE indrelid = id AND indisunique AND indpred IS NULL AND indexprs IS NULL
                AND NOT EXISTS (SELECT FROM pg_attribute k
                  WHERE k.attrelid = id AND k.attnum = ANY (indkey[0:indnkeyatts - 1]) AND NOT k.attnotnull)) END)
          OR EXISTS (SELECT FROM (
              SELECT xmin FROM pg_constraint WHERE id IN (conrelid, confrelid) AND contype <> 'n' AND conparentid = 0
                AND former_tables -> %s IS NULL
              UNION ALL SELECT xmin FROM pg_index WHERE indrelid = id AND indisunique
              UNION ALL SELECT xmin FROM pg_rewrite WHERE ev_class = id
              UNION ALL SELECT xmin FROM pg_trigger WHERE tgrelid = id AND NOT tgisinternal AND tgname <> 'quorate_write_guard'
            ) AS definition WHERE new_ages @> age(definition.xmin)::bigint))
      $$
      """
          .formatted(EXISTING_TABLES_SQL, NEW_AGES_SQL, FOREIGN_KEY_SQL);

  /**
   * Lists the tables that the command changes without locking them: those that use a replaced
   * function, also through others, a renamed enum value or a changed domain, and those of a renamed
   * schema.
   */
  private static final String LIST_DEPENDENT_TABLES_SQL =
      """
      CREATE OR REPLACE FUNCTION quorate_guard.list_dependent_tables(command_name text, former_tables jsonb)
      RETURNS TABLE (schema_name text, table_name text) LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET jit = off AS $$
      DECLARE
        object_ids oid[] := ARRAY(SELECT objid FROM pg_event_trigger_ddl_commands());
        table_ids oid[];
      BEGIN
        IF command_name = 'ALTER SCHEMA' THEN
          RETURN QUERY SELECT former ->> 0, former ->> 1 FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace,
            LATERAL (SELECT former_tables -> c.oid::text) AS entry (former)
            WHERE n.oid = ANY (object_ids) AND former ->> 0 <> nspname;
          RETURN;
        ELSIF command_name IN ('CREATE FUNCTION', 'ALTER FUNCTION') THEN
          IF command_name = 'ALTER FUNCTION' OR current_query() ~* 'or\\s+replace' THEN
            object_ids := ARRAY(WITH RECURSIVE called AS (SELECT oid, proname FROM pg_proc WHERE oid = ANY (object_ids)
                UNION SELECT caller.oid, caller.proname FROM called JOIN pg_proc caller ON caller.oid >= 16384 AND (
                  (strpos(lower(caller.prosrc), lower(called.proname)) > 0
                    AND caller.prosrc ~* concat('\\m', regexp_replace(called.proname, '\\W', '.', 'g'), '"?\\s*\\('))
                  OR (caller.prosrc = '' AND EXISTS (SELECT FROM pg_depend WHERE classid = 'pg_proc'::regclass
                    AND objid = caller.oid AND refclassid = classid AND refobjid = called.oid))))
              SELECT oid FROM called);
          END IF;
          table_ids := ARRAY(SELECT tgrelid FROM pg_trigger WHERE tgfoid = ANY (object_ids) AND tgname <> 'quorate_write_guard'
            UNION SELECT coalesce(conrelid, indrelid) FROM pg_depend
              LEFT JOIN pg_constraint k ON classid = 'pg_constraint'::regclass AND k.oid = objid
              LEFT JOIN pg_index ON classid = 'pg_class'::regclass AND indexrelid = objid
              WHERE refclassid = 'pg_proc'::regclass AND refobjid = ANY (object_ids));
        ELSIF command_name = 'ALTER DOMAIN' OR (command_name = 'ALTER TYPE' AND current_query() ~* 'rename') THEN
          table_ids := ARRAY(WITH RECURSIVE used (id) AS (SELECT unnest(object_ids)
              UNION SELECT t.oid FROM used JOIN pg_type t ON id IN (typbasetype, typelem))
            SELECT attrelid FROM pg_attribute JOIN used ON atttypid = id);
        ELSE
          RETURN;
        END IF;
        RETURN QUERY SELECT nspname::text, relname::text FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
          WHERE c.oid IN (SELECT coalesce(pg_partition_root(id), id) FROM unnest(table_ids) AS id)
            AND relkind IN ('r', 'p') AND relpersistence <> 't' AND relname !~* %s;
      END $$
      """
          .formatted(SYSTEM_TABLE_SQL);

  /**
   * The end of a command is checked while it holds its table locks, so no record can follow the
   * check. The wait lets phase two delete the records of committed transactions. A concurrent index
   * commits before its end, so it is checked at its start, against all tables if the statement's
   * text does not show which one it indexes. The restore of a dump, which has pg_dump's settings
   * and format, creates keys and triggers after it has loaded the records.
   */
  private static final String CHECK_DDL_SQL =
      """
      CREATE OR REPLACE FUNCTION quorate_guard.check_ddl() RETURNS event_trigger
      LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
      DECLARE
        former_tables text := nullif(current_setting('quorate.former_tables', true), '');
        deadline timestamptz := clock_timestamp() + interval '2 s';
        indexed_name text[];
        query_text text;
        changed_tables refcursor;
        changed record;
      BEGIN
        IF current_setting('quorate.guard', true) = 'off' OR TG_TAG IN ('GRANT', 'REVOKE', 'COMMENT', 'REINDEX') THEN
          RETURN;
        ELSIF TG_EVENT <> 'sql_drop' AND current_setting('check_function_bodies') = 'off' AND current_setting('row_security') = 'off'
            AND (TG_TAG IN ('CREATE INDEX', 'CREATE TRIGGER', 'CREATE RULE')
              OR (TG_TAG = 'ALTER TABLE' AND current_query() ~ '\\n    ADD CONSTRAINT ')) THEN
          RETURN;
        ELSIF TG_EVENT = 'ddl_command_start' THEN
          IF former_tables IS NULL AND starts_with(TG_TAG, 'ALTER ') THEN
            PERFORM set_config('quorate.former_tables',
              coalesce(jsonb_object_agg(id, description), '{}')::text, true)
            FROM (SELECT oid::text AS id, description FROM %1$s
              UNION ALL SELECT %3$s, 'true' FROM pg_constraint WHERE contype = 'f') AS entry;
          END IF;
          IF TG_TAG <> 'CREATE INDEX' THEN RETURN; END IF;
          query_text := regexp_replace(current_query(), '("[^"]*")|--[^\\n]*|/\\*(?:[^*]|\\*+[^*/])*\\*+/', ' \\1 ', 'g');
          IF query_text !~* 'unique\\s+index\\s+concurrently' THEN RETURN; END IF;
          indexed_name := parse_ident(substring(query_text FROM
            '(?i)concurrently(?:"[^"]*"|[^("])*\\son\\s+(?:only\\s+)?(["_[:alpha:]].*)'), false);
          OPEN changed_tables FOR SELECT description ->> 0 AS schema_name, description ->> 1 AS table_name FROM %1$s
            WHERE indexed_name IS NULL OR description ->> 1 = indexed_name[cardinality(indexed_name)]
              AND description ->> 0 = coalesce(indexed_name[cardinality(indexed_name) - 1], description ->> 0);
        ELSIF TG_EVENT = 'sql_drop' THEN
          OPEN changed_tables FOR SELECT schema_name, object_name AS table_name FROM pg_event_trigger_dropped_objects()
            WHERE object_type = 'table' AND NOT is_temporary AND object_name !~* %2$s;
        ELSE
          OPEN changed_tables FOR SELECT * FROM quorate_guard.list_changed_tables(former_tables::jsonb)
            UNION SELECT * FROM quorate_guard.list_dependent_tables(TG_TAG, former_tables::jsonb);
        END IF;
        LOOP
          FETCH changed_tables INTO changed;
          EXIT WHEN NOT FOUND;
          WHILE quorate_guard.has_writer(changed.schema_name, changed.table_name) LOOP
            IF clock_timestamp() > deadline THEN
              RAISE 'This %% could invalidate the undo of a global transaction that has written %%.%%',
                TG_TAG, changed.schema_name, changed.table_name
              USING ERRCODE = 'object_in_use', HINT = 'Run the migration with `quorate migrate JDBC_URL -- COMMAND`.';
            END IF;
            PERFORM pg_sleep(0.05);
          END LOOP;
        END LOOP;
        CLOSE changed_tables;
      END $$
      """
          .formatted(EXISTING_TABLES_SQL, SYSTEM_TABLE_SQL, FOREIGN_KEY_SQL);

  private static final String REMOVAL_SQL = "DROP SCHEMA IF EXISTS quorate_guard CASCADE";

  /** Without ALWAYS, {@code session_replication_role} disables a trigger. */
  private static final String TRIGGER_FORMAT =
      """
      CREATE EVENT TRIGGER quorate_%1$s ON %1$s EXECUTE FUNCTION quorate_guard.check_ddl();
      ALTER EVENT TRIGGER quorate_%1$s ENABLE ALWAYS\
      """;

  private DdlGuard() {}

  /**
   * Installs or replaces the guard of the whole database in one transaction. That needs a
   * superuser. The schema is created anew, because its owner could replace the functions.
   */
  public static void installGuard(Connection connection) throws SQLException {
    Queries.executeSql(
        connection,
        "DO $guard$ BEGIN %s; END $guard$"
            .formatted(
                String.join(
                    ";\n",
                    REMOVAL_SQL,
                    "CREATE SCHEMA quorate_guard",
                    HAS_WRITER_SQL,
                    LIST_CHANGED_TABLES_SQL,
                    LIST_DEPENDENT_TABLES_SQL,
                    CHECK_DDL_SQL,
                    TRIGGER_FORMAT.formatted("ddl_command_start"),
                    TRIGGER_FORMAT.formatted("sql_drop"),
                    TRIGGER_FORMAT.formatted("ddl_command_end"),
                    String.join(";\n", SchemaEpoch.DEFINITIONS))));
  }

  public static void removeGuard(Connection connection) throws SQLException {
    Queries.executeSql(connection, REMOVAL_SQL);
  }

  /**
   * Installs a missing guard, or replaces that of a release up to 0.4, if the account is a
   * superuser. The connection is in autocommit mode.
   */
  public static void installIfPermitted(Connection connection) throws SQLException {
    if (!shouldInstall(connection)) {
      return;
    }
    try {
      installGuard(connection);
      LOGGER.info("Installed the event triggers that guard undo records against outside DDL");
    } catch (SQLException failure) {
      // Instances that start together collide in the catalog.
      if (shouldInstall(connection)) {
        throw failure;
      }
    }
  }

  private static boolean shouldInstall(Connection connection) throws SQLException {
    return Queries.queryRows(
            connection,
            """
            SELECT current_setting('is_superuser') = 'on' AND current_setting('transaction_read_only') = 'off'
              AND current_setting('quorate.guard', true) IS DISTINCT FROM 'off'
              AND NOT EXISTS (SELECT FROM pg_catalog.pg_event_trigger
                WHERE evtname = 'quorate_ddl_command_end' AND evtenabled <> 'O')
            """,
            row -> row.getBoolean(1))
        .get(0);
  }
}
