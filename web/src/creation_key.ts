import type { TickarenaError } from "tickarena";

/**
 * Gives the repetitions of a failed creation one idempotency key, because the request may have taken
 * effect. The servers combine the key with the request, so a changed form creates another arena.
 */
export class CreationKey {
  private key?: string;

  async runCreation<Result>(create: (idempotencyKey: string) => Promise<Result>): Promise<Result> {
    const isFirstAttempt = this.key === undefined;
    this.key ??= crypto.getRandomValues(new Uint32Array(4)).join("-");
    try {
      const result = await create(this.key);
      this.key = undefined;
      return result;
    } catch (error) {
      // The key selects the partition, and another one may have capacity.
      if (isFirstAttempt && (error as TickarenaError).code === "overloaded") {
        this.key = undefined;
      }
      throw error;
    }
  }
}
