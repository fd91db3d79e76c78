import type { Measurement } from "./replay.js";
import { TICKS_PER_SECOND } from "./types.js";

const CSV_COLUMNS: Record<string, (row: Measurement) => number> = {
  tick: (row) => row.tick,
  time_s: (row) => row.tick / TICKS_PER_SECOND,
  body_id: (row) => row.bodyId,
  x_m: (row) => row.x,
  y_m: (row) => row.y,
  angle_rad: (row) => row.angle,
  velocity_x_m_per_s: (row) => row.velocityX,
  velocity_y_m_per_s: (row) => row.velocityY,
  angular_velocity_rad_per_s: (row) => row.angularVelocity,
  kinetic_energy_j: (row) => row.kineticEnergy,
  potential_energy_j: (row) => row.potentialEnergy,
};

export function formatCsv(rows: Measurement[]): string {
  const getters = Object.values(CSV_COLUMNS);
  const lines = [Object.keys(CSV_COLUMNS), ...rows.map((row) => getters.map((get) => get(row)))];
  return lines.map((cells) => `${cells.join()}\r\n`).join("");
}
