export { Api, type ArenaSummary, type Experiment, type ShareLink } from "./api.js";
export type { Arena, ArenaEvents } from "./arena.js";
export { type Endpoint, parseLink, readTokenClaims, type TokenClaims } from "./http.js";
export { joinArena, type JoinOptions } from "./join.js";
export { formatCsv, loadReplay, type Measurement, type Replay } from "./replay.js";
export * from "./types.js";
export { BODY_COLUMN_COUNT, BodyColumn, type WorldView } from "./world_view.js";
