import type { PreparedBranch } from "./prepared.js";
import { type Replacement, RowStatement } from "./row-statements.js";
import { removeQuotes, type ScriptEffects } from "./statements.js";

const MAX_ROW_COUNT = 1_000;
const UUID_TYPE_ID = 2950;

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
  types?: TypeParsers;
  binary?: boolean;
}

interface TypeParsers {
  getTypeParser(typeId: number, format: string): (text: string) => unknown;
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

/** A value of a locked row. */
interface CurrentValue {
  typeId: number;
  text: string | null;
  /** The result of the client's parser. */
  parsed: unknown;
}

type ReadRow = (string | null | undefined)[];

type CurrentRow = Map<string, CurrentValue>;

/** What one query has returned. */
interface Read {
  /** Whether its values were current, and cannot change again. */
  isLocking: boolean;
  /** The query's own, which replace the client's. */
  types: TypeParsers | undefined;
  /** Empty if the columns of a row need not belong to one row of their table. */
  tableNames: string[];
  /** Its tokens, without quotes. */
  names: string[];
  equalities: Map<string, string>;
  /** The index in each row of a column, by the result of `formatColumnId`. */
  indexesByColumnId: Map<string, number>;
  rows: ReadRow[];
  /** Filled on demand. */
  rowsByIndexAndValue: Map<number, Map<unknown, ReadRow[]>>;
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
    const isLocking = !effects.isPlainQuery && statement.tokens.includes("for");
    const isRecognized =
      statement.tokens[0] === "select" &&
      query.binary !== true &&
      !statement.tokens.some((token) => EXCLUDED_TOKENS.has(token));
    if (isLocking || isRecognized) {
      this.#addRead({
        isLocking,
        types: query.types,
        tableNames: isRecognized ? statement.listTableNames() : [],
        names: statement.tokens.map(removeQuotes),
        equalities: statement.parseEqualities(),
        indexesByColumnId,
        rowsByIndexAndValue: new Map(),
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
    const reads = this.#reads.filter(
      (read) => update !== undefined && !read.isLocking && mayHaveRead(read, update),
    );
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
    const columns = [...new Set([...replacedColumns, ...wholeKeys.flat()])];
    // Unlike a cast, concat returns the text that a parser gets.
    const columnsSql = columns
      .map(quoteName)
      .map((name) => `${name}, CASE WHEN ${name} IS NOT NULL THEN pg_catalog.concat(${name}) END`);
    const { fields, rows } = (await this.#branch.runQuery({
      text: `SELECT ${columnsSql.join(", ")}, CAST(xmin AS text) ${update.sourceSql} LIMIT ${String(MAX_ROW_COUNT)} FOR NO KEY UPDATE`,
      values: update.sourceValues,
      rowMode: "array",
    })) as QueryResult;
    for (const row of rows) {
      const current: CurrentRow = new Map(
        columns.map(({ name }, index) => [
          name,
          {
            typeId: fields[2 * index]?.dataTypeID ?? 0,
            parsed: row[2 * index],
            text: row[2 * index + 1] as string | null,
          },
        ]),
      );
      const isChanged = replacedColumns.some((column) =>
        isLatestReadStale(this.#reads, update, wholeKeys, current, column),
      );
      if (isChanged && !(await this.#isOwnVersion(row[2 * columns.length]))) {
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
function mayHaveRead(
  { names, tableNames }: Read,
  { tableName, columnNames }: Replacement,
): boolean {
  return (
    tableNames.filter((name) => name === tableName).length === 1 &&
    names.some((name) => name === "*" || columnNames.includes(name))
  );
}

/** Compares `column` of `current` with its latest read, which it finds by one of the unique `keys`. */
function isLatestReadStale(
  reads: Read[],
  update: Replacement,
  keys: Column[][],
  current: CurrentRow,
  column: Column,
): boolean {
  for (const read of reads.filter((each) => findIndex(each, column) !== undefined)) {
    const isRecognized = mayHaveRead(read, update);
    const compareValue = createComparison(read, current, column);
    const keyComparisons = keys.map((key) =>
      key.map((part) => createComparison(read, current, part, true)),
    );
    if (read.isLocking) {
      const comparisons = [compareValue, ...keyComparisons.flat()];
      const mayBeCurrent = (row: ReadRow) => comparisons.every((compare) => compare(row) !== false);
      if (!isRecognized || read.rows.some(mayBeCurrent)) {
        return false;
      }
    } else if (isRecognized) {
      const candidates = keys.flatMap((key) => listCandidateRows(read, current, key));
      const row = candidates.find((each) =>
        keyComparisons.some((key) => key.every((compare) => compare(each) === true)),
      );
      if (row !== undefined) {
        return compareValue(row) === false;
      }
    }
  }
  return false;
}

/** Returns the rows of `read` that may have the current value of `key`, without a scan for each call. */
function listCandidateRows(read: Read, current: CurrentRow, key: Column[]): ReadRow[] {
  for (const part of key) {
    const index = findIndex(read, part);
    const value = current.get(part.name);
    if (value?.text === null) {
      return []; // Many rows can have a null in a unique column.
    } else if (index !== undefined && value !== undefined) {
      let rowsByValue = read.rowsByIndexAndValue.get(index);
      if (rowsByValue === undefined) {
        rowsByValue = new Map();
        for (const row of read.rows) {
          const rows = rowsByValue.get(row[index]) ?? [];
          rows.push(row);
          rowsByValue.set(row[index], rows);
        }
        read.rowsByIndexAndValue.set(index, rowsByValue);
      }
      return rowsByValue.get(formatCurrentValue(value, read.types)) ?? [];
    }
  }
  return read.rows.slice(0, 1); // Only the constants of the query can match this key.
}

/** Its result tells whether a row of `read` has the current value of `column`, if that is known. */
function createComparison(
  read: Read,
  current: CurrentRow,
  column: Column,
  isKey = false,
): (row: ReadRow) => boolean | undefined {
  const value = current.get(column.name);
  const index = findIndex(read, column);
  if (value === undefined || (isKey && value.text === null)) {
    return () => undefined;
  } else if (index === undefined) {
    const spelling = read.equalities.get(column.name);
    const constant = value.typeId === UUID_TYPE_ID ? spelling?.toLowerCase() : spelling;
    // Except for an integer, a constant can have another spelling than the server's.
    const isComparable =
      constant === value.text ||
      /^[1-9]\d*\/[1-9]\d*$/.test(`${constant ?? ""}/${value.text ?? ""}`);
    return () => (isComparable ? constant === value.text : undefined);
  }
  const expected = formatCurrentValue(value, read.types);
  return (row) =>
    expected === undefined || row[index] === undefined ? undefined : row[index] === expected;
}

function formatCurrentValue(
  { typeId, text, parsed }: CurrentValue,
  types: TypeParsers | undefined,
): string | null | undefined {
  try {
    return formatValue(types && text !== null ? types.getTypeParser(typeId, "text")(text) : parsed);
  } catch {
    return undefined;
  }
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
