// Runs a student's program. It gets no token, and inherits the opaque origin and the policy of
// program_frame.html, which deny it storage and network access.

import {
  BODY_COLUMN_COUNT,
  BODY_KINDS,
  BodyColumn,
  type CommandOutcome,
  JOINT_KINDS,
  Robot,
  SHAPES,
  TickarenaError,
  TICKS_PER_SECOND,
} from "tickarena";
import { type RobotArena, RobotSensors } from "../../../sdk/typescript/dist/robot";
import { formatValue } from "./format_value";
import { ProgramArena } from "./program_arena";
import { LINE_LENGTH_MAX, ProgramOutput } from "./program_output";
import { createProgramRobot } from "./program_robot";
import { compileProgram, findLineNumber } from "./program_source";
import type {
  ForwardedMethod,
  OutputLine,
  PageMessage,
  Program,
  ViewCopy,
  WorkerMessage,
} from "./protocol";
import type { RunPython } from "./python_runtime";

/** A further call throws, so that a loop without `await` cannot flood the page. */
const PENDING_CALL_COUNT_MAX = 256;
/** An unhandled rejection is reported by a later task, before which a program must not finish. */
const REJECTION_DELAY_MS = 50;
/** An older view waited while the program computed, so the page may have a newer tick. */
const VIEW_AGE_MAX_MS = 1000 / TICKS_PER_SECOND;

type CallResult = PageMessage & { type: "result" };

const pendingCalls = new Map<number, (result: CallResult) => void>();
const timerIds = new Set<number>();
const warnings = new Set<string>();
const output = new ProgramOutput((line) => sendMessage({ type: "output", line }));
let pagePort: MessagePort;
/** Defined from the first view on, with which the program starts. */
let arena: ProgramArena | undefined;
let program: Program;
/** Has the stack of the program's last call of `robot`. */
let robotCallError = new Error();
let lastCallId = 0;
let hasReturned = false;
/** The program has sent a command while its participant played a running round. */
let hasPlayed = false;
/** Defined while an outdated view is being replaced. The results must follow the new one. */
let deferredResults: CallResult[] | undefined;

function sendMessage(message: WorkerMessage): void {
  pagePort.postMessage(message);
}

function exitProgram(error?: OutputLine): void {
  output.flushLines();
  sendMessage({ type: "exit", error });
}

function exitWithError(error: unknown, lineNumber = findLineNumber(error)): void {
  const text = formatValue(error, LINE_LENGTH_MAX).replace(/ \(\d+:\d+\)$/, "");
  exitProgram({ level: "error", text, lineNumber });
}

function warnOnce(cause: string, text: string, lineNumber?: number): void {
  const key = `${lineNumber} ${cause}`;
  if (!warnings.has(key)) {
    warnings.add(key);
    output.printLine({ level: "warning", text, lineNumber });
  }
}

function isPlaying(): boolean {
  const view = arena as unknown as RobotArena;
  return view.getScoreboard() !== undefined && new RobotSensors(view).isPlaying();
}

/** Programs rarely await a command, so one without effect is reported, once for each line. */
function warnAboutOutcome(method: string, outcome?: CommandOutcome, lineNumber?: number): void {
  const isStopped =
    outcome?.status === "failed" && /^(wrong_phase|interrupted)$/.test(outcome.code);
  if (isStopped && hasPlayed && !isPlaying()) {
    // The commands that follow a finish or the end of the round are no mistake.
    return;
  }
  if (outcome?.status === "refused" || outcome?.status === "failed") {
    const cause =
      outcome.status === "refused" ? outcome.message : outcome.code.replaceAll("_", " ");
    const text =
      method === "moveRover" ? "The move was not completed" : `${method}() had no effect`;
    warnOnce(outcome.code, `${text}: ${cause}`, lineNumber);
  }
}

