export { Api } from "./api.js";
export type {
  ArenaControls,
  ArenaDetails,
  ArenaSummary,
  CreateOptions,
  Experiment,
  ExportOptions,
  ForkOptions,
  ImportOptions,
  LinkRecord,
  Roster,
  RosterEntry,
  ShareLink,
} from "./api.js";
export type { Arena, ArenaEvents } from "./arena.js";
export { formatCsv } from "./csv.js";
export {
  type Endpoint,
  isRetryable,
  type Link,
  parseLink,
  parseLinkFragment,
  readTokenClaims,
  type TokenClaims,
} from "./http.js";
export { joinArena, type JoinOptions } from "./join.js";
export { loadReplay, type ReplayOptions } from "./load_replay.js";
export type * from "./match_types.js";
export type { Measurement, MeasureOptions, Replay } from "./replay.js";
export type * from "./program_types.js";
export { Robot } from "./robot.js";
export { createSimulation, type Simulation, type SimulationOptions } from "./simulation.js";
export * from "./types.js";
export { BODY_COLUMN_COUNT, BodyColumn, WorldView } from "./world_view.js";
