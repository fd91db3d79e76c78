// MicroPython's dictionaries forget the order of their keys, and its sort that of equal items. A
// program would then make its moves in another order. python_patches.ts orders the dictionaries, and
// the helpers are in python/_ordering.py.
import type { SyntaxNode } from "@lezer/common";
import { listChildren, type PythonSource } from "./python_syntax";

export const ORDERING_IMPORTS = `from _ordering import reversed, sorted, get_method as _get_method
from _ordering import make_dict as _make_dict, make_hash_table as _make_hash_table
from _ordering import check_key as _check_key, copy_to_hash_table as _copy_to_hash_table
from _ordering import check_key_of as _check_key_of, check_size_of as _check_size_of
from _ordering import make_hash_table_from_keys as _make_hash_table_from_keys`;

const HASH_TABLE_FACTORIES = new Map([
  ["dict", "_copy_to_hash_table"],
  ["dict.fromkeys", "_make_hash_table_from_keys"],
]);

/** These reach a variable or an attribute without its name. */
const REFLECTION_PATTERN = /^(__dict__|dir|eval|exec|globals|locals|vars)$/;

/** Whether `node`, which may hold a dictionary, is only assigned, read by key or counted. */
function ignoresOrder(source: PythonSource, node: SyntaxNode): boolean {
  const { parent, prevSibling, nextSibling } = node;
  const isObject = parent?.name === "MemberExpression" && !prevSibling;
  return (
    nextSibling?.name === "AssignOp" ||
    parent?.name === "ScopeStatement" ||
    (isObject && (nextSibling?.name === "Subscript" || source.getName(parent) === "get")) ||
    (parent?.name === "BinaryExpression" && source.getText(prevSibling) === "in") ||
    (parent?.name === "ArgList" && source.getText(parent.prevSibling) === "len")
  );
}

/** Returns a test of whether an expression is only assigned to a name whose uses ignore the order. */
function makeOrderTest(source: PythonSource): (node: SyntaxNode) => boolean {
  const orderedNames = new Set<string>();
  for (const node of source.nodes) {
    if (REFLECTION_PATTERN.test(source.getName(node) ?? "") || node.getChild("FormatSelfDoc")) {
      return () => false;
    }
    const expression = node.name === "PropertyName" ? node.parent : node;
    if (/^(Variable|Property)Name$/.test(node.name) && !ignoresOrder(source, expression ?? node)) {
      orderedNames.add(source.getText(node));
    } else if (node.name === "String") {
      // It may be an argument of getattr().
      orderedNames.add(source.getText(node).slice(1, -1));
    }
  }
  return (node) => {
    const [target, , value, ...others] = listChildren(node.parent);
    const isAssigned = node.parent?.name === "AssignStatement" && value?.from === node.from;
    const name = isAssigned && others.length === 0 ? source.getName(target) : undefined;
    return name !== undefined && !orderedNames.has(name);
  };
}

/**
 * Turns a display or a comprehension into a list of entries for `factory`, and so also evaluates
 * each key before its value.
 */
function convertDictionary(source: PythonSource, node: SyntaxNode, factory: string): void {
  const loop = node.getChild("for");
  const replacements: Partial<Record<string, string>> = {
    "{": `${factory}([(`,
    ":": ",",
    ",": "),(",
    for: ") for",
    "}": loop ? "])" : ")])",
  };
  for (const child of listChildren(node)) {
    const text = replacements[child.name];
    if (text && (!loop || child.from <= loop.from || child.name === "}")) {
      source.replaceText(child, text);
    }
  }
}

/** Returns `key` of `key in variable`, `variable.get(key)` or `variable.setdefault(key)`. */
function findSearchedKey(source: PythonSource, variable: SyntaxNode): SyntaxNode | undefined {
  const { parent, prevSibling } = variable;
  if (parent?.name === "BinaryExpression" && source.getText(prevSibling) === "in") {
    return listChildren(parent)[0];
  }
  const isSearch = !prevSibling && /^(get|setdefault)$/.test(source.getName(parent) ?? "");
  const [, key, separator] = listChildren(parent?.nextSibling);
  const isCall = parent?.nextSibling?.name === "ArgList" && /^[,)]$/.test(separator?.name ?? "");
  return isSearch && isCall ? key : undefined;
}

/** Checks the keys that are assigned or searched in a name, if that may hold an ordered dictionary. */
function checkKeys(source: PythonSource, isOrderIgnored: (node: SyntaxNode) => boolean): void {
  const names = new Set(
    source.nodes
      .filter((node) => node.prevSibling?.name === "AssignOp" && !isOrderIgnored(node))
      .filter((node) => /^Dictionary/.test(node.name) || /^dict\b/.test(source.getText(node)))
      .map((node) => source.getName(node.parent?.firstChild)),
  );
  names.delete(undefined);
  for (const node of source.nodes) {
    const isTarget = node.name === "Subscript" && node.parent?.nextSibling?.name === "AssignOp";
    const mayBeSlice = isTarget && source.getText(node).includes(":");
    if (isTarget && !mayBeSlice && names.has(source.getName(node.prevSibling))) {
      source.replaceText({ from: node.from, to: node.from + 1 }, "[_check_key((");
      source.replaceText({ from: node.to - 1, to: node.to }, "))]");
    }
    const name = node.name === "VariableName" ? source.getText(node) : undefined;
    const key = names.has(name) ? findSearchedKey(source, node) : undefined;
    if (key && /^(VariableName|(Array|Member)Expression)$/.test(key.name)) {
      source.surroundNode(key, `_check_key_of(${name}, `, ")");
    }
  }
}

/** Checks the size of a dictionary in a loop over it, if the loop's body names it. */
function checkSize(source: PythonSource, loop: SyntaxNode): void {
  const body = loop.getChild("Body");
  const items = body?.prevSibling;
  const [, name] = /^(\w+)(\.(items|keys|values)\(\))?$/.exec(source.getText(items)) ?? [];
  const isNamed = name && new RegExp(`\\b${name}[.[]`).test(source.getText(body));
  if (items?.prevSibling?.name === "in" && isNamed) {
    source.surroundNode(items, `_check_size_of(${name}, `, ")");
  }
}

export function keepOrder(source: PythonSource): void {
  // An ordered dictionary searches its keys one by one, so a large table should be a hash table.
  const isOrderIgnored = makeOrderTest(source);
  checkKeys(source, isOrderIgnored);
  for (const node of source.nodes) {
    const isCallee = node.parent?.name === "CallExpression" && !node.prevSibling;
    const methodName = isCallee && node.name === "MemberExpression" && source.getName(node);
    const factory = isCallee && HASH_TABLE_FACTORIES.get(source.getText(node));
    if (/^Dictionary(Comprehension)?Expression$/.test(node.name)) {
      convertDictionary(source, node, isOrderIgnored(node) ? "_make_hash_table" : "_make_dict");
    } else if (node.name === "ForStatement" && node.firstChild?.name === "for") {
      checkSize(source, node);
    } else if (factory && node.parent && isOrderIgnored(node.parent)) {
      source.replaceText(node, factory);
    } else if (methodName && /^(items|keys|sort)$/.test(methodName)) {
      source.surroundNode(node, "_get_method(");
      const from = node.getChild(".")?.from ?? node.to;
      source.replaceText({ from, to: node.to }, `, "${methodName}")`);
    }
  }
}
