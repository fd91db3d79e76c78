import { createElement, getElement } from "../dom";
import type { OutputLine } from "./protocol";

/** The oldest line makes room for a further one. */
const OUTPUT_LINE_COUNT_MAX = 1000;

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

export function printLine({ level, text, lineNumber }: OutputLine): void {
  const output = getElement("program-output");
  const row = createElement("div", {}, lineNumber ? `Line ${lineNumber}: ${text}` : text);
  row.dataset.level = level;
  keepScrolledToEnd(output);
  output.append(row);
  if (output.childElementCount > OUTPUT_LINE_COUNT_MAX) {
    output.firstElementChild?.remove();
  }
}
