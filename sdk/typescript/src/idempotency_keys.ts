import { generateSeed } from "#platform";
import { isRetryable } from "./http.js";

/** Every POST that is not idempotent needs a key, because a browser may resend it by itself. */
export function generateIdempotencyKey(): string {
  return generateSeed().toString(36);
}

/** Makes a call that repeats a failed one the same request, since that may have taken effect. */
export class IdempotencyKeys {
  /** The keys of the failed requests that are not being repeated, by their identity. */
  private readonly failedKeys = new Map<string, string[]>();

  /** `identity` holds all that distinguishes the request from others, except its key. */
  async sendWithKey<Result>(identity: unknown[], send: (key: string) => Promise<Result>) {
    const text = JSON.stringify(identity);
    const keys = this.failedKeys.get(text) ?? [];
    const key = keys.pop() ?? generateIdempotencyKey();
    if (keys.length === 0) {
      this.failedKeys.delete(text);
    }
    try {
      return await send(key);
    } catch (error) {
      if (isRetryable(error)) {
        this.failedKeys.set(text, [...(this.failedKeys.get(text) ?? []), key]);
      }
      throw error;
    }
  }
}
