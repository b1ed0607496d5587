import { HARMLESS_NAMES } from "./harmless-names.js";
import { locateTokens, splitStatements } from "./tokens.js";

const QUERY_KEYWORD = /^(?:select|values|table|with|show)$/;
const WRITE_KEYWORD = /^(?:insert|update|delete|merge|truncate|create|alter|drop|notify)$/;
const CONTROL_KEYWORD = /^(?:savepoint|release|rollback|lock|declare|fetch|move|close|set|reset)$/;
const SESSION_FUNCTION = /^pg_(?:try_)?advisory_(?:un)?lock(?:_shared|_all)?$/;
const LOCKING_FUNCTION = /^(?:nextval|pg_(?:try_)?advisory_xact_lock(?:_shared)?)$/;
const SETTING_NAMES_BY_KEYWORD = new Map([
  ["time", "timezone"],
  ["schema", "search_path"],
  ["names", "client_encoding"],
  ["session", "session_authorization"],
  ["xml", "xmloption"],
]);

/** `OTHER` is a boundary with options, or `PREPARE TRANSACTION`. */
export type Boundary = "BEGIN" | "COMMIT" | "ROLLBACK" | "OTHER";

/** What a script may do, from its keywords and function names. Views and triggers are not inspected. */
export class ScriptEffects {
  statementCount = 0;
  /** Its statements that begin or end a transaction. */
  readonly boundaries: Boundary[] = [];
  /** Whether its last boundary begins a transaction. */
  leavesTransactionOpen = false;
  /** The savepoints that it sets, releases or rolls back to. */
  readonly savepointNames: string[] = [];
  /** The settings that it changes until the end of the transaction; undefined for a computed name. */
  readonly localSettingNames: (string | undefined)[] = [];
  /** Whether it only reads, without locks. */
  isPlainQuery = true;
  isWrite = false;
  /** It may then write, lock or change the session. */
  callsUnknownCode = false;
  /** Those of the unknown functions that it calls, without their schemas. */
  readonly routineNames: string[] = [];
  /** Whether it has unknown code other than the calls of those functions. */
  hasUnnamedCode = false;
  /** Whether its text takes a lock, or changes a savepoint or a setting. */
  hasLockOrControl = false;
  /** Whether it changes a setting or an advisory lock of the session. */
  changesSession = false;
  changesSessionSetting = false;
  setsConstraints = false;
  /** Whether it takes or releases an advisory lock, of the session or of the transaction. */
  usesAdvisoryLock = false;
}

/** `values` are the script's parameters. SQL that is not recognized counts as unknown code. */
export function scanScript(script: string, values?: unknown): ScriptEffects {
  const effects = new ScriptEffects();
  for (const tokens of splitStatements(script)) {
    effects.statementCount++;
    if (!scanBoundary(tokens, effects)) {
      scanStatement(tokens, Array.isArray(values) ? values : [], effects);
    }
  }
  effects.hasUnnamedCode = effects.callsUnknownCode;
  effects.hasLockOrControl = !effects.isPlainQuery;
  effects.callsUnknownCode ||= effects.routineNames.length > 0;
  effects.changesSession ||= effects.changesSessionSetting;
  effects.isPlainQuery &&= !effects.isWrite && !effects.callsUnknownCode && !effects.changesSession;
  return effects;
}

/** `query` is the first argument of `query` in `pg`. */
export function scanQuery(query: unknown): ScriptEffects {
  const text = (query as { text?: unknown } | null | undefined)?.text ?? query;
  return typeof text === "string" ? scanScript(text) : new ScriptEffects();
}

/**
 * Puts `prefix` and `suffix` around the name argument of each local `set_config`. Returns undefined
 * if the script may store that call, or if its tokens depend on `standard_conforming_strings`.
 */
export function wrapSettingNames(
  script: string,
  values: unknown,
  prefix: string,
  suffix: string,
): string | undefined {
  const { tokens, offsets } = locateTokens(script);
  const statements = splitStatements(script);
  if (
    statements.flat().length !== tokens.length ||
    statements.some(([keyword = ""]) => /^(?:create|alter|prepare|declare)$/.test(keyword))
  ) {
    return undefined;
  }
  const insertions: [offset: number, text: string][] = [];
  for (const [index, token] of tokens.entries()) {
    const isBuiltIn = tokens[index - 1] !== "." || tokens[index - 2] === "pg_catalog";
    if (token !== "set_config" || tokens[index + 1] !== "(" || !isBuiltIn) {
      continue;
    }
    const scopeToken = tokens[findClosingIndex(tokens, index + 1) - 1];
    if (findValue(scopeToken, Array.isArray(values) ? values : []) === "true") {
      insertions.push(
        [offsets[index + 2] ?? 0, prefix],
        [offsets[findArgumentEnd(tokens, index + 2)] ?? script.length, suffix],
      );
    }
  }
  return insertions
    .sort(([first], [second]) => second - first)
    .reduce(
      (result, [offset, text]) => result.slice(0, offset) + text + result.slice(offset),
      script,
    );
}

/** Returns the index of the comma after the argument that begins at `startIndex`. */
function findArgumentEnd(tokens: string[], startIndex: number): number {
  let index = startIndex;
  for (let depth = 0; index < tokens.length && (depth > 0 || tokens[index] !== ","); index++) {
    const token = tokens[index];
    depth += Number(token === "(" || token === "[") - Number(token === ")" || token === "]");
  }
  return index;
}

