const TOAST_DURATION_MS = 4000;
/** The oldest toast makes room for a further one. */
const TOAST_COUNT_MAX = 3;

export function getElement<Type extends HTMLElement = HTMLElement>(id: string): Type {
  return document.getElementById(id) as Type;
}

/** Strings among `children` become text nodes, so user input never becomes markup. */
export function createElement<Tag extends keyof HTMLElementTagNameMap>(
  tag: Tag,
  properties: Partial<HTMLElementTagNameMap[Tag]>,
  ...children: (Node | string)[]
): HTMLElementTagNameMap[Tag] {
  const element = Object.assign(document.createElement(tag), properties);
  element.append(...children);
  return element;
}

/** Leaves equal text alone, which keeps selections and screen readers undisturbed. */
export function setText(id: string, text: string): void {
  const element = getElement(id);
  if (element.textContent !== text) {
    element.textContent = text;
  }
}

export function showPage(id: string): void {
  for (const page of document.querySelectorAll("main")) {
    page.hidden = page.id !== id;
  }
}

export function showNotice(title: string, text = ""): void {
  setText("notice-title", title);
  setText("notice-text", text);
  showPage("notice-page");
}

export function showHeading(title: string, badge: string): void {
  document.title = `${title} · tickarena`;
  setText("title", title);
  setText("role", badge);
  getElement("role").hidden = false;
}

export function showToast(text: string): void {
  const toasts = getElement("toasts");
  if ([...toasts.children].some((toast) => toast.textContent === text)) {
    return;
  }
  if (toasts.childElementCount >= TOAST_COUNT_MAX) {
    toasts.firstElementChild?.remove();
  }
  const toast = toasts.appendChild(createElement("p", {}, text));
  setTimeout(() => toast.remove(), TOAST_DURATION_MS);
}

/**
 * Calls `listener` with each key press that is not for a field, an editor, a dialog or the browser.
 * After preventDefault(), later listeners do not get it: one key may be a character for one of them
 * and a position for another.
 */
export function addShortcutListener(listener: (event: KeyboardEvent) => void): void {
  addEventListener("keydown", (event) => {
    const isTyping = (event.target as Element).closest(
      "select, textarea, input:not([type=checkbox], [type=range]), #editor, [class^=blockly]",
    );
    // The focus leaves a dialog when its button is replaced.
    const isTaken = isTyping || event.defaultPrevented || document.querySelector("dialog[open]");
    if (!isTaken && !event.ctrlKey && !event.metaKey && !event.altKey) {
      listener(event);
    }
  });
}

/** Firefox caches a failed import for the life of the page, so a repetition needs another URL. */
export async function importWithRetry<Module>(
  importModule: () => Promise<Module>,
): Promise<Module> {
  try {
    return await importModule();
  } catch (error) {
    const url = /https?:\S+\.js/.exec(String(error))?.[0];
    if (!url) {
      throw error;
    }
    return import(/* @vite-ignore */ `${url}?time=${Date.now()}`) as Promise<Module>;
  }
}
