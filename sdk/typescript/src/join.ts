import { Arena } from "./arena.js";
import type { JoinResponse } from "./connection.js";
import { type Endpoint, isRetryable, parseLink, requestJson } from "./http.js";
import { type CommandOutcome, TickarenaError } from "./types.js";
import { WasmInstance } from "./wasm.js";

const RETRY_DELAY_MS = 500;

export interface JoinOptions {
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
  const { baseUrl, token } = parseLink(link);
  const { timeoutMs = 15_000 } = options;
  const deadline = performance.now() + timeoutMs;
  const [wasm, join] = await Promise.all([
    WasmInstance.create(),
    requestJoin({ baseUrl, token: options.identityToken ?? token }, deadline),
  ]);
  const arena = new Arena(wasm, baseUrl, join);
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

async function requestJoin(endpoint: Endpoint, deadline: number): Promise<JoinResponse> {
  for (;;) {
    try {
      return await requestJson(endpoint, "POST", "/v1/join");
    } catch (error) {
      if (!isRetryable(error) || performance.now() + RETRY_DELAY_MS > deadline) {
        throw error;
      }
      await new Promise((resolve) => setTimeout(resolve, RETRY_DELAY_MS));
    }
  }
}
