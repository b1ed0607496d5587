import type { PreparedBranch } from "./prepared.js";
import { quoteName, type Replacement, RowStatement, type Source } from "./row-statements.js";
import { removeQuotes, type ScriptEffects } from "./statements.js";

const MAX_ROW_COUNT = 1_000;
const UUID_TYPE_ID = 2950;

/** Booleans, numbers, text, UUIDs and JSON. Libraries replace a modification time in each update. */
const COMPARABLE_TYPE_IDS = new Set([16, 20, 21, 23, 25, 114, 701, 1042, 1043, 1700, 2950, 3802]);
const DATE_TYPE_ID = 1082;
const FIRST_USER_TYPE_ID = 16384;

/** With these, the columns of a result's row need not belong to one row of their table. */
const EXCLUDED_TOKENS = new Set(["with", "rollup", "cube", "grouping"]);

/** Returns no row for a view, which may have no rows to lock. */
const COLUMN_SQL = `
  SELECT CAST(attrelid AS text) AS table_id, CAST(attnum AS text) AS column_id, CAST(attname AS text) AS name,
    (SELECT pg_catalog.string_agg(CAST(indkey AS text), ',') FROM pg_catalog.pg_index
      WHERE indrelid = attrelid AND indisunique AND indisvalid AND indpred IS NULL) AS keys
  FROM pg_catalog.pg_attribute JOIN pg_catalog.pg_class ON pg_class.oid = attrelid
  WHERE attrelid = pg_catalog.to_regclass($1) AND relkind IN ('r', 'p') AND attnum > 0
    AND NOT attisdropped AND pg_catalog.has_table_privilege(attrelid, 'SELECT')
  ORDER BY attnum`;

/** Returns a row for each `xmin` in `$1` that is the branch's, whose subtransactions have later ids. */
const OWN_VERSION_SQL = `
  SELECT FROM CAST(CAST(pg_catalog.pg_current_xact_id() AS text) AS bigint) AS branch_id,
    pg_catalog.unnest(CAST($1 AS bigint[])) AS version_id,
    CAST((version_id - branch_id) & 4294967295 AS bigint) AS distance
  WHERE CASE WHEN distance < 2147483648 THEN
    pg_catalog.pg_xact_status(CAST(CAST(branch_id + distance AS text) AS xid8)) = 'in progress' END`;

/**
 * Returns a row if a write of the branch may have changed a column in `$2` of table `$1` without
 * naming it: through a trigger, a rule, a view, a foreign table or a cascading foreign key.
 */
const INDIRECT_WRITE_SQL = `
  SELECT FROM pg_catalog.pg_locks JOIN pg_catalog.pg_class ON pg_class.oid = relation
  WHERE pid = pg_catalog.pg_backend_pid() AND mode = 'RowExclusiveLock' AND (relhasrules OR relkind = 'f'
    OR EXISTS (SELECT FROM pg_catalog.pg_trigger WHERE tgrelid = relation AND NOT tgisinternal))
  UNION ALL SELECT FROM pg_catalog.pg_constraint
  WHERE conrelid = $1 AND contype = 'f' AND confupdtype NOT IN ('a', 'r') AND conkey && CAST($2 AS smallint[])`;

/**
 * The session's number of updated rows of table `$1`. An insert does not change it. It returns no
 * row for a partition, into which the branch may have inserted through the parent.
 */
const UPDATE_COUNT_SQL = `
  SELECT CAST(pg_catalog.pg_stat_get_xact_tuples_updated($1) AS text) AS update_count
  WHERE NOT EXISTS (SELECT FROM pg_catalog.pg_inherits WHERE inhrelid = $1)`;

/** The part of a query's configuration in `pg` that the check uses. */
export interface QueryConfig {
  text: string;
  values?: unknown;
  types?: TypeParsers;
  binary?: boolean;
}

type Parser = (text: string) => unknown;