/** Returns whether the statement begins or ends a transaction. */
function scanBoundary([keyword = "", ...rest]: string[], effects: ScriptEffects): boolean {
  const options = rest[0] === "work" || rest[0] === "transaction" ? rest.slice(1) : rest;
  let boundary: Boundary;
  if (keyword === "begin" || keyword === "start") {
    boundary = "BEGIN";
  } else if (keyword === "commit" || keyword === "end") {
    boundary = "COMMIT";
  } else if (keyword === "abort" || (keyword === "rollback" && options[0] !== "to")) {
    boundary = "ROLLBACK";
  } else if (keyword === "prepare" && rest[0] === "transaction") {
    boundary = "OTHER";
  } else {
    return false;
  }
  effects.boundaries.push(options.length === 0 ? boundary : "OTHER");
  effects.leavesTransactionOpen = boundary === "BEGIN" || options.join(" ") === "and chain";
  return true;
}

function scanStatement(tokens: string[], values: unknown[], effects: ScriptEffects): void {
  const keyword = tokens.find((token) => token !== "(") ?? "";
  const isQuery = QUERY_KEYWORD.test(keyword);
  if (WRITE_KEYWORD.test(keyword)) {
    effects.isWrite = true;
  } else if (CONTROL_KEYWORD.test(keyword)) {
    scanControlStatement(tokens, effects);
  } else if (!isQuery) {
    effects.callsUnknownCode = true;
  }
  tokens.forEach((token, index) => {
    if (tokens[index + 1] === "(" && /^["\p{L}_]/u.test(token)) {
      scanCall(tokens, index, values, effects);
    }
    if (!isQuery || tokens[index - 1] === ".") {
      return;
    }
    const isLockingClause = tokens[index - 1] === "for" || tokens[index - 1] === "key";
    if (isLockingClause && (token === "update" || token === "share")) {
      effects.isPlainQuery = false;
    } else if (token === "into" || (keyword === "with" && /^(?:update|delete)$/.test(token))) {
      effects.isWrite = true;
    }
  });
}

function scanControlStatement(tokens: string[], effects: ScriptEffects): void {
  const [keyword, scope = "", name = ""] = tokens;
  effects.isPlainQuery = false;
  if (keyword === "savepoint" || keyword === "release" || keyword === "rollback") {
    effects.savepointNames.push(removeQuotes(tokens.at(-1) ?? ""));
  } else if (keyword === "set" && scope === "local") {
    const qualifiedName = tokens[3] === "." ? joinQualifiedName(tokens.slice(2)) : undefined;
    effects.localSettingNames.push(
      qualifiedName ?? SETTING_NAMES_BY_KEYWORD.get(name) ?? removeQuotes(name),
    );
  } else if (keyword === "set" && scope === "constraints") {
    effects.setsConstraints = true;
  } else if (keyword === "set" || keyword === "reset") {
    effects.changesSessionSetting ||= scope !== "transaction";
  }
}

function scanCall(
  tokens: string[],
  index: number,
  values: unknown[],
  effects: ScriptEffects,
): void {
  const name = tokens[index] ?? "";
  const startIndex = tokens[index - 1] === "." ? index - 2 : index;
  if (tokens[startIndex - 1] === "into" || tokens[startIndex - 1] === "as") {
    return; // The columns of a table, or the length of a type.
  }
  if (startIndex < index && tokens[startIndex] !== "pg_catalog") {
    effects.routineNames.push(removeQuotes(name));
  } else if (name === "pg_notify") {
    effects.isWrite = true;
  } else if (name === "set_config") {
    effects.isPlainQuery = false;
    const scope = findValue(tokens[findClosingIndex(tokens, index + 1) - 1], values);
    if (scope === "true") {
      const isConstant = tokens[index + 3] === ",";
      effects.localSettingNames.push(isConstant ? findValue(tokens[index + 2], values) : undefined);
    } else {
      effects.changesSessionSetting = true;
    }
  } else if (SESSION_FUNCTION.test(name)) {
    effects.changesSession = true;
    effects.usesAdvisoryLock = true;
  } else if (LOCKING_FUNCTION.test(name)) {
    effects.usesAdvisoryLock ||= name !== "nextval";
    effects.isPlainQuery = false;
  } else if (!HARMLESS_NAMES.has(name)) {
    effects.routineNames.push(removeQuotes(name));
  }
}

/** Returns the text of a literal or a parameter. */
function findValue(token: string | undefined, values: unknown[]): string | undefined {
  if (token !== undefined && /^\$\d+$/.test(token)) {
    return String(values[Number(token.slice(1)) - 1]);
  }
  return token === "true" || token?.startsWith("'") === true ? removeQuotes(token) : undefined;
}

function findClosingIndex(tokens: string[], openingIndex: number): number {
  let depth = 0;
  for (let index = openingIndex; index < tokens.length; index++) {
    if (tokens[index] === "(") {
      depth++;
    } else if (tokens[index] === ")" && --depth === 0) {
      return index;
    }
  }
  return openingIndex;
}

function joinQualifiedName([first = "", separator, ...rest]: string[]): string {
  return removeQuotes(first) + (separator === "." ? `.${joinQualifiedName(rest)}` : "");
}

export function removeQuotes(token: string): string {
  return /^["']/.test(token) ? token.slice(1, -1) : token;
}
