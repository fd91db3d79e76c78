// Shared by Arena and by its copy in the web app's program worker.
import { TickarenaError, type TickInfo } from "./types.js";

const EVENT_NAMES = ["tick", "status", "pending", "close"];

interface TickSource {
  readonly stepCount: number;
  waitForTick(tickCount: number): Promise<TickInfo>;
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
