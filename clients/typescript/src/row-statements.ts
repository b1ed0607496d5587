// The shapes of SQL that the check for lost updates recognizes.
import { removeQuotes } from "./statements.js";
import { locateTokens } from "./tokens.js";

const NAME = /^["\p{L}_]/u;
const CONSTANT = /^(?:\$\d+|'.*'|\d+)$/s;
const REPLACEMENT =
  /^(?:cast \( )?(?:- )?(?:\$\d+|'(?:[^']|'')*'|\d+(?: \. \d+)?|null|true|false|"?excluded"? \. \S+)(?: (?:: :|as) \w+(?: \( [\d ,]+\))?)?(?: \))?$/;
/** No cast, or one that does not change an integer or a string. */
const KEY_CAST = /^(?:: : (?:int|integer|int4|int8|bigint|text|varchar|uuid))?$/;
const CLAUSE_KEYWORDS = ["group", "having", "window", "order", "limit", "offset", "fetch", "for"];

/** A second evaluation of a condition with one of these can select other rows. */
const UNSTABLE_TOKENS = ["select", "current", "random", "clock_timestamp", "nextval"];

/** An update or an upsert that gives columns values which do not depend on their current ones. */
export interface Replacement {
  /** Without its schema and quotes. */
  tableName: string;
  tableSql: string;
  columnNames: string[];
  /** The `FROM` and `WHERE` clauses that select its rows. */
  sourceSql: string;
  sourceValues: unknown[];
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

  /** Returns undefined also if it adds to a column or compares a version, which the database protects. */
  parseReplacement(): Replacement | undefined {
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
      this.tokens.slice(setIndex, endIndex).some((token) => UNSTABLE_TOKENS.includes(token)) ||
      /\\'|\$\w*\$/.test(this.#text)
    ) {
      return undefined;
    }
    const columnNames = this.#listReplacedColumns([setIndex + 1, whereIndex], endIndex);
    const sourceValues: unknown[] = [];
    const tableSql = this.#formatRange([tableIndex, nameIndex + 1], sourceValues);
    const sourceSql = isUpsert
      ? this.#formatConflictSource(tableSql, nameIndex + 1, sourceValues)
      : this.#formatUpdateSource(setIndex, [whereIndex, endIndex], sourceValues);
    const tableName = removeQuotes(this.tokens[nameIndex] ?? "");
    return columnNames.length === 0 || sourceSql === undefined
      ? undefined
      : { tableName, tableSql, columnNames, sourceSql, sourceValues };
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

  #formatUpdateSource(setIndex: number, where: Range, values: unknown[]): string | undefined {
    // The server may have inferred the type of a parameter from its assignment.
    const sharesParameter = this.tokens
      .slice(...where)
      .some((token) => token.startsWith("$") && this.tokens.indexOf(token) < where[0]);
    return sharesParameter
      ? undefined
      : `FROM ${this.#formatRange([1, setIndex], values)} ${this.#formatRange(where, values)}`;
  }

  /** Recognizes `(columns) VALUES (constants) ON CONFLICT (columns) DO UPDATE`, with one row. */
  #formatConflictSource(tableSql: string, index: number, values: unknown[]): string | undefined {
    const lists: Range[][] = [];
    for (const prefix of [["("], ["values", "("], ["on", "conflict", "("]]) {
      if (prefix.some((token, offset) => this.tokens[index + offset] !== token)) {
        return undefined;
      }
      const endIndex = this.#findToken([")"], index + prefix.length);
      lists.push(this.#splitRange([index + prefix.length, endIndex], ","));
      index = endIndex + 1;
    }
    const [columns = [], row = [], key = []] = lists;
    const joinTokens = (range: Range | undefined) =>
      this.tokens.slice(...(range ?? [0, 0])).join(" ");
    const conditions = [];
    for (const name of key.map(joinTokens)) {
      const value = row[columns.map(joinTokens).map(removeQuotes).indexOf(removeQuotes(name))];
      if (value === undefined || value[1] !== value[0] + 1 || !CONSTANT.test(joinTokens(value))) {
        return undefined;
      }
      // An insert casts a number to the column's type, and a comparison casts only a string.
      const sql = this.#formatRange(value, values);
      conditions.push(`${name} = ${/^\d+$/.test(sql) ? `'${String(BigInt(sql))}'` : sql}`);
    }
    return this.tokens[index] === "do"
      ? `FROM ${tableSql} WHERE ${conditions.join(" AND ")}`
      : undefined;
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
      const separatorIndex = Math.min(endIndex, this.#findToken([separator], startIndex));
      ranges.push([startIndex, separatorIndex]);
      startIndex = separatorIndex + 1;
    }
    return ranges;
  }

  /** Returns the first index of one of `keywords` outside parentheses, or the number of tokens. */
  #findToken(keywords: string[], startIndex: number): number {
    for (let index = startIndex, depth = 0; index < this.tokens.length; index++) {
      const token = this.tokens[index] ?? "";
      if (depth === 0 && keywords.includes(token)) {
        return index;
      }
      depth += Number(token === "(" || token === "[") - Number(token === ")" || token === "]");
    }
    return this.tokens.length;
  }
}