interface TypeParsers {
  getTypeParser(typeId: number, format: string): Parser;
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

interface CurrentRow {
  xmin: string;
  /** By column name. */
  values: Map<string, CurrentValue>;
}

/** By the result of `formatValue` for one column. */
type RowIndex = Map<unknown, Set<CurrentRow>>;

const NO_ROWS = new Set<CurrentRow>();

/** The value of `column` in `row` differs from the one that `read` has returned. */
interface Change {
  row: CurrentRow;
  column: Column;
  read: Read;
}

/** What one query has returned. */
interface Read {
  /** The number of the branch's queries before it. */
  queryIndex: number;
  /** Whether its values were current, and cannot change again. */
  isLocking: boolean;
  /** The tables for which `isLocking` does not hold. */
  unlockedTableNames: string[];
  /** The query's own, which replace the client's. */
  types: TypeParsers | undefined;
  /** Empty if the columns of a row need not belong to one row of their table. */
  tableNames: string[];
  /** Its tokens, without quotes. */
  names: string[];
  equalities: Map<string, string>;
  /** The index in each row of a column, by the result of `formatColumnId`. */
  indexesByColumnId: Map<string, number>;
  /** The keys of `indexesByColumnId` whose text can depend on a setting, such as `DateStyle`. */
  settingDependentIds: string[];
  rows: ReadRow[];
}

/** A row that a query has not found. */
interface AbsentRow {
  tableName: string;
  key: Map<string, string>;
  /** The result of `formatColumnId` for each column of the query. */
  columnIds: string[];
}

/**
 * Keeps a branch from replacing a value that another transaction has changed since the branch last
 * read it. See journal/decisions/jdbc/prepared-lost-updates.md.
 */
export class LostUpdateCheck {
  readonly #branch: PreparedBranch;
  /** The latest is first. */
  #reads: Read[] = [];
  /** The latest is last. */
  #absentRows: AbsentRow[] = [];
  #rowCount = 0;
  #queryCount = 0;
  #mayHaveChangedSettings = false;
  /** The index of the first query with each savepoint name. */
  readonly #queryIndexesBySavepoint = new Map<string, number>();
  /** The index of the latest write whose `SET` clause has each name. */
  readonly #queryIndexesByAssignedName = new Map<string, number>();
  /** The index of the latest write that may have changed any column. */
  #unknownWriteIndex = -1;

  constructor(branch: PreparedBranch) {
    this.#branch = branch;
  }

