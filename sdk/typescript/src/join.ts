import { loadIdentity, storeIdentity } from "#platform";
import { Arena } from "./arena.js";
import type { JoinResponse } from "./connection.js";
import {
  isRetryable,
  type Link,
  parseLink,
  requestJson,
  requireArenaId,
  retryRequest,
} from "./http.js";
import { type ArenaStatus, type CommandOutcome, TickarenaError } from "./types.js";
import { WasmInstance } from "./wasm.js";

const JOIN_REQUEST_TIMEOUT_MS = 10_000;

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
 * been claimed; if the arena denied the rover, getRover() returns undefined. Rejects with a
 * TickarenaError.
 */
export async function joinArena(link: string, options: JoinOptions = {}): Promise<Arena> {
  const parsedLink = parseLink(link);
  const { timeoutMs = 15_000 } = options;
  const deadline = performance.now() + timeoutMs;
  const [wasm, join] = await Promise.all([
    retryRequest(() => WasmInstance.create(), deadline),
    requestIdentity(parsedLink, options, deadline),
  ]);
  const arena = new Arena(wasm, parsedLink.baseUrl, join);
  const removeListener = arena.on("status", (status) => options.onStatus?.(status));
  const waitUntilReady = async () => {
    await arena.waitForTick();
    if (options.claimsRover ?? arena.role === "student") {
      // Claiming is idempotent, so a refusal during a failover is simply retried.
      while (isRetryableRefusal(await arena.claimRover())) {
        await arena.waitForTick(30);
      }
    }
  };
  let timer: ReturnType<typeof setTimeout> | undefined;
  const timeout = new Promise((_resolve, reject) => {
    timer = setTimeout(() => {
      const cause = arena.socketError;
      const message = `status=${arena.status} after timeoutMs=${timeoutMs}`;
      const code = cause?.code === "bad_certificate" ? cause.code : "timeout";
      reject(new TickarenaError(code, cause ? `${message}: ${cause.message}` : message));
    }, deadline - performance.now());
  });
  try {
    await Promise.race([waitUntilReady(), timeout]);
    return arena;
  } catch (error) {
    arena.close();
    throw error;
  } finally {
    clearTimeout(timer);
    removeListener();
  }
}

/** Joins with the identity of `options`, or else a stored one that is valid, or else a new one. */
async function requestIdentity(link: Link, options: JoinOptions, deadline: number) {
  const { name, identityToken, storesIdentity = true } = options;
  const path = `/v1/arenas/${requireArenaId(link)}/join`;
  const requestJoin = (token: string) =>
    retryRequest<JoinResponse>(
      () => requestJson({ ...link, token }, "POST", path, { name }, JOIN_REQUEST_TIMEOUT_MS),
      deadline,
    );
  if (identityToken || !name || !storesIdentity) {
    return requestJoin(identityToken ?? link.token);
  }
  const key = `${link.token}\n${name.trim().normalize().toLowerCase()}`;
  try {
    const storedToken = await loadIdentity(key);
    if (storedToken) {
      return await requestJoin(storedToken);
    }
  } catch (error) {
    // Any other error means that no identity is readable, or that a teacher has removed it.
    if (isRetryable(error)) {
      throw error;
    }
  }
  const join = await requestJoin(link.token);
  try {
    await storeIdentity(key, join.token);
  } catch {
    // Without writable storage, the identity lasts for this run.
  }
  return join;
}

function isRetryableRefusal(outcome: CommandOutcome): boolean {
  return outcome.status === "refused" && isRetryable(new TickarenaError(outcome.code, ""));
}
