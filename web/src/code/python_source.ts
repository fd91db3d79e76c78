// Lets a beginner's Python program wait without `await`. The sandbox cannot block, so the functions
// that wait become coroutines. Every line keeps its number. See journal/beginners-api.md.
import type { SyntaxNode } from "@lezer/common";
import { parser } from "@lezer/python";

const COMPREHENSION_PATTERN = /^(\w*ComprehensionExpression|LambdaExpression|ClassDefinition)$/;

/** They would call a function without awaiting it. */
const CALLING_BUILTINS = ["map", "filter", "sorted", "sort", "min", "max"];

interface Call {
  node: SyntaxNode;
  /** Of the function or method; undefined if an expression selects it. */
  name?: string;
  /** The enclosing function, lambda, comprehension or class; undefined at the top level. */
  scope?: SyntaxNode;
}

function findScope(node: SyntaxNode): SyntaxNode | undefined {
  for (let parent = node.parent; parent; parent = parent.parent) {
    // A generator expression that is a call's only argument has no node of its own.
    const isGenerator = parent.name === "ArgList" && parent.getChild("for");
    if (
      parent.name === "FunctionDefinition" ||
      isGenerator ||
      COMPREHENSION_PATTERN.test(parent.name)
    ) {
      return parent;
    }
  }
  return undefined;
}

/**
 * `actionNames` are the methods that wait, and `sensorNames` those that a loop may poll. The result
 * calls `_wait()` and `_poll()` of python_prelude.py. Throws a SyntaxError that has a line number.
 */
export function insertAwaits(source: string, actionNames: string[], sensorNames: string[]): string {
  const getText = (node?: SyntaxNode | null) => (node ? source.slice(node.from, node.to) : "");
  const getName = (scope?: SyntaxNode) =>
    scope?.name === "FunctionDefinition" ? getText(scope.getChild("VariableName")) : "";
  const calls: Call[] = [];
  const loops: SyntaxNode[] = [];
  /** Names that occur other than in a call or a definition, so that a variable may hold them. */
  const valueNames = new Set<string>();
  const generatorOffsets = new Set<number | undefined>();
  parser.parse(source).iterate({
    enter({ node }) {
      if (node.name === "CallExpression" && node.parent?.name !== "AwaitExpression") {
        const callee = node.firstChild;
        const last = callee?.name === "MemberExpression" ? callee.lastChild : callee;
        const name = /^(Variable|Property)Name$/.test(last?.name ?? "") ? getText(last) : undefined;
        calls.push({ node, name, scope: findScope(node) });
      } else if (node.name === "WhileStatement") {
        loops.push(node);
      } else if (node.name === "yield") {
        generatorOffsets.add(findScope(node)?.from);
      } else if (node.name === "VariableName" || node.name === "PropertyName") {
        const expression = node.name === "PropertyName" ? node.parent : node;
        const parentName = expression?.parent?.name ?? "";
        if (!["CallExpression", "FunctionDefinition", "ImportStatement"].includes(parentName)) {
          valueNames.add(getText(node));
        }
      }
    },
  });

  const canWait = (scope?: SyntaxNode) =>
    !scope ||
    (/^(?!__\w+__$)./.test(getName(scope)) &&
      !generatorOffsets.has(scope.from) &&
      !/^@(property|\w+\.setter)\b/.test(getText(scope.prevSibling)));
  /** Adds the functions that call one of `names`, directly or not. */
  const addCallers = (names: Set<string>, isCaller: (call: Call) => boolean) => {
    for (let count = -1; count !== names.size;) {
      count = names.size;
      calls.filter(isCaller).forEach(({ scope }) => canWait(scope) && names.add(getName(scope)));
    }
  };
  const readingNames = new Set(sensorNames);
  const isReading = ({ name }: Call) => name !== undefined && readingNames.has(name);
  addCallers(readingNames, isReading);
  const pollingLoops = loops.filter(
    (loop) =>
      canWait(findScope(loop)) &&
      calls.some(
        (call) => call.node.from > loop.from && call.node.to <= loop.to && isReading(call),
      ),
  );
  const waitingNames = new Set([
    ...actionNames,
    ...pollingLoops.map((loop) => getName(findScope(loop))),
  ]);
  const isKnownWait = ({ name }: Call) => name !== undefined && waitingNames.has(name);
  const mayWait = (call: Call) =>
    isKnownWait(call) ||
    (canWait(call.scope) &&
      (call.name === undefined || valueNames.has(call.name)) &&
      [...waitingNames].some((name) => valueNames.has(name)));
  addCallers(waitingNames, mayWait);

  const makeError = (node: SyntaxNode, cause: string) =>
    Object.assign(new SyntaxError(`${cause}; use a loop or an ordinary function`), {
      loc: { line: source.slice(0, node.from).split("\n").length },
    });
  for (const { node, name = "" } of calls) {
    const list = CALLING_BUILTINS.includes(name) ? node.getChild("ArgList") : null;
    for (let value = list?.firstChild; value; value = value.nextSibling) {
      const valueName = getText(value.name === "MemberExpression" ? value.lastChild : value);
      const isFunction =
        value.prevSibling?.name === (/^(map|filter)$/.test(name) ? "(" : "AssignOp");
      if (isFunction && waitingNames.has(valueName)) {
        throw makeError(node, `${valueName}() waits, so ${name}() cannot call it`);
      }
    }
  }

  const insertions: [offset: number, text: string][] = [];
  const asyncScopes = new Map<number, SyntaxNode>();
  const surround = (node: SyntaxNode, from: number, to: number, prefix: string, suffix: string) => {
    insertions.push([from, prefix], [to, suffix]);
    const scope = findScope(node);
    if (scope && scope.firstChild?.name !== "async") {
      asyncScopes.set(scope.from, scope);
    }
  };
  for (const loop of pollingLoops) {
    const condition = loop.firstChild?.nextSibling ?? loop;
    surround(loop, condition.from, condition.to, " (await _poll()) and (", ")");
  }
  for (const call of calls.filter(mayWait)) {
    if (!canWait(call.scope)) {
      throw makeError(
        call.node,
        `${call.name}() waits, which is not possible in a comprehension, lambda, generator, property or special method`,
      );
    }
    surround(call.node, call.node.from, call.node.to, "(await _wait(", "))");
  }
  asyncScopes.forEach((scope) => insertions.push([scope.from, "async "]));
  let [result, offset] = ["", 0];
  for (const [end, text] of insertions.sort(([first], [second]) => first - second)) {
    result += source.slice(offset, end) + text;
    offset = end;
  }
  return result + source.slice(offset);
}
