// MicroPython's dictionaries forget the order of their keys, and its sort that of equal items. A
// program would then make its moves in another order. The helpers are in python/_ordering.py.
import type { SyntaxNode } from "@lezer/common";
import { listChildren, type PythonSource } from "./python_syntax";

export const ORDERING_IMPORTS = `from _ordering import sorted, OrderedDict as _OrderedDict, drop_order as _drop_order
from _ordering import get_sort_method as _get_sort_method, make_dict as _make_dict`;

/** Whether `node`, which may hold a dictionary, is only assigned, read by key, counted or printed. */
function ignoresOrder(source: PythonSource, node: SyntaxNode): boolean {
  const { parent, prevSibling, nextSibling } = node;
  const isObject = parent?.name === "MemberExpression" && !prevSibling;
  return (
    nextSibling?.name === "AssignOp" ||
    parent?.name === "ScopeStatement" ||
    (isObject && (nextSibling?.name === "Subscript" || source.getName(parent) === "get")) ||
    (parent?.name === "BinaryExpression" && /^(in|%)$/.test(source.getText(prevSibling))) ||
    (parent?.name === "ArgList" && /^(len|print)$/.test(source.getText(parent.prevSibling)))
  );
}

/** Turns a display or a comprehension into a list of entries for make_dict(). */
function convertDictionary(source: PythonSource, node: SyntaxNode): void {
  const loop = node.getChild("for");
  const replacements: Partial<Record<string, string>> = {
    "{": "_make_dict([(",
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

export function keepOrder(source: PythonSource): void {
  // An OrderedDict searches its keys one by one, so a large table should not become one needlessly.
  const orderedNames = new Set<string>();
  for (const node of source.nodes) {
    const expression = node.name === "PropertyName" ? node.parent : node;
    if (/^(Variable|Property)Name$/.test(node.name) && !ignoresOrder(source, expression ?? node)) {
      orderedNames.add(source.getText(node));
    }
  }
  const needsOrder = (node: SyntaxNode) => {
    const [target, , value, ...others] = listChildren(node.parent);
    const isAssigned = node.parent?.name === "AssignStatement" && value?.from === node.from;
    const name = isAssigned && others.length === 0 ? source.getName(target) : undefined;
    return name === undefined ? !ignoresOrder(source, node) : orderedNames.has(name);
  };
  const hasDictionary = source.nodes.some(
    (node) => node.name.startsWith("Dictionary") || source.getName(node) === "dict",
  );
  for (const node of source.nodes) {
    const { parent } = node;
    const isCallee = parent?.name === "CallExpression" && !node.prevSibling;
    if (/^Dictionary(Comprehension)?Expression$/.test(node.name) && needsOrder(node)) {
      convertDictionary(source, node);
    } else if (isCallee && source.getText(node) === "dict" && needsOrder(parent)) {
      source.replaceText(node, "_OrderedDict");
    } else if (isCallee && node.name === "MemberExpression" && source.getName(node) === "sort") {
      source.surroundNode(node, "_get_sort_method(");
      source.replaceText({ from: node.getChild(".")?.from ?? node.to, to: node.to }, ")");
    }
    if (hasDictionary && node.name === "CompareOp" && /^[=!]=$/.test(source.getText(node))) {
      const operands = listChildren(parent).filter(({ name }) => name !== "CompareOp");
      if (!operands.some(({ name }) => name === "Number" || name === "String")) {
        operands
          .filter(({ name }) =>
            /^(VariableName|(Call|Member|Parenthesized|Dictionary\w*)Expression)$/.test(name),
          )
          .forEach((operand) => source.surroundNode(operand, "_drop_order(", ")"));
      }
    }
  }
}
