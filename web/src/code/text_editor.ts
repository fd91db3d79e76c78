import { indentWithTab } from "@codemirror/commands";
import { setDiagnostics } from "@codemirror/lint";
import type { Extension } from "@codemirror/state";
import { oneDark } from "@codemirror/theme-one-dark";
import { keymap } from "@codemirror/view";
import { basicSetup, EditorView } from "codemirror";
import type { Editor, EditorOptions } from "./editor";

export function createTextEditor(
  { parent, source, onChange, onRun }: EditorOptions,
  languageExtensions: Extension,
): Editor {
  const view = new EditorView({
    parent,
    doc: source,
    extensions: [
      keymap.of([{ key: "Mod-Enter", run: () => (onRun?.(), true) }, indentWithTab]),
      basicSetup,
      languageExtensions,
      oneDark,
      EditorView.editable.of(onChange !== undefined),
      EditorView.contentAttributes.of({ "aria-label": onChange ? "Program" : "Stored source" }),
      EditorView.updateListener.of(
        ({ docChanged, state }) => docChanged && onChange?.(state.sliceDoc()),
      ),
    ],
  });
  return {
    getSource: () => view.state.sliceDoc(),
    setSource: (insert) =>
      view.dispatch({ changes: { from: 0, to: view.state.doc.length, insert } }),
    prepareRun() {
      view.dispatch(setDiagnostics(view.state, []));
      return view.state.sliceDoc();
    },
    markError(lineNumber, message) {
      if (lineNumber <= view.state.doc.lines) {
        const { from, to } = view.state.doc.line(lineNumber);
        view.dispatch(setDiagnostics(view.state, [{ from, to, severity: "error", message }]), {
          effects: EditorView.scrollIntoView(from),
        });
      }
    },
    destroy: () => view.destroy(),
  };
}
