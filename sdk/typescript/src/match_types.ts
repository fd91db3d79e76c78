// The JSON of src/simulation/match/report.hpp. docs/matches.md describes matches.
import type { RoundInput } from "./program_types.js";
import type { Vector } from "./types.js";

export type MatchPhase = "lobby" | "countdown" | "running" | "finished";

export interface Zone {
  name: string;
  /** `#rrggbb`, or null for an invisible zone. */
  color: string | null;
  /** If 0, `points` is a polygon. Otherwise the zone is within this distance of that polyline. */
  radius: number;
  points: Vector[];
}

export interface Team {
  name: string;
  color: string;
}

export interface MatchDefinition {
  title: string;
  instructions: string;
  starterProgram: string;
  counterNames: string[];
  teams: Team[];
  zones: Zone[];
  floorSensors: Vector[];
  gripperReach: number | null;
}

export interface Standing {
  rank: number;
  /** The first of `counters`, which are in the order of `counterNames`. */
  score: number;
  counters: number[];
}

export interface PlayerStanding extends Standing {
  participantId: number;
  /** The id is that of a participant of the arena from which this one was forked. */
  isInherited: boolean;
  team: string | null;
  status: "playing" | "finished" | "eliminated" | "waiting";
  /** The clock at which the player finished or was eliminated. */
  timeS: number | null;
}

export interface MatchEvent {
  number: number;
  /** Known only in a replay's list of events. */
  tick: number | null;
  kind: "rule" | "correction" | "countdown" | "round_start" | "round_end";
  /** The rule's `event`, or the corrected counter. */
  name: string | null;
  round: number;
  timeS: number;
  team: string | null;
  participantId: number | null;
  isInherited: boolean;
  amount: number;
}

/** Teams and players are in the order of their ranks. */
export interface Scoreboard {
  round: number;
  phase: MatchPhase;
  teams: (Team & Standing)[];
  players: (PlayerStanding & { heldBodyId: number | null })[];
  /** The latest 16, oldest first. */
  events: MatchEvent[];
  /** Includes bodies that were removed. */
  taggedBodies: { id: number; tags: string[] }[];
  /** Changes with the result of Api.getApprovedNames(). */
  namesRevision: number;
  canDrive: boolean;
  canGrip: boolean;
  canReturnRover: boolean;
  canBuild: boolean;
}

export interface MatchClock {
  countdownS: number;
  elapsedS: number;
  remainingS: number | null;
}

export interface RoundResult {
  round: number;
  phase: MatchPhase;
  timeS: number;
  teams: (Team & Standing)[];
  /** A correction names an inherited player by `inheritedId`. */
  players: (PlayerStanding & { name: string; inheritedId?: number } & Partial<RoundInput>)[];
}

export interface MatchResults {
  tick: number;
  counterNames: string[];
  /** The results of an earlier tick have these first rounds. */
  omittedRoundCount: number;
  rounds: RoundResult[];
}

/** Names either a participant, whose team is corrected too, or a team. */
export interface ScoreCorrection {
  /** For a player whom a fork has inherited, the `inheritedId` of the results. */
  participantId?: number;
  team?: string;
  amount: number;
  /** Default: the first. */
  counter?: string;
  /** Default: the latest. */
  round?: number;
}
