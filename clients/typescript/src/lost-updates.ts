import type { PreparedBranch } from "./prepared.js";
import { type Replacement, RowStatement } from "./row-statements.js";
import { removeQuotes, type ScriptEffects } from "./statements.js";

const MAX_ROW_COUNT = 1_000;

/** Booleans, numbers, text, UUIDs and JSON. Libraries replace the parsers of dates for each query. */
const COMPARABLE_TYPE_IDS = new Set([16, 20, 21, 23, 25, 114, 701, 1042, 1043, 1700, 2950, 3802]);

/** With these, the columns of a result's row need not belong to one row of their table. */
const EXCLUDED_TOKENS = new Set(["with", "rollup", "cube", "grouping"]);

/** Returns no row for a view, which may have no rows to lock. */
const COLUMN_SQL = `
  SELECT CAST(attrelid AS text) AS table_id, CAST(attnum AS text) AS column_id, CAST(attname AS text) AS name,
    (SELECT pg_catalog.string_agg(CAST(indkey AS text), ',') FROM pg_catalog.pg_index
      WHERE indrelid = attrelid AND indisunique AND indisvalid AND indpred IS NULL) AS keys
  FROM pg_catalog.pg_attribute JOIN pg_catalog.pg_class ON pg_class.oid = attrelid
  WHERE attrelid = pg_catalog.to_regclass($1) AND relkind IN ('r', 'p') AND attnum > 0
    AND NOT attisdropped AND pg_catalog.has_table_privilege(attrelid, 'SELECT')`;

/** Returns a row if the `xmin` in `$1` is the branch's, whose subtransactions have later ids. */
const OWN_VERSION_SQL = `
  SELECT FROM CAST(CAST(pg_catalog.pg_current_xact_id() AS text) AS bigint) AS branch_id,
    CAST((CAST($1 AS bigint) - branch_id) & 4294967295 AS bigint) AS distance
  WHERE CASE WHEN distance < 2147483648 THEN
    pg_catalog.pg_xact_status(CAST(CAST(branch_id + distance AS text) AS xid8)) = 'in progress' END`;

/** The part of a query's configuration in `pg` that the check uses. */
export interface QueryConfig {
  text: string;
  values?: unknown;
  types?: unknown;
}

interface QueryResult {
  fields: { name: string; tableID: number; columnID: number; dataTypeID: number }[];
  rows: Record<string | number, unknown>[];
}

interface Column {
  table_id: string;
  column_id: string;
  name: string;
  keys: string | null;
}

/** What one query has returned. */
interface Read {
  /** Its tokens, without quotes. */
  names: string[];
  equalities: Map<string, string>;
  /** The index in each row of a column, by the result of `formatColumnId`. */
  indexesByColumnId: Map<string, number>;
  rows: (string | null | undefined)[][];
}

/**
 * Keeps a branch from replacing a value that another transaction has changed since the branch last
 * read it. See journal/decisions/jdbc/prepared-lost-updates.md.
 */
export class LostUpdateCheck {
  readonly #branch: PreparedBranch;
  /** The latest is first. */
  #reads: Read[] = [];
  #rowCount = 0;

  constructor(branch: PreparedBranch) {
    this.#branch = branch;
  }

