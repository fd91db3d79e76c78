import type { ProgramLanguage } from "tickarena";
import { importWithRetry } from "../dom";
import * as javascriptMode from "./javascript_mode";
// A chunk that imported from this one would change its exports, which importWithRetry() relies on.
import * as pythonMode from "./python_mode";
import { createTextEditor } from "./text_editor";

export interface EditorOptions {
  parent: HTMLElement;
  source: string;
  /** Omitted for a read-only editor. It follows the user's edits and setSource(). */
  onChange?: (source: string) => void;
  onRun?: () => void;
}

export interface Editor {
  getSource(): string;
  setSource(source: string): void;
  /** Clears the marked error, and returns the JavaScript or Python to run. */
  prepareRun(): string;
  /** Shows an error at a line of the last prepareRun(). */
  markError(lineNumber: number, text: string): void;
  destroy(): void;
}

/** Blockly is downloaded on demand. */
export async function loadEditor(
  language: ProgramLanguage,
): Promise<(options: EditorOptions) => Editor> {
  if (language === "blocks") {
    return (await importWithRetry(() => import("./block_editor"))).createBlockEditor;
  }
  const { extensions } = language === "python" ? pythonMode : javascriptMode;
  return (options) => createTextEditor(options, extensions);
}
