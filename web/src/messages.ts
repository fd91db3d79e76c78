import { type CommandOutcome, type ErrorCode, type FailureCode, TickarenaError } from "tickarena";
import { showToast } from "./dom";

const ERROR_TEXTS: Partial<Record<ErrorCode, string>> = {
  unauthenticated: "This link is not valid. Check that you copied all of it, or ask for a new one.",
  token_expired: "This link has expired. Ask your teacher for a new one.",
  token_revoked: "The teacher has removed you or revoked this link. Ask for a new link.",
  outcome_unknown: "You were away for too long. Reload the page to continue.",
  permission_denied: "Your link does not allow that.",
  not_found: "This arena or experiment no longer exists.",
  rate_limited: "Too many actions at once. Slow down a little.",
  tick_closed: "That reached the servers too late, so it did not happen.",
  no_quorum: "The arena is waiting for its servers, so that did not happen.",
  overloaded: "The servers are too busy. Try again in a moment.",
  unavailable: "The servers cannot be reached. Try again in a moment.",
  timeout: "The servers did not answer or cannot be reached. A change may still have been made.",
  suspended: "This arena was stopped after a fault.",
  unsupported_version: "This page is out of date. Reload it.",
};

const FAILURE_TEXTS: Record<FailureCode, string> = {
  invalid: "That does not work with these objects.",
  body_not_found: "That object is already gone.",
  joint_not_found: "That link is already gone.",
  no_rover: "You have no rover in this arena.",
  not_permitted: "The teacher does not allow that.",
  quota_exceeded: "You have reached your limit. Remove some of your objects first.",
  arena_full: "There is no room for more here.",
  spawn_locked: "The teacher has locked spawning.",
  out_of_bounds: "That point is outside the arena.",
  participant_blocked: "The teacher has removed you from this arena.",
  not_paused: "Pause the world first.",
  too_frequent: "Wait a second before you do that again.",
  wrong_phase: "You cannot do that at this point of the round.",
  out_of_reach: "There is nothing to grip in front of your rover.",
  not_in_scene: "This arena does not have that.",
  blocked: "Something is in the way of your rover.",
  interrupted: "The move of your rover was interrupted.",
};

/** The servers' messages about these fields of a request, which a user fills in through a form. */
const FIELD_TEXTS: [pattern: RegExp, text: string][] = [
  [
    /^(the )?name\b/,
    "That name is empty, too long or has an invisible character. Type another one.",
  ],
  [/^(first|last)_tick=/, "The arena's history does not have that range of ticks."],
];

export function describeError(error: unknown): string {
  const { message } = error as Error;
  if (!(error instanceof TickarenaError)) {
    return message;
  }
  const text = ERROR_TEXTS[error.code] ?? FIELD_TEXTS.find(([field]) => field.test(message))?.[1];
  if (text || !["limit_exceeded", "conflict"].includes(error.code)) {
    // A message about a scene file keeps its field names, which the user must find in that file.
    return text ?? message;
  }
  const sentence = message
    .replace(/\b(\w+)_id=\d+/g, "this $1")
    .replace(/\b(owner|subject)=\S+/g, "your account")
    .replace(/\b(\w+)=/g, (_match, field: string) => `${field.replaceAll("_", " ")} `);
  return `${sentence[0].toUpperCase()}${sentence.slice(1)}.`;
}

export function reportError(error: unknown): void {
  showToast(describeError(error));
}

/** Returns undefined unless the command had no effect. `failureTexts` has the causes particular to it. */
export function describeOutcome(
  outcome: CommandOutcome,
  failureTexts: Partial<typeof FAILURE_TEXTS> = {},
): string | undefined {
  if (outcome.status === "refused") {
    return ERROR_TEXTS[outcome.code] ?? outcome.message;
  }
  if (outcome.status === "failed") {
    return failureTexts[outcome.code] ?? FAILURE_TEXTS[outcome.code];
  }
  return outcome.status === "unresolved" && outcome.code
    ? "The arena was restored, so your last action may not have happened."
    : undefined;
}

/** Tells the user if the command had no effect. */
export function reportOutcome(
  command: Promise<CommandOutcome>,
  failureTexts?: Partial<typeof FAILURE_TEXTS>,
): void {
  void command.then((outcome) => {
    const text = describeOutcome(outcome, failureTexts);
    if (text) {
      showToast(text);
    }
  });
}
