import { Arena } from "./arena.js";
import type { JoinResponse } from "./connection.js";
import { isRetryable, parseLink, requestJson, requireArenaId, retryRequest } from "./http.js";
import { type CommandOutcome, TickarenaError } from "./types.js";
import { WasmInstance } from "./wasm.js";

const JOIN_REQUEST_TIMEOUT_MS = 10_000;

export interface JoinOptions {
  /** Shown in the teacher's roster. Up to 128 bytes, in any script. */
  name?: string;
  /** The `identityToken` of an earlier Arena, to be the same participant with the same rover. */
  identityToken?: string;
  /** Default: true for a student. */
  claimsRover?: boolean;
  /** Default: 15 s. */
  timeoutMs?: number;
}

/**
 * Joins the arena of a share link. Resolves when the view holds its first tick and the rover has
 * been claimed; if the arena denied the rover, getRover() returns undefined. Rejects with a
 * TickarenaError.
 */
export async function joinArena(link: string, options: JoinOptions = {}): Promise<Arena> {
  const parsedLink = parseLink(link);
  const { name, identityToken = parsedLink.token, timeoutMs = 15_000 } = options;
  const endpoint = { baseUrl: parsedLink.baseUrl, token: identityToken };
  const path = `/v1/arenas/${requireArenaId(parsedLink)}/join`;
  const requestJoin = () =>
    requestJson<JoinResponse>(endpoint, "POST", path, { name }, JOIN_REQUEST_TIMEOUT_MS);
  const deadline = performance.now() + timeoutMs;
  const [wasm, join] = await Promise.all([
    WasmInstance.create(),
    retryRequest(requestJoin, deadline),
  ]);
  const arena = new Arena(wasm, endpoint.baseUrl, join);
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
    const getMessage = () => `status=${arena.status} after timeoutMs=${timeoutMs}`;
    timer = setTimeout(
      () => reject(new TickarenaError("timeout", getMessage())),
      deadline - performance.now(),
    );
  });
  try {
    await Promise.race([waitUntilReady(), timeout]);
    return arena;
  } catch (error) {
    arena.close();
    throw error;
  } finally {
    clearTimeout(timer);
  }
}

function isRetryableRefusal(outcome: CommandOutcome): boolean {
  return outcome.status === "refused" && isRetryable(new TickarenaError(outcome.code, ""));
}
