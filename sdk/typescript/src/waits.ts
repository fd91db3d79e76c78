// Shared by Arena and by its copy in the web app's program worker.
import { TickarenaError, type TickInfo } from "./types.js";

const EVENT_NAMES = ["tick", "status", "pending", "close"];

interface TickSource {
  readonly stepCount: number;
  waitForTick(tickCount: number): Promise<TickInfo>;
}

interface TickEventSource {
  readonly tickInfo: TickInfo;
  on(name: "tick" | "close", listener: () => void): () => void;
}

export function checkNumber(name: string, value: unknown): void {
  if (typeof value !== "number" || Number.isNaN(value)) {
    const text = typeof value === "string" ? JSON.stringify(value) : String(value);
    throw new TickarenaError("invalid_argument", `${name}=${text} must be a number`);
  }
}

export function checkEventName(name: string): void {
  if (!EVENT_NAMES.includes(name)) {
    throw new TickarenaError(
      "invalid_argument",
      `event=${name} must be one of ${EVENT_NAMES.join(", ")}`,
    );
  }
}

/** Resolves within the event of the last of `tickCount` ticks. Unlike Arena, it reads no clock. */
export function waitForTickEvents(
  source: TickEventSource,
  tickCount: number,
  isClosed: boolean,
): Promise<TickInfo> {
  checkNumber("tickCount", tickCount);
  let [previousTick, remainingCount] = [source.tickInfo.tick, tickCount];
  return new Promise((resolve, reject) => {
    const rejectWait = () => reject(new TickarenaError("unavailable", "the client is closed"));
    if (isClosed) {
      return rejectWait();
    }
    const removeCloseListener = source.on("close", rejectWait);
    const removeListener = source.on("tick", () => {
      const { tick } = source.tickInfo;
      // The snapshot of a new log generation may go back, and counts as one tick.
      remainingCount -= Math.max(1, tick - previousTick);
      previousTick = tick;
      if (remainingCount <= 0) {
        removeListener();
        removeCloseListener();
        resolve(source.tickInfo);
      }
    });
  });
}

export async function waitForSteps(source: TickSource, stepCount: number): Promise<TickInfo> {
  checkNumber("stepCount", stepCount);
  const targetCount = source.stepCount + stepCount;
  let info: TickInfo;
  do {
    // A tick has at most one step.
    info = await source.waitForTick(targetCount - source.stepCount);
  } while (source.stepCount < targetCount);
  return info;
}
