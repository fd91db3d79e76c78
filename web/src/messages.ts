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
  protocol_violation: "The connection to the servers had a fault. Reload the page.",
  corrupt_data: "This data is damaged, so it cannot be read.",
  io_error: "The servers cannot use their storage now. Try again in a moment.",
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

/** By the message of an error, for the causes that its code does not distinguish. */
const MESSAGE_TEXTS: [pattern: RegExp, text: string][] = [
  [
    /^(the )?name\b/,
    "That name is empty, too long or has an invisible character. Type another one.",
  ],
  [
    /^(first|last)_tick=|^the history of \S+ does not have tick=/,
    "The arena's history does not have that range of ticks.",
  ],
  [/^another program has name=/, "You already have a program with that name."],
  [
    /\bno program(_id=| with)|^program_id=\d+ does not/,
    "This program or version no longer exists.",
  ],
  [/^source has \d+/, "The program is too long to be saved."],
  [/^the programs of participant_id=/, "Your programs have reached their limit. Delete one."],
  [/^the programs of this arena/, "This arena has no room for more programs."],
  [/\bhas no experiment(_id)?=/, "This experiment no longer exists."],
  [/\bhas no link_id=/, "That link no longer exists."],
  [/\bhas no participant_id=/, "That student is no longer in this arena."],
  [
    /^the response of \S+ .*is not/,
    "Something other than the servers answered, such as a network's sign-in page.",
  ],
];

function formatSentence(text: string): string {
  return `${text[0].toUpperCase()}${text.slice(1)}.`;
}

export function describeError(error: unknown): string {
  const { message } = error as Error;
  if (!(error instanceof TickarenaError)) {
    return message;
  }
  if (message.startsWith("the replay differs")) {
    return formatSentence(message);
  }
  const status = /^the world declined .* status=(\w+)$/.exec(message)?.[1];
  const text =
    FAILURE_TEXTS[(status ?? error.code) as FailureCode] ??
    MESSAGE_TEXTS.find(([pattern]) => pattern.test(message))?.[1] ??
    ERROR_TEXTS[error.code];
  if (text || !["limit_exceeded", "conflict"].includes(error.code)) {
    // A message about a scene file keeps its field names, which the user must find in that file.
    return text ?? message;
  }
  return formatSentence(
    message
      .replace(/\b(\w+)_id=\d+/g, "this $1")
      .replace(/\b(owner|subject)=\S+/g, "your account")
      .replace(/\b(\w+)=/g, (_match, field: string) => `${field.replaceAll("_", " ")} `),
  );
}

/** As describeError(), for a change in the scene editor, where the user sees no file. */
export function describeSceneError(error: unknown): string {
  const [, path, problem] = /^line \d+: (\S+): (.+)/.exec((error as Error).message) ?? [];
  if (path === "match.title") {
    return "The title has an invisible character.";
  }
  if (path === "match.instructions") {
    return "The instructions are too long.";
  }
  return problem
    ? formatSentence(
        problem
          .replace(/\b(\w+?)(_m)?=/g, (_match, field: string) => `${field.replaceAll("_", " ")} `)
          .replace(/\[(\S+), (\S+)\]/, "$1 to $2"),
      )
    : describeError(error);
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
    return describeError(new TickarenaError(outcome.code, outcome.message));
  }
  if (outcome.status === "failed") {
    return failureTexts[outcome.code] ?? FAILURE_TEXTS[outcome.code];
  }
  return outcome.status === "unresolved" && outcome.code
    ? "The arena was restored, so your last action may not have happened."
    : undefined;
}

/** Tells the user if the command had no effect, unless its text in `failureTexts` is empty. */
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
