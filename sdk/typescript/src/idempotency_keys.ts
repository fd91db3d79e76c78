import { generateSeed } from "#platform";
import { TickarenaError } from "./types.js";

/** Every POST that is not idempotent needs a key, because a browser may resend it by itself. */
export function generateIdempotencyKey(): string {
  return generateSeed().toString(36);
}

/** Calls `send` with `key`, or else a new one, and stores that key in its error. */
export async function sendWithKey<Result>(
  key: string | undefined,
  send: (key: string) => Promise<Result>,
): Promise<Result> {
  key ||= generateIdempotencyKey();
  try {
    return await send(key);
  } catch (error) {
    if (error instanceof TickarenaError) {
      error.idempotencyKey = key;
    }
    throw error;
  }
}
