// Lets a beginner's Python program wait without `await`. The sandbox cannot block, so the functions
// that may wait become coroutines. python/_waits.py runs them. See journal/beginners-api.md.
import type { SyntaxNode } from "@lezer/common";
import { listChildren, type PythonSource } from "./python_syntax";

export const WAIT_IMPORTS = `from _waits import call_function as _call_function, start_function as _start_function
from _waits import is_poll_due as _is_poll_due, poll_page as _poll_page
from _waits import make_resumable as _make_resumable
from _waits import EscapedStopIteration as _EscapedStopIteration`;

const SCOPE_PATTERN = /^(\w*ComprehensionExpression|LambdaExpression|(Class|Function)Definition)$/;

export function describeWaitError(name: string): string {
  return (
    `${name}() waits, so a comprehension, generator, property, special method, part of a lambda or ` +
    "built-in function such as map() cannot call it; use a loop or an ordinary function"
  );
}

/** The function, lambda, comprehension or class that evaluates `node`; none at the top level. */
function findScope(node: SyntaxNode): SyntaxNode | undefined {
  for (let child = node; child.parent; child = child.parent) {
    const { parent } = child;
    // A generator expression that is a call's only argument has no node of its own.
    const isGenerator = parent.name === "ArgList" && parent.getChild("for");
    const isHeader = parent.name.endsWith("Definition") && child.name !== "Body";
    if (isGenerator || (SCOPE_PATTERN.test(parent.name) && !isHeader)) {
      return parent;
    }
  }
  return undefined;
}

/** The names that a variable may hold, because they occur other than in a call or a definition. */
function listValueNames(source: PythonSource): string[] {
  const isValue = (node: SyntaxNode) => {
    const { parent } = node.name === "PropertyName" ? (node.parent ?? node) : node;
    // A decorator replaces its function with a value.
    return parent?.name === "FunctionDefinition"
      ? parent.parent?.name === "DecoratedStatement"
      : parent?.name !== "CallExpression";
  };
  return source.nodes
    .filter((node) => /^(Variable|Property)Name$/.test(node.name) && isValue(node))
    .map((node) => source.getText(node));
}

/** Turns `f(x)` into `prefix` + `f, x)` + `suffix`. */
function redirectCall(source: PythonSource, call: SyntaxNode, prefix: string, suffix = ""): void {
  const list = call.getChild("ArgList");
  const isGenerator = list?.getChild("for");
  if (list) {
    source.surroundNode(call, prefix, isGenerator ? `)${suffix}` : suffix);
    source.replaceText({ from: list.from, to: list.from + 1 }, isGenerator ? ", (" : ", ");
  }
}

/**
 * Awaits each call that may reach one of `waitingNames`, and polls in each loop. Throws a SyntaxError
 * that has a line number if one of the robot's `actionNames` is called where nothing can wait.
 */
export function insertAwaits(source: PythonSource, actionNames: string[], waitingNames: string[]) {
  const getScopeName = (scope?: SyntaxNode) =>
    scope?.name === "FunctionDefinition" ? source.getText(scope.getChild("VariableName")) : "";
  const generatorOffsets = new Set(
    source.nodes.filter(({ name }) => name === "yield").map((node) => findScope(node)?.from),
  );
  const canWait = (node: SyntaxNode, scope?: SyntaxNode) =>
    scope?.name === "LambdaExpression"
      ? node.from === scope.lastChild?.from && node.to === scope.to
      : !scope ||
        (/^(?!__\w+__$)./.test(getScopeName(scope)) &&
          !generatorOffsets.has(scope.from) &&
          !/^@(property|\w+\.setter)\b/.test(source.getText(scope.prevSibling)));
  const sites = [];
  for (const node of source.nodes) {
    const clause = node.parent?.name === "TupleExpression" ? node.parent : node;
    if (clause.prevSibling?.name === "except" && source.getText(node) === "StopIteration") {
      const names = "StopIteration, _EscapedStopIteration";
      source.replaceText(node, clause === node ? `(${names})` : names);
    }
    if (/^(CallExpression|WhileStatement|ForStatement)$/.test(node.name)) {
      // A loop has no name, like a call of an expression.
      const [scope, name] = [findScope(node), source.getName(node.firstChild)];
      if (canWait(node, scope)) {
        sites.push({ node, scope, name });
      } else if (
        actionNames.some((action) => source.getText(node.firstChild) === `robot.${action}`)
      ) {
        const loc = { line: source.getLineNumber(node) };
        throw Object.assign(new SyntaxError(describeWaitError(name ?? "")), { loc });
      }
    }
  }

  const names = new Set([undefined, ...waitingNames, ...listValueNames(source)]);
  for (let count = 0; count !== names.size;) {
    count = names.size;
    sites.forEach(({ name, scope }) => names.has(name) && names.add(getScopeName(scope)));
  }
  // These read the caller's frame.
  ["super", "locals", "globals", "eval", "exec"].forEach((name) => names.delete(name));
  const getKey = (node?: SyntaxNode | null) => `${node?.name} ${node?.from} ${node?.to}`;
  const waitingSites = sites.filter(({ name }) => names.has(name));
  const keys = new Set(waitingSites.flatMap(({ node, scope }) => [getKey(node), getKey(scope)]));
  for (const node of source.nodes.filter((candidate) => keys.has(getKey(candidate)))) {
    if (node.name === "LambdaExpression") {
      source.surroundNode(node, "_make_resumable(", ")");
    } else if (node.name === "FunctionDefinition") {
      if (node.firstChild?.name !== "async") {
        source.insertBeforeStatement(node, "@_make_resumable");
        source.surroundNode(node, "async ");
      }
    } else if (node.name !== "CallExpression") {
      const statement = listChildren(node.getChild("Body")).at(1);
      source.insertBeforeStatement(statement ?? node, "_is_poll_due() and await _poll_page()");
    } else if (node.parent?.name === "LambdaExpression") {
      redirectCall(source, node, "_call_function(");
    } else if (node.parent?.name === "AwaitExpression") {
      redirectCall(source, node, "_start_function(");
    } else {
      redirectCall(source, node, "(await _call_function(", ")");
    }
  }
}
