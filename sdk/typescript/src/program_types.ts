// Stored programs; see docs/programming.md.

export type ProgramLanguage = "javascript" | "python" | "blocks";

export interface ProgramVersion {
  /** Counts from 1. */
  version: number;
  /** Seconds since 1970. */
  savedAt: number;
}

export interface ProgramSummary extends ProgramVersion {
  id: number;
  participantId: number;
  name: string;
  language: ProgramLanguage;
}

export interface StoredProgram extends ProgramSummary {
  /** Of `version`. Blocks are Blockly's JSON. */
  source: string;
  /** All that are still kept, oldest first. */
  versions: ProgramVersion[];
}

/** How a participant's own client says that it steered in a round. */
export interface RoundInput {
  /** The last four that ran. */
  programs: { id: number; version: number; name: string }[];
  usesKeys: boolean;
}
