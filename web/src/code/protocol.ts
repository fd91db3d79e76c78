// The messages between the page and the worker that runs a student's program.

import type { Arena, ErrorCode, SensorReading } from "tickarena";

/** The methods of the page's Arena that a program may call. None of them returns a token. */
export const FORWARDED_METHODS = [
  "claimRover",
  "returnRover",
  "drive",
  "moveRover",
  "setMotor",
  "setGripper",
  "startRound",
  "endRound",
  "fetchDetails",
  "applyForce",
  "dragBody",
  "spawnBody",
  "createJoint",
  "removeBody",
  "removeJoint",
  "setPaused",
  "stepOnce",
  "resetWorld",
  "setSpawnLocked",
  "removeParticipant",
  "setPermissions",
  "enableSensors",
  "disableSensors",
  "resync",
  "waitForInputDeadline",
] as const satisfies (keyof Arena)[];
export type ForwardedMethod = (typeof FORWARDED_METHODS)[number];

export type ArenaFields = Pick<
  Arena,
  "id" | "name" | "role" | "participantId" | "participantName" | "status" | "tickInfo" | "stepCount"
>;

/** What a program can read of one tick. */
export interface ViewCopy {
  fields: ArenaFields;
  /** Values of Date.now(): when the copy was complete, and when a status of "live" expires. */
  copiedAt: number;
  liveUntil: number;
  reading?: SensorReading;
  /** The arguments of the enableSensors() call that `reading` is for, as JSON. */
  sensorParameters?: string;
  /** The results of WorldView.runQuery(), by its arguments joined with spaces. */
  queries: Record<string, Float64Array>;
}

export interface OutputLine {
  level: "log" | "status" | "warning" | "error";
  text: string;
  /** Of the program, from 1. */
  lineNumber?: number;
}

/** The worker has no network access, so the page downloads these. */
export interface PythonFiles {
  /** The bundle of python_runtime.ts. */
  script: string;
  wasmFile: ArrayBuffer;
}

export interface Program {
  /** JavaScript, unless `python` is set. */
  source: string;
  python?: PythonFiles;
}

export type PageMessage =
  | ({ type: "start" } & Program)
  | { type: "view"; view: ViewCopy }
  /** The worker returns it once the program has reacted to the `messageCount` earlier messages. */
  | { type: "barrier"; messageCount: number }
  | { type: "result"; callId: number; value?: unknown; error?: string; code?: ErrorCode };

export type WorkerMessage =
  | { type: "loaded" }
  | { type: "barrier"; messageCount: number }
  | { type: "viewReceived"; isOutdated: boolean }
  | { type: "call"; callId: number; method: ForwardedMethod; parameters: unknown[] }
  | { type: "output"; line: OutputLine }
  | { type: "exit"; error?: OutputLine };
