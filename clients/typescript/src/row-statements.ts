// The shapes of SQL that the check for lost updates recognizes.
import { removeQuotes } from "./statements.js";
import { locateTokens } from "./tokens.js";

const NAME = /^["\p{L}_]/u;
const CONSTANT = /^(?:\$\d+|'.*'|\d+)$/s;
const REPLACEMENT =
  /^(?:cast \( )?(?:- )?(?:\$\d+|'(?:[^']|'')*'|\d+(?: \. \d+)?|null|true|false|"?excluded"? \. \S+)(?: (?:: :|as) \w+(?: \( [\d ,]+\))?)?(?: \))?$/;
/** No cast, or one that does not change an integer or a string. */
const KEY_CAST = /^(?:: : (?:int|integer|int4|int8|bigint|text|varchar|uuid))?$/;
const MAX_UPSERT_ROW_COUNT = 1_000;
const CLAUSE_KEYWORDS = ["group", "having", "window", "order", "limit", "offset", "fetch", "for"];

/** The clauses after a condition that cannot remove the first row of a result. */
const LOOKUP_SUFFIX = /^(?:limit (?:\$\d+|[1-9]\d*) ?)?(?:for (?:no key )?(?:update|share))?$/;

/** A second evaluation of a condition with one of these can select other rows. */
const UNSTABLE_TOKENS = ["select", "current", "random", "clock_timestamp", "nextval"];

/** An update or an upsert that gives columns values which do not depend on their current ones. */
export interface Replacement {
  /** Without its schema and quotes. */
  tableName: string;
  tableSql: string;
  columnNames: string[];
  /** Gets the table's columns in their order, and its unique keys. */
  formatSource(tableColumns: string[], uniqueKeys: string[][]): Source | undefined;
}

/** The `FROM` and `WHERE` clauses that select the rows of a write, and their parameters. */
export interface Source {
  sql: string;
  values: unknown[];
  /** The column of each of `values`, if the write is an upsert of one row by one key. */
  keyNames?: string[] | undefined;
}

export function quoteName(name: string): string {
  return `"${name.replaceAll('"', '""')}"`;
}

/** The tokens from a start index to before an end index. */
type Range = [startIndex: number, endIndex: number];

/** One statement with its parameters. */
export class RowStatement {
  readonly tokens: string[];
  readonly #offsets: number[];
  readonly #text: string;
  readonly #values: unknown[];

  constructor(text: string, values: unknown) {
    ({ tokens: this.tokens, offsets: this.#offsets } = locateTokens(text));
    this.#text = text;
    this.#values = Array.isArray(values) ? values : [];
  }

  /** Returns the name of each table in a `FROM` clause, without its schema and quotes. */
  listTableNames(): string[] {
    const names: string[] = [];
    /** The current clause of each open parenthesis, and of the statement. */
    const clauses = [""];
    let isTableExpected = false;
    for (const [index, token] of this.tokens.entries()) {
      const clause = clauses.at(-1);
      if (token === "(" || token === "[") {
        clauses.push(isTableExpected ? "from" : "");
      } else if (token === ")" || token === "]") {
        clauses.pop();
        isTableExpected = false;
      } else if (token === "from" && clause === "select" && this.tokens[index - 1] !== "distinct") {
        clauses[clauses.length - 1] = token;
        isTableExpected = true;
      } else if (["select", "where", ...CLAUSE_KEYWORDS].includes(token)) {
        clauses[clauses.length - 1] = token;
        isTableExpected = false;
      } else if (token === "join" || token === "table" || (token === "," && clause === "from")) {
        isTableExpected = true;
      } else if (
        isTableExpected &&
        !/^(?:only|lateral|\.)$/.test(token) &&
        this.tokens[index + 1] !== "."
      ) {
        names.push(removeQuotes(token));
        isTableExpected = false;
      }
    }
    return names;
  }

  /** Returns the constants to which a query of one table limits columns, as text. */
  parseEqualities(): Map<string, string> {
    const equalities = new Map<string, string>();
    const whereIndex = this.#findToken(["where"], 0);
    const fromIndex = this.#findToken(["from"], 0);
    if (
      this.tokens.lastIndexOf("select") > 0 ||
      this.tokens.slice(fromIndex, whereIndex).some((token) => /^(?:join|,|\()$/.test(token)) ||
      this.tokens.some((token) => /^(?:or|between|case)$/.test(token))
    ) {
      return equalities;
    }
    let range: Range = [whereIndex + 1, this.#findToken(CLAUSE_KEYWORDS, whereIndex)];
    if (this.tokens[range[0]] === "(" && this.#findToken([")"], range[0] + 1) === range[1] - 1) {
      range = [range[0] + 1, range[1] - 1];
    }
    for (const [startIndex, endIndex] of this.#splitRange(range, "and")) {
      let nameIndex = startIndex;
      while (this.tokens[nameIndex + 1] === ".") {
        nameIndex += 2;
      }
      const [name = "", operator, constant = "", ...cast] = this.tokens.slice(nameIndex, endIndex);
      if (KEY_CAST.test(cast.join(" ")) && operator === "=" && CONSTANT.test(constant)) {
        const value = constant.startsWith("$") ? this.#getValue(constant) : removeQuotes(constant);
        if (/^(?:string|number|bigint)$/.test(typeof value)) {
          equalities.set(removeQuotes(name), String(value));
        }
      }
    }
    return equalities;
  }

  /** Returns `parseEqualities`, or nothing unless an empty result proves that no row meets them. */
  parseLookupKey(): Map<string, string> | undefined {
    const equalities = this.parseEqualities();
    const whereIndex = this.#findToken(["where"], 0);
    const endIndex = this.#findToken(CLAUSE_KEYWORDS, whereIndex);
    const termCount = this.tokens.filter((token) => token === "and").length + 1;
    const limit = this.tokens[endIndex + 1] ?? "";
    return this.tokens[0] === "select" &&
      (!limit.startsWith("$") || Number(this.#getValue(limit)) >= 1) &&
      equalities.size === termCount &&
      !this.tokens.includes("only") &&
      LOOKUP_SUFFIX.test(this.tokens.slice(endIndex).join(" "))
      ? equalities
      : undefined;
  }

  /** Returns the tables whose values the query's only lock clause does not protect. */
  listUnlockedTableNames(): string[] {
    const forIndex = this.#findToken(["for"], 0);
    const ofIndex = this.#findToken(["of"], forIndex);
    if (this.tokens.lastIndexOf("for") !== forIndex || this.tokens.lastIndexOf("select") > 0) {
      return [];
    } else if (this.tokens[forIndex + 1] === "key") {
      return this.listTableNames();
    }
    const names = this.tokens.map(removeQuotes);
    const lockedNames = names.slice(ofIndex + 1);
    const isLocked = (tableName: string) =>
      names.some(
        (name, index) =>
          name === tableName &&
          [name, names[index + (names[index + 1] === "as" ? 2 : 1)]].some(
            (each = "") => NAME.test(each) && lockedNames.includes(each),
          ),
      );
    return lockedNames.length === 0 ? [] : this.listTableNames().filter((name) => !isLocked(name));
  }

  /** Returns the tokens of the `SET` clause of an `UPDATE` or an `INSERT`, or else undefined. */
  listAssignmentTokens(): string[] | undefined {
    if (!/^(?:update|insert)$/.test(this.tokens[0] ?? "") || /\\'|\$\w*\$/.test(this.#text)) {
      return undefined;
    }
    const setIndex = this.#findToken(["set"], 0);
    const endIndex = this.#findToken(["where", "returning"], setIndex);
    return this.tokens.slice(setIndex, endIndex).map(removeQuotes);
  }

  /**
   * Returns undefined also if it adds to a column or compares a version, which the database protects.
   * `routineNames` are its unknown functions, which the check must not call a second time.
   */
  parseReplacement(routineNames: string[]): Replacement | undefined {
    const isUpsert = this.tokens[0] === "insert";
    const tableIndex = isUpsert ? 2 : 1;
    const nameIndex = this.tokens[tableIndex + 1] === "." ? tableIndex + 2 : tableIndex;
    const setIndex = this.#findToken(["set"], 0);
    const whereIndex = this.#findToken(["where", "returning", "from"], setIndex);
    const endIndex = this.#findToken(["returning"], setIndex);
    if (
      (!isUpsert && this.tokens[0] !== "update") ||
      this.tokens[1] === "only" ||
      this.tokens[whereIndex] === "from" ||
      setIndex === this.tokens.length ||
      !NAME.test(this.tokens[nameIndex] ?? "") ||
      this.tokens
        .slice(whereIndex, endIndex)
        .some(
          (token) => UNSTABLE_TOKENS.includes(token) || routineNames.includes(removeQuotes(token)),
        ) ||
      /\\'|\$\w*\$/.test(this.#text)
    ) {
      return undefined;
    }
    const columnNames = this.#listReplacedColumns([setIndex + 1, whereIndex], endIndex);
    const tableSql = this.#formatRange([tableIndex, nameIndex + 1], []);
    const updateSource = isUpsert
      ? undefined
      : this.#formatUpdateSource(setIndex, [whereIndex, endIndex]);
    return columnNames.length === 0 || (!isUpsert && updateSource === undefined)
      ? undefined
      : {
          tableName: removeQuotes(this.tokens[nameIndex] ?? ""),
          tableSql,
          columnNames,
          formatSource: (tableColumns, uniqueKeys) =>
            updateSource ??
            this.#formatConflictSource(tableSql, nameIndex + 1, tableColumns, uniqueKeys),
        };
  }

  #listReplacedColumns(assignments: Range, endIndex: number): string[] {
    const mentions = this.tokens
      .map(removeQuotes)
      .filter(
        (_, index, names) =>
          index >= assignments[0] &&
          index < endIndex &&
          names[index - 2] !== "excluded" &&
          names[index + 1] !== ".",
      );
    const columnNames = [];
    for (const range of this.#splitRange(assignments, ",")) {
      const [target = "", operator, ...expression] = this.tokens.slice(...range);
      const name = removeQuotes(target);
      if (operator !== "=" || mentions.indexOf(name) !== mentions.lastIndexOf(name)) {
        return [];
      } else if (REPLACEMENT.test(expression.join(" "))) {
        columnNames.push(name);
      }
    }
    return columnNames;
  }

  #formatUpdateSource(setIndex: number, where: Range): Source | undefined {
    // The server may have inferred the type of a parameter from its assignment.
    const sharesParameter = this.tokens
      .slice(...where)
      .some((token) => token.startsWith("$") && this.tokens.indexOf(token) < where[0]);
    const values: unknown[] = [];
    const sql = `FROM ${this.#formatRange([1, setIndex], values)} ${this.#formatRange(where, values)}`;
    return sharesParameter ? undefined : { sql, values };
  }

  /** Recognizes `[AS alias] [(columns)] VALUES (...), ... ON CONFLICT target DO UPDATE`. */
  #formatConflictSource(
    tableSql: string,
    startIndex: number,
    tableColumns: string[],
    uniqueKeys: string[][],
  ): Source | undefined {
    let index = this.tokens[startIndex] === "as" ? startIndex + 2 : startIndex;
    const readList = (): string[][] => {
      const endIndex = this.#findToken([")"], index + 1);
      const ranges = this.#splitRange([index + 1, endIndex], ",");
      index = endIndex + 1;
      return ranges.map((range) => this.tokens.slice(...range));
    };
    const readNames = () => readList().map((tokens) => removeQuotes(tokens.join(" ")));
    const skipKeywords = (...keywords: string[]): boolean => {
      const isMatch = keywords.every((keyword, offset) => this.tokens[index + offset] === keyword);
      index += isMatch ? keywords.length : 0;
      return isMatch;
    };
    const columns = this.tokens[index] === "(" ? readNames() : tableColumns;
    const rows: string[][][] = [];
    while (skipKeywords(rows.length === 0 ? "values" : ",") && this.tokens[index] === "(") {
      rows.push(readList());
    }
    let keys = uniqueKeys;
    if (skipKeywords("on", "conflict", "on", "constraint")) {
      index++;
    } else if (skipKeywords("on", "conflict") && this.tokens[index] === "(") {
      keys = [readNames()];
    } else {
      return undefined;
    }
    const values: unknown[] = [];
    const conditions = [];
    for (const row of rows.slice(0, MAX_UPSERT_ROW_COUNT)) {
      for (const key of keys) {
        const constants = key.map((name) => this.#findKeyValue(row[columns.indexOf(name)] ?? []));
        if (constants.every((constant) => constant !== undefined)) {
          const terms = key.map(
            (name, part) => `${quoteName(name)} = $${String(values.push(constants[part]))}`,
          );
          conditions.push(terms.join(" AND "));
        }
      }
    }
    // The rows must be locked in the upsert's order, which the application may have sorted.
    const cases = conditions.map((sql, rowIndex) => `WHEN ${sql} THEN ${String(rowIndex)}`);
    const orderSql = conditions.length > 1 ? ` ORDER BY CASE ${cases.join(" ")} END` : "";
    return this.tokens[index] === "do" && conditions.length > 0
      ? {
          sql: `FROM ${tableSql} WHERE ${conditions.join(" OR ")}${orderSql}`,
          values,
          keyNames: rows.length === 1 && keys.length === 1 ? keys[0] : undefined,
        }
      : undefined;
  }

  /**
   * Returns the value for an untyped parameter. An insert casts a number to the column's type, and a
   * comparison casts only a string.
   */
  #findKeyValue([constant = "", ...cast]: string[]): unknown {
    if (!CONSTANT.test(constant) || !KEY_CAST.test(cast.join(" "))) {
      return undefined;
    } else if (constant.startsWith("$")) {
      return this.#getValue(constant);
    }
    return constant.startsWith("'")
      ? constant.slice(1, -1).replaceAll("''", "'")
      : String(BigInt(constant));
  }

  /** Returns the original text. It renumbers the parameters, and appends them to `values`. */
  #formatRange([startIndex, endIndex]: Range, values: unknown[]): string {
    const numbersByToken = new Map<string, number>();
    let sql = "";
    for (let index = startIndex; index < endIndex; index++) {
      const token = this.tokens[index] ?? "";
      const offset = this.#offsets[index] ?? 0;
      if (token.startsWith("$") && !numbersByToken.has(token)) {
        numbersByToken.set(token, values.push(this.#getValue(token)));
      }
      const number = numbersByToken.get(token);
      const endOffset = offset + token.length;
      sql += number === undefined ? this.#text.slice(offset, endOffset) : `$${String(number)}`;
      sql += index + 1 < endIndex ? this.#text.slice(endOffset, this.#offsets[index + 1]) : "";
    }
    return sql;
  }

  #getValue(parameter: string): unknown {
    return this.#values[Number(parameter.slice(1)) - 1];
  }

  #splitRange([startIndex, endIndex]: Range, separator: string): Range[] {
    const ranges: Range[] = [];
    while (startIndex < endIndex) {
      const separatorIndex = this.#findToken([separator], startIndex, endIndex);
      ranges.push([startIndex, separatorIndex]);
      startIndex = separatorIndex + 1;
    }
    return ranges;
  }

  /** Returns the first index of one of `keywords` outside parentheses, or else `endIndex`. */
  #findToken(keywords: string[], startIndex: number, endIndex = this.tokens.length): number {
    for (let index = startIndex, depth = 0; index < endIndex; index++) {
      const token = this.tokens[index] ?? "";
      if (depth === 0 && keywords.includes(token)) {
        return index;
      }
      depth += Number(token === "(" || token === "[") - Number(token === ")" || token === "]");
    }
    return endIndex;
  }
}
