// Shared by the SDK and the web app's program worker, which has no network.
import type { CommandOutcome, ErrorCode } from "./types.js";

export const RETRYABLE_CODES: readonly ErrorCode[] = [
  "io_error",
  "no_quorum",
  "overloaded",
  "rate_limited",
  "timeout",
  "unavailable",
];

/** Returns true if an idempotent command with this outcome should be sent again. */
export function isInconclusive(outcome: CommandOutcome): boolean {
  return outcome.status === "refused"
    ? [...RETRYABLE_CODES, "suspended", "tick_closed"].includes(outcome.code)
    : outcome.status === "saved" || outcome.status === "unresolved";
}