  /** Follows each successful query. */
  recordResult(query: QueryConfig, effects: ScriptEffects, result: unknown): void {
    const queryIndex = this.recordEffects(query.text, effects);
    const { fields = [], rows = [] } = result as Partial<QueryResult>;
    if (effects.isWrite || fields.every((field) => field.tableID === 0)) {
      return;
    }
    const statement = new RowStatement(query.text, query.values);
    if (rows.length === 0) {
      this.#recordAbsentRow(statement, fields);
      return;
    }
    const equalities = statement.parseEqualities();
    const names = statement.tokens.map(removeQuotes);
    // This result may have a row that was absent.
    this.#absentRows = this.#absentRows.filter(
      ({ tableName, key }) =>
        !names.includes(tableName) ||
        [...equalities].some(([name, value]) => (key.get(name) ?? value) !== value),
    );
    const isArray = Array.isArray(rows[0]);
    const indexesByName = new Map(fields.map((field, index) => [field.name, index]));
    const indexesByColumnId = new Map<string, number>();
    const settingDependentIds: string[] = [];
    const keys: (string | number)[] = [];
    for (const [index, { name, tableID, columnID, dataTypeID }] of fields.entries()) {
      const dependsOnSettings = dataTypeID === DATE_TYPE_ID || dataTypeID >= FIRST_USER_TYPE_ID;
      const isComparable = dependsOnSettings
        ? !this.#mayHaveChangedSettings
        : COMPARABLE_TYPE_IDS.has(dataTypeID);
      if (isComparable && (isArray || indexesByName.get(name) === index)) {
        if (dependsOnSettings) {
          settingDependentIds.push(formatColumnId(tableID, columnID));
        }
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
        queryIndex,
        isLocking,
        unlockedTableNames: isLocking && isRecognized ? statement.listUnlockedTableNames() : [],
        types: query.types,
        tableNames: isRecognized ? statement.listTableNames() : [],
        names,
        equalities,
        indexesByColumnId,
        settingDependentIds,
        rows: rows.slice(0, MAX_ROW_COUNT).map((row) => keys.map((key) => formatValue(row[key]))),
      });
    }
  }

  /** Follows a successful query, and returns its index. `recordResult` includes this call. */
  recordEffects(text: string, effects: ScriptEffects): number {
    const queryIndex = this.#queryCount++;
    const { savepointNames } = effects;
    if (savepointNames.length > 0 && /\brollback\b/i.test(text)) {
      // A value that was read after the savepoint may no longer exist.
      const indexes = savepointNames.map((name) => this.#queryIndexesBySavepoint.get(name) ?? 0);
      this.#reads = this.#reads.filter((read) => read.queryIndex < Math.min(...indexes));
      this.#rowCount = this.#reads.reduce((count, read) => count + read.rows.length, 0);
      this.#absentRows = [];
    }
    for (const name of savepointNames.filter((each) => !this.#queryIndexesBySavepoint.has(each))) {
      this.#queryIndexesBySavepoint.set(name, queryIndex);
    }
    if (
      !this.#mayHaveChangedSettings &&
      (effects.changesSessionSetting ||
        effects.localSettingNames.length > 0 ||
        effects.callsUnknownCode)
    ) {
      this.#mayHaveChangedSettings = true;
      this.#absentRows = [];
      for (const read of this.#reads) {
        read.settingDependentIds.forEach((id) => read.indexesByColumnId.delete(id));
      }
    }
    if (effects.callsUnknownCode || (effects.isWrite && this.#reads.length > 0)) {
      const names =
        effects.callsUnknownCode || effects.statementCount > 1
          ? undefined
          : new RowStatement(text, []).listAssignmentTokens();
      names?.forEach((name) => this.#queryIndexesByAssignedName.set(name, queryIndex));
      this.#unknownWriteIndex = names === undefined ? queryIndex : this.#unknownWriteIndex;
    }
    if (effects.isWrite && this.#absentRows.length > 0) {
      // The branch itself may have inserted the row.
      const names = new Set(new RowStatement(text, []).tokens.map(removeQuotes));
      this.#absentRows = this.#absentRows.filter((row) => !names.has(row.tableName));
    }
    return queryIndex;
  }

  /**
   * Precedes each query. If it upserts a row that was absent, the result must follow it, and returns
   * the table if another transaction has inserted that row.
   */
  async createAbsentRowCheck(
    query: QueryConfig,
    effects: ScriptEffects,
  ): Promise<(() => Promise<string | undefined>) | undefined> {
    const statement =
      this.#absentRows.length > 0 &&
      effects.isWrite &&
      effects.statementCount === 1 &&
      !effects.callsUnknownCode
        ? new RowStatement(query.text, query.values)
        : undefined;
    const upsert = statement?.tokens[0] === "insert" ? statement.parseReplacement([]) : undefined;
    const absentRows = this.#absentRows.filter((row) => row.tableName === upsert?.tableName);
    if (upsert === undefined || absentRows.length === 0) {
      return undefined;
    }
    const { allColumns, source } = await this.#loadTable(upsert);
    const keyNames = source?.keyNames ?? [];
    const replacedIds = allColumns
      .filter(({ name }) => upsert.columnNames.includes(name) && !keyNames.includes(name))
      .map((column) => formatColumnId(column.table_id, column.column_id));
    const wasAbsent = absentRows.some(
      ({ key, columnIds }) =>
        key.size === keyNames.length &&
        keyNames.every((name, index) => key.get(name) === String(source?.values[index])) &&
        replacedIds.some((id) => columnIds.includes(id)),
    );
    if (source === undefined || !wasAbsent) {
      return undefined;
    }
    const tableId = allColumns[0]?.table_id;
    const queryUpdateCount = async () =>
      ((await this.#branch.runQuery(UPDATE_COUNT_SQL, [tableId])) as QueryResult).rows[0]
        ?.update_count;
    const initialCount = await queryUpdateCount();
    const keyIds = allColumns
      .filter(({ name }) => keyNames.includes(name))
      .map((column) => column.column_id);
    // A trigger can insert or update the row, and the insert can round the key.
    return async () =>
      (await queryUpdateCount()) !== initialCount &&
      (await this.#countRows(INDIRECT_WRITE_SQL, [tableId, keyIds])) === 0 &&
      (await this.#countRows(`SELECT ${source.sql}`, source.values)) > 0
        ? upsert.tableName
        : undefined;
  }

  /** A setting can hide a row, and unknown code can insert it. */
  #recordAbsentRow(statement: RowStatement, fields: QueryResult["fields"]): void {
    const key = statement.parseLookupKey();
    const [tableName] = statement.listTableNames();
    if (
      key !== undefined &&
      tableName !== undefined &&
      !this.#mayHaveChangedSettings &&
      fields.every((field) => field.tableID !== 0)
    ) {
      const columnIds = fields.map((field) => formatColumnId(field.tableID, field.columnID));
      this.#absentRows = [
        ...this.#absentRows.slice(1 - MAX_ROW_COUNT),
        { tableName, key, columnIds },
      ];
    }
  }

  async #loadTable(
    update: Replacement,
  ): Promise<{ allColumns: Column[]; wholeKeys: Column[][]; source: Source | undefined }> {
    const { rows: allColumns } = (await this.#branch.runQuery(COLUMN_SQL, [update.tableSql])) as {
      rows: Column[];
    };
    const keys = (allColumns[0]?.keys?.split(",") ?? []).map((key) =>
      key.split(" ").map((id) => allColumns.find((column) => column.column_id === id)),
    );
    const wholeKeys = keys.filter((key) => key.every((column) => column !== undefined));
    const listNames = (list: Column[]) => list.map((column) => column.name);
    const source = update.formatSource(listNames(allColumns), wholeKeys.map(listNames));
    return { allColumns, wholeKeys, source };
  }

  /** Precedes each query. Locks the rows that it would replace, and returns their table if one is stale. */
  async findStaleTable(query: QueryConfig, effects: ScriptEffects): Promise<string | undefined> {
    const update =
      this.#reads.length > 0 &&
      effects.isWrite &&
      effects.statementCount === 1 &&
      !effects.hasUnnamedCode
        ? new RowStatement(query.text, query.values).parseReplacement(effects.routineNames)
        : undefined;
    const reads = this.#reads.filter(
      (read) => update !== undefined && !locksValues(read, update) && mayHaveRead(read, update),
    );
    if (update === undefined || reads.length === 0) {
      return undefined;
    }
    const { allColumns, wholeKeys, source } = await this.#loadTable(update);
    const replacedColumns = allColumns.filter(
      (column) =>
        update.columnNames.includes(column.name) &&
        reads.some((read) => findIndex(read, column) !== undefined),
    );
    if (replacedColumns.length === 0 || wholeKeys.length === 0 || source === undefined) {
      return undefined;
    }
    const columns = [...new Set([...replacedColumns, ...wholeKeys.flat()])];
    // Unlike a cast, concat returns the text that a parser gets.
    const columnsSql = columns
      .map((column) => quoteName(column.name))
      .map(
        (name) =>
          `${name}, CASE WHEN ${name} IS DISTINCT FROM NULL THEN pg_catalog.concat(${name}) END`,
      );
    const { fields, rows } = (await this.#branch.runQuery({
      text: `SELECT ${columnsSql.join(", ")}, CAST(xmin AS text) ${source.sql} LIMIT ${String(MAX_ROW_COUNT)} FOR NO KEY UPDATE`,
      values: source.values,
      rowMode: "array",
    })) as QueryResult;
    const currentRows = new CurrentRows(
      rows.map((row) => ({
        xmin: String(row[2 * columns.length]),
        values: new Map(
          columns.map(({ name }, index) => [
            name,
            {
              typeId: fields[2 * index]?.dataTypeID ?? 0,
              parsed: row[2 * index],
              text: row[2 * index + 1] as string | null,
            },
          ]),
        ),
      })),
    );
    const changes = replacedColumns.flatMap((column) =>
      listChanges(this.#reads, update, wholeKeys, currentRows, column),
    );
    return changes.length > 0 && (await this.#hasForeignChange(changes, wholeKeys.flat()))
      ? update.tableName
      : undefined;
  }

  #addRead(read: Read): void {
    this.#reads.unshift(read);
    this.#rowCount += read.rows.length;
    while (this.#rowCount > MAX_ROW_COUNT) {
      this.#rowCount -= this.#reads.pop()?.rows.length ?? 0;
    }
  }

  /** A row version of the branch proves nothing if one of its writes may have made the change. */
  async #hasForeignChange(changes: Change[], keyColumns: Column[]): Promise<boolean> {
    const versionIds = [...new Set(changes.map((change) => change.row.xmin))];
    if ((await this.#countRows(OWN_VERSION_SQL, [versionIds])) < versionIds.length) {
      return true;
    }
    const unassignedColumns = changes
      .filter(
        ({ read, column }) =>
          this.#unknownWriteIndex < read.queryIndex &&
          [column, ...keyColumns].every(
            ({ name }) => (this.#queryIndexesByAssignedName.get(name) ?? -1) < read.queryIndex,
          ),
      )
      .map((change) => change.column);
    const columnIds = [...new Set(unassignedColumns.map((column) => column.column_id))];
    return (
      columnIds.length > 0 &&
      (await this.#countRows(INDIRECT_WRITE_SQL, [unassignedColumns[0]?.table_id, columnIds])) === 0
    );
  }

  async #countRows(sql: string, values: unknown[]): Promise<number> {
    return ((await this.#branch.runQuery(sql, values)) as QueryResult).rows.length;
  }
}

/** The locked rows of one update, with hash indexes that are built on demand. */
class CurrentRows {
  readonly rows: CurrentRow[];
  /** By column name, and by the parser of a read; `undefined` stands for the client's parser. */
  readonly #indexes = new Map<string, Map<Parser | undefined, RowIndex>>();

  constructor(rows: CurrentRow[]) {
    this.rows = rows;
  }

  /** Its result returns the rows in which `column` has the value that it has in a row of `read`. */
  createKeyLookup(read: Read, column: Column): (row: ReadRow) => Set<CurrentRow> {
    const typeId = this.rows[0]?.values.get(column.name)?.typeId ?? 0;
    const index = findIndex(read, column);
    if (index === undefined) {
      const rows =
        this.#getIndex(column, keepText).get(findConstant(read, column, typeId)) ?? NO_ROWS;
      return () => rows;
    }
    const rowsByValue = this.#getIndex(column, findParser(read, typeId));
    return (row) => rowsByValue.get(row[index]) ?? NO_ROWS;
  }

  #getIndex({ name }: Column, parser: Parser | undefined): RowIndex {
    const indexesByParser = this.#indexes.get(name) ?? new Map<Parser | undefined, RowIndex>();
    this.#indexes.set(name, indexesByParser);
    let index = indexesByParser.get(parser);
    if (index === undefined) {
      index = new Map();
      for (const row of this.rows) {
        const value = row.values.get(name);
        // Many rows can have a null in a unique column.
        const key = value?.text == null ? undefined : formatCurrentValue(value, parser);
        if (typeof key === "string") {
          index.set(key, (index.get(key) ?? new Set<CurrentRow>()).add(row));
        }
      }
      indexesByParser.set(parser, index);
    }
    return index;
  }
}

function locksValues(read: Read, update: Replacement): boolean {
  return read.isLocking && !read.unlockedTableNames.includes(update.tableName);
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

/**
 * Compares `column` of each current row with its latest read, which it finds by one of the unique
 * `keys`. It visits each read once, so its time is linear in the read and the current rows.
 */
function listChanges(
  reads: Read[],
  update: Replacement,
  keys: Column[][],
  currentRows: CurrentRows,
  column: Column,
): Change[] {
  const changes: Change[] = [];
  const unmatchedRows = new Set(currentRows.rows);
  const laterLockingReads: Read[] = [];
  for (const read of reads.filter((each) => findIndex(each, column) !== undefined)) {
    if (unmatchedRows.size === 0 || (locksValues(read, update) && !mayHaveRead(read, update))) {
      break;
    } else if (locksValues(read, update)) {
      laterLockingReads.push(read);
    } else if (mayHaveRead(read, update)) {
      const keyLookups = keys.map((key) =>
        key.map((part) => currentRows.createKeyLookup(read, part)),
      );
      const matchingRows = read.rows.filter((row) =>
        keyLookups.some((lookups) => lookups.every((findRows) => findRows(row).size > 0)),
      );
      for (const readRow of matchingRows) {
        for (const row of keyLookups.flatMap((lookups) => findKeyRows(lookups, readRow))) {
          if (
            unmatchedRows.delete(row) &&
            createComparison(read, row, column)(readRow) === false &&
            !laterLockingReads.some((each) => mayHaveReturnedRow(each, row, column, keys))
          ) {
            changes.push({ row, column, read });
          }
        }
      }
    }
  }
  return changes;
}

/** Returns the rows that every column of one key selects. */
function findKeyRows(lookups: ((row: ReadRow) => Set<CurrentRow>)[], row: ReadRow): CurrentRow[] {
  const matches = lookups.map((findRows) => findRows(row));
  const smallest = matches.reduce((first, second) => (first.size <= second.size ? first : second));
  return [...smallest].filter((current) => matches.every((rows) => rows.has(current)));
}

function mayHaveReturnedRow(
  read: Read,
  row: CurrentRow,
  column: Column,
  keys: Column[][],
): boolean {
  const comparisons = [
    createComparison(read, row, column),
    ...keys.flat().map((part) => createComparison(read, row, part, true)),
  ];
  return read.rows.some((each) => comparisons.every((compare) => compare(each) !== false));
}

/** Its result tells whether a row of `read` has the current value of `column`, if that is known. */
function createComparison(
  read: Read,
  current: CurrentRow,
  column: Column,
  isKey = false,
): (row: ReadRow) => boolean | undefined {
  const value = current.values.get(column.name);
  const index = findIndex(read, column);
  if (value === undefined || (isKey && value.text === null)) {
    return () => undefined;
  } else if (index === undefined) {
    const constant = findConstant(read, column, value.typeId);
    // Except for an integer, a constant can have another spelling than the server's.
    const isComparable =
      constant === value.text ||
      /^[1-9]\d*\/[1-9]\d*$/.test(`${constant ?? ""}/${value.text ?? ""}`);
    return () => (isComparable ? constant === value.text : undefined);
  }
  const expected = formatCurrentValue(value, findParser(read, value.typeId));
  return (row) =>
    expected === undefined || row[index] === undefined ? undefined : row[index] === expected;
}

function findConstant(read: Read, column: Column, typeId: number): string | undefined {
  const spelling = read.equalities.get(column.name);
  return typeId === UUID_TYPE_ID ? spelling?.toLowerCase() : spelling;
}

/** Returns undefined for the client's parser. */
function findParser({ types }: Read, typeId: number): Parser | undefined {
  try {
    return types?.getTypeParser(typeId, "text");
  } catch {
    return () => undefined;
  }
}

function keepText(text: string): string {
  return text;
}

function formatCurrentValue(
  { text, parsed }: CurrentValue,
  parser: Parser | undefined,
): string | null | undefined {
  try {
    return formatValue(parser && text !== null ? parser(text) : parsed);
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
