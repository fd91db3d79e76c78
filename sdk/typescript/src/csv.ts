import type { Measurement } from "./replay.js";
import { TICKS_PER_SECOND } from "./types.js";

/** The column of each numeric field, in the order of src/simulation/world/measurement.hpp. */
const NUMERIC_COLUMNS = {
  tick: "tick",
  time: "time_s",
  bodyId: "body_id",
  x: "x_m",
  y: "y_m",
  angle: "angle_rad",
  velocityX: "velocity_x_m_per_s",
  velocityY: "velocity_y_m_per_s",
  angularVelocity: "angular_velocity_rad_per_s",
  kineticEnergy: "kinetic_energy_j",
  potentialEnergy: "potential_energy_j",
  mass: "mass_kg",
  ownerId: "owner_id",
  isPaused: "is_paused",
};

export const MEASUREMENT_FIELDS = Object.keys(NUMERIC_COLUMNS) as (keyof typeof NUMERIC_COLUMNS)[];

/**
 * Formats rows of Replay.measure() as `tickarena experiment csv` does. Text that is not ASCII starts
 * with a byte order mark, which makes spreadsheets read UTF-8. This function is synchronous and needs
 * no replay, so it cannot call the C++ core, which loads asynchronously.
 */
export function formatCsv(rows: Partial<Measurement>[]): string {
  const header = [...Object.values(NUMERIC_COLUMNS), "body_name", "experiment", "owner_name"];
  const text = [header, ...rows.map(formatCells)].map((cells) => `${cells.join()}\r\n`).join("");
  return /\P{ASCII}/u.test(text) ? `\uFEFF${text}` : text;
}

/** An absent field gives an empty cell, except that `time` defaults to the time of `tick`. */
function formatCells(row: Partial<Measurement>): string[] {
  const values = { time: row.tick && row.tick / TICKS_PER_SECOND, ...row };
  const numbers = MEASUREMENT_FIELDS.map((field) =>
    values[field] === undefined ? "" : formatNumber(Number(values[field])),
  );
  return [...numbers, ...[row.bodyName, row.experimentName, row.ownerName].map(formatText)];
}

/** Uses the exponent notation of the C++ library fmt. */
function formatNumber(value: number): string {
  const magnitude = Math.abs(value);
  return magnitude >= 1e16 || (magnitude > 0 && magnitude < 1e-4)
    ? value.toExponential().replace(/e-(\d)$/, "e-0$1")
    : String(value);
}

/** A spreadsheet evaluates a quoted field that starts like a formula, but not after an apostrophe. */
function formatText(text = ""): string {
  return `"${/^ *[=+\-@\t\r\n]/.test(text) ? "'" : ""}${text.replaceAll('"', '""')}"`;
}
