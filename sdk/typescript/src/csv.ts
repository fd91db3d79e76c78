import type { Measurement } from "./replay.js";
import { TickarenaError } from "./types.js";
import { WasmInstance } from "./wasm.js";

/** The numeric fields of a measurement, in the order of src/simulation/world/measurement.hpp. */
export const MEASUREMENT_FIELDS = [
  "tick",
  "time",
  "bodyId",
  "x",
  "y",
  "angle",
  "velocityX",
  "velocityY",
  "angularVelocity",
  "kineticEnergy",
  "potentialEnergy",
  "mass",
  "ownerId",
  "isPaused",
] as const;

let formatter: { wasm: WasmInstance; handle: number } | undefined;

/** Gives formatCsv() an instance of its own, so that it keeps no replay's memory alive. */
export async function loadCsvFormatter(): Promise<void> {
  if (!formatter) {
    const wasm = await WasmInstance.create();
    formatter = { wasm, handle: wasm.call("create_replay") };
  }
}

/**
 * Formats rows of Replay.measure() as `tickarena experiment csv` does. Text that is not ASCII starts
 * with a byte order mark, which makes spreadsheets read UTF-8.
 */
export function formatCsv(rows: Measurement[]): string {
  if (!formatter) {
    throw new TickarenaError("invalid_argument", "formatCsv() needs an earlier loadReplay()");
  }
  const { wasm, handle } = formatter;
  const lines = rows.map((row) => {
    const values = Float64Array.from(MEASUREMENT_FIELDS, (field) => Number(row[field]));
    const bytes = new Uint8Array(values.buffer);
    return wasm.callForText("format_csv_row", handle, bytes, row.bodyName, row.experimentName);
  });
  const text = wasm.callForText("format_csv_header", handle) + lines.join("");
  return /\P{ASCII}/u.test(text) ? `\uFEFF${text}` : text;
}
