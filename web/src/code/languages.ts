import type { ProgramLanguage } from "tickarena";

export const LANGUAGE_LABELS: Record<ProgramLanguage, string> = {
  blocks: "Blocks",
  python: "Python",
  javascript: "JavaScript",
};
