// Runs a student's program. It gets no token, workers have neither localStorage nor sessionStorage,
// and the gateway serves this file, by its name, with a policy that forbids network access.

import { BODY_COLUMN_COUNT, BodyColumn, type CommandOutcome, TICKS_PER_SECOND } from "tickarena";
import { ProgramArena } from "./program_arena";
import { compileProgram, findLineNumber } from "./program_source";
import type { ForwardedMethod, OutputLine, PageMessage, ViewCopy, WorkerMessage } from "./protocol";

/** A further call throws, so that a loop without `await` cannot flood the page. */
const PENDING_CALL_COUNT_MAX = 256;
/** Further lines in the same second are dropped, for the same reason. */
const LINES_PER_SECOND_MAX = 500;
const LINE_LENGTH_MAX = 2000;

const pendingCalls = new Map<number, (result: PageMessage & { type: "result" }) => void>();
const timerIds = new Set<number>();
const warnings = new Set<string>();
const output = { second: 0, lineCount: 0 };
let arena: ProgramArena;
let lastCallId = 0;
let hasReturned = false;

function sendMessage(message: WorkerMessage): void {
  postMessage(message);
}

function printLine(line: OutputLine): void {
  const second = Math.floor(performance.now() / 1000);
  output.lineCount = second === output.second ? output.lineCount + 1 : 1;
  output.second = second;
  if (output.lineCount <= LINES_PER_SECOND_MAX) {
    sendMessage({ type: "output", line: { ...line, text: line.text.slice(0, LINE_LENGTH_MAX) } });
  } else if (output.lineCount === LINES_PER_SECOND_MAX + 1) {
    sendMessage({
      type: "output",
      line: { level: "warning", text: "Too much output: some lines are left out." },
    });
  }
}

function formatValue(value: unknown): string {
  try {
    const isData =
      value instanceof Object && !(value instanceof Error || value instanceof Function);
    return isData ? JSON.stringify(value) : String(value);
  } catch {
    return "[an object that cannot be printed]";
  }
}

function exitWithError(error: unknown, lineNumber = findLineNumber(error)): void {
  const text = formatValue(error).replace(/ \(\d+:\d+\)$/, "");
  sendMessage({ type: "exit", error: { level: "error", text, lineNumber } });
}

/** Programs rarely await a command, so one without effect is reported, once for each line. */
function warnAboutOutcome(method: string, outcome?: CommandOutcome, lineNumber?: number): void {
  if (outcome?.status === "refused" || outcome?.status === "failed") {
    const key = `${lineNumber} ${outcome.code}`;
    if (!warnings.has(key)) {
      warnings.add(key);
      const cause =
        outcome.status === "refused" ? outcome.message : outcome.code.replaceAll("_", " ");
      printLine({ level: "warning", text: `${method}() had no effect: ${cause}`, lineNumber });
    }
  }
}

function callPage(method: ForwardedMethod, parameters: unknown[]): Promise<unknown> {
  if (pendingCalls.size >= PENDING_CALL_COUNT_MAX) {
    throw new Error("too many commands at once; add `await arena.waitForTick(3)` to the loop");
  }
  const [callId, lineNumber] = [++lastCallId, findLineNumber(new Error())];
  sendMessage({ type: "call", callId, method, parameters });
  return new Promise((resolve) =>
    pendingCalls.set(callId, ({ value, error }) => {
      if (error !== undefined) {
        return exitWithError(error, lineNumber);
      }
      warnAboutOutcome(method, value as CommandOutcome | undefined, lineNumber);
      resolve(value);
    }),
  );
}

/** Keeps `timerIds` current, because a program with a timer has not finished. */
function trackTimers(): void {
  const [start, clear] = [self.setInterval.bind(self), self.clearInterval.bind(self)];
  const clearTimer = (id: number) => timerIds.delete(id) && clear(id);
  const createStarter =
    (repeats: boolean) =>
    (callback: (...values: unknown[]) => void, delayMs?: number, ...values: unknown[]) => {
      const id: number = start(() => {
        if (!repeats) {
          clearTimer(id);
        }
        callback(...values);
      }, delayMs);
      timerIds.add(id);
      return id;
    };
  Object.assign(self, {
    setTimeout: createStarter(false),
    setInterval: createStarter(true),
    clearTimeout: clearTimer,
    clearInterval: clearTimer,
  });
}

async function runProgram(source: string, view: ViewCopy): Promise<void> {
  arena = new ProgramArena(view, callPage);
  const createPrinter =
    (level: OutputLine["level"]) =>
    (...values: unknown[]) =>
      printLine({ level, text: values.map(formatValue).join(" ") });
  const log = createPrinter("log");
  Object.assign(console, {
    log,
    info: log,
    warn: createPrinter("warning"),
    error: createPrinter("error"),
  });
  // With joinArena() and `process`, a program for Node.js runs unchanged.
  Object.assign(self, { arena, joinArena: () => Promise.resolve(arena), process: { argv: [] } });
  Object.assign(self, { BODY_COLUMN_COUNT, BodyColumn, TICKS_PER_SECOND });
  trackTimers();
  await compileProgram(source)();
  hasReturned = true;
}

addEventListener("message", ({ data: message }: MessageEvent<PageMessage>) => {
  if (message.type === "start") {
    runProgram(message.source, message.view).catch(exitWithError);
  } else if (message.type === "result") {
    pendingCalls.get(message.callId)?.(message);
    pendingCalls.delete(message.callId);
  } else if (hasReturned && !arena.hasListeners && pendingCalls.size + timerIds.size === 0) {
    sendMessage({ type: "exit" });
  } else {
    sendMessage({ type: "viewReceived" });
    arena.setView(message.view);
  }
});
addEventListener("error", (event) => {
  event.preventDefault();
  exitWithError(event.error ?? event.message);
});
addEventListener("unhandledrejection", (event) => {
  event.preventDefault();
  exitWithError(event.reason);
});
