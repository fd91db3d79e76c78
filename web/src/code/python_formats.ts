// MicroPython rounds ties of floats differently from CPython, and takes a string for bytes in its
// formats and case methods. python/_formats.py corrects that, with these helpers.
import type { PythonSource } from "./python_syntax";

export const FORMAT_IMPORTS =
  "from _formats import round, prepare_percent_values as _prepare_percent_values";

/** Matches `{name!conversion:spec}`, whose spec may contain fields, or else a doubled brace. */
const FIELD_PATTERN = /\{\{|\}\}|\{([^{}!:]*)(![rs])?(?::((?:[^{}]|\{[^{}]*\})*))?\}/g;
/** Fill, alignment, sign, zero padding, width, grouping, precision and type. */
const SPEC_PATTERN = /^(?:(.?)([<>^]))?([-+ ]?)(0?)(\d*)([,_]?)(?:\.(\d+))?([sfF%]?)$/u;
const PERCENT_FIELD_PATTERN = /%%|%([-+ 0#]*)(\d*)(?:\.(\d*))?(.)/g;

/** Returns the fields of a template of str.format(), each with the text before it, and the rest. */
function parseTemplate(template: string): [fields: string[][], suffix: string] {
  const fields = [];
  let offset = 0;
  for (const match of template.matchAll(FIELD_PATTERN)) {
    const [text, name, conversion = "", spec = ""] = match;
    if (text !== "{{" && text !== "}}") {
      fields.push([template.slice(offset, match.index), name, conversion, spec]);
      offset = match.index + text.length;
    }
  }
  return [fields, template.slice(offset)];
}

const TEXT_FUNCTIONS = {
  parseTemplate,
  parseSpec: (spec: string) => Array.from(SPEC_PATTERN.exec(spec) ?? [], (group = "") => group),
  upper: (text: string) => text.toUpperCase(),
  lower: (text: string) => text.toLowerCase(),
  isalpha: (text: string) => /^\p{L}+$/u.test(text),
  isupper: (text: string) => /\p{Upper}/u.test(text) && !/[\p{Lower}\p{Lt}]/u.test(text),
  islower: (text: string) => /\p{Lower}/u.test(text) && !/[\p{Upper}\p{Lt}]/u.test(text),
};

/** `argument` and the result are JSON. */
export function callTextFunction(name: keyof typeof TEXT_FUNCTIONS, argument: string): string {
  return JSON.stringify(TEXT_FUNCTIONS[name](JSON.parse(argument) as string));
}

export function hasFormatSpec(source: PythonSource): boolean {
  return source.nodes.some(
    (node) => node.name.endsWith("String") && /\{[^}]*:/.test(source.getText(node)),
  );
}

/** Passes the right operand of each `"literal" % values` through prepare_percent_values(). */
export function correctPercentFormats(source: PythonSource): void {
  for (const node of source.nodes) {
    const [template, values] = [node.prevSibling, node.parent?.lastChild];
    const isFormat = node.name === "ArithOp" && source.getText(node) === "%";
    const isBytes = isFormat && /^r?b/i.test(source.getText(template));
    if (isFormat && values && /^(Continued)?String$/.test(template?.name ?? "") && !isBytes) {
      const fields = [...source.getText(template).matchAll(PERCENT_FIELD_PATTERN)]
        .filter(([text]) => text !== "%%")
        .map(([, flags, width, precision, type]) => [
          type === "s" && !precision ? Number(width) * (flags.includes("-") ? -1 : 1) : 0,
          /f/i.test(type) ? Number(precision ?? 6) : -1,
        ]);
      if (fields.some(([width, precision]) => width !== 0 || precision >= 0)) {
        source.surroundNode(values, `_prepare_percent_values(${JSON.stringify(fields)}, `, ")");
      }
    }
  }
}
