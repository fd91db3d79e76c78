import { parse } from "acorn";

const FILE_NAME = "student-program.js";

/**
 * Returns the module `source` as a function with the same line numbers. It drops imports from
 * "tickarena", whose names are globals of the worker. Throws a SyntaxError that has a line number,
 * which those of browsers lack.
 */
export function compileProgram(source: string): () => Promise<void> {
  let body = source;
  for (const node of parse(source, { ecmaVersion: "latest", sourceType: "module", locations: true })
    .body) {
    if (node.type === "ImportDeclaration" && node.source.value === "tickarena") {
      const blank = body.slice(node.start, node.end).replace(/./g, " ");
      body = body.slice(0, node.start) + blank + body.slice(node.end);
    } else if (/^(Import|Export)/.test(node.type)) {
      const error = new SyntaxError(
        'a program can import only from "tickarena", and cannot export',
      );
      throw Object.assign(error, { loc: node.loc?.start });
    }
  }
  const script = `(async () => {"use strict";${body}\n})\n//# sourceURL=${FILE_NAME}`;
  return globalThis.eval(script) as () => Promise<void>;
}

/** Returns the innermost line of the program that led to `error`. */
export function findLineNumber(error: unknown): number | undefined {
  const { loc, stack = "" } = (error ?? {}) as { loc?: { line: number }; stack?: string };
  return loc?.line ?? (parseInt(stack.split(`${FILE_NAME}:`)[1]) || undefined);
}