function callPage(
  method: ForwardedMethod,
  parameters: unknown[],
  isRobot = false,
): Promise<unknown> {
  if (pendingCalls.size >= PENDING_CALL_COUNT_MAX) {
    throw new Error("too many commands at once; add `await arena.waitForTick(3)` to the loop");
  }
  const [callId, callError] = [++lastCallId, isRobot ? robotCallError : new Error()];
  const lineNumber = findLineNumber(callError);
  hasPlayed ||= isPlaying();
  sendMessage({ type: "call", callId, method, parameters });
  return new Promise((resolve, reject) =>
    pendingCalls.set(callId, ({ value, error, code }) => {
      if (error !== undefined) {
        const failure = code ? new TickarenaError(code, error) : new Error(error);
        return reject(Object.assign(failure, { stack: callError.stack }));
      }
      const outcome = value as CommandOutcome | undefined;
      // Robot throws for a refused move, returns a missed grip, and drives past the end of a round.
      const isExpected =
        (outcome?.status === "refused" && method === "moveRover") ||
        (outcome?.status === "failed" &&
          (outcome.code === "out_of_reach" ||
            (outcome.code === "wrong_phase" && method === "drive")));
      warnAboutOutcome(method, isRobot && isExpected ? undefined : outcome, lineNumber);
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

/** In an opaque origin, even listing the stores throws. Opening one remains a SecurityError. */
function listStoresAsEmpty(): void {
  const listStores = () => Promise.resolve([]);
  const open = () => Promise.reject(new DOMException("a program has no storage", "SecurityError"));
  Object.defineProperty(self, "caches", { value: { keys: listStores, open } });
  IDBFactory.prototype.databases = listStores;
}

/** Replaces crypto.randomUUID(), which a worker with an opaque origin lacks. */
function generateUuid(): string {
  const bytes = crypto.getRandomValues(new Uint8Array(16));
  bytes[6] = (bytes[6] & 0x0f) | 0x40;
  bytes[8] = (bytes[8] & 0x3f) | 0x80;
  const digits = Array.from(bytes, (byte) => byte.toString(16).padStart(2, "0")).join("");
  return digits.replace(/(.{8})(.{4})(.{4})(.{4})/, "$1-$2-$3-$4-");
}

async function runProgram(view: ViewCopy): Promise<void> {
  arena = new ProgramArena(view, callPage);
  output.replaceConsole();
  // With joinArena() and `process`, a program for Node.js runs unchanged.
  const joinArena = () => Promise.resolve(arena?.createClient());
  const sdkExports = {
    BODY_COLUMN_COUNT,
    BODY_KINDS,
    BodyColumn,
    joinArena,
    JOINT_KINDS,
    Robot,
    SHAPES,
    TickarenaError,
    TICKS_PER_SECOND,
  };
  const robotArena = arena.createClient((method, parameters) =>
    callPage(method, parameters, true),
  ) as unknown as RobotArena;
  const robot = createProgramRobot(robotArena, (callError, isBusy) => {
    robotCallError = callError;
    if (isBusy) {
      warnOnce(
        "busy",
        "The robot is still busy. Write `await` before each of its calls.",
        findLineNumber(callError),
      );
    }
  });
  Object.assign(self, sdkExports, { arena, robot, process: { argv: [] } });
  Object.assign(crypto, { randomUUID: generateUuid });
  trackTimers();
  listStoresAsEmpty();
  const { source, python } = program;
  const reportLoaded = () => sendMessage({ type: "loaded" });
  if (python) {
    globalThis.eval(python.script);
    const runPython = Reflect.get(self, "runPython") as RunPython;
    await runPython(source, python.wasmFile, robot, new RobotSensors(robotArena), reportLoaded);
  } else {
    reportLoaded();
    await compileProgram(source, sdkExports)();
  }
  hasReturned = true;
}

function handleResult(result: CallResult): void {
  if (deferredResults) {
    deferredResults.push(result);
  } else {
    pendingCalls.get(result.callId)?.(result);
    pendingCalls.delete(result.callId);
  }
}

function handleView(view: ViewCopy): void {
  // A replacement is always accepted, or a program that is never idle would get no view.
  const isOutdated = !deferredResults && Date.now() - view.copiedAt > VIEW_AGE_MAX_MS;
  sendMessage({ type: "viewReceived", isOutdated });
  const results = deferredResults ?? [];
  deferredResults = isOutdated ? [] : undefined;
  if (isOutdated) {
    return;
  }
  if (arena) {
    arena.setView(view);
    results.forEach(handleResult);
  } else {
    runProgram(view).catch(exitWithError);
  }
}

function handleMessage({ data: message }: MessageEvent<PageMessage>): void {
  if (message.type === "start") {
    program = message;
  } else if (message.type === "barrier") {
    sendMessage(message);
  } else if (message.type === "result") {
    handleResult(message);
  } else if (hasReturned && !arena?.hasListeners && pendingCalls.size + timerIds.size === 0) {
    // The view is not acknowledged, so no further one follows.
    setTimeout(exitProgram, REJECTION_DELAY_MS);
  } else {
    handleView(message.view);
  }
}

addEventListener("message", ({ ports }) => {
  [pagePort] = ports;
  pagePort.onmessage = handleMessage;
});
addEventListener("error", (event) => {
  event.preventDefault();
  exitWithError(event.error ?? event.message);
});
addEventListener("unhandledrejection", (event) => {
  event.preventDefault();
  exitWithError(event.reason);
});