  /** Follows each successful query. */
  recordResult(query: QueryConfig, effects: ScriptEffects, result: unknown): void {
    if (effects.savepointNames.length > 0 && /\brollback\b/i.test(query.text)) {
      // A value that was read after the savepoint may no longer exist.
      this.#reads = [];
      this.#rowCount = 0;
    }
    const { fields = [], rows = [] } = result as Partial<QueryResult>;
    if (effects.isWrite || rows.length === 0 || fields.every((field) => field.tableID === 0)) {
      return;
    }
    const statement = new RowStatement(query.text, query.values);
    const isArray = Array.isArray(rows[0]);
    const indexesByName = new Map(fields.map((field, index) => [field.name, index]));
    const indexesByColumnId = new Map<string, number>();
    const keys: (string | number)[] = [];
    for (const [index, { name, tableID, columnID, dataTypeID }] of fields.entries()) {
      if (COMPARABLE_TYPE_IDS.has(dataTypeID) && (isArray || indexesByName.get(name) === index)) {
        indexesByColumnId.set(formatColumnId(tableID, columnID), keys.length);
        keys.push(isArray ? index : name);
      }
    }
    if (!effects.isPlainQuery && statement.tokens.includes("for")) {
      // The application now has current values, which cannot change again.
      for (const read of this.#reads) {
        indexesByColumnId.forEach((_, columnId) => read.indexesByColumnId.delete(columnId));
      }
    } else if (
      statement.tokens[0] === "select" &&
      !statement.tokens.some((token) => EXCLUDED_TOKENS.has(token))
    ) {
      this.#addRead({
        names: statement.tokens.map(removeQuotes),
        equalities: statement.parseEqualities(),
        indexesByColumnId,
        rows: rows.slice(0, MAX_ROW_COUNT).map((row) => keys.map((key) => formatValue(row[key]))),
      });
    }
  }

  /** Precedes each query. Locks the rows that it would replace, and returns their table if one is stale. */
  async findStaleTable(query: QueryConfig, effects: ScriptEffects): Promise<string | undefined> {
    const update =
      this.#reads.length > 0 &&
      effects.isWrite &&
      effects.statementCount === 1 &&
      !effects.callsUnknownCode
        ? new RowStatement(query.text, query.values).parseReplacement()
        : undefined;
    const reads = this.#reads.filter((read) => update !== undefined && mayHaveRead(read, update));
    if (update === undefined || reads.length === 0) {
      return undefined;
    }
    const { rows: allColumns } = (await this.#branch.runQuery(COLUMN_SQL, [update.tableSql])) as {
      rows: Column[];
    };
    const keys = (allColumns[0]?.keys?.split(",") ?? []).map((key) =>
      key.split(" ").map((id) => allColumns.find((column) => column.column_id === id)),
    );
    const replacedColumns = allColumns.filter(
      (column) =>
        update.columnNames.includes(column.name) &&
        reads.some((read) => findIndex(read, column) !== undefined),
    );
    const wholeKeys = keys.filter((key) => key.every((column) => column !== undefined));
    if (replacedColumns.length === 0 || wholeKeys.length === 0) {
      return undefined;
    }
    const names = new Set([...replacedColumns, ...wholeKeys.flat()].map(quoteName));
    const { rows } = (await this.#branch.runQuery({
      text: `SELECT CAST(xmin AS text), ${[...names].join(", ")} ${update.sourceSql} LIMIT ${String(MAX_ROW_COUNT)} FOR NO KEY UPDATE`,
      values: update.sourceValues,
      types: query.types,
    })) as QueryResult;
    for (const row of rows) {
      const isChanged = replacedColumns.some((column) => {
        const readValue = findLatestValue(reads, wholeKeys, row, column);
        return readValue !== undefined && readValue !== formatValue(row[column.name]);
      });
      if (isChanged && !(await this.#isOwnVersion(row.xmin))) {
        return update.tableName;
      }
    }
    return undefined;
  }

  #addRead(read: Read): void {
    this.#reads.unshift(read);
    this.#rowCount += read.rows.length;
    while (this.#rowCount > MAX_ROW_COUNT) {
      this.#rowCount -= this.#reads.pop()?.rows.length ?? 0;
    }
  }

  async #isOwnVersion(xmin: unknown): Promise<boolean> {
    return ((await this.#branch.runQuery(OWN_VERSION_SQL, [xmin])) as QueryResult).rows.length > 0;
  }
}

/** A query that joins the table with itself can mix the columns of two rows. */
function mayHaveRead({ names }: Read, { tableName, columnNames }: Replacement): boolean {
  const references = names.filter(
    (name, index) =>
      name === tableName &&
      names[index + 1] !== "." &&
      /^(?:from|join|only|[,.(])$/.test(names[index - 1] ?? ""),
  );
  return (
    references.length === 1 && names.some((name) => name === "*" || columnNames.includes(name))
  );
}

/** Returns the latest read of `column` in the row that has one of the unique `keys` of `current`. */
function findLatestValue(
  reads: Read[],
  keys: Column[][],
  current: Record<string, unknown>,
  column: Column,
): string | null | undefined {
  for (const read of reads) {
    const valueIndex = findIndex(read, column);
    for (const key of keys) {
      const parts = key.map((part) => ({
        index: findIndex(read, part),
        constant: read.equalities.get(part.name),
        expected: formatValue(current[part.name]),
      }));
      const row = read.rows.find((values) =>
        parts.every(
          ({ index, constant, expected }) =>
            typeof expected === "string" &&
            (index === undefined ? constant : values[index]) === expected,
        ),
      );
      if (row !== undefined && valueIndex !== undefined) {
        return row[valueIndex];
      }
    }
  }
  return undefined;
}

function findIndex(read: Read, column: Column): number | undefined {
  return read.indexesByColumnId.get(formatColumnId(column.table_id, column.column_id));
}

function formatColumnId(tableId: number | string, columnId: number | string): string {
  return `${String(tableId)}/${String(columnId)}`;
}

function quoteName({ name }: Column): string {
  return `"${name.replaceAll('"', '""')}"`;
}

/** Returns undefined for the result of an application's parser that has no JSON form. */
function formatValue(value: unknown): string | null | undefined {
  if (value === null || typeof value === "string") {
    return value;
  }
  try {
    return typeof value === "bigint" ? String(value) : JSON.stringify(value);
  } catch {
    return undefined;
  }
}
