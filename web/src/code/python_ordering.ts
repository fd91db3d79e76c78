// MicroPython's dictionaries forget the order of their keys, and its sort that of equal items. A
// program would then make its moves in another order. The helpers are in python/_ordering.py.
import type { SyntaxNode } from "@lezer/common";
import { listChildren, type PythonSource } from "./python_syntax";

export const ORDERING_IMPORTS = `from _ordering import sorted, OrderedDict as _OrderedDict, drop_order as _drop_order
from _ordering import get_sort_method as _get_sort_method, make_dict as _make_dict
from _ordering import get_search_method as _get_search_method, make_searchable as _make_searchable
from _ordering import get_type as _get_type, make_dict_from_keys as _make_dict_from_keys
from _ordering import call_dict as _call_dict, order_keywords as _order_keywords
from _ordering import record_keyword as _record_keyword`;

/** A chain of comparisons is a BinaryExpression too, which must stay whole. */
const OPERAND_PATTERN =
  /^(VariableName|(Call|Member|Parenthesized|Tuple|(Array|Dictionary)\w*)Expression)$/;

/** Whether `node`, which may hold a dictionary, is only assigned, read by key, counted or printed. */
function ignoresOrder(source: PythonSource, node: SyntaxNode): boolean {
  const { parent, prevSibling, nextSibling } = node;
  const isObject = parent?.name === "MemberExpression" && !prevSibling;
  return (
    nextSibling?.name === "AssignOp" ||
    parent?.name === "ScopeStatement" ||
    (isObject && (nextSibling?.name === "Subscript" || source.getName(parent) === "get")) ||
    (parent?.name === "BinaryExpression" && /^(in|%)$/.test(source.getText(prevSibling))) ||
    (parent?.name === "ArgList" &&
      prevSibling?.name !== "*" &&
      /^(len|print)$/.test(source.getText(parent.prevSibling)))
  );
}

