import { formatValue, truncateText } from "./format_value";
import type { OutputLine } from "./protocol";

export const LINE_LENGTH_MAX = 2000;
/** Further lines in the same second are withheld, so that a loop cannot flood the page. */
const LINES_PER_SECOND_MAX = 500;
/** The oldest withheld line makes room for a further one. */
const WITHHELD_LINE_COUNT_MAX = 100;
/** The worker replaces setTimeout() with one whose timers keep the program running. */
const startTimer = setTimeout.bind(self);

/** A program's console. The newest lines of a flood are printed when its second or the program ends. */
export class ProgramOutput {
  private second = 0;
  private lineCount = 0;
  private readonly withheldLines: OutputLine[] = [];

  constructor(private readonly sendLine: (line: OutputLine) => void) {}

  replaceConsole(): void {
    const createPrinter =
      (level: OutputLine["level"]) =>
      (...values: unknown[]) =>
        this.printLine({
          level,
          text: values.map((value) => formatValue(value, LINE_LENGTH_MAX)).join(" "),
        });
    const [log, warn, error] = (["log", "warning", "error"] as const).map(createPrinter);
    const assert = (condition: unknown, ...values: unknown[]) =>
      condition ? undefined : error("Assertion failed.", ...values);
    const table = (rows: unknown) =>
      rows && typeof rows === "object" && Object.keys(rows).length > 0
        ? Object.entries(rows).forEach(([key, row]) => log(`${key}:`, row))
        : log(rows);
    Object.assign(console, { log, info: log, debug: log, dir: log, warn, error, assert, table });
  }

  printLine({ text, ...fields }: OutputLine): void {
    const line = { ...fields, text: truncateText(text, LINE_LENGTH_MAX) };
    const second = Math.floor(performance.now() / 1000);
    if (second !== this.second) {
      this.flushLines();
      [this.second, this.lineCount] = [second, 0];
    }
    const excessCount = ++this.lineCount - LINES_PER_SECOND_MAX;
    if (excessCount <= 0) {
      return this.sendLine(line);
    }
    if (excessCount === 1) {
      startTimer(() => this.flushLines(), 1000);
    } else if (excessCount === WITHHELD_LINE_COUNT_MAX + 1) {
      this.sendLine({ level: "warning", text: "Too much output: some lines are left out." });
    }
    if (this.withheldLines.push(line) > WITHHELD_LINE_COUNT_MAX) {
      this.withheldLines.shift();
    }
  }

  flushLines(): void {
    this.withheldLines.splice(0).forEach((line) => this.sendLine(line));
  }
}
