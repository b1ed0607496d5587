const WORD = /[\w\u0080-\uffff][\w$\u0080-\uffff]*|\$\d+/y;
const DOLLAR_QUOTE = /\$(?:[a-z_\u0080-\uffff][\w\u0080-\uffff]*)?\$/iy;
const SPACE = /[ \t\n\r\f\v]+|--[^\n\r]*/y;

/**
 * Returns the tokens of each statement of a PostgreSQL script. Words are in lower case, and quoted
 * tokens keep their quotes. If the statements depend on the session's `standard_conforming_strings`,
 * the result has those of both values.
 */
export function splitStatements(script: string): string[][] {
  const statements = readStatements(script, false);
  if (!script.includes("\\'")) {
    return statements;
  }
  const alternatives = readStatements(script, true);
  return JSON.stringify(alternatives) === JSON.stringify(statements)
    ? statements
    : [...alternatives, ...statements];
}

/** Returns the tokens of all statements, and the index in `script` at which each token begins. */
export function locateTokens(script: string): { tokens: string[]; offsets: number[] } {
  const offsets: number[] = [];
  return { tokens: readStatements(script, false, offsets).flat(), offsets };
}

function readStatements(
  script: string,
  escapesAllLiterals: boolean,
  offsets?: number[],
): string[][] {
  const statements: string[][] = [];
  let tokens: string[] = [];
  for (let index = 0; index < script.length;) {
    const character = script.charAt(index);
    const space = matchAt(SPACE, script, index);
    if (space !== undefined) {
      index += space.length;
    } else if (script.startsWith("/*", index)) {
      index = skipBlockComment(script, index);
    } else if (character === ";") {
      statements.push(tokens);
      tokens = [];
      index++;
    } else if (character === "'" || character === '"') {
      const hasPrefix = tokens.at(-1) === "e" && /e/i.test(script.charAt(index - 1));
      const hasEscapes = character === "'" && (escapesAllLiterals || hasPrefix);
      const endIndex = skipQuotedToken(script, index, hasEscapes);
      tokens.push(script.slice(index, endIndex));
      offsets?.push(index);
      index = endIndex;
    } else {
      const delimiter = character === "$" ? matchAt(DOLLAR_QUOTE, script, index) : undefined;
      const token = delimiter ?? matchAt(WORD, script, index) ?? character;
      tokens.push(token.toLowerCase());
      offsets?.push(index);
      index += token.length;
      if (delimiter !== undefined) {
        const closingIndex = script.indexOf(delimiter, index);
        index = closingIndex < 0 ? script.length : closingIndex + delimiter.length;
      }
    }
  }
  return [...statements, tokens].filter((statement) => statement.length > 0);
}

function matchAt(pattern: RegExp, script: string, index: number): string | undefined {
  pattern.lastIndex = index;
  return pattern.exec(script)?.[0];
}

function skipQuotedToken(script: string, startIndex: number, hasEscapes: boolean): number {
  const quote = script.charAt(startIndex);
  for (let index = startIndex + 1; index < script.length; index++) {
    const character = script.charAt(index);
    if (character === quote && script.charAt(index + 1) !== quote) {
      return index + 1;
    }
    if (character === quote || (hasEscapes && character === "\\")) {
      index++;
    }
  }
  return script.length;
}

/** PostgreSQL nests comments. */
function skipBlockComment(script: string, startIndex: number): number {
  let depth = 1;
  let index = startIndex + 2;
  while (depth > 0 && index < script.length) {
    const change = Number(script.startsWith("/*", index)) - Number(script.startsWith("*/", index));
    depth += change;
    index += change === 0 ? 1 : 2;
  }
  return index;
}
