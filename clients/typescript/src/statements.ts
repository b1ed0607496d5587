/**
 * Returns the SQL from the first keyword of each statement of `script` to the script's end. It
 * takes each semicolon for the end of a statement, also one in a literal.
 */
export function listStatements(script: string): string[] {
  return [0, ...Array.from(script.matchAll(/;+/g), (match) => match.index)].map((startIndex) =>
    script.slice(skipComments(script, startIndex)),
  );
}

/** Also skips white space and empty statements. PostgreSQL nests comments. */
function skipComments(script: string, startIndex: number): number {
  let depth = 0;
  let isLineComment = false;
  for (let index = startIndex; index < script.length; index++) {
    const character = script.charAt(index);
    if (isLineComment) {
      isLineComment = character !== "\n" && character !== "\r";
    } else if (script.startsWith("/*", index)) {
      depth++;
      index++;
    } else if (depth > 0) {
      if (script.startsWith("*/", index)) {
        depth--;
        index++;
      }
    } else if (script.startsWith("--", index)) {
      isLineComment = true;
    } else if (!/[\s;]/.test(character)) {
      return index;
    }
  }
  return script.length;
}
