import { createButton } from "./controls";
import { getElement, setText } from "./dom";
import { describeError } from "./messages";

/** The one dialog in which a teacher sees a match's results, teams or names. */
export function openMatchDialog(title: string, note: string, rows: HTMLElement[]): void {
  const dialog = getElement<HTMLDialogElement>("match-dialog");
  getElement("result-round").hidden = getElement("download-results").hidden = true;
  setText("match-dialog-title", title);
  setText("match-dialog-note", note);
  setText("match-dialog-error", "");
  getElement("match-dialog-rows").dataset.state = "current";
  getElement("match-dialog-rows").replaceChildren(...rows);
  if (!dialog.open) {
    dialog.showModal();
  }
}

/** Shows the error of `action` in the dialog, which covers the toasts while it is open. */
export async function runInDialog(action: () => Promise<void>): Promise<void> {
  setText("match-dialog-error", "");
  try {
    await action();
  } catch (error) {
    if (!getElement<HTMLDialogElement>("match-dialog").open) {
      throw error;
    }
    setText("match-dialog-error", describeError(error));
  }
}

export function createDialogButton(text: string, action: () => Promise<void>): HTMLButtonElement {
  return createButton(text, () => runInDialog(action));
}
