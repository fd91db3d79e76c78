import { Api, type ErrorCode, isRetryable, type Link, type TickarenaError } from "tickarena";

/** The delay doubles between these, and each is prolonged by a random part of itself. */
const RETRY_DELAY_MIN_MS = 1000;
const RETRY_DELAY_MAX_MS = 16_000;

export const WAITING_TEXT = "Waiting for the servers. This page keeps trying.";

/** Sends `request` after a delay, and again after each error that is retryable or has one of `codes`. */
export async function repeatRequest(
  request: () => Promise<unknown>,
  codes: ErrorCode[] = [],
): Promise<void> {
  for (let delayMs = RETRY_DELAY_MIN_MS; ; delayMs = Math.min(2 * delayMs, RETRY_DELAY_MAX_MS)) {
    await new Promise((resolve) => setTimeout(resolve, delayMs * (1 + Math.random())));
    try {
      return void (await request());
    } catch (error) {
      if (!isRetryable(error) && !codes.includes((error as TickarenaError).code)) {
        throw error;
      }
    }
  }
}

/** An earlier reload could end at the browser's error page. `codes` is that of repeatRequest(). */
export async function reloadWhenLinkOpens(link: Link, codes?: ErrorCode[]): Promise<void> {
  const [api, { arenaId }] = [new Api(link), link];
  await repeatRequest(
    () => (arenaId === undefined ? api.listArenas() : api.listExperiments(arenaId)),
    codes,
  );
  location.reload();
}