/** Whether a loop, `*`, a method or a built-in function lists the keys or values of `node`. */
function isIterated(source: PythonSource, node: SyntaxNode): boolean {
  const { parent, prevSibling } = node;
  if (parent?.name === "MemberExpression") {
    return !prevSibling && /^(items|keys|values)$/.test(source.getName(parent) ?? "");
  }
  const callee = parent?.name === "ArgList" ? parent.prevSibling : null;
  return (
    (parent?.name !== "BinaryExpression" && /^(in|\*)$/.test(source.getText(prevSibling))) ||
    /(^(enumerate|filter|iter|list|map|max|min|reversed|tuple|zip)|\.join)$/.test(
      source.getText(callee),
    )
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

/** Turns `target.name` into `prefix` + `target` + `suffix`. */
function replaceMethod(source: PythonSource, node: SyntaxNode, prefix: string, suffix: string) {
  source.surroundNode(node, prefix);
  source.replaceText({ from: node.getChild(".")?.from ?? node.to, to: node.to }, suffix);
}

/** Lets an OrderedDict pass for a dict wherever MicroPython tells them apart. */
function hideOrder(source: PythonSource): void {
  const isCallee = (node: SyntaxNode) =>
    node.parent?.name === "CallExpression" && !node.prevSibling;
  const typeNames = source.nodes.filter(
    (node) => node.name === "VariableName" && source.getText(node) === "type",
  );
  if (
    typeNames.every(isCallee) &&
    !source.nodes.some((node) => source.getName(node) === "OrderedDict")
  ) {
    typeNames.forEach((node) => source.replaceText(node, "_get_type"));
  }
  for (const node of source.nodes) {
    const name = source.getName(node) ?? "";
    if (node.name === "MemberExpression" && isCallee(node) && /^(count|index|remove)$/.test(name)) {
      replaceMethod(source, node, "_get_search_method(", `, "${name}")`);
    } else if (node.name === "BinaryExpression") {
      const [left, ...others] = listChildren(node);
      const right = others.pop() ?? left;
      const operator = others.map((child) => source.getText(child)).join(" ");
      const convertOperands = (prefix: string, ...operands: SyntaxNode[]) =>
        operands
          .filter((operand) => OPERAND_PATTERN.test(operand.name))
          .forEach((operand) => source.surroundNode(operand, prefix, ")"));
      const hasLiteral = [left, right].some((operand) =>
        /^(Number|String|None|Boolean)$/.test(operand.name),
      );
      if (/^[=!]=$/.test(operator) && !hasLiteral) {
        convertOperands("_drop_order(", left, right);
      } else if (/^(not )?in$/.test(operator) && node.nextSibling?.name !== "CompareOp") {
        convertOperands("_make_searchable(", right);
      } else if (operator === "%" && left.name === "String" && /%\(/.test(source.getText(left))) {
        convertOperands("_drop_order(", right);
      }
    }
  }
}

/** Returns the value of each keyword argument of `call`, and of each `**` mapping, which has no name. */
function listKeywords(
  source: PythonSource,
  call: SyntaxNode,
): { name?: SyntaxNode; value: SyntaxNode }[] {
  const children = listChildren(call.getChild("ArgList"));
  return children.flatMap((value, index) => {
    const operator = source.getText(children[index - 1]);
    const name = operator === "=" ? children[index - 2] : undefined;
    return name || operator === "**" ? [{ name, value }] : [];
  });
}

/** Lets order_keywords() know the order in which each call lists its keyword arguments. */
function recordKeywords(source: PythonSource): void {
  for (const call of source.nodes.filter(({ name }) => name === "CallExpression")) {
    const site = call.getChild("ArgList")?.from;
    listKeywords(source, call).forEach(({ name, value }, index) => {
      const text = name ? `"${source.getText(name)}"` : "None";
      source.surroundNode(value, `_record_keyword(${site}, ${index}, ${text}, `, ")");
    });
  }
}

export function keepOrder(source: PythonSource): void {
  const keywordParameters = source.nodes.filter(
    ({ parent, prevSibling }) =>
      prevSibling?.name === "**" &&
      parent?.name === "ParamList" &&
      parent.parent?.name === "FunctionDefinition",
  );
  const isKeywordDict = (node: SyntaxNode) =>
    node.name === "CallExpression" &&
    source.getText(node.firstChild) === "dict" &&
    listKeywords(source, node).length > 0;
  if (keywordParameters.length > 0 || source.nodes.some(isKeywordDict)) {
    recordKeywords(source);
  }
  if (
    keywordParameters.length > 0 ||
    source.nodes.some(
      (node) => node.name.startsWith("Dictionary") || source.getName(node) === "dict",
    )
  ) {
    // These helpers enclose the others, so they are inserted first.
    hideOrder(source);
  }
  // An OrderedDict searches its keys one by one, so a large table should not become one needlessly.
  const orderedNames = new Set<string>();
  for (const node of source.nodes) {
    const expression = node.name === "PropertyName" ? node.parent : node;
    if (/^(Variable|Property)Name$/.test(node.name) && !ignoresOrder(source, expression ?? node)) {
      orderedNames.add(source.getText(node));
    }
  }
  for (const parameter of keywordParameters) {
    const name = source.getText(parameter);
    const body = parameter.parent?.parent?.getChild("Body") ?? parameter;
    const statement = listChildren(body).at(1);
    const uses = source.nodes.filter(
      (node) =>
        node.name === "VariableName" &&
        body.from <= node.from &&
        node.to <= body.to &&
        source.getText(node) === name,
    );
    // An OrderedDict prints differently, which is invisible only if each use copies it into a call.
    const isOnlyForwarded =
      uses.length > 0 &&
      uses.every(
        ({ parent, prevSibling }) => parent?.name === "ArgList" && prevSibling?.name === "**",
      );
    if (statement && (isOnlyForwarded || uses.some((node) => isIterated(source, node)))) {
      source.insertBeforeStatement(statement, `${name} = _order_keywords(${name})`);
    }
  }
  const needsOrder = (node: SyntaxNode) => {
    const [target, , value, ...others] = listChildren(node.parent);
    const isAssigned = node.parent?.name === "AssignStatement" && value?.from === node.from;
    const name = isAssigned && others.length === 0 ? source.getName(target) : undefined;
    return name === undefined ? !ignoresOrder(source, node) : orderedNames.has(name);
  };
  for (const node of source.nodes) {
    const { parent } = node;
    const isCallee = parent?.name === "CallExpression" && !node.prevSibling;
    if (/^Dictionary(Comprehension)?Expression$/.test(node.name) && needsOrder(node)) {
      convertDictionary(source, node);
    } else if (isCallee && source.getText(node) === "dict" && needsOrder(parent)) {
      source.replaceText(node, isKeywordDict(parent) ? "_call_dict" : "_OrderedDict");
    } else if (isCallee && node.name === "MemberExpression" && source.getName(node) === "sort") {
      replaceMethod(source, node, "_get_sort_method(", ")");
    } else if (isCallee && source.getText(node) === "dict.fromkeys" && needsOrder(parent)) {
      source.replaceText(node, "_make_dict_from_keys");
    }
  }
}
