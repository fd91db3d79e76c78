import { type ImportDeclaration, parse } from "acorn";

const FILE_NAME = "student-program.js";

type ModuleExports = Record<string, unknown>;

/** A missing name fails only when called, because a program for Node.js may not reach that call. */
function resolveImport(
  specifier: ImportDeclaration["specifiers"][number],
  sdkExports: ModuleExports,
): unknown {
  if (specifier.type !== "ImportSpecifier") {
    return sdkExports;
  }
  const { imported } = specifier;
  const name = imported.type === "Identifier" ? imported.name : String(imported.value);
  return (
    sdkExports[name] ??
    function () {
      throw new Error(`${name} is not available in the code panel`);
    }
  );
}

/**
 * Returns the module `source` as a function with the same line numbers. Its imports from
 * "tickarena" come from `sdkExports`. Throws a SyntaxError that has a line number, which those of
 * browsers lack.
 */
export function compileProgram(source: string, sdkExports: ModuleExports): () => Promise<void> {
  let body = source;
  const imports = new Map<string, unknown>();
  for (const node of parse(source, { ecmaVersion: "latest", sourceType: "module", locations: true })
    .body) {
    if (node.type === "ImportDeclaration" && node.source.value === "tickarena") {
      for (const specifier of node.specifiers) {
        imports.set(specifier.local.name, resolveImport(specifier, sdkExports));
      }
      const blank = body.slice(node.start, node.end).replace(/./g, " ");
      body = body.slice(0, node.start) + blank + body.slice(node.end);
    } else if (/^(Import|Export)/.test(node.type)) {
      const error = new SyntaxError(
        'a program can import only from "tickarena", and cannot export',
      );
      throw Object.assign(error, { loc: node.loc?.start });
    }
  }
  const parameterList = [...imports.keys()].join();
  const script = `(async (${parameterList}) => {"use strict";${body}\n})\n//# sourceURL=${FILE_NAME}`;
  const runProgram = globalThis.eval(script) as (...values: unknown[]) => Promise<void>;
  return () => runProgram(...imports.values());
}

/** Returns the innermost line of the program that led to `error`. */
export function findLineNumber(error: unknown): number | undefined {
  const { loc, stack = "" } = (error ?? {}) as { loc?: { line: number }; stack?: string };
  return loc?.line ?? (parseInt(stack.split(`${FILE_NAME}:`)[1]) || undefined);
}
