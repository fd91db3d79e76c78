import { createElement, getElement } from "./dom";
import { reportError } from "./messages";

type Action = () => void | Promise<void>;

const RELEASE_POLL_INTERVAL_MS = 50;
/** By the id of a list whose update waits for the end of a click. */
const updateTimers = new Map<string, ReturnType<typeof setTimeout>>();

/** Disables `button` while `action` runs, and reports its error. */
export function runAction(button: HTMLButtonElement, action: Action): void {
  button.disabled = true;
  void (async () => action())()
    .catch(reportError)
    .finally(() => (button.disabled = false));
}

export function setAction(buttonId: string, action: Action): void {
  const button = getElement<HTMLButtonElement>(buttonId);
  button.onclick = () => runAction(button, action);
}

export function setSubmitAction(formId: string, action: Action): void {
  const form = getElement<HTMLFormElement>(formId);
  form.onsubmit = (event) => {
    event.preventDefault();
    runAction(form.querySelector("button:not([type])") as HTMLButtonElement, action);
  };
}

/**
 * Runs `action` once an option of `select` is chosen, and returns the keys to the arena. An arrow key
 * opens the menu, because in a closed one it would choose each option that it passes.
 */
export function setMenuAction(select: HTMLSelectElement, action: () => void): void {
  select.onkeydown = (event) => {
    if (event.key.startsWith("Arrow") && "showPicker" in select) {
      event.preventDefault();
      select.showPicker();
    }
  };
  select.onchange = () => {
    select.blur();
    action();
  };
}

export function createButton(text: string, action: Action, className = ""): HTMLButtonElement {
  const button = createElement("button", { className, type: "button" }, text);
  button.onclick = () => runAction(button, action);
  return button;
}

/** `title` is isolated, so that a right-to-left name does not reorder the text around it. */
export function createRow(title: string, detail: string, ...buttons: HTMLElement[]): HTMLElement {
  const lines = [createElement("bdi", {}, title), createElement("small", {}, detail)];
  return createElement(
    "li",
    {},
    createElement("span", { className: "name" }, ...lines),
    createElement("span", { className: "actions" }, ...buttons),
  );
}

/** Keeps the rows whose items are unchanged, and all rows during a click, which would be lost. */
export function showRows<Item>(listId: string, items: Item[], create: (item: Item) => HTMLElement) {
  const list = getElement(listId);
  list.dataset.state = "current";
  const updateAfterClick = () => {
    if (list.querySelector("button:active, label:active")) {
      updateTimers.set(listId, setTimeout(updateAfterClick, RELEASE_POLL_INTERVAL_MS));
    } else {
      updateRows(list, items, create);
    }
  };
  clearTimeout(updateTimers.get(listId));
  updateAfterClick();
}

function updateRows<Item>(list: HTMLElement, items: Item[], create: (item: Item) => HTMLElement) {
  const rows = new Map([...list.querySelectorAll("li")].map((row) => [row.dataset.key, row]));
  const keys = items.map((item) => JSON.stringify(item));
  rows.forEach((row, key) => keys.includes(key ?? "") || row.remove());
  items.forEach((item, index) => {
    const row = rows.get(keys[index]) ?? create(item);
    row.dataset.key = keys[index];
    if (list.children[index] !== row) {
      list.insertBefore(row, list.children[index] ?? null);
    }
  });
}

/** Until the next showRows(), the list says that it is not current, and never that it is empty. */
export function markListOutdated(listId: string): void {
  getElement(listId).dataset.state = "outdated";
}

export function downloadFile(fileName: string, content: BlobPart): void {
  const href = URL.createObjectURL(new Blob([content]));
  createElement("a", { href, download: fileName }).click();
  URL.revokeObjectURL(href);
}

export function formatDate(secondsSince1970: number): string {
  return new Date(secondsSince1970 * 1000).toLocaleString(undefined, {
    dateStyle: "medium",
    timeStyle: "short",
  });
}

export function formatCount(count: number, noun: string): string {
  return `${count} ${noun}${count === 1 ? "" : "s"}`;
}

/** Lists the first `countMax` of `names`, and counts the rest. */
export function formatNames(names: string[], countMax = 10): string {
  const rest = names.length > countMax ? ` and ${names.length - countMax} more` : "";
  return names.slice(0, countMax).join(", ") + rest;
}
