import { Arena } from "./arena.js";
import { Connection } from "./connection.js";
import { type Link, parseLink, requestJoin, retryRequest } from "./http.js";
import { joinWithStoredIdentity } from "./identity.js";
import { isInconclusive } from "./retry_rules.js";
import { type ArenaStatus, type ErrorCode, TickarenaError } from "./types.js";
import { WasmInstance } from "./wasm.js";

const JOIN_REQUEST_TIMEOUT_MS = 10_000;
/** setTimeout() takes a longer delay for 0. */
const TIMER_DELAY_MAX_MS = 2 ** 31 - 1;

export interface JoinOptions {
  /**
   * Shown in the teacher's roster. Up to 128 bytes, in any script. A user account or browser profile
   * that joins with the same link and name again is the same participant, with the same rover.
   */
  name?: string;
  /** Default: true. False neither reads nor stores the identity of `name`. */
  storesIdentity?: boolean;
  /** The `identityToken` of an earlier Arena, to be the same participant with the same rover. */
  identityToken?: string;
  /** Default: true for a student. */
  claimsRover?: boolean;
  /** Default: 15 s. */
  timeoutMs?: number;
  /** Gets each change of the status until the join has ended. */
  onStatus?: (status: ArenaStatus) => void;
}

/**
 * Joins the arena of a share link. Resolves when the view holds its first tick and the rover has
 * been claimed. Rejects with a TickarenaError, whose code is "arena_full" or "participant_blocked"
 * if the claim failed.
 */
export async function joinArena(link: string, options: JoinOptions = {}): Promise<Arena> {
  const parsedLink = parseLink(link);
  const { timeoutMs = 15_000 } = options;
  const deadline = performance.now() + timeoutMs;
  let arena: Arena | undefined;
  let timer: ReturnType<typeof setTimeout> | undefined;
  const timeout = new Promise<never>((_resolve, reject) => {
    timer = setTimeout(
      () => {
        const cause = arena?.socketError;
        const state = arena ? `status=${arena.status}` : `no response of ${parsedLink.baseUrl}`;
        const message = `${state} after timeoutMs=${timeoutMs}`;
        const code = cause?.code === "bad_certificate" ? cause.code : "timeout";
        reject(new TickarenaError(code, cause ? `${message}: ${cause.message}` : message));
      },
      Math.min(timeoutMs, TIMER_DELAY_MAX_MS),
    );
  });
  try {
    const prerequisites = Promise.all([
      retryRequest(() => WasmInstance.create(), deadline),
      requestIdentity(parsedLink, options, deadline),
    ]);
    const [wasm, join] = await Promise.race([prerequisites, timeout]);
    arena = new Arena(parsedLink.baseUrl, join, (listener) => new Connection(wasm, join, listener));
    const removeListener = arena.on("status", (status) => options.onStatus?.(status));
    const claimsRover = options.claimsRover ?? arena.role === "student";
    await Promise.race([waitUntilReady(arena, claimsRover), timeout]);
    removeListener();
    return arena;
  } catch (error) {
    arena?.close();
    throw error;
  } finally {
    clearTimeout(timer);
  }
}

async function waitUntilReady(arena: Arena, claimsRover: boolean): Promise<void> {
  await arena.waitForTick();
  await arena.waitForSession();
  // Claiming is idempotent, so it is simply repeated after a failover or a suspension.
  while (claimsRover) {
    const outcome = await arena.claimRover();
    if (outcome.status === "failed") {
      const message = `participantId=${arena.participantId} got no rover at tick=${outcome.tick}`;
      throw new TickarenaError(outcome.code as ErrorCode, `${message}: ${outcome.code}`);
    }
    if (!isInconclusive(outcome) || arena.getRover()) {
      break;
    }
    await arena.waitForTick(30);
  }
  await arena.waitForSession();
}

/** Joins with the identity of `options`, or else a stored one that is valid, or else a new one. */
async function requestIdentity(link: Link, options: JoinOptions, deadline: number) {
  const { name, identityToken, storesIdentity = true } = options;
  const joinWithToken = (token: string) =>
    retryRequest(() => {
      const timeoutMs = Math.min(JOIN_REQUEST_TIMEOUT_MS, deadline - performance.now());
      return requestJoin({ ...link, token }, Math.max(0, timeoutMs), name);
    }, deadline);
  return identityToken || !name || !storesIdentity
    ? joinWithToken(identityToken ?? link.token)
    : joinWithStoredIdentity(link.token, name, joinWithToken);
}
