// Reads and edits Python programs by their syntax tree.
import type { SyntaxNode } from "@lezer/common";
import { parser } from "@lezer/python";

export function listChildren(node?: SyntaxNode | null): SyntaxNode[] {
  const children = [];
  for (let child = node?.firstChild; child; child = child.nextSibling) {
    children.push(child);
  }
  return children.filter(({ name }) => name !== "Comment");
}

export class PythonSource {
  /** Each precedes its children. */
  readonly nodes: SyntaxNode[] = [];
  private readonly edits: { from: number; to: number; text: string; nodeEnd: number }[] = [];

  constructor(private readonly source: string) {
    parser.parse(source).iterate({
      enter: ({ node }) => {
        this.nodes.push(node);
        // `f"{x=}"` prints its own text, which must therefore stay as it is.
        return !(node.name === "FormatReplacement" && node.getChild("FormatSelfDoc"));
      },
    });
  }

  getText(node?: SyntaxNode | null): string {
    return node ? this.source.slice(node.from, node.to) : "";
  }

  /** The name of a variable or an attribute; undefined for any other expression. */
  getName(node?: SyntaxNode | null): string | undefined {
    const last = node?.name === "MemberExpression" ? node.lastChild : node;
    return /^(Variable|Property)Name$/.test(last?.name ?? "") ? this.getText(last) : undefined;
  }

  getLineNumber({ from }: SyntaxNode): number {
    return this.source.slice(0, from).split("\n").length;
  }

  /** At one offset, an outer node's prefix is first, and else the earlier one. A `suffix` has only parentheses. */
  surroundNode({ from, to }: SyntaxNode, prefix: string, suffix = ""): void {
    this.edits.push(
      { from, to: from, text: prefix, nodeEnd: to },
      { from: to, to, text: suffix, nodeEnd: this.source.length },
    );
  }

  replaceText({ from, to }: { from: number; to: number }, text: string): void {
    this.edits.push({ from, to, text, nodeEnd: 0 });
  }

  /** `text` is a decorator, or a simple statement. */
  insertBeforeStatement(statement: SyntaxNode, text: string): void {
    const { from } = statement;
    const prefix = this.source.slice(this.source.lastIndexOf("\n", from - 1) + 1, from);
    this.surroundNode(statement, prefix.trim() ? `${text}; ` : `${text}\n${prefix}`);
  }

  /** Returns the edited program, and for each of its lines, from 0, the original line's number. */
  applyEdits(): { text: string; lineNumbers: number[] } {
    const lineNumbers = [1];
    let [text, offset] = ["", 0];
    const append = (part: string, increment: number) => {
      text += part;
      for (let count = part.split("\n").length; count > 1; count--) {
        lineNumbers.push(lineNumbers[lineNumbers.length - 1] + increment);
      }
    };
    this.edits.sort((first, second) => first.from - second.from || second.nodeEnd - first.nodeEnd);
    for (const edit of this.edits) {
      append(this.source.slice(offset, edit.from), 1);
      // A name may be inserted directly after a keyword, as in `return{}`.
      append(/\w\w/.test(text.slice(-1) + edit.text.slice(0, 1)) ? ` ${edit.text}` : edit.text, 0);
      offset = edit.to;
    }
    append(this.source.slice(offset), 1);
    return { text, lineNumbers };
  }
}
