import { indentWithTab } from "@codemirror/commands";
import { javascript, javascriptLanguage, scopeCompletionSource } from "@codemirror/lang-javascript";
import { setDiagnostics } from "@codemirror/lint";
import { oneDark } from "@codemirror/theme-one-dark";
import { keymap } from "@codemirror/view";
import { basicSetup, EditorView } from "codemirror";
import type { Arena } from "tickarena";
import { setMenuAction } from "../controls";
import { createElement, getElement, showToast } from "../dom";
import { Drafts } from "./drafts";
import { getExamples } from "./examples";
import { ProgramRun } from "./program_run";
import { preloadSandbox } from "./program_sandbox";
import { FORWARDED_METHODS, type OutputLine } from "./protocol";

/** The oldest line makes room for a further one. */
const OUTPUT_LINE_COUNT_MAX = 1000;
const QUERY_METHODS: (keyof Arena)[] = [
  "castRay",
  "getBodies",
  "getBody",
  "getClock",
  "getFloorColors",
  "getJointAngle",
  "getJoints",
  "getMatch",
  "getProperties",
  "getReading",
  "getRover",
  "getScoreboard",
  "measureRange",
  "on",
  "waitForReading",
  "waitForSteps",
  "waitForTick",
];

function createEditor(drafts: Drafts, defaultSource: string, runProgram: () => void): EditorView {
  const methods = [...FORWARDED_METHODS, ...QUERY_METHODS].map(
    (name) => [name, () => undefined] as const,
  );
  const scope = { arena: Object.fromEntries(methods), console, Math };
  let hasWarned = false;
  let storedSource = drafts.readSource();
  const saveDraft = (source: string) => {
    // Writing a loaded draft back could overwrite a still newer one.
    if (source === storedSource) {
      return;
    }
    storedSource = source;
    if (!drafts.writeSource(source) && !hasWarned) {
      hasWarned = true;
      showToast("This browser does not keep your program. Copy it before you leave the page.");
    }
  };
  const editor = new EditorView({
    parent: getElement("editor"),
    doc: storedSource ?? defaultSource,
    extensions: [
      keymap.of([{ key: "Mod-Enter", run: () => (runProgram(), true) }, indentWithTab]),
      basicSetup,
      javascript(),
      javascriptLanguage.data.of({ autocomplete: scopeCompletionSource(scope) }),
      oneDark,
      EditorView.contentAttributes.of({ "aria-label": "Program" }),
      EditorView.updateListener.of(
        ({ docChanged, state }) => docChanged && saveDraft(state.sliceDoc()),
      ),
    ],
  });
  // Each tab follows the stored draft, so an edit never starts from an outdated one.
  const loadDraft = () => {
    const source = drafts.readSource();
    if (source !== undefined && source !== storedSource) {
      storedSource = source;
      editor.dispatch({ changes: { from: 0, to: editor.state.doc.length, insert: source } });
    }
  };
  ["storage", "pageshow", "focus"].forEach((type) => addEventListener(type, loadDraft));
  return editor;
}

let isScrollRequested = false;

/** Precedes a new line. Reads the layout once per frame, and leaves a reader who has scrolled up. */
function keepScrolledToEnd(output: HTMLElement): void {
  if (!isScrollRequested) {
    isScrollRequested = true;
    const isAtEnd = output.scrollHeight - output.scrollTop - output.clientHeight < 2;
    requestAnimationFrame(() => {
      isScrollRequested = false;
      if (isAtEnd) {
        output.scrollTo(0, output.scrollHeight);
      }
    });
  }
}

function printLine(editor: EditorView, { level, text, lineNumber }: OutputLine): void {
  const output = getElement("program-output");
  const row = createElement("div", {}, lineNumber ? `Line ${lineNumber}: ${text}` : text);
  row.dataset.level = level;
  keepScrolledToEnd(output);
  output.append(row);
  if (output.childElementCount > OUTPUT_LINE_COUNT_MAX) {
    output.firstElementChild?.remove();
  }
  if (level === "error" && lineNumber && lineNumber <= editor.state.doc.lines) {
    const { from, to } = editor.state.doc.line(lineNumber);
    editor.dispatch(
      setDiagnostics(editor.state, [{ from, to, severity: "error", message: text }]),
      { effects: EditorView.scrollIntoView(from) },
    );
  }
}

/** Edits and runs a program. */
export async function startCodePanel(arena: Arena): Promise<void> {
  await preloadSandbox();
  const examples = getExamples(arena.role === "teacher", arena.getMatch()?.starterProgram);
  const stopButton = getElement<HTMLButtonElement>("stop-program");
  let run: ProgramRun | undefined;
  const runProgram = () => {
    const previousCompletion = run?.stop() ?? Promise.resolve();
    getElement("program-output").replaceChildren();
    editor.dispatch(setDiagnostics(editor.state, []));
    stopButton.disabled = false;
    const newRun: ProgramRun = new ProgramRun(
      arena,
      editor.state.sliceDoc(),
      previousCompletion,
      (line) => run === newRun && printLine(editor, line),
      () => (stopButton.disabled = true),
    );
    run = newRun;
  };
  const drafts = new Drafts(arena);
  const editor = createEditor(drafts, examples[0][1], runProgram);
  Object.assign(getElement("run-program"), { disabled: false, onclick: runProgram });
  stopButton.onclick = () => run?.stop();

  const select = getElement<HTMLSelectElement>("examples");
  select.append(
    ...examples.map(([title, source]) => new Option(title, source)),
    ...drafts
      .listOtherDrafts()
      .map(([name, source]) => new Option(`My program in “${name}”`, source)),
  );
  setMenuAction(select, () => {
    const draft = editor.state.sliceDoc();
    if (examples.some(([, source]) => source === draft) || confirm("Replace your program?")) {
      editor.dispatch({ changes: { from: 0, to: draft.length, insert: select.value } });
    }
    select.value = "";
  });
}
